package dev.tarn.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.SavedWrites;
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
    void aQueryStartsAnewUntilItsFirstAttemptAndAfterARepair() throws IOException {
        plan(0, "monday");
        assertThat(open("query", 0, true).startsAnew()).isTrue();
        assertThat(open("query", 0, true).startsAnew())
                .as("restarted while it waited")
                .isTrue();
        open("query", 0, true).add(EARLY);
        assertThat(open("query", 0, true).startsAnew()).isFalse();
        open("query", 0, true).markSaved();
        plan(1, "tuesday");
        assertThat(open("query", 1, true).startsAnew()).isFalse();
        open("query", 1, true).markSaved();
        Files.delete(checkpoint.resolve("offsets/1"));
        assertThat(open("query", 0, true).startsAnew()).isTrue();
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
        notes.feed(NEW, SavedWrites.getDefaultInstance(), false);
        assertThat(notes.add(LATE)).containsExactly(EARLY);
        notes.markSaved();
        assertThat(open("query", 0, false).saved()).isTrue();
    }

    @Test
    void aRestoredDatasetGetsNoAdditionsOfAnOpenBatchUnasked() throws IOException {
        plan(0, "monday");
        attempt(0, OLD);
        SavedWrites backup = backup(OLD, LATE.untilMs());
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
        assertMayLackBatches(SavedWrites.getDefaultInstance());

        open("query", 1, false).feed(NEW, backup(OLD, 1_002_000), false);
        open("query", 1, false).markSaved();
        plan(2, "wednesday");
        assertThat(attempt(2, NEW)).isEmpty();
        open("query", 2, true).feed(4, SavedWrites.getDefaultInstance(), true);
        assertThat(attempt(2, 4)).isEmpty();
    }

    private void assertMayLackBatches(SavedWrites restored) {
        assertThatThrownBy(() -> open("query", 1, true).feed(NEW, restored, false))
                .hasMessageContaining("the batches before 1");
    }

    private List<Attempt> attempt(long batch, long datasetId) throws IOException {
        BatchNotes notes = open("query", batch, false);
        notes.feed(datasetId, SavedWrites.getDefaultInstance(), false);
        return notes.add(EARLY);
    }

    private static SavedWrites backup(long datasetId, long beforeMs) {
        return SavedWrites.newBuilder()
                .setDatasetId(datasetId)
                .setBeforeMs(beforeMs)
                .build();
    }

    private void plan(long batch, String offsets) throws IOException {
        Files.writeString(Files.createDirectories(checkpoint.resolve("offsets")).resolve("" + batch), offsets);
    }

    private BatchNotes open(String query, long batch, boolean mayRepeat) throws IOException {
        return new BatchNotes(checkpoint.toString(), new Configuration(), query, batch, mayRepeat);
    }
}
