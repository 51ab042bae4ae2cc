package dev.tarn.e2e.push;

import static dev.tarn.client.TarnClient.await;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.Exports;
import dev.tarn.known.KnownBug;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.push.TaskWriter;
import dev.tarn.records.DatasetCodec;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChecksIT {
    private final TestCluster cluster = TestCluster.sharedOneRegion();

    @TempDir
    Path dir;

    /** S609. */
    @Test
    void aConfirmationLiftsOnlyTheChecksThatItNames() throws IOException {
        String name = create("named");
        assertRefused(cluster.run("push", name, night(1000)), "--confirm=skipped-part");
        cluster.tarn("push", name, night(1000), "--confirm=skipped-part");

        assertRefused(cluster.run("push", name, night(2), "--confirm=skipped-part"), "--confirm=key-count@1");
        assertRefused(cluster.run("push", name, night(0), "--confirm=skipped-part,key-count@1"), "--confirm=empty@1");
        assertThat(Exports.rows(cluster, name)).hasSize(1000);
        cluster.tarn("push", name, night(2), "--confirm=skipped-part", "--confirm=key-count@1");
        assertThat(Exports.rows(cluster, name)).hasSize(2);

        CommandResult misspelt = cluster.run("push", name, night(0), "--confirm=emtpy");
        assertThat(misspelt.exitCode()).isEqualTo(2);
        assertThat(misspelt.stderr()).contains("no check 'emtpy'", "key-count");
        assertThat(Exports.rows(cluster, name)).hasSize(2);
    }

    /** S609. */
    @Test
    void aConfirmationThatStaysInAJobCoversNoLaterNight() throws IOException {
        String name = create("staying");
        String gap = "--confirm=skipped-part";
        String full = night(1000);
        String empty = night(0);
        cluster.tarn("push", name, full, gap);
        cluster.tarn("push", name, empty, gap, "--confirm=empty@1");
        assertThat(Exports.rows(cluster, name)).isEmpty();

        cluster.tarn("rollback", name);
        assertRefused(cluster.run("push", name, empty, gap, "--confirm=empty@1"), "--confirm=empty@3");
        assertThat(Exports.rows(cluster, name)).hasSize(1000);
    }

    @Test
    void aJobMaySayForGoodThatItsPatchesCanBeEmpty() throws IOException {
        String name = create("quiet-hours");
        String kept = "--confirm=skipped-part,empty-patch";
        String empty = night(0);
        cluster.tarn("push", name, night(10), kept);
        String asOf = "--as-of=" + cluster.tarn("cut", name).get("cut").asText();
        assertRefused(cluster.run("push", name, empty, "--patch", asOf, "--confirm=skipped-part"), "empty-patch");
        cluster.tarn("push", name, empty, "--patch", asOf, kept);
        assertRefused(cluster.run("push", name, empty, asOf, kept), "--confirm=empty@2");
        assertThat(Exports.rows(cluster, name)).hasSize(10);
    }

    @Test
    void aColumnThatHasTurnedNullIsRefusedUntilThatIsConfirmedOnce() throws IOException {
        String name = create("nulls");
        String rows = IntStream.range(0, 500).mapToObj(id -> id + ",1,7\n").collect(joining("", "id,n,score\n", ""));
        String broken = file("broken.csv", rows.replace(",7\n", ",\n"));
        cluster.tarn("push", name, file("sound.csv", rows));
        assertRefused(cluster.run("push", name, broken), "'score' 100% (served: 0%)");
        cluster.tarn("push", name, broken, "--confirm=null-share@1", "--id=bad");
        cluster.tarn("rollback", name);
        assertRefused(cluster.run("push", name, broken), "--confirm=null-share@3");
        assertThat(cluster.run("push", name, broken, "--id=bad").stderr()).contains("rolled back after run bad");
        cluster.tarn("push", name, broken, "--confirm=null-share@3");
        cluster.tarn("push", name, broken);
    }

    @KnownBug(value = "H1943", failsWith = "a rerun with the confirmation that was printed")
    void aPrintedConfirmationWorksThoughAPatchWasServedDuringTheRefusedPush() throws IOException {
        String name = create("patched-meanwhile");
        String rows = IntStream.range(0, 500).mapToObj(id -> id + ",1,7\n").collect(joining("", "id,n,score\n", ""));
        cluster.tarn("push", name, file("sound.csv", rows));
        String night = cluster.cut(name);
        String refusal;
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            PushJob job = await(PushJob.begin(client, name, AsOf.parse(night), 0));
            cluster.tarn(
                    "push", name, file("hour.csv", "id,n,score\n0,2,8\n"), "--patch", "--as-of", cluster.cut(name));
            DatasetCodec codec = DatasetCodec.of(job.dataset());
            TaskWriter task = job.newTask(1 << 20);
            for (long id = 0; id < 500; id++) {
                task.put(codec.keys().fromJava(id), codec.values().fromJava(Map.of("n", 1L)));
            }
            refusal = catchThrowable(() -> await(job.commit(List.of(await(task.finish())))))
                    .getMessage();
        }
        Matcher printed = Pattern.compile("--confirm=null-share@\\d+").matcher(refusal);
        assertThat(printed.find()).as(refusal).isTrue();

        String broken = file("broken.csv", rows.replace(",7\n", ",\n"));
        CommandResult rerun = cluster.run("push", name, broken, "--as-of", night, printed.group());
        assertThat(rerun.stderr())
                .as("a rerun with the confirmation that was printed")
                .doesNotContain("far more nulls");
        assertThat(rerun.exitCode()).as("%s", rerun).isZero();
    }

    private static void assertRefused(CommandResult result, String words) {
        assertThat(result.exitCode()).as("%s", result).isOne();
        assertThat(result.stderr()).contains(words);
    }

    private String create(String name) {
        cluster.tarn("dataset", "create", name, "--key=id", "--partitions=2");
        return name;
    }

    @Test
    void aCutFileIsRefusedAfterARestoreAndAsAPatch() throws IOException {
        String name = create("cut");
        String rows = IntStream.range(0, 1000).mapToObj(id -> id + ",12345\n").collect(joining("", "id,n\n", ""));
        String whole = file("whole.csv", rows);
        String cut = file("cut.csv", rows.substring(0, rows.length() - 3));
        String backup = dir.resolve("cut.backup").toString();
        cluster.tarn("push", name, whole);
        cluster.tarn("export", name, backup);
        cluster.tarn("restore", name, backup, "--confirm");
        assertRefused(cluster.run("push", name, cut, "--as-of", cluster.cut(name)), "--confirm=open-line");
        cluster.tarn("push", name, whole, "--patch", "--as-of", cluster.cut(name));
        assertRefused(cluster.run("push", name, cut, "--patch", "--as-of", cluster.cut(name)), "--confirm=open-line");
    }

    /** A job's output, whose part 1 was empty. */
    private String night(int rows) throws IOException {
        Path folder = Files.createDirectories(dir.resolve("night-" + rows));
        Files.writeString(folder.resolve("_SUCCESS"), "");
        for (int half = 0; half < 2; half++) {
            file(
                    "night-%d/part-0000%d.jsonl".formatted(rows, 2 * half),
                    IntStream.iterate(half, id -> id < rows, id -> id + 2)
                            .mapToObj(id -> "{'id':" + id + ",'n':1}\n")
                            .collect(joining()));
        }
        return folder.toString();
    }

    private String file(String name, String text) throws IOException {
        return Files.writeString(dir.resolve(name), text.replace('\'', '"')).toString();
    }
}
