package dev.tarn.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.known.KnownBug;
import dev.tarn.testing.TestCluster;
import org.junit.jupiter.api.Test;

class OldBackupIT {
    /** Release 0.3.0 exported it from a cluster of 0.4.0. Its push is as of midnight, and its patch of k0 as of 02:00. */
    private static final String BACKUP = "src/test/resources/format-3/patched.backup";

    private final TestCluster cluster = TestCluster.sharedOneRegion();

    @Test
    @KnownBug(value = "W667", failsWith = "the rows after an event that the patch has")
    void anEventThatAnOldBackupsPatchHasDoesNotCountAgain() throws Exception {
        cluster.tarn("dataset", "restore", BACKUP);
        cluster.tarn("push", "patched", BACKUP);
        String event = "{\"id\": \"k0\", \"n\": 1, \"at\": \"2024-01-01T01:00:00Z\"}";
        var write = cluster.runWithInput(event, "write", "patched", "-", "--add=n", "--at=at");
        assertThat(Exports.rows(cluster, "patched"))
                .as("the rows after an event that the patch has, whose write gave %s", write)
                .containsExactly("{'id':'k0','n':6}", "{'id':'k1','n':5}");
    }
}
