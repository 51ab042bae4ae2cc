package dev.tarn.e2e.push;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import dev.tarn.client.Cut;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.Exports;
import dev.tarn.e2e.support.GatewayFixture;
import dev.tarn.e2e.support.WrongClock;
import dev.tarn.proto.Dataset;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.push.TaskWriter;
import dev.tarn.records.DatasetCodec;
import dev.tarn.testing.Advice;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A push names a fixed time or a cut, so neither a late job nor a fresh copy of old files undoes newer data. */
class AsOfIT {
    private final TestCluster cluster = TestCluster.sharedOneRegion();
    private final Instant start = Instant.now();
    private String name = "";

    @TempDir
    Path dir;

    /** S610 and S1502. */
    @Test
    void aFreshCopyOfOldFilesHidesAWriteOnlyAsOfACut() throws IOException {
        create("asof-copied");
        cluster.tarn("write", name, row(2));

        for (String moving : List.of("now", "0s", "1d12h")) {
            CommandResult push = cluster.run("push", name, row(1), "--as-of", moving);
            assertThat(push.exitCode()).as("%s", push).isEqualTo(2);
            assertThat(push.stderr()).contains("moves with the push", "--as-of \"$(tarn cut asof-copied)\"");
        }
        assertThat(refusal(row(1))).contains("takes streamed writes", "--as-of");
        push(row(1), hoursAgo(1));
        assertThat(rows()).containsExactly("{'id':1,'n':2}");

        push(row(1), "--as-of=" + cluster.cut(name));
        assertThat(rows()).containsExactly("{'id':1,'n':1}");
    }

    @Test
    void aDatasetTakesNoRewind() {
        create("asof-rewound");
        for (CommandResult given : List.of(
                cluster.run("dataset", "create", "asof-unborn", "--key=id", "--rewind=1h"),
                cluster.run("dataset", "set", name, "--rewind=1h"))) {
            assertThat(given.exitCode()).as("%s", given).isEqualTo(2);
            assertThat(given.stderr()).contains("can't have a rewind", "--as-of");
        }
    }

    @Test
    void aSavedDefinitionWithARewindIsRestoredWithoutIt() throws IOException {
        create("asof-saved");
        Path saved = dir.resolve("datasets.txt");
        cluster.tarn("dataset", "save", saved.toString(), name);
        cluster.tarn("dataset", "delete", name, "--confirm");
        Files.writeString(saved, Files.readString(saved).replace("partitions: 1", "partitions: 1 rewind_ms: 1000"));
        assertThat(saved).content().contains("rewind_ms");

        cluster.tarn("dataset", "restore", saved.toString());
        cluster.tarn("dataset", "restore", saved.toString());

        cluster.tarn("write", name, row(2));
        assertThat(refusal(row(1))).contains("takes streamed writes");
    }

    @Test
    void aTimeAfterTheFilesWereWrittenIsRefused() throws IOException, InterruptedException {
        create("asof-present");
        String old = aged(row(1), 3);
        cluster.tarn("write", name, row(2));
        String present = "--as-of=" + Instant.now().plusSeconds(2);

        assertThat(refusal(old, present)).contains("The input dates from", "--confirm=hidden-writes");
        assertThat(refusal(old, present, "--patch")).contains("The input dates from");
        Process redirected = cluster.command("push", name, "-", present)
                .redirectInput(Path.of(old).toFile())
                .start();
        assertThat(redirected.waitFor()).isOne();
        assertThat(rows()).containsExactly("{'id':1,'n':2}");

        push(old, present, Advice.flagIn(refusal(old, present)));
        assertThat(rows()).containsExactly("{'id':1,'n':1}");
    }

    /** S885 and S1601. */
    @Test
    void anOldPatchReplacesNoRowOfANewerFullPushThatGaveNoTime() throws IOException {
        create("asof-undated");
        String earlierCut = "--as-of=" + cluster.cut(name);
        String held = cluster.tarn("push", name, row(2), "--hold").get("push").asText();
        assertThat(refusal(row(1), "--patch", hoursAgo(1))).contains("counts as of its start");
        assertThat(refusal(row(1), "--patch", earlierCut)).contains("counts as of its start");
        cluster.tarn("activate", name, "--push", held);

        assertThat(refusal(row(1), "--patch")).contains("must say how recent its data is");
        assertThat(refusal(row(1), "--patch", hoursAgo(1))).contains("counts as of its start");
        assertThat(refusal(row(1), "--patch", earlierCut)).contains("was taken before");
        assertThat(rows()).containsExactly("{'id':1,'n':2}");

        String backup = dir.resolve("rows.backup").toString();
        cluster.tarn("export", name, backup);
        cluster.tarn("restore", name, backup, "--confirm");
        assertThat(refusal(row(1), "--patch", hoursAgo(1))).contains("counts as of its start");
        assertThat(rows()).containsExactly("{'id':1,'n':2}");

        push(row(2), hoursAgo(2));
        push(row(1), "--patch", hoursAgo(1));
        assertThat(rows()).containsExactly("{'id':1,'n':1}");
    }

