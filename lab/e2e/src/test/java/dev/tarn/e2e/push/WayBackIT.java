package dev.tarn.e2e.push;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator's commands leave after a bad push, a restore and a growth. */
@Tag("long")
class WayBackIT {
    private final TestCluster cluster = TestCluster.sharedOneRegion();

    @TempDir
    Path dir;

    @Test
    void aRollbackSaysWhatItUndidAndCanKeepThePatches() throws IOException {
        cluster.tarn("dataset", "create", "bad-night", "--key=id", "--partitions=1");
        cluster.tarn("push", "bad-night", row(1, 1));
        cluster.tarn("push", "bad-night", row(1, -1));
        cluster.tarn("push", "bad-night", row(2, 20), "--patch", "--as-of", cluster.cut("bad-night"));
        cluster.tarn("push", "bad-night", row(2, -20), "--patch", "--as-of", cluster.cut("bad-night"));
        assertThat(cluster.run("rollback", "bad-night").stdout()).contains("the same full push", "undid 1 patch");
        cluster.tarn("rollback", "bad-night", "--keep-patches");
        assertThat(read("bad-night")).containsExactly("1", "20");
    }

    @Test
    void aPatchOfOnlyDeletesNeedsNoOtherColumn() throws IOException {
        cluster.tarn("dataset", "create", "only-deletes", "--key=id", "--partitions=1");
        cluster.tarn("push", "only-deletes", row(1, 1));
        Path mixed = Files.writeString(dir.resolve("mixed.csv"), "id,gone\n1,true\n2,false\n");
        assertThat(cluster.run(
                                "push",
                                "only-deletes",
                                mixed.toString(),
                                "--patch",
                                "--as-of",
                                cluster.cut("only-deletes"),
                                "--delete-if=gone")
                        .stderr())
                .contains("lacks");
        Path deletes = Files.writeString(dir.resolve("deletes.csv"), "id,gone\n1,true\n");
        cluster.tarn(
                "push",
                "only-deletes",
                deletes.toString(),
                "--patch",
                "--as-of",
                cluster.cut("only-deletes"),
                "--delete-if=gone");
        assertThat(read("only-deletes")).isEmpty();
    }

    @Test
    void aRepeatedRestoreOfDeletesCanBeRolledBack() throws IOException {
        cluster.tarn("dataset", "create", "twice-restored", "--key=id", "--partitions=1", "--order-by=n");
        cluster.tarn("push", "twice-restored", row(1, 1));
        cluster.tarn("write", "twice-restored", file("{\"id\":2,\"n\":5,\"gone\":true}"), "--delete-if=gone");
        String backup = backUp("twice-restored");
        cluster.tarn("write", "twice-restored", row(1, 2));
        for (int run = 0; run < 2; run++) {
            cluster.tarn("restore", "twice-restored", backup, "--confirm", "--leave-feeds");
        }
        assertThat(read("twice-restored")).containsExactly("1");
        cluster.tarn("rollback", "twice-restored");
        assertThat(read("twice-restored")).containsExactly("2");
    }

    @Test
    void aDatasetThatIsMadeAgainRefusesAnUndatedPush() throws IOException {
        cluster.tarn("dataset", "create", "made-again", "--key=id", "--partitions=1");
        cluster.tarn("push", "made-again", row(1, 1));
        cluster.tarn("write", "made-again", row(1, 2));
        String backup = backUp("made-again");
        cluster.tarn("dataset", "delete", "made-again", "--confirm");
        cluster.tarn("dataset", "restore", backup);
        cluster.tarn("restore", "made-again", backup, "--confirm");
        assertThat(cluster.run("push", "made-again", row(1, 1)).stderr()).contains("--as-of");
        assertThat(read("made-again")).containsExactly("2");
    }

    @Test
    void verifyComparesTheNewPartitionsAsSoonAsTheyAreRead() throws IOException {
        cluster.tarn("dataset", "create", "verified-growth", "--key=id", "--partitions=1");
        cluster.tarn("push", "verified-growth", row(1, 1));
        int replicas = cluster.tarn("verify", "verified-growth").get("compared").asInt();
        cluster.tarn("dataset", "grow", "verified-growth", "--partitions=2");
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(
                                cluster.run("verify", "verified-growth").stdout())
                        .contains(2 * replicas + " replicas agree on 1 keys"));
    }

    private List<String> read(String name) {
        return cluster.tarn("get", name, "1", "2").findValuesAsText("n");
    }

    private String backUp(String name) {
        String backup = dir.resolve(name + ".backup").toString();
        cluster.tarn("export", name, backup);
        return backup;
    }

    private String row(int id, int n) throws IOException {
        return file("{\"id\":" + id + ",\"n\":" + n + "}");
    }

    private String file(String line) throws IOException {
        return Files.writeString(Files.createTempFile(dir, "rows", ".jsonl"), line + "\n")
                .toString();
    }
}
