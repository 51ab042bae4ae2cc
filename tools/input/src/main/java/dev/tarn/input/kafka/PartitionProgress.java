package dev.tarn.input.kafka;

import java.util.Objects;
import java.util.function.LongConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * How far a feed has read one partition, and whether it can have missed a tombstone.
 *
 * <p>Compaction removes a tombstone no sooner than {@code delete.retention.ms} after it was written, and leaves a hole
 * in the offsets. Superseded values and transactions' markers leave holes too. So a hole is harmless exactly if the
 * feed was caught up less than that time ago.
 */
final class PartitionProgress {

    private record End(long offset, long timeMs) {}

    private long messages;
    /** The position less the messages read, which grows with each hole. Null before the first message of a new group. */
    private @Nullable Long skipped;

    private long caughtUpMs;
    private @Nullable End goal;

    private final long pass;
    private final Note.@Nullable Intent oldBatch;
    private Note.Round round;
    private long wroteMs;
    private OffsetAndMetadata read;
    private OffsetAndMetadata saved;

    PartitionProgress(Group.Start start) {
        Note note = start.note();
        read = start.position();
        saved = read;
        skipped = start.committed() ? read.offset() : null;
        caughtUpMs = note.caughtUpMs();
        pass = note.origin() == null ? OldBatch.NO_PASS : note.origin().pass();
        oldBatch = note.intent();
        round = Objects.requireNonNull(note.round());
        wroteMs = note.origin() == null ? 0 : note.origin().wroteMs();
    }

    void wrote(long nowMs) {
        wroteMs = nowMs;
    }

    long wroteMs() {
        return wroteMs;
    }

    Note.Round round() {
        return round;
    }

    /** All that was read is about to be sent. */
    void sending() {
        round = round.sendingTo(read.offset());
    }

    Note.@Nullable Intent oldBatch() {
        return oldBatch != null && saved.offset() < oldBatch.end() ? oldBatch : null;
    }

    long pass() {
        return pass;
    }

    /** The position after all that was polled, with the leader's epoch before it. */
    OffsetAndMetadata read() {
        return read;
    }

    /** The same, of the last batch that was saved. */
    OffsetAndMetadata saved() {
        return saved;
    }

    void polledTo(OffsetAndMetadata position) {
        if (position.offset() > read.offset()) {
            read = position;
        }
    }

    void countMessage() {
        messages++;
    }

    /** If there is a hole since the last call, {@code checkHole} gets the greatest age that its messages can have. */
    void checkHoles(long nowMs, LongConsumer checkHole) {
        long position = read.offset();
        if (skipped == null && messages == 0) {
            return;
        }
        if (caughtUpMs == 0) {
            // A tombstone that is gone by now was for no message that this group has read.
            caughtUpMs = nowMs;
        }
        if (skipped != null && position - messages > skipped) {
            checkHole.accept(nowMs - caughtUpMs);
        }
        skipped = position - messages;
    }

    /** Notes where the partition ended at some time, unless an earlier end has yet to be reached. */
    void aimAt(long end, long timeMs) {
        if (goal == null) {
            goal = new End(end, timeMs);
        }
    }

    /** All that was read is saved. Returns whether that moved {@link #caughtUpMs}. */
    boolean markSaved() {
        long position = read.offset();
        saved = read;

        if (goal == null || position < goal.offset) {
            return false;
        }
        caughtUpMs = Math.max(caughtUpMs, goal.timeMs);
        goal = null;
        if (skipped == null) {
            skipped = position - messages;
        }
        return true;
    }

    /** See {@link Note}. */
    long caughtUpMs() {
        return caughtUpMs;
    }
}
