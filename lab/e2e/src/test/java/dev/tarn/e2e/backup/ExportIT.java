package dev.tarn.e2e.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.client.PartitionScan;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.e2e.support.Exports;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.RowPage;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportIT {
    private final TestCluster cluster = TestCluster.shared();

    @TempDir
    Path dir;

    @Test
    void aWriteThatWasJustSavedIsInTheExport() throws IOException {
        cluster.tarn("dataset", "create", "fresh", "--bytes", "--partitions", "2");
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            for (int round = 0; round < 3; round++) {
                client.raw("fresh").put(("k" + round).getBytes(UTF_8), new byte[] {1});
                Path file = dir.resolve(round + ".jsonl");
                long startNanos = System.nanoTime();
                JsonNode result = cluster.tarn("export", "fresh", file.toString());

                assertThat(Files.readAllLines(file))
                        .hasSize(round + 1)
                        .map(String::stripTrailing)
                        .contains("{\"key\":\"k" + round + "\",\"value\":\"AQ==\"}");
                assertThat(result.get("log_answered").asBoolean()).isTrue();
                assertThat(result.get("lag_ms").asLong()).isBetween(1L, (System.nanoTime() - startNanos) / 1_000_000);
            }
            // West's servers fall behind until they have found another copy of the log.
            cluster.local()
                    .kill(List.of(cluster.local()
                            .node(cluster.config()
                                    .nodes(Role.LOG, "west")
                                    .getFirst()
                                    .name())));
            await().ignoreExceptions()
                    .atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> client.raw("fresh").delete("k0".getBytes(UTF_8)));
            assertThat(Exports.rows(cluster, "fresh", "--region", "west")).hasSize(2);
        }
        assertThat(dir).isDirectoryNotContaining("glob:**.partial");
    }

    @Test
    void aScanStartsOverWhenItsServerDies() {
        cluster.tarn("dataset", "create", "large", "--bytes", "--partitions", "1");
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            List<String> keys = IntStream.range(0, 100).mapToObj(i -> "k" + i).toList();
            client.raw("large")
                    .write(keys.stream()
                            .map(key -> Write.put(key.getBytes(UTF_8), new byte[30_000]))
                            .toList());
            Dataset dataset = TarnClient.await(client.admin().describe("large"));
            String first = dataset.getPlacementsOrThrow("east").getPartitions(0).getReplicas(0);
            List<String> scanned = new ArrayList<>();
            List<Integer> startedOverAt = new ArrayList<>();
            await().ignoreExceptions()
                    .until(() -> client.raw("large").get("k99".getBytes(UTF_8)).value() != null);

            client.admin().scan(dataset, 0).run("east", 0, new PartitionScan.Pages() {
                @Override
                public void startOver() {
                    startedOverAt.add(scanned.size());
                    scanned.clear();
                }

                @Override
                public void add(RowPage page) {
                    page.getRowsList().forEach(row -> scanned.add(row.getKey().toStringUtf8()));
                    cluster.local().kill(List.of(cluster.local().node(first)));
                }
            });

            assertThat(startedOverAt).hasSize(2).last().matches(rows -> rows > 0 && rows < keys.size());
            assertThat(scanned).containsExactlyInAnyOrderElementsOf(keys);
        }
    }

    @Test
    void aNameThatPromisesAnotherFormatIsRefused() {
        for (String name : List.of("out.parquet", "out.CSV", "out.csv.gz", "out.jsonl.zst")) {
            CommandResult result =
                    cluster.run("export", "any", dir.resolve(name).toString());
            assertThat(result.exitCode()).isEqualTo(2);
            assertThat(result.toString()).contains(".avro, .jsonl or .jsonl.gz");
        }
        assertThat(dir).isEmptyDirectory();
    }
}