    @Test
    void suchAPushIsDatedByTheLogsClockAndNotItsMachines() throws IOException {
        GatewayFixture.assumeInstalled("faketime", "--version");
        create("asof-slow-clock");
        ProcessBuilder night = WrongClock.by("-2h", cluster.command("push", name, row(2)));
        assertThat(CommandRunner.run(night, "").exitCode()).isZero();

        assertThat(refusal(row(1), "--patch", hoursAgo(1))).contains("counts as of its start");
    }

    @Test
    void aLateJobUndoesNoNewerPatchOrPush() throws IOException {
        create("asof-late");
        push(row(0), hoursAgo(5));
        String held = cluster.tarn("push", name, row(2), "--patch", hoursAgo(2), "--hold")
                .get("push")
                .asText();
        assertThat(refusal(row(1))).contains("has patches", "--as-of");
        cluster.tarn("activate", name, "--push", held);

        assertThat(refusal(row(1))).contains("has patches", "--as-of");
        assertThat(refusal(row(1), "--patch", hoursAgo(3))).contains("before version");
        push(row(1), hoursAgo(3));
        assertThat(refusal(row(1), hoursAgo(4))).contains("before version");
        assertThat(rows()).containsExactly("{'id':1,'n':2}");
    }

    @Test
    void aLateJobUndoesNoWriteThatARestoredBackupHas() throws IOException {
        create("asof-restored");
        String backup = dir.resolve("rows.backup").toString();
        cluster.tarn("write", name, row(2));
        cluster.tarn("export", name, backup);
        cluster.tarn("dataset", "delete", name, "--confirm");
        cluster.tarn("dataset", "restore", backup);
        cluster.tarn("restore", name, backup, "--confirm");

        assertThat(refusal(row(1))).contains("streamed writes", "--as-of");
        assertThat(refusal(row(1), hoursAgo(1))).contains("before version");
        assertThat(rows()).containsExactly("{'id':1,'n':2}");
    }

    @Test
    void aStandingFileOfCorrectionsNamesTheNightThatItCorrects() throws IOException {
        create("asof-corrected");
        String corrections = aged(row(1), 100);
        for (int night = 2; night <= 3; night++) {
            String asOf = hoursAgo(72 - 24 * night);
            push(row(night), asOf);
            assertThat(rows()).containsExactly("{'id':1,'n':" + night + "}");
            push(corrections, "--patch", asOf);
            assertThat(rows()).containsExactly("{'id':1,'n':1}");
        }
    }

    /** S1897. */
    @Test
    void oldFilesMayNameNoOtherTimeOfAVersion() throws IOException {
        create("asof-borrowed");
        String old = aged(row(1), 100);
        push(row(0), hoursAgo(5));
        assertThat(refusal(old, hoursAgo(5))).as("a full push").contains("hidden-writes@1");
        push(row(2), "--patch", hoursAgo(2));
        assertThat(refusal(old, "--patch", hoursAgo(2))).as("a patch's time").contains("hidden-writes@2");

        String cut = cluster.cut(name);
        push(row(3), "--as-of=" + cut);
        assertThat(refusal(old, "--patch", "--as-of=" + Cut.parse(cut).time()))
                .as("a cut's time")
                .contains("hidden-writes@3");
        assertThat(rows()).containsExactly("{'id':1,'n':3}");
    }

    /** S1898. */
    @Test
    void aFirstPushMayNotNameATimeAfterItsFilesEither() throws IOException {
        create("asof-first");
        String old = aged(row(1), 3);
        assertThat(refusal(old, hoursAgo(1))).contains("hidden-writes@0");
        push(old, hoursAgo(3));
    }

    @Test
    void aFreshCopyOfAnExportIsAsOldAsTheExport() throws IOException {
        create("asof-export");
        push(row(1), hoursAgo(3));
        String backup = dir.resolve("rows.backup").toString();
        cluster.tarn("export", name, backup);
        cluster.tarn("write", name, row(2));
        Instant later = Instant.now().plusSeconds(2);
        Files.setLastModifiedTime(Path.of(backup), FileTime.from(later));

        assertThat(refusal(backup, "--as-of=" + later)).contains("hidden-writes@1");
        assertThat(rows()).containsExactly("{'id':1,'n':2}");
    }

