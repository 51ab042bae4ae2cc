package dev.tarn.e2e.push;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.Exports;
import dev.tarn.e2e.support.GatewayFixture;
import dev.tarn.e2e.support.WrongClock;
import dev.tarn.known.KnownBug;
import dev.tarn.protocol.control.States;
import dev.tarn.testing.CommandRunner;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import org.awaitility.Awaitility;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    void itDropsNoNewerPatch() throws IOException {
        String stale = begin("patched-since");
        cluster.tarn("push", "patched-since", row(2).toString(), "--patch", "--as-of=now");

        assertThat(cluster.run("push", "patched-since", stale, "--as-of=now").stderr())
                .contains("drop 1 patch", "--confirm=hidden-writes");
        assertThat(Exports.rows(cluster, "patched-since")).containsExactly("{'id':1,'n':2}");
        cluster.tarn("push", "patched-since", stale, "--as-of=now", "--confirm=hidden-writes");
        assertThat(Exports.rows(cluster, "patched-since")).containsExactly("{'id':1,'n':1}");
    }

    @Test
    void itsPatchReplacesNoRowOfANewerPatch() throws IOException {
        String stale = begin("patched-twice");
        Path other = Files.writeString(dir.resolve("other.jsonl"), "{\"id\": 2, \"n\": 5}");
        cluster.tarn("push", "patched-twice", other.toString(), "--patch", "--as-of=now");
        cluster.tarn("push", "patched-twice", stale, "--patch", "--as-of=now");
        cluster.tarn("push", "patched-twice", stale, "--patch", "--as-of=now");
        cluster.tarn("push", "patched-twice", row(2).toString(), "--patch", "--as-of=now");

        assertThat(cluster.run("push", "patched-twice", stale, "--patch", "--as-of=now")
                        .stderr())
                .contains("rows of a patch", "--confirm=hidden-writes");
        assertThat(Exports.rows(cluster, "patched-twice"))
                .containsExactlyInAnyOrder("{'id':1,'n':2}", "{'id':2,'n':5}");
        cluster.tarn("push", "patched-twice", stale, "--patch", "--as-of=now", "--confirm=hidden-writes");
        assertThat(Exports.rows(cluster, "patched-twice")).contains("{'id':1,'n':1}");
    }

    @Test
    void itsPatchReplacesNoRowOfANewerFullPush() throws IOException {
        String stale = begin("pushed-since");
        cluster.tarn("push", "pushed-since", row(2).toString(), "--as-of=now");

        assertThat(cluster.run("push", "pushed-since", stale, "--patch", "--as-of=now")
                        .stderr())
                .contains("rows of a full push", "run the job again");
        cluster.tarn("push", "pushed-since", row(3).toString(), "--patch", "--as-of=now");
        assertThat(Exports.rows(cluster, "pushed-since")).containsExactly("{'id':1,'n':3}");
    }

    @ParameterizedTest
    @CsvSource({"--patch, --patch, rows of a patch", "--patch, --label=, drop 1 patch"})
    void norIfNeitherGivesATime(String newer, String older, String harm) throws IOException {
        String name = "timeless-" + harm.replace(' ', '-');
        String stale = begin(name);
        cluster.tarn("push", name, row(2).toString(), newer);

        assertThatThrownBy(() -> cluster.tarn("push", name, stale, older)).hasMessageContaining(harm);
        assertThat(Exports.rows(cluster, name)).containsExactly("{'id':1,'n':2}");
        cluster.tarn("push", name, row(3).toString(), older);
        assertThat(Exports.rows(cluster, name)).containsExactly("{'id':1,'n':3}");
    }

    @Test
    void norOfAFullPushWithoutATimeFromAMachineWhoseClockIsSlow() throws IOException {
        GatewayFixture.assumeInstalled("faketime", "--version");
        String stale = begin("slow-clock");
        ProcessBuilder night = WrongClock.by("-1h", cluster.command("push", "slow-clock", "-"));
        assertThat(CommandRunner.run(night, Files.readString(row(2))).exitCode())
                .isZero();

        assertThatThrownBy(() -> cluster.tarn("push", "slow-clock", stale, "--patch", "--as-of=now"))
                .hasMessageContainingAll("rows of a full push", "run the job again");
    }

    @Test
    void aStandingFileOfCorrectionsLiesOverEachNight() throws IOException {
        String corrections = begin("corrected");
        for (int night = 2; night <= 3; night++) {
            cluster.tarn("push", "corrected", row(night).toString());
            cluster.tarn("push", "corrected", corrections, "--patch");
            assertThat(Exports.rows(cluster, "corrected")).containsExactly("{'id':1,'n':1}");
        }
    }

    @Test
    @KnownBug(value = "S885", failsWith = "an old patch that is served")
    void anOldPatchWithoutATimeReplacesNoRowOfANewerFullPush() throws IOException {
        String stale = begin("timeless-over-full");
        cluster.tarn("push", "timeless-over-full", row(2).toString());

        var patch = cluster.run("push", "timeless-over-full", stale, "--patch");

        assertThat(patch.exitCode()).as("an old patch that is served").isNotZero();
        assertThat(patch.stderr()).contains("rows of a full push");
    }

    @Test
    void norOfAFullPushAsOfACut() throws IOException {
        String stale = begin("cut-since");
        String cut = cluster.tarn("cut", "cut-since").get("cut").asText();
        cluster.tarn("push", "cut-since", row(2).toString(), "--as-of", cut);

        assertThatThrownBy(() -> cluster.tarn("push", "cut-since", stale, "--patch", "--as-of=now"))
                .hasMessageContaining("rows of a full push");
        cluster.tarn("push", "cut-since", row(3).toString(), "--patch", "--as-of=now");
        assertThat(Exports.rows(cluster, "cut-since")).containsExactly("{'id':1,'n':3}");
    }

    @ParameterizedTest
    @CsvSource({
        "--patch, --patch, rows of a patch",
        "--label=, --patch, rows of a full push",
        "--patch, --label=, drop 1 patch"
    })
    void norOfAPushThatIsHeld(String newer, String older, String harm) throws IOException {
        String name = "held-" + harm.replace(' ', '-');
        String stale = begin(name);
        String held = cluster.tarn("push", name, row(2).toString(), newer, "--as-of=now", "--hold")
                .get("push")
                .asText();

        assertThatThrownBy(() -> cluster.tarn("push", name, stale, older, "--as-of=now", "--hold"))
                .hasMessageContaining(harm);
        cluster.tarn("activate", name, "--push", held);
        assertThat(Exports.rows(cluster, name)).containsExactly("{'id':1,'n':2}");
    }

    @ParameterizedTest
    @CsvSource({"--patch, 1, rows of a patch", "--patch, 2, ", "--label=, 1, rows of a full push"})
    void itWaitsForAPushThatIsStillBeingWritten(String kind, int key, @Nullable String harm) throws Exception {
        String name = "written-" + key + kind.length();
        String stale = begin(name);
        Process newer = cluster.command("push", name, "-", kind, "--hold").start();
        awaitRunningPushes(name, 1);
        Process older = cluster.command("push", name, stale, "--patch", "--hold", "--as-of=now")
                .start();
        awaitRunningPushes(name, 2);
        try (Writer rows = newer.outputWriter(UTF_8)) {
            rows.write("{\"id\": " + key + ", \"n\": 2}");
        }

        String said = new String(older.getErrorStream().readAllBytes(), UTF_8);
        assertThat(newer.waitFor()).isZero();
        assertThat(older.waitFor()).as(said).isEqualTo(harm == null ? 0 : 1);
        if (harm != null) {
            assertThat(said).contains(harm);
        }
    }

    private void awaitRunningPushes(String name, int count) {
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            TarnClient.await(client.admin()
                    .awaitState(
                            state -> state.containsDatasets(name)
                                    && state.getDatasetsOrThrow(name).getPushesList().stream()
                                                    .filter(States::running)
                                                    .count()
                                            == count,
                            Duration.ofMinutes(1)));
        }
    }

    @Test
    void itDropsAPatchOfAnOlderFileThatWasPushedLater() throws IOException {
        String oldPatch = begin("patched-late");
        Path night =
                Files.setLastModifiedTime(row(2), FileTime.from(Instant.now().minusSeconds(300)));
        cluster.tarn("push", "patched-late", oldPatch, "--patch", "--as-of=now");

        cluster.tarn("push", "patched-late", night.toString(), "--as-of=now");
        assertThat(Exports.rows(cluster, "patched-late")).containsExactly("{'id':1,'n':2}");
    }

    @Test
    void itUndoesNoWriteThatIsTrimmedThoughTheNewerPushMayBeRepeated() throws IOException {
        String stale = begin("trimmed-since");
        cluster.tarn("write", "trimmed-since", row(2).toString());
        cluster.tarn("push", "trimmed-since", row(2).toString(), "--as-of=now");
        String newer = row(3).toString();
        cluster.tarn("push", "trimmed-since", newer, "--as-of=now");
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            Awaitility.await()
                    .atMost(Duration.ofMinutes(2))
                    .until(() -> TarnClient.await(client.admin().describe("trimmed-since"))
                                    .getTrim(0)
                            > 0);
        }

        assertThat(cluster.run("push", "trimmed-since", stale, "--as-of=now").stderr())
                .contains("may hide some", "run the job again");
        cluster.tarn("push", "trimmed-since", newer, "--as-of=now");
        assertThat(Exports.rows(cluster, "trimmed-since")).containsExactly("{'id':1,'n':3}");
    }

    @Test
    void itUndoesNoWriteThatARestoredBackupHas() throws IOException {
        String stale = begin("backed-up");
        String backup = dir.resolve("rows.backup").toString();
        cluster.tarn("write", "backed-up", row(2).toString());
        cluster.tarn("export", "backed-up", backup);
        cluster.tarn("dataset", "delete", "backed-up", "--confirm");
        cluster.tarn("dataset", "restore", backup);
        cluster.tarn("restore", "backed-up", backup, "--confirm");

        assertThat(cluster.run("push", "backed-up", stale, "--as-of=now").stderr())
                .contains("may hide some", "run the job again");
        assertThat(Exports.rows(cluster, "backed-up")).containsExactly("{'id':1,'n':2}");
        cluster.tarn("push", "backed-up", row(3).toString(), "--as-of=now");
    }

    /** Returns the slow job's file. */
    private String begin(String name) throws IOException {
        cluster.tarn("dataset", "create", name, "--key=id", "--partitions=1");
        Path first =
                Files.setLastModifiedTime(row(0), FileTime.from(Instant.now().minusSeconds(900)));
        cluster.tarn("push", name, first.toString());
        return Files.setLastModifiedTime(row(1), FileTime.from(Instant.now().minusSeconds(600)))
                .toString();
    }

    private Path row(int n) throws IOException {
        return Files.writeString(dir.resolve(n + ".jsonl"), "{\"id\": 1, \"n\": " + n + "}");
    }
}
