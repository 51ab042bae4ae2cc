package dev.tarn.e2e.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.e2e.support.Exports;
import dev.tarn.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepeatedRestoreIT {
    private static final String SCHEMA = """
            {"type": "record", "name": "R", "fields": [{"name": "id", "type": "string"}, {"name": "n", "type": "long", "default": 0}]}""";

    private final TestCluster cluster = TestCluster.sharedOneRegion();

    @Test
    void anotherDatasetTakesABackupWithInputsAgain(@TempDir Path dir) throws Exception {
        String backup = dir.resolve("twice.backup").toString();
        String input = Files.writeString(dir.resolve("hour.csv"), "id,n\nk,1\n").toString();
        for (String name : List.of("twice", "twice-copy")) {
            cluster.tarn("dataset", "create", name, "--key=id", "--partitions=1", "--schema", SCHEMA);
        }
        cluster.tarn("write", "twice", input, "--add=n", "--feed=hourly", "--run=1");
        cluster.tarn("export", "twice", backup);
        cluster.tarn("push", "twice-copy", backup);

        cluster.tarn("restore", "twice-copy", backup, "--confirm");

        var rerun = cluster.run("write", "twice-copy", input, "--add=n", "--feed=hourly", "--run=1");
        assertThat(Exports.rows(cluster, "twice-copy")).as("after %s", rerun).containsExactly("{'id':'k','n':1}");
    }
}