    /** W662. */
    @Test
    void onceAJobHasGivenItsCountLaterPushesNeedOne() throws IOException {
        create("asof-counted");
        push(row(0), hoursAgo(9));
        push(row(1), hoursAgo(8), "--expect-rows=1");
        assertThat(refusal(row(2), hoursAgo(7))).contains("--expect-rows", "no-count@2");
        push(row(2), "--patch", hoursAgo(7), Advice.flagIn(refusal(row(2), "--patch", hoursAgo(7))));
        assertThat(refusal(row(3), hoursAgo(6))).as("after a patch without one").contains("no-count@");
        push(row(3), hoursAgo(6), "--expect-rows=1");
        push(row(4), "--patch", hoursAgo(5));

        String backup = dir.resolve("rows.backup").toString();
        cluster.tarn("export", name, backup);
        cluster.tarn("restore", name, backup, "--confirm");
        String cut = "--as-of=" + cluster.cut(name);
        push(row(5), cut, Advice.flagIn(refusal(row(5), cut)));
        push(row(6), cut);
        assertThat(rows()).containsExactly("{'id':1,'n':6}");
    }

    /** W1899. */
    @Test
    void aColumnThatOneOldFileLacksIsStillChecked() throws IOException {
        create("asof-old-file");
        String old = Files.writeString(dir.resolve("old.csv"), "id,n\n-1,0\n").toString();
        push(old, scores("id,n,score", ",1,5"));
        push(old, scores("id,n,score", ",2,5"));

        assertThat(refusal(old, scores("id,n,score", ",3,"))).contains("null-share@2");
        assertThat(refusal(old, scores("id,n", ",3"))).contains("missing-column@2");
        assertThat(refusal(old, scores("id,n,scores", ",3,5"))).contains("missing-column@2");
        String none = Files.writeString(dir.resolve("none.csv"), "id,n,score\n").toString();
        assertThat(refusal(none, scores("id,n", ",3"), "--patch", "--as-of=" + cluster.cut(name)))
                .contains("missing-column@2");
        push(old, scores("id,n", ",3"), "--confirm=missing-column@2");
        push(old, scores("id,n", ",4"));
    }

