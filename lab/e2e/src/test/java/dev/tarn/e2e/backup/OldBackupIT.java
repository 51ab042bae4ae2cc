package dev.tarn.e2e.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.e2e.support.Exports;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldBackupIT {
    /** Release 0.3.0 exported it from a cluster of 0.4.0. Its push is as of midnight, and its patch of k0 as of 02:00. */
    private static final String BACKUP = "src/test/resources/format-3/patched.backup";

    private final TestCluster cluster = TestCluster.sharedOneRegion();

    @TempDir
    Path dir;

    @Test
    void anEventThatAnOldBackupsPatchHasDoesNotCountAgain() throws Exception {
        cluster.tarn("dataset", "restore", BACKUP);
        cluster.tarn("push", "patched", BACKUP);
        String event = "{\"id\": \"k0\", \"n\": 1, \"at\": \"2024-01-01T01:00:00Z\"}";
        var write = add(1, event, "--at=at");
        assertThat(Exports.rows(cluster, "patched"))
                .as("the rows after an event that the patch has, whose write gave %s", write)
                .containsExactly("{'id':'k0','n':6}", "{'id':'k1','n':5}");
        assertThat(write.stderr()).contains("export of release 0.3.0", "leave the event time out");

        add(2, "{\"id\": \"k1\", \"n\": 1}", "--merge");
        add(3, event.replace("2024", "2124"), "--at=at");
        assertThat(Exports.rows(cluster, "patched")).containsExactly("{'id':'k0','n':7}", "{'id':'k1','n':6}");
    }

    private CommandResult add(int run, String row, String option) throws IOException {
        String file = Files.writeString(dir.resolve("row.jsonl"), row).toString();
        return cluster.run("write", "patched", file, "--add=n", option, "--feed=events", "--run=" + run);
    }
}
