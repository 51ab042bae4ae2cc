package dev.tarn.input.kafka;

import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * How far a feed has read one partition, and whether it can have missed a tombstone.
 *
 * <p>Compaction removes a tombstone no sooner than {@code delete.retention.ms} after it was written, and leaves a hole
 * in the offsets. Superseded values and transactions' markers leave holes too. So a hole is harmless exactly if the
 * feed was caught up less than that time ago.
 */
final class Progress {
    private record End(long offset, long timeMs) {}

    private long messages;
    /** The position less the messages read, which grows with each hole. Null before the first message of a new group. */
    private @Nullable Long skipped;

    private long caughtUpMs;
    private @Nullable End goal;

    /** Goes on from an earlier feed's commit. */
    void resume(long offset, long caughtUpMs) {
        this.skipped = offset;
        this.caughtUpMs = caughtUpMs;
    }

    void countMessage() {
        messages++;
    }

    /** If there is a hole since the last call, {@code checkHole} gets the greatest age that its messages can have. */
    void readTo(long position, long nowMs, LongConsumer checkHole) {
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

    /** All before the position is saved. Returns whether that moved {@link #caughtUpMs}. */
    boolean savedTo(long position) {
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
