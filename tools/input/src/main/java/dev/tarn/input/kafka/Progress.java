package dev.tarn.input.kafka;

import java.util.concurrent.ThreadLocalRandom;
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
final class Progress {
    /** The pass of a batch that an earlier release left unfinished, whose ids had none. */
    static final long NO_PASS = 0;

    private record End(long offset, long timeMs) {}

    private long messages;
    /** The position less the messages read, which grows with each hole. Null before the first message of a new group. */
    private @Nullable Long skipped;

    private long caughtUpMs;
    private @Nullable End goal;

    private long pass;
    private long wroteMs;
    private OffsetAndMetadata read;
    private OffsetAndMetadata saved;

    Progress(Group.Start start) {
        Note note = start.note();
        read = start.position();
        saved = read;
        skipped = start.committed() ? read.offset() : null;
        caughtUpMs = note.caughtUpMs();
        pass = note.origin() != null ? note.origin().pass() : note.intent() != null ? NO_PASS : newPass();
        wroteMs = note.origin() == null ? 0 : note.origin().wroteMs();
    }

    void wrote(long nowMs) {
        wroteMs = nowMs;
    }

    long wroteMs() {
        return wroteMs;
    }

    /**
     * Drawn anew wherever the offset has no note. So messages that an operator has moved the group back to count again,
     * and are not taken for repeats.
     */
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
        if (pass == NO_PASS) {
            pass = newPass();
        }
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

    private static long newPass() {
        return ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    }
}