    /** W1899. */
    @Test
    void nullsAreCheckedAfterARestoreAndAfterAProgramsPush() throws IOException {
        create("asof-nulls");
        push(scores("id,score", ",5"));
        String backup = dir.resolve("rows.backup").toString();
        cluster.tarn("export", name, backup);
        cluster.tarn("restore", name, backup, "--confirm");
        String cut = cluster.cut(name);
        assertThat(refusal(scores("id,score", ","), "--as-of=" + cut)).contains("null-share@2");

        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            assertThatThrownBy(() -> commit(begin(client, AsOf.parse(cut)), Map.of()))
                    .hasMessageContaining("null-share@2");
            PushJob counted = begin(client, AsOf.parse(cut));
            counted.expectRows(200);
            commit(counted, Map.of("score", 6));
            assertThatThrownBy(() -> commit(begin(client, AsOf.parse(cut)), Map.of("score", 7)))
                    .hasMessageContaining("no-count@3");
        }
        assertThat(refusal(scores("id,score", ","), "--as-of=" + cut, "--expect-rows=200"))
                .contains("null-share@3");
    }

    /** H2021 and W2022. */
    @Test
    void aDatasetThatIsMadeAnewFromItsBackupHoldsItsJobToWhatItDid() throws IOException {
        create("asof-norms");
        push(scores("id,score,seen", ",5,1"), "--expect-rows=200");
        push(scores("id,score,seen", ",5,"), "--expect-rows=200", "--confirm=null-share@1");
        cluster.tarn("write", name, scores("id,seen", ",1"), "--merge");
        String backup = dir.resolve("rows.backup").toString();
        cluster.tarn("export", name, backup);
        cluster.tarn("dataset", "delete", name, "--confirm");
        cluster.tarn("dataset", "restore", backup);
        cluster.tarn("restore", name, backup, "--confirm");

        String cut = "--as-of=" + cluster.cut(name);
        assertThat(refusal(scores("id,score,seen", ",5,"), cut)).contains("no-count@");
        assertThat(refusal(scores("id,score,seen", ",,"), cut, "--expect-rows=200"))
                .contains("column: 'score'");
        push(scores("id,score,seen", ",5,"), cut, "--expect-rows=200");
    }

    @Test
    void aProgramChecksItsFilesTimesAsTheCommandDoes() {
        create("asof-program");
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            PushJob job = begin(client, AsOf.time(start.minusSeconds(60)));
            job.checkWritten(Stream.of(start.minusSeconds(600), start));
            assertThatThrownBy(() -> job.checkWritten(Stream.of(start.minusSeconds(600))))
                    .hasMessageContaining("hidden-writes@0");
            TarnClient.await(job.abort("The input is too old"));
        }
    }

    private PushJob begin(TarnClient client, AsOf asOf) {
        return TarnClient.await(PushJob.begin(client, name, asOf, 0));
    }

    private static void commit(PushJob job, Map<String, Object> row) {
        DatasetCodec codec = DatasetCodec.of(job.dataset());
        TaskWriter task = job.newTask(1 << 20);
        for (long id = 0; id < 200; id++) {
            task.put(codec.keys().fromJava(id), codec.values().fromJava(row));
        }
        TarnClient.await(job.commit(List.of(TarnClient.await(task.finish()))));
    }

    /** A table of 200 keys with the same cells. */
    private String scores(String header, String cells) throws IOException {
        String rows = IntStream.range(0, 200).mapToObj(id -> id + cells + "\n").collect(Collectors.joining());
        return Files.writeString(dir.resolve("scores.csv"), header + "\n" + rows)
                .toString();
    }

    /** H1507. */
    @Test
    void anAdditionCloseToTheTimeIsConfirmedForThatNightAlone() throws Exception {
        create("asof-added");
        push(row(0));
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            String midnight = addAndWait(client, 1);
            addAndWait(client, 10);

            String advice = Advice.flagIn(refusal(row(100), midnight));
            assertThat(advice).startsWith("--confirm=close-additions@");
            push(row(100), midnight, advice);
            assertThat(rows()).as("The later addition counts").containsExactly("{'id':1,'n':111}");

            assertThat(refusal(row(200), addAndWait(client, 1), advice)).contains("1 addition", "close-additions@");
        }
    }

    /** Returns the option for a time just before the addition. */
    private String addAndWait(TarnClient client, long amount) throws InterruptedException {
        client.records(name).write(List.of(RecordWrite.add(1, Map.of("n", amount))));
        Instant saved = logTime(client);
        Thread.sleep(2_000);
        return "--as-of=" + saved.minusMillis(900);
    }

    private Instant logTime(TarnClient client) {
        Dataset dataset = TarnClient.await(client.admin().describe(name));
        return TarnClient.await(Cut.logTime(client, dataset));
    }

    /** W662. */
    @Test
    void numberedPartsNeedAMarkerOrACountInAFirstPushAndInAPatch() throws IOException {
        create("asof-parts");
        Path night = Files.createDirectory(dir.resolve("night"));
        Files.writeString(night.resolve("part-00000.jsonl"), "{\"id\":1,\"n\":1}\n");

        assertThat(refusal(night.toString())).contains("no _SUCCESS", "--expect-rows");
        assertThat(refusal(night.toString(), "--expect-rows=2")).contains("expects 2 rows");
        push(night.toString(), "--expect-rows=1", hoursAgo(2));
        assertThat(refusal(night.toString(), "--patch", hoursAgo(1), "--confirm=no-count@1"))
                .contains("no _SUCCESS");
        Files.createFile(night.resolve("_SUCCESS"));
        push(night.toString(), "--patch", hoursAgo(1), "--confirm=no-count@1");
    }

    /** The limit W662: such input is byte for byte a smaller whole one. */
    @Test
    void onlyTheJobsCountShowsThatTextOrAMarkedFolderLacksItsEnd() throws IOException {
        create("asof-ends");
        Path night = Files.createDirectory(dir.resolve("night"));
        Files.createFile(night.resolve("_SUCCESS"));
        Path text = Files.writeString(night.resolve("part-00000.jsonl"), "{\"id\":1,\"n\":1}\n");

        for (Path lacking : List.of(night, text)) {
            assertThat(refusal(lacking.toString(), "--expect-rows=2")).contains("expects 2 rows");
            push(lacking.toString());
            assertThat(rows()).containsExactly("{'id':1,'n':1}");
        }
    }

    private void create(String dataset) {
        name = dataset;
        cluster.tarn("dataset", "create", name, "--key=id", "--partitions=1");
    }

    private void push(String... args) {
        cluster.tarn(ObjectArrays.concat(new String[] {"push", name}, args, String.class));
    }

    private String refusal(String... args) {
        CommandResult push = cluster.run(ObjectArrays.concat(new String[] {"push", name}, args, String.class));
        assertThat(push.exitCode()).as("%s", push).isOne();
        return push.stderr();
    }

    private List<String> rows() throws IOException {
        return Exports.rows(cluster, name);
    }

    private String hoursAgo(int hours) {
        return "--as-of=" + start.minus(Duration.ofHours(hours));
    }

    private String row(int n) throws IOException {
        return Files.writeString(dir.resolve(n + ".jsonl"), "{\"id\": 1, \"n\": " + n + "}")
                .toString();
    }

    private String aged(String file, int hours) throws IOException {
        return Files.setLastModifiedTime(Path.of(file), FileTime.from(start.minus(Duration.ofHours(hours))))
                .toString();
    }
}
