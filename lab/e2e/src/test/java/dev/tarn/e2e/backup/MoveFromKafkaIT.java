package dev.tarn.e2e.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.Exports;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Release 0.5.0 made the backup on a cluster whose log was three stock brokers. See journal/trials/move-from-existing-kafka.py. */
class MoveFromKafkaIT {
    private static final String BACKUP = "src/test/resources/format-5/on-existing-kafka.backup";

    private final TestCluster cluster = TestCluster.sharedOneRegion();

    @Test
    void aBackupBringsRowsWriteIdsAndErasuresToLogNodes(@TempDir Path dir) throws Exception {
        cluster.tarn("dataset", "restore", BACKUP);
        cluster.tarn("restore", "moved-members", BACKUP);
        // The feed was stopped before the backup, and doesn't run here.
        cluster.tarn("feeds", "moved-members", "--caught-up", "events@1n3nlbloeired");
        cluster.tarn(feed(dir, "first"));
        assertThat(cluster.run(feed(dir, "second")).stderr()).contains("earlier-dataset");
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

        // Only the old cluster knew which feeds began after the backup.
        String refusal = cluster.run(feed(dir, "later")).stderr();
        assertThat(refusal).contains("lacks the feed later", "Nothing was saved");
        cluster.tarn(ObjectArrays.concat(
                feed(dir, "later"), refusal.replaceAll("(?s).*(--confirm=earlier-dataset@\\w+).*", "$1")));

        Path night = Files.writeString(
                dir.resolve("night.jsonl"),
                String.join("\n", Exports.rows(cluster, "moved-members")).replace('\'', '"'));
        cluster.tarn("push", "moved-members", night.toString(), "--as-of", cluster.cut("moved-members"));
        assertThat(cluster.run(feed(dir, "after-a-push")).stderr()).contains("earlier-dataset");

        // S2081.
        String own = dir.resolve("own.backup").toString();
        cluster.tarn("export", "moved-members", own);
        cluster.tarn("dataset", "delete", "moved-members", "--confirm");
        cluster.tarn("restore", own);
        for (String awaited : List.of("events@1n3nlbloeired", "first", "later")) {
            cluster.tarn("feeds", "moved-members", "--caught-up", awaited);
        }
        assertThat(cluster.run(feed(dir, "made-anew")).stderr()).contains("earlier-dataset");
    }

    private static String[] feed(Path dir, String name) throws IOException {
        Path file = Files.writeString(dir.resolve("rows.csv"), "id,n\np99,99\n");
        return new String[] {"write", "moved-members", file.toString(), "--merge", "--feed", name, "--run=1"};
    }
}
