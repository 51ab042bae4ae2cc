package dev.tarn.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Feed;
import dev.tarn.proto.SavedWrites;
import dev.tarn.protocol.Confirmed;
import dev.tarn.push.feed.FeedEpoch;
import dev.tarn.push.write.Restore;
import dev.tarn.testing.Advice;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BatchNotesTest {
    private static final long EARLY_MS = 1_240_000;
    private static final long LATE_MS = 2_240_000;
    private static final FeedEpoch FEED = new FeedEpoch(0, Feed.getDefaultInstance(), 0);
    private static final long OLD = -1;
    private static final long NEW = 2;
    private static final Restore NOT_RESTORED = new Restore(SavedWrites.getDefaultInstance(), false);

    @TempDir
    Path checkpoint;

    private Confirmed confirmed = Confirmed.NONE;

    @Test
    void aSavedBatchIsKnownOnlyForItsOwnQueryAndOffsets() throws IOException {
        plan(0, "monday");
        open("query", 0, false).markSaved();
        assertThat(open("query", 0, false).saved()).isTrue();
        assertThatThrownBy(() -> open("another", 0, false)).hasMessageContaining("would count twice");
        plan(0, "tuesday");
        assertThatThrownBy(() -> open("query", 0, false)).hasMessageContaining("would count twice");
        assertThat(open("query", 0, true).saved()).isFalse();
        assertThat(round(open("query", 0, false), 2)).isEqualTo(2);
    }

    @Test
    void aRepairMayTakeSeveralBatchesBack() throws IOException {
        plan(5, "friday");
        open("query", 5, false).markSaved();
        Files.delete(checkpoint.resolve("offsets/5"));
        plan(3, "wednesday");
        assertThatThrownBy(() -> open("query", 3, false)).hasMessageContaining("would count twice");
        assertThat(round(open("query", 3, true), 2)).isEqualTo(2);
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
        Files.createFile(folder.resolve("0-980000-" + EARLY_MS));
        assertThatThrownBy(() -> open("query", 0, false).feed(NEW, backup(OLD, LATE_MS)))
                .hasMessageContaining("within batch 0");
        Files.createFile(folder.resolve("0-saved"));
        plan(1, "tuesday");
        assertMayLackBatches(backup(OLD, LATE_MS));
        open("query", 1, false).feed(NEW, NOT_RESTORED);
    }

    @Test
    void aDriverThatWasReplacedMakesNoAttempt() throws IOException {
        plan(0, "monday");
        BatchNotes frozen = open("query", 0, true);
        BatchNotes successor = open("query", 0, true);
        round(successor, 1);
        assertThatThrownBy(() -> round(frozen, 2)).hasMessageContaining("Another driver");
        assertThat(round(open("query", 0, true), 2)).isEqualTo(1);
        successor.markSaved();
        assertThatThrownBy(() -> round(frozen, 2)).hasMessageContaining("Another driver");

        plan(1, "tuesday");
        open("query", 1, true).markSaved();
        assertThatThrownBy(() -> round(frozen, 2)).hasMessageContaining("Another driver");
        assertThatThrownBy(() -> open("query", 0, true)).hasMessageContaining("Another driver");
        frozen.markSaved();
        assertThat(open("query", 1, true).saved()).isTrue();
    }

    @Test
    void takesTheNotesOfEarlierReleasesAsTheyAre() throws IOException {
        plan(0, "monday");
        Path folder = Files.createDirectory(checkpoint.resolve("tarn-1"));
        Files.createFile(folder.resolve("0-980000-" + EARLY_MS));
        BatchNotes notes = open("query", 0, false);
        notes.feed(NEW, NOT_RESTORED);
        assertThatThrownBy(notes::requireNoOldAttempt).hasMessageContaining("confirm=unfinished-batch@");
        notes.markSaved();
        assertThat(open("query", 0, false).saved()).isTrue();
    }

    @Test
    void aRestoredDatasetGetsNoAdditionsOfAnOpenBatchUnasked() throws IOException {
        plan(0, "monday");
        attempt(0, OLD);
        Restore backup = backup(OLD, LATE_MS);
        assertThatThrownBy(() -> open("query", 0, false).feed(NEW, backup)).hasMessageContaining("within batch 0");

        open("query", 0, true).feed(NEW, backup);
        assertThat(round(open("query", 0, false), 2)).isEqualTo(2);
        open("query", 0, false).feed(NEW, backup);
        assertThat(round(open("query", 0, false), 3)).isEqualTo(2);
    }

    @Test
    void aQueryGoesOnOnlyOverABackupFromAfterItsLastBatch() throws IOException {
        plan(0, "monday");
        attempt(0, OLD);
        BatchNotes first = open("query", 0, false);
        first.markSaved();
        plan(1, "tuesday");
        assertMayLackBatches(backup(OLD, EARLY_MS));
        first.savedBy(1_001_000);
        assertMayLackBatches(backup(OLD, 1_001_000));
        assertMayLackBatches(backup(3, 1_002_000));
        assertMayLackBatches(NOT_RESTORED);

        open("query", 1, false).feed(NEW, backup(OLD, 1_002_000));
        open("query", 1, false).markSaved();
        plan(2, "wednesday");
        assertThat(attempt(2, NEW)).isEqualTo(1);
        confirm("the batches before 2", () -> open("query", 2, true).feed(4, NOT_RESTORED));
        assertThat(attempt(2, 4)).isEqualTo(1);
    }

    @Test
    void aQueryStopsAfterEachLossThatMayHaveTakenAnEarlierBatch() throws IOException {
        plan(0, "monday");
        attempt(0, NEW);
        open("query", 0, false).requireNoLoss(NEW, new FeedEpoch(0, FEED.feed(), 1));
        open("query", 0, false).markSaved();
        plan(1, "tuesday");
        BatchNotes next = open("query", 1, false);
        next.requireNoLoss(NEW, new FeedEpoch(0, FEED.feed(), 1));

        FeedEpoch afterLoss = new FeedEpoch(0, FEED.feed(), 2);
        confirm("confirm=lost-batches@", () -> open("query", 1, false).requireNoLoss(NEW, afterLoss));
        next.requireNoLoss(NEW, afterLoss);
    }

    @Test
    void aConfirmationThatStaysInTheJobCoversOneLoss() throws IOException {
        plan(0, "monday");
        attempt(0, NEW);
        open("query", 0, false).markSaved();
        plan(1, "tuesday");
        for (int generation = 1; generation <= 2; generation++) {
            FeedEpoch afterLoss = new FeedEpoch(0, FEED.feed(), generation);
            confirm("has lost writes", () -> open("query", 1, false).requireNoLoss(NEW, afterLoss));
        }
    }

    @Test
    void aConfirmationThatStaysInTheJobCoversOneNewDataset() throws IOException {
        plan(0, "monday");
        attempt(0, OLD);
        open("query", 0, false).markSaved();
        plan(1, "tuesday");
        confirm("has fed another dataset", () -> open("query", 1, false).feed(NEW, NOT_RESTORED));
        confirm("has fed another dataset", () -> open("query", 1, false).feed(3, NOT_RESTORED));
    }

    @Test
    void aConfirmationThatStaysInTheJobCoversOneRepair() throws IOException {
        plan(0, "monday");
        open("query", 0, false).markSaved();
        for (String offsets : List.of("tuesday", "wednesday")) {
            plan(0, offsets);
            confirm("would count twice", () -> open("query", 0, false));
            assertThat(open("query", 0, false).saved()).isFalse();
            open("query", 0, false).markSaved();
        }
    }

    @Test
    void aConfirmationThatStaysInTheJobCoversOneReturnToACopy() throws IOException {
        plan(0, "monday");
        confirm("put back from a copy", () -> open("query", 0, false).requirePast(List.of(1L, 3L)));
        confirm("put back from a copy", () -> open("query", 0, false).requirePast(List.of(2L, 3L)));
    }

    /** The step must be refused despite all earlier confirmations, and pass with the one that it advises. */
    private void confirm(String refusal, ThrowingCallable step) {
        String advised = Advice.in(
                assertThatThrownBy(step).hasMessageContaining(refusal).actual().getMessage());
        confirmed = confirmed.and(Confirmed.parse(advised));
        assertThatCode(step).doesNotThrowAnyException();
    }

    private void assertMayLackBatches(Restore restored) {
        assertThatThrownBy(() -> open("query", 1, true).feed(NEW, restored))
                .hasMessageContaining("the batches before 1");
    }

    @Test
    void aBatchIsInNoLowerRoundThanTheOneBefore() throws IOException {
        plan(0, "monday");
        round(open("query", 0, false), 8);
        open("query", 0, false).markSaved();
        plan(1, "tuesday");
        assertThat(round(open("query", 1, false), 7)).isEqualTo(8);
    }

    private static long round(BatchNotes notes, long own) throws IOException {
        return notes.round(FEED, () -> new Round(0, 0, 0, own)).number();
    }

    private long attempt(long batch, long datasetId) throws IOException {
        BatchNotes notes = open("query", batch, false);
        notes.feed(datasetId, NOT_RESTORED);
        return round(notes, 1);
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
        return new BatchNotes(checkpoint.toString(), new Configuration(), query, batch, !mayRepeat, confirmed);
    }
}
