package dev.tarn.e2e.gateway;

import static dev.tarn.client.TarnClient.await;
import static dev.tarn.e2e.support.GatewayFixture.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.GatewayFixture;
import dev.tarn.proto.Command;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushOptions;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a scheduler does, and does again. */
class SchedulerIT {
    private final TestCluster cluster = TestCluster.sharedOneRegion();
    private final GatewayFixture gateway = new GatewayFixture(cluster);

    @TempDir
    Path dir;

    @Test
    void aRunMakesOneVersionHoweverOftenAndLateItIsRepeated() throws IOException {
        cluster.tarn("dataset", "create", "runs", "--key", "id", "--partitions", "1");
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            PushOptions monday = PushOptions.DEFAULT.withRun("monday");
            PushJob stalled = await(PushJob.begin(client, "runs", AsOf.DEFAULT, 0, monday));

            JsonNode held = push("runs", 1, "--id", "monday", "--hold");

            assertThat(await(stalled.whenStopped())).hasMessageContaining("started again");
            assertThat(push("runs", 2, "--id", "monday", "--hold")).isEqualTo(held);
            assertThatThrownBy(() -> await(PushJob.begin(client, "runs", AsOf.DEFAULT, 0, monday)))
                    .hasMessageContaining("pushed already");
        }
        cluster.tarn("activate", "runs");
        JsonNode tuesday = push("runs", 3, "--id", "tuesday");
        cluster.tarn("rollback", "runs");
        push("runs", 4);

        assertThat(cluster.tarn("push", "runs", "deleted-since.csv", "--id", "tuesday"))
                .isEqualTo(tuesday);
        assertThat(push("runs", 5, "--id", "monday").get("version").asInt()).isEqualTo(1);
        assertThat(gateway.post("east", "runs/get", "{'keys':[1]}").ok().get("values"))
                .isEqualTo(json("[{'n':4}]"));
    }

    @Test
    void versionsAreListedAndChosenOverHttp() throws IOException {
        cluster.tarn("dataset", "create", "chosen", "--key", "id", "--partitions", "1");
        JsonNode settings = cluster.tarn("dataset", "set", "chosen", "--keep", "3", "--home", "east");
        assertThat(settings.get("home").asText()).isEqualTo("east");
        assertThat(cluster.run("dataset", "set", "chosen", "--home", "mars").stderr())
                .contains("mars doesn't");
        push("chosen", 1);
        push("chosen", 2);
        String third = push("chosen", 3, "--hold").get("push").asText();
        assertThat(list("").get("datasets").findValuesAsText("name")).contains("chosen");
        assertThat(list("chosen/versions").at("/pushes/0/push").asText()).isEqualTo(third);

        for (String call : new String[] {"activate", "abort", "rollback"}) {
            gateway.post("east", "chosen/" + call, "{'if_version':1}").assertRefused(409, "is at version 2, not 1");
        }
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            Command late = Command.newBuilder()
                    .setDataset("chosen")
                    .setIfVersion(1)
                    .setReleasePush(HexFormat.fromHexDigitsToLong(third))
                    .build();
            assertThatThrownBy(() -> await(client.admin().submit(late))).hasMessageContaining("is at version 2, not 1");
        }
        assertThat(gateway.post("east", "chosen/activate", "{'if_version':2}").ok())
                .isEqualTo(json("{'version':3}"));
        assertThat(cluster.tarn("activate", "chosen", "--push", third)
                        .get("version")
                        .asInt())
                .isEqualTo(3);
        assertThat(gateway.post("east", "chosen/rollback", "{'to':1,'if_version':3}")
                        .ok())
                .isEqualTo(json("{'version':4}"));
        gateway.post("east", "chosen/rollback", "{'to':1,'if_version':3}").assertRefused(409, "is at version 4");
        gateway.post("east", "chosen/activate", "{'push':'" + third + "'}").assertRefused(404, "no held push");
        assertThat(gateway.post("east", "chosen/get", "{'keys':[1],'longs':'string','timeout_ms':9000}")
                        .ok()
                        .get("values"))
                .isEqualTo(json("[{'n':'1'}]"));
        assertThat(gateway.post("east", "chosen/get", "{'keys':[2],'trace':true}")
                        .ok()
                        .at("/trace/0/outcome")
                        .asText())
                .isEqualTo("ANSWERED");

        JsonNode unwanted = push("chosen", 5, "--hold").get("push");
        assertThat(gateway.post("east", "chosen/abort", "{'if_version':4}").ok().get("aborted"))
                .isEqualTo(unwanted);
        assertThat(list("chosen/versions").get("versions")).hasSize(3);
        cluster.tarn("dataset", "set", "chosen", "--keep", "2");
        assertThat(list("chosen/versions").get("versions")).hasSize(2);
    }

    private JsonNode list(String path) {
        return gateway.send("GET", "east", path, "").ok();
    }

    private JsonNode push(String dataset, int n, String... options) throws IOException {
        Path rows = Files.writeString(dir.resolve("rows.csv"), "id,n\n1," + n + "\n");
        return cluster.tarn(
                ObjectArrays.concat(new String[] {"push", dataset, rows.toString()}, options, String.class));
    }
}
