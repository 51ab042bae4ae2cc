package dev.tarn.e2e.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.Resources;
import dev.tarn.client.TarnClient;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MonitoringIT {
    private static final Pattern METRIC = Pattern.compile("\\b(tarn|process|jvm)_[a-z0-9_]+");

    private final TestCluster cluster = TestCluster.shared();

    @Test
    void everyMetricOfTheAlertsTheDashboardAndTheManualExists() throws IOException {
        // A gateway's timers appear with its first request.
        // A dataset's meters appear with the next census, and a log node's with the first record of its stream.
        cluster.tarn("dataset", "create", "metered", "--bytes", "--partitions", "1");
        cluster.cut("metered");
        await().atMost(Duration.ofMinutes(1))
                .until(() -> !overview().get("traffic").isEmpty());
        // Only a secure cluster has this one.
        Set<String> scraped = new TreeSet<>(Set.of("tarn_certificate_expiry_seconds"));
        for (JsonNode target : cluster.tarn("targets")) {
            scraped.addAll(
                    metrics(fetch(URI.create("http://" + target.at("/targets/0").asText() + "/metrics"))));
        }
        // Only `tarn ingest` has this one, as IngestIT shows.
        scraped.add("tarn_ingest_behind_seconds");
        for (String file :
                List.of("deploy/prometheus/alerts.yml", "deploy/grafana/tarn.json", "docs/operating/monitoring.md")) {
            assertThat(metrics(Files.readString(Path.of("../..", file))))
                    .as(file)
                    .isNotEmpty()
                    .isSubsetOf(scraped);
        }
    }

    @Test
    void theGatewayAndTheCommandShowAHeldPushInEveryRegion(@TempDir Path dir) throws IOException {
        Path rows = Files.writeString(dir.resolve("rows.jsonl"), "{\"id\": 1, \"size\": 2}\n");
        cluster.tarn("dataset", "create", "watched", "--key", "id", "--partitions", "2");
        cluster.tarn("push", "watched", rows.toString(), "--hold");

        await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
            JsonNode overview = overview();
            assertThat(overview.get("pushes")).hasSize(3).allSatisfy(push -> {
                assertThat(push.get("stage").asText()).isEqualTo("held");
                assertThat(push.get("ready_replicas").asInt()).isEqualTo(6);
                assertThat(push.get("bytes").asLong()).isPositive();
            });
            assertThat(overview.get("regions")).allSatisfy(region -> {
                assertThat(region.get("history")).isNotEmpty();
                assertThat(region.get("nodes").findValuesAsText("state"))
                        .containsExactlyInAnyOrder("up", "active", "standby", "up", "up", "up", "up", "up");
            });
        });
        assertThat(cluster.run("status").stdout()).containsPattern("watched +\\w+ +held +west +\\d+ B +6 +6");
    }

    @Test
    void aDatasetsReadsAndItsHotKeyShowInTheRegionThatAnswersThem() {
        cluster.tarn("dataset", "create", "busy", "--bytes", "--partitions", "2");
        cluster.tarn("dataset", "create", "quiet", "--bytes", "--partitions", "2");
        AtomicInteger cold = new AtomicInteger();
        try (TarnClient client = TarnClient.connect(cluster.config(), "west")) {
            await().atMost(Duration.ofMinutes(1))
                    .pollInterval(Duration.ofMillis(5))
                    .untilAsserted(() -> {
                        client.raw("busy")
                                .getAll(Stream.of("hot", "a" + cold.incrementAndGet(), "b" + cold.get())
                                        .map(key -> key.getBytes(UTF_8))
                                        .toList());
                        JsonNode overview = overview();
                        assertThat(overview.get("hot_keys").findValuesAsText("key"))
                                .containsOnly("\"hot\"");
                        assertThat(overview.at("/hot_keys/0/region").asText()).isEqualTo("west");
                        assertThat(overview.get("traffic"))
                                .filteredOn(row -> row.get("keys_per_second").asLong() > 0
                                        && row.get("read_p99_micros").asLong() > 0)
                                .extracting(row -> row.get("dataset").asText())
                                .contains("busy")
                                .doesNotContain("quiet");
                    });
        }
    }

    @Test
    void aDatasetsWritesAndItsMostWrittenKeyShowInEveryRegion() {
        cluster.tarn("dataset", "create", "written", "--bytes", "--partitions", "2");
        cluster.tarn("dataset", "create", "idle", "--bytes", "--partitions", "2");
        cluster.cut("idle");
        AtomicInteger cold = new AtomicInteger();
        try (TarnClient client = TarnClient.connect(cluster.config(), "west")) {
            await().atMost(Duration.ofMinutes(1))
                    .pollInterval(Duration.ofMillis(5))
                    .untilAsserted(() -> {
                        for (String key : List.of("hot", "cold" + cold.incrementAndGet())) {
                            client.raw("written").put(key.getBytes(UTF_8), new byte[1]);
                        }
                        JsonNode overview = overview();
                        assertThat(overview.get("hot_written_keys"))
                                .filteredOn(row -> row.get("dataset").asText().equals("written"))
                                .extracting(row -> row.get("key").asText())
                                .containsExactly("\"hot\"", "\"hot\"", "\"hot\"");
                        assertThat(overview.get("traffic"))
                                .filteredOn(row -> row.get("writes_per_second").asLong() > 0)
                                .extracting(row -> row.get("dataset").asText())
                                .contains("written")
                                .doesNotContain("idle");
                    });
        }
    }

    private JsonNode overview() throws IOException {
        return new ObjectMapper().readTree(fetch(cluster.gateway("east").resolve("/v1/status")));
    }

    private static String fetch(URI uri) throws IOException {
        return Resources.toString(uri.toURL(), UTF_8);
    }

    private static List<String> metrics(String text) {
        return METRIC.matcher(text).results().map(MatchResult::group).toList();
    }
}
