package dev.tarn.e2e.reads;

import static dev.tarn.e2e.support.GatewayFixture.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.GatewayFixture;
import dev.tarn.embedded.EmbeddedOptions;
import dev.tarn.embedded.EmbeddedReader;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The simulation's RankingSchedulesTest has the rules. This has each interface. */
class KeptVersionsIT {
    private static final String NAME = "kept-versions";

    @AutoClose
    private final GatewayFixture tarn = new GatewayFixture();

    private final TestCluster cluster = tarn.cluster;

    @TempDir
    Path dir;

    @Test
    void everyInterfaceReadsTheVersionThatItNames() throws Exception {
        tarn.createMembers(NAME);
        long first = push(1, "m41");
        long second = push(2, "m42");
        long replacedMs = System.currentTimeMillis();
        String session = tarn.write(
                NAME,
                "{'key':2,'set':{'connections':41},'label':'m41'}",
                "{'key':3,'value':{'connections':3,'embedding':[1,2,3]}}");
        session = post("get", "{'keys':[1],'session':'" + session + "'}")
                .ok()
                .get("session")
                .asText();

        for (String named : List.of("'version':" + first, "'label':'m41'")) {
            JsonNode answer = post(
                            "get", "{'keys':[1,2],'fields':['connections'],'session':'" + session + "'," + named + "}")
                    .ok();
            assertThat(answer.get("version").asLong()).isEqualTo(first);
            assertThat(answer.get("values")).isEqualTo(json("[{'connections':1},{'connections':41}]"));
            assertThat(post("score", "{'keys':[1],'field':'embedding','query':[1,0]," + named + "}")
                            .ok()
                            .get("scores"))
                    .isEqualTo(json("[1.0]"));
        }
        assertThat(cluster.tarn("get", NAME, "1", "--version", "" + first)
                        .at("/values/0/connections")
                        .asInt())
                .isOne();
        assertThat(cluster.tarn("get", NAME, "1", "--label", "m42")
                        .get("version")
                        .asLong())
                .isEqualTo(second);

        post("get", "{'keys':[1],'version':99}").assertRefused(404, "keeps no version 99. It keeps");
        post("get", "{'keys':[1],'label':'m40'}").assertRefused(404, "no version with the label 'm40'");
        post("get", "{'keys':[1],'label':'m41','version':1}").assertRefused(400, "not both");
        post("get", "{'keys':[1],'version':-1}").assertRefused(400, "from 0 up");
        var misfit = post(
                "score", "{'keys':[1,3],'field':'embedding','query':[1,0],'trace':true,'session':'" + session + "'}");
        misfit.assertRefused(400, "has 3 elements, and the query has 2, in the row of key 3");
        assertThat(misfit.body().get("trace").findValuesAsText("outcome")).contains("INVALID");

        try (TarnClient client = TarnClient.connect(cluster.config(), "west");
                EmbeddedReader reader = EmbeddedReader.open(
                        client, EmbeddedOptions.of(NAME, dir.resolve("copy")), Duration.ofMinutes(1))) {
            for (ReadOptions options :
                    List.of(ReadOptions.DEFAULT.withVersion(first), ReadOptions.DEFAULT.withLabel("m41"))) {
                await("a local answer, and lags that don't count the newer version")
                        .atMost(Duration.ofMinutes(1))
                        .untilAsserted(() -> {
                            long local = reader.status().localReads();
                            for (var dataset : List.of(client.records(NAME), reader.records())) {
                                long sinceReplacedMs = System.currentTimeMillis() - replacedMs;
                                var answer = dataset.get(2, options);
                                assertThat(answer.value().get("connections")).hasToString("41");
                                assertThat(answer.label()).isEqualTo("m41");
                                assertThat(answer.lagMs()).isLessThan(sinceReplacedMs / 2);
                            }
                            assertThat(reader.status().localReads()).isGreaterThan(local);
                        });
            }
            push(3, "m43");
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThatThrownBy(
                                    () -> reader.records().get(1, ReadOptions.DEFAULT.withVersion(first)))
                            .hasMessageContaining("keeps no version " + first));
        }
    }

    private GatewayFixture.Answer post(String call, String body) {
        return tarn.post("central", NAME + "/" + call, body);
    }

    private long push(int value, String label) throws IOException {
        String row = "{\"member_id\":%d,\"connections\":%d,\"embedding\":[%d,0]}";
        Path file = Files.write(
                dir.resolve(label + ".jsonl"), List.of(row.formatted(1, value, value), row.formatted(2, value, value)));
        String cut = cluster.tarn("cut", NAME).get("cut").asText();
        return cluster.tarn("push", NAME, file.toString(), "--label", label, "--as-of", cut)
                .get("version")
                .asLong();
    }
}
