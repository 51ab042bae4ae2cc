package dev.tarn.e2e.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.status.DatasetRows;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exports where they meet checkpoints, merges and growth. */
class ExportsIT {
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private final TestCluster cluster = TestCluster.sharedOneRegion();

    @AutoClose
    private final TarnClient client = TarnClient.connect(cluster.config(), "east");

    @TempDir
    Path dir;

    @Test
    void aBatchIsPushedAsOfItsOwnTime() throws IOException {
        String name = create("dated-batch");
        cluster.tarn("push", name, file(1, "a", "b"), "--as-of", TestCluster.ago(Duration.ofHours(1)));
        cluster.tarn("write", name, file(2, "a"));
        String batch = export(name, "batch.avro", "--batch=1");
        String time = Instant.ofEpochMilli(States.currentVersion(describe(name)).getAsOfMs())
                .toString();

        assertThat(cluster.run("push", name, batch).stderr()).contains("--as-of " + time);
        assertThat(cluster.run(
                                "push",
                                name,
                                batch,
                                "--as-of",
                                cluster.tarn("cut", name).get("cut").asText())
                        .stderr())
                .contains("The input dates from " + time);
        cluster.tarn("push", name, batch, "--as-of", time);
        assertThat(client.records(name).get("a").value().get("n")).isEqualTo(2L);
    }

    @Test
    void aMergedPatchExportsOnlyItsRows() throws IOException {
        String name = create("merged-batch");
        cluster.tarn("push", name, file(1, "a", "b", "c"), "--as-of", TestCluster.ago(Duration.ofHours(3)));
        cluster.tarn("write", name, file(5, "c"));
        cluster.tarn("push", name, file(2, "a"), "--patch", "--as-of", TestCluster.ago(Duration.ofHours(2)));
        cluster.tarn("push", name, file(2, "b"), "--patch", "--as-of", TestCluster.ago(Duration.ofHours(1)));
        cluster.tarn("dataset", "set", name, "--checkpoint=4s");
        await().atMost(PATIENCE)
                .until(() -> States.currentVersion(describe(name)).getPatchesCount() == 1);
        cluster.tarn("dataset", "set", name, "--checkpoint=7d");
        String merge = DatasetRows.pushId(States.currentVersion(describe(name)).getPatches(0));

        assertThat(Files.readAllLines(Path.of(export(name, "merge.jsonl", "--batch", merge))))
                .hasSize(2);
    }

    @Test
    void partsFromBeforeAndAfterAGrowthAreOneBackup() throws IOException {
        String name = create("grown-parts");
        String[] keys = IntStream.range(0, 20).mapToObj(i -> "k" + i).toArray(String[]::new);
        cluster.tarn("push", name, file(1, keys));
        cluster.tarn("write", name, file(2, keys), "--feed=hourly", "--run=1");
        String first = export(name, "one.backup", "--part=1/2", "--of-version=1");
        cluster.tarn("dataset", "set", name, "--retire-after=1s");
        cluster.tarn("dataset", "grow", name, "--partitions=4");
        await().atMost(PATIENCE).until(() -> Partitions.count(describe(name)) == 4);
        String second = export(name, "two.backup", "--part=2/2", "--of-version=1");
        cluster.tarn("write", name, file(3, keys));

        cluster.tarn("restore", name, first, second, "--confirm");
        assertThat(Files.readAllLines(Path.of(export(name, "restored.jsonl"))))
                .hasSize(keys.length)
                .allMatch(row -> row.contains("\"n\":2"));
    }

    private String create(String name) {
        cluster.tarn("dataset", "create", name, "--key=id", "--partitions=2");
        return name;
    }

    private Dataset describe(String name) {
        return TarnClient.await(client.admin().describe(name));
    }

    private String file(int n, String... keys) throws IOException {
        return Files.write(
                        Files.createTempFile(dir, "rows", ".jsonl"),
                        Stream.of(keys)
                                .map(key -> "{\"id\":\"%s\",\"n\":%d}".formatted(key, n))
                                .toList())
                .toString();
    }

    private String export(String name, String fileName, String... options) {
        String file = dir.resolve(fileName).toString();
        cluster.tarn(ObjectArrays.concat(new String[] {"export", name, file}, options, String.class));
        return file;
    }
}
