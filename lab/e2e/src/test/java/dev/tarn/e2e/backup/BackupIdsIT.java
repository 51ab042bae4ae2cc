package dev.tarn.e2e.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.RecordWrite;
import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.ClusterFiles;
import dev.tarn.e2e.support.Exports;
import dev.tarn.testing.Advice;
import dev.tarn.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupIdsIT {
    private static final String SCHEMA = """
            {"type": "record", "name": "R", "fields": [{"name": "id", "type": "string"}, {"name": "n", "type": "long", "default": 0}]}""";

    private final TestCluster cluster = TestCluster.sharedOneRegion();

    @Test
    void aRetryOfAWriteInTheBackupChangesNothingInAnotherDataset(@TempDir Path dir) throws Exception {
        String backup = dir.resolve("ids.backup").toString();
        cluster.tarn("dataset", "create", "ids", "--key=id", "--partitions=1", "--schema", SCHEMA);
        add("ids", 1);
        cluster.tarn("export", "ids", backup);
        cluster.tarn("dataset", "create", "ids-restored", "--key=id", "--partitions=3", "--schema", SCHEMA);
        cluster.tarn("restore", "ids-restored", backup);

        add("ids-restored", 1);
        add("ids-restored", 10);

        assertThat(Exports.rows(cluster, "ids-restored")).containsExactly("{'id':'k','n':11}");
        assertThat(cluster.tarn("explain", "ids-restored", "k").toString()).contains("repeat");

        Advice.follow(cluster, "push", "ids-restored", backup, "--as-of", cluster.cut("ids-restored"));
        add("ids-restored", 1);
        assertThat(Exports.rows(cluster, "ids-restored")).containsExactly("{'id':'k','n':1}");
    }

    @Test
    void aPushedBackupBringsItsIdsIntoADatasetWithoutWrites(@TempDir Path dir) throws Exception {
        String backup = dir.resolve("ids.backup").toString();
        for (String name : List.of("ids-saved", "ids-pushed")) {
            cluster.tarn("dataset", "create", name, "--key=id", "--partitions=1", "--schema", SCHEMA);
        }
        add("ids-saved", 1);
        cluster.tarn("export", "ids-saved", backup);

        cluster.tarn("push", "ids-pushed", backup);
        cluster.tarn("push", "ids-pushed", backup);
        add("ids-pushed", 1);
        add("ids-pushed", 10);

        assertThat(Exports.rows(cluster, "ids-pushed")).containsExactly("{'id':'k','n':11}");
    }

    @Test
    void aSecondPushedBackupBringsItsInputsToo(@TempDir Path dir) throws Exception {
        String input = Files.writeString(dir.resolve("hour.csv"), "id,n\nk,1\n").toString();
        for (String name : List.of("inputs", "inputs-copy")) {
            cluster.tarn("dataset", "create", name, "--key=id", "--partitions=1", "--schema", SCHEMA);
        }
        for (String run : List.of("1", "2")) {
            String backup = dir.resolve(run + ".backup").toString();
            cluster.tarn("write", "inputs", input, "--add=n", "--feed=hourly", "--run", run);
            cluster.tarn("export", "inputs", backup);
            cluster.tarn("push", "inputs-copy", backup);
        }

        assertThat(cluster.run("write", "inputs-copy", input, "--add=n", "--feed=hourly", "--run=2")
                        .stderr())
                .contains("could count twice");
    }

    @Test
    void theIdsOfAKeyThatTheSourceHasErasedStayOutOfTheLog(@TempDir Path dir) {
        String backup = dir.resolve("ids.backup").toString();
        cluster.tarn("dataset", "create", "ids-erased", "--key=id", "--partitions=1", "--schema", SCHEMA);
        cluster.tarn("dataset", "create", "ids-copy", "--key=id", "--partitions=1", "--schema", SCHEMA);
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            client.records("ids-erased")
                    .write(List.of(
                            RecordWrite.add("closed-account", Map.of("n", 1)).withId("e")));
        }
        add("ids-erased", 1);
        cluster.tarn("export", "ids-erased", backup);
        cluster.tarn("erase", "ids-erased", "closed-account", "--only");
        List<String> before = logFilesWith("closed-account");
        cluster.tarn("restore", "ids-copy", backup);

        assertThat(logFilesWith("closed-account")).isNotEmpty().isSubsetOf(before);
    }

    private List<String> logFilesWith(String text) {
        return ClusterFiles.with(cluster, text).stream()
                .filter(file -> file.endsWith(".log"))
                .toList();
    }

    private void add(String dataset, int amount) {
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            client.records(dataset)
                    .write(List.of(RecordWrite.add("k", Map.of("n", amount)).withId("e" + amount)));
        }
    }
}
