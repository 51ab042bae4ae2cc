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

/** W826: {@code dataset restore} leaves a dataset in use as it is. */
class DefinitionsIT {
    private final TestCluster cluster = TestCluster.sharedOneRegion();

    @TempDir
    Path dir;

    @Test
    void itHidesNoColumn() throws IOException {
        fill("remade", "{'id':1,'n':1}");
        String saved = save("remade");
        cluster.tarn("dataset", "delete", "remade", "--confirm");
        fill("remade", "{'id':1,'n':2,'score':7}");

        assertRefused(saved, "other schemas");
        assertThat(Exports.rows(cluster, "remade")).containsExactly("{'id':1,'n':2,'score':7}");
    }

    @Test
    void itBringsNoQuotaBack() throws IOException {
        fill("rationed", "{'id':1,'n':1}");
        cluster.tarn("dataset", "quota", "rationed", "--keys-per-second=5");
        String saved = save("rationed");
        cluster.tarn("dataset", "restore", saved);
        var lifted = cluster.tarn("dataset", "quota", "rationed", "--keys-per-second=0");

        assertRefused(saved, "keys_per_second is 0, not 5");
        assertThat(cluster.tarn("dataset", "quota", "rationed")).isEqualTo(lifted);
    }

    /** H1940. */
    @Test
    void itShowsASchemaThatAnEarlierBackupHadOnlyFromAHeldPush() throws IOException {
        String monday = dir.resolve("monday.backup").toString();
        String tuesday = dir.resolve("tuesday.backup").toString();
        fill("beside-held", "{'id':1,'n':1}");
        Path wider = Files.writeString(dir.resolve("wider.jsonl"), "{\"id\":1,\"n\":2,\"score\":7}");
        cluster.tarn("push", "beside-held", wider.toString(), "--hold");
        cluster.tarn("export", "beside-held", monday);
        cluster.tarn("activate", "beside-held");
        cluster.tarn("export", "beside-held", tuesday);
        cluster.tarn("dataset", "delete", "beside-held", "--confirm");
        cluster.tarn("restore", monday);

        assertThat(cluster.run("restore", tuesday, "--confirm").stderr()).contains("`tarn dataset restore`");
        cluster.tarn("dataset", "restore", tuesday);
        cluster.tarn("restore", tuesday, "--confirm");

        assertThat(Exports.rows(cluster, "beside-held")).containsExactly("{'id':1,'n':2,'score':7}");
    }

    private void assertRefused(String saved, String words) {
        CommandResult result = cluster.run("dataset", "restore", saved);
        assertThat(result.exitCode()).as("%s", result).isOne();
        assertThat(result.stderr()).contains(words);
    }

    private void fill(String name, String row) throws IOException {
        cluster.tarn("dataset", "create", name, "--key=id", "--partitions=1");
        cluster.tarn(
                "push",
                name,
                Files.writeString(dir.resolve("row.jsonl"), row.replace('\'', '"'))
                        .toString());
    }

    private String save(String name) {
        String saved = dir.resolve("saved").toString();
        cluster.tarn("dataset", "save", saved, name);
        return saved;
    }
}
