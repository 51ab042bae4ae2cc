package dev.tarn.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.SavedWrites;
import dev.tarn.push.write.Restore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BatchNotesTest {
    private static final Attempt EARLY = Attempt.startingAt(1_000_000);
    private static final Attempt LATE = Attempt.startingAt(2_000_000);
    private static final long OLD = -1;
    private static final long NEW = 2;
    private static final Restore NOT_RESTORED = new Restore(SavedWrites.getDefaultInstance(), false);

    @TempDir
    Path checkpoint;

    @Test
    void aSavedBatchIsKnownOnlyForItsOwnQueryAndOffsets() throws IOException {
        plan(0, "monday");
        open("query", 0, false).markSaved();
        assertThat(open("query", 0, false).saved()).isTrue();
        assertThatThrownBy(() -> open("another", 0, false)).hasMessageContaining("would count twice");
        plan(0, "tuesday");
        assertThatThrownBy(() -> open("query", 0, false)).hasMessageContaining("would count twice");
        assertThat(open("query", 0, true).saved()).isFalse();
        assertThat(open("query", 0, false).add(EARLY)).isEmpty();
    }

    @Test
    void aRepairMayTakeSeveralBatchesBack() throws IOException {
        plan(5, "friday");
        open("query", 5, false).markSaved();
        Files.delete(checkpoint.resolve("offsets/5"));
        plan(3, "wednesday");
        assertThatThrownBy(() -> open("query", 3, false)).hasMessageContaining("would count twice");
        assertThat(open("query", 3, true).add(EARLY)).isEmpty();
    }

    @Test
    void ofTwoDriversThatComputeABatchOnlyOneKeepsItsRows() throws IOException {
        plan(0, "monday");
        BatchNotes frozen = open("query", 0, false);
        BatchNotes successor = open("query", 0, false);
        var rows = successor.storeRows(folder -> Files.createDirectories(Path.of(folder.toString())));
        assertThatThrownBy(() -> frozen.storeRows(folder -> Files.createDirectories(Path.of(folder.toString()))))
                .hasMessageContaining("Another driver");
        assertThat(open("query", 0, false).storedRows()).isEqualTo(rows);
        successor.markSaved();
        assertThat(checkpoint.resolve("tarn-rows")).isEmptyDirectory();
    }

    @Test
    void notesThatNameNoDatasetAreNotTrustedAfterARestore() throws IOException {
        plan(0, "monday");
        Path folder = Files.createDirectory(checkpoint.resolve("tarn-1"));
        Files.createFile(folder.resolve("0-" + EARLY.fromMs() + "-" + EARLY.untilMs()));
        assertThatThrownBy(() -> open("query", 0, false).feed(NEW, backup(OLD, LATE.untilMs()), false))
                .hasMessageContaining("within batch 0");
        Files.createFile(folder.resolve("0-saved"));
        plan(1, "tuesday");
        assertMayLackBatches(backup(OLD, LATE.untilMs()));
        open("query", 1, false).feed(NEW, NOT_RESTORED, false);
    }

    @Test
    void aDriverThatWasReplacedMakesNoAttempt() throws IOException {
        plan(0, "monday");
        BatchNotes frozen = open("query", 0, true);
        BatchNotes successor = open("query", 0, true);
        successor.add(EARLY);
        assertThat(frozen.add(LATE)).containsExactly(EARLY);
        successor.markSaved();
        assertThatThrownBy(() -> frozen.add(LATE)).hasMessageContaining("Another driver");

        plan(1, "tuesday");
        open("query", 1, true).markSaved();
        assertThatThrownBy(() -> frozen.add(LATE)).hasMessageContaining("Another driver");
        assertThatThrownBy(() -> open("query", 0, true)).hasMessageContaining("Another driver");
        frozen.markSaved();
        assertThat(open("query", 1, true).saved()).isTrue();
    }

    @Test
    void takesTheNotesOfEarlierReleasesAsTheyAre() throws IOException {
        plan(0, "monday");
        Path folder = Files.createDirectory(checkpoint.resolve("tarn-1"));
        Files.createFile(folder.resolve("0-" + EARLY.fromMs() + "-" + EARLY.untilMs()));
        BatchNotes notes = open("query", 0, false);
        assertThat(notes.plan()).isNull();
        notes.feed(NEW, NOT_RESTORED, false);
        assertThat(notes.add(LATE)).containsExactly(EARLY);
        notes.markSaved();
        assertThat(open("query", 0, false).saved()).isTrue();
    }

    @Test
    void aRestoredDatasetGetsNoAdditionsOfAnOpenBatchUnasked() throws IOException {
        plan(0, "monday");
        attempt(0, OLD);
        Restore backup = backup(OLD, LATE.untilMs());
        assertThatThrownBy(() -> open("query", 0, false).feed(NEW, backup, false))
                .hasMessageContaining("within batch 0");

        open("query", 0, true).feed(NEW, backup, false);
        assertThat(open("query", 0, false).add(LATE)).isEmpty();
        open("query", 0, false).feed(NEW, backup, false);
        assertThat(open("query", 0, false).add(EARLY)).containsExactly(LATE);
    }

    @Test
    void aQueryGoesOnOnlyOverABackupFromAfterItsLastBatch() throws IOException {
        plan(0, "monday");
        attempt(0, OLD);
        BatchNotes first = open("query", 0, false);
        first.markSaved();
        plan(1, "tuesday");
        assertMayLackBatches(backup(OLD, EARLY.untilMs()));
        first.savedBy(1_001_000);
        assertMayLackBatches(backup(OLD, 1_001_000));
        assertMayLackBatches(backup(3, 1_002_000));
        assertMayLackBatches(NOT_RESTORED);

        open("query", 1, false).feed(NEW, backup(OLD, 1_002_000), false);
        open("query", 1, false).markSaved();
        plan(2, "wednesday");
        assertThat(attempt(2, NEW)).isEmpty();
        open("query", 2, true).feed(4, NOT_RESTORED, true);
        assertThat(attempt(2, 4)).isEmpty();
    }

    private void assertMayLackBatches(Restore restored) {
        assertThatThrownBy(() -> open("query", 1, true).feed(NEW, restored, false))
                .hasMessageContaining("the batches before 1");
    }

    private List<Attempt> attempt(long batch, long datasetId) throws IOException {
        BatchNotes notes = open("query", batch, false);
        notes.feed(datasetId, NOT_RESTORED, false);
        return notes.add(EARLY);
    }

    private static Restore backup(long datasetId, long beforeMs) {
        return new Restore(
                SavedWrites.newBuilder()
                        .setDatasetId(datasetId)
                        .setBeforeMs(beforeMs)
                        .build(),
                true);
    }

    private void plan(long batch, String offsets) throws IOException {
        Files.writeString(Files.createDirectories(checkpoint.resolve("offsets")).resolve("" + batch), offsets);
    }

    private BatchNotes open(String query, long batch, boolean mayRepeat) throws IOException {
        return new BatchNotes(checkpoint.toString(), new Configuration(), query, batch, mayRepeat);
    }
}
