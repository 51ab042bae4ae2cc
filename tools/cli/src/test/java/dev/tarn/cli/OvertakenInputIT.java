package dev.tarn.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.known.KnownBug;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** S885: a slow job pushes as of now, after a newer job has. */
class OvertakenInputIT {
    private final TestCluster cluster = TestCluster.sharedOneRegion();

    @TempDir
    Path dir;

    @Test
    void itUndoesNoWriteThatANewerPushHas() throws IOException {
        String stale = begin("overtaken");
        cluster.tarn("write", "overtaken", row(2).toString());
        cluster.tarn("push", "overtaken", row(2).toString(), "--as-of=now");

        assertThat(cluster.run("push", "overtaken", stale, "--as-of=now").stderr())
                .contains("1 saved write", "run the job again");
        assertThat(Exports.rows(cluster, "overtaken")).containsExactly("{'id':1,'n':2}");
    }

    @Test
    @KnownBug(value = "S885", failsWith = "the patched row")
    void itDropsNoNewerPatch() throws IOException {
        String stale = begin("patched-since");
        cluster.tarn("push", "patched-since", row(2).toString(), "--patch", "--as-of=now");

        var _ = cluster.run("push", "patched-since", stale, "--as-of=now");
        assertThat(Exports.rows(cluster, "patched-since")).as("the patched row").containsExactly("{'id':1,'n':2}");
    }

    /** Returns the slow job's file. */
    private String begin(String name) throws IOException {
        cluster.tarn("dataset", "create", name, "--key=id", "--partitions=1");
        cluster.tarn("push", name, row(0).toString());
        return Files.setLastModifiedTime(row(1), FileTime.from(Instant.now().minusSeconds(600)))
                .toString();
    }

    private Path row(int n) throws IOException {
        return Files.writeString(dir.resolve(n + ".jsonl"), "{\"id\": 1, \"n\": " + n + "}");
    }
}
