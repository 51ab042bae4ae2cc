package dev.tarn.e2e.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.local.LocalNode;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class AdminCommandsIT {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [
              {"name": "city", "type": "string"}, {"name": "year", "type": "int"},
              {"name": "rain", "type": "int"}%s]}""";

    private final TestCluster cluster = TestCluster.shared();

    @TempDir
    Path temp;

    @Test
    void aDatasetFromCreationToDeletion() {
        cluster.tarn(
                "dataset", "create", "rain", "--key=city,year", "--partitions=2", "--schema", SCHEMA.formatted(""));
        assertFails("already exists", "dataset", "create", "rain", "--bytes");
        assertThat(cluster.tarn("status", "rain").get("partitions")).hasSize(2).allSatisfy(partition -> {
            JsonNode west = partition.at("/regions/west");
            assertThat(west.get("replicas")).hasSize(3).contains(west.get("leader"));
        });

        String sun = ", {\"name\": \"sun\", \"type\": \"int\", \"default\": 0}";
        cluster.tarn("dataset", "schema", "rain", SCHEMA.formatted(sun));
        String row = "{\"city\": \"Tromsø\", \"year\": 2020, \"rain\": 1031, \"sun\": 1265}";
        assertThat(cluster.runWithInput(row, "write", "rain", "-").exitCode()).isZero();
        await().atMost(Duration.ofMinutes(2))
                .untilAsserted(() -> assertThat(cluster.tarn(
                                        "get",
                                        "rain",
                                        "[\"Tromsø\", 2020]",
                                        "[\"Oslo\", 2020]",
                                        "--fields=sun",
                                        "--region=west")
                                .get("values"))
                        .hasToString("[{\"sun\":1265},null]"));

        cluster.tarn("dataset", "quota", "rain", "--keys-per-second=500");
        assertThat(cluster.tarn("dataset", "quota", "rain", "--bytes-per-second=9000", "--log-bytes=2GB"))
                .hasToString(
                        "{\"keys_per_second\":500,\"bytes_per_second\":9000,\"write_bytes_per_second\":0,\"log_bytes\":2000000000}");
        assertThat(cluster.tarn("dataset", "replicas", "rain")).hasToString("{\"replicas\":3}");
        assertThat(cluster.tarn("dataset", "replicas", "rain", "4")).hasToString("{\"replicas\":4}");
        assertFails("3 to 21 replicas", "dataset", "replicas", "rain", "2");
        assertThat(cluster.tarn("dataset", "scatter", "rain")
                        .at("/west/neighbours")
                        .asInt())
                .isEqualTo(3);
        assertFails("rain is in use: it takes streamed writes", "dataset", "delete", "rain");
        cluster.tarn("dataset", "delete", "rain", "--confirm");
        assertThat(cluster.tarn("dataset", "list").findValuesAsText("name")).doesNotContain("rain");
        assertFails("no dataset named rain", "get", "rain", "1");
    }

    @Test
    void aHeldPushIsServedOnlyOnceActivated() throws IOException {
        String rows = Files.writeString(temp.resolve("rows.jsonl"), "{\"id\": 1, \"n\": 7}\n")
                .toString();
        cluster.tarn("dataset", "create", "held", "--key=id", "--partitions=1");
        cluster.tarn("push", "held", rows, "--hold");
        cluster.tarn("abort", "held");
        assertFails("has no held push", "activate", "held");

        cluster.tarn("push", "held", rows, "--hold");
        assertThat(cluster.tarn("versions", "held").findValuesAsText("stage")).containsExactly("aborted", "held");
        assertThat(cluster.tarn("get", "held", "1").get("values")).hasToString("[null]");
        assertThat(cluster.tarn("activate", "held").get("version").asInt()).isEqualTo(1);
        assertThat(cluster.tarn("get", "held", "1").get("values")).hasToString("[{\"n\":7}]");
    }

    @Test
    void theOverviewShowsWhatIsDrained() {
        cluster.tarn("region", "drain", "east");
        cluster.tarn("server", "drain", "west-server-4");
        JsonNode regions = cluster.tarn("status").get("regions");
        cluster.tarn("server", "restore", "west-server-4");
        cluster.tarn("region", "restore", "east");

        assertThat(regions)
                .map(region -> region.get("state").asText())
                .containsExactly("drained", "healthy", "healthy");
        assertThat(regions.at("/2/drained/0").asText()).isEqualTo("west-server-4");
        assertFails("north", "region", "drain", "north");
        assertFails("no server named ghost", "server", "remove", "ghost");
    }

    @Test
    void aDrainedRegionsGatewayTurnsItsLoadBalancerAwayButNotARollout() {
        LocalNode gateway = cluster.local().node("east-gateway-1");
        cluster.tarn("region", "drain", "east");
        try {
            await().atMost(Duration.ofSeconds(30))
                    .untilAsserted(() -> assertThat(ask(gateway, "/ready")).isEqualTo("503 drained\n"));
            assertThat(ask(gateway, "/ready?ignore=drain")).isEqualTo("200 ready\n");
            assertThat(ask(cluster.local().node("west-gateway-1"), "/ready")).isEqualTo("200 ready\n");
            assertThat(gateway.isReady()).isTrue();
            assertThat(gateway.metrics().orElseThrow()).containsPattern("tarn_ready\\{.*} 1");
        } finally {
            cluster.tarn("region", "restore", "east");
        }
        await().atMost(Duration.ofSeconds(30))
                .untilAsserted(() -> assertThat(ask(gateway, "/ready")).isEqualTo("200 ready\n"));
    }

    private static String ask(LocalNode node, String path) {
        URI uri = URI.create(
                node.scheme() + node.config().listen() + ":" + node.config().metricsPort() + path);
        try (HttpClient http = HttpClient.newHttpClient()) {
            var reply = http.sendAsync(HttpRequest.newBuilder(uri).build(), BodyHandlers.ofString())
                    .join();
            return reply.statusCode() + " " + reply.body();
        }
    }

    private void assertFails(String message, String... args) {
        CommandResult result = cluster.run(args);
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stderr()).hasLineCount(1).contains(message);
    }
}
