package dev.tarn.e2e.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.Exports;
import dev.tarn.testing.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Release 0.5.0 made the backup on a cluster whose log was three stock brokers. See journal/trials/move-from-existing-kafka.py. */
class MoveFromKafkaIT {
    private static final String BACKUP = "src/test/resources/format-5/on-existing-kafka.backup";

    private final TestCluster cluster = TestCluster.sharedOneRegion();

    @Test
    void aBackupBringsRowsWriteIdsAndErasuresToLogNodes() throws Exception {
        cluster.tarn("dataset", "restore", BACKUP);
        cluster.tarn("restore", "moved-members", BACKUP);
        // The feed was stopped before the backup, and doesn't run here.
        cluster.tarn("feeds", "moved-members", "--caught-up", "events@1n3nlbloeired");
        try (TarnClient client = TarnClient.connect(cluster.file(), "east")) {
            List<RecordWrite> writes = List.of(
                    RecordWrite.add("p1", Map.of("n", 10)).withId("first"),
                    RecordWrite.add("p1", Map.of("n", 1_000)).withId("second"),
                    RecordWrite.put("p2", Map.of("n", 5, "s", "erased")));
            TarnClient.await(client.records("moved-members").writeAsync(writes, new Session()))
                    .requireSaved();
        }
        assertThat(Exports.rows(cluster, "moved-members"))
                .contains(
                        "{'id':'p1','n':1011,'s':''}",
                        "{'id':'p3','n':103,'s':''}",
                        "{'id':'new','n':7,'s':''}",
                        "{'id':'p99','n':99,'s':''}")
                .noneMatch(row -> row.contains("'p2'"))
                .hasSize(101);
    }
}
