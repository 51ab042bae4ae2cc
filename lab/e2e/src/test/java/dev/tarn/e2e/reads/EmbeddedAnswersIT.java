package dev.tarn.e2e.reads;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.RecordWrite;
import dev.tarn.client.TarnClient;
import dev.tarn.embedded.EmbeddedOptions;
import dev.tarn.embedded.EmbeddedReader;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EmbeddedAnswersIT {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "int"}, {"name": "n", "type": "long"}]}""";

    private final TestCluster cluster = TestCluster.sharedOneRegion();

    /** W816. A replica that is read this often shows its writes late. */
    @Test
    void aGetIsNoOlderThanAScannedRow(@TempDir Path dir) throws InterruptedException {
        cluster.tarn("dataset", "create", "scanned", "--key=id", "--partitions=1", "--schema", SCHEMA);
        Set<Long> scanned = new HashSet<>();
        try (TarnClient client = TarnClient.connect(cluster.config(), "east");
                EmbeddedReader reader =
                        EmbeddedReader.open(client, EmbeddedOptions.of("scanned", dir), Duration.ofMinutes(1))) {
            for (long n = 1; n <= 6_000 && scanned.size() < 50; n++) {
                var _ = client.records("scanned").writeAsync(List.of(RecordWrite.put(1, Map.of("n", n))));
                Thread.sleep(10);
                reader.scan(row -> {
                    Long given = (Long) row.record().get("n");
                    scanned.add(given);
                    var got = reader.records().get(1).value();
                    assertThat(got == null ? 0 : (Long) got.get("n")).isGreaterThanOrEqualTo(given);
                });
            }
        }
        assertThat(scanned).hasSize(50);
    }

    /** H694. */
    @Test
    void itsLagStaysLowWhileOnlyTheControllersAreDown(@TempDir Path dir) throws InterruptedException {
        cluster.tarn("dataset", "create", "unruled", "--key=id", "--partitions=1", "--schema", SCHEMA);
        try (TarnClient client = TarnClient.connect(cluster.config(), "east");
                EmbeddedReader reader =
                        EmbeddedReader.open(client, EmbeddedOptions.of("unruled", dir), Duration.ofMinutes(1))) {
            cluster.local().kill(cluster.local().nodes(node -> node.role() == Role.CONTROLLER));
            Thread.sleep(13_000);
            assertThat(reader.status().lagMs()).isLessThan(10_000);
        }
    }
}
