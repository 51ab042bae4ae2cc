package dev.tarn.input.kafka;

import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/** How far a feed has read one partition, and which holes it has passed, for {@link Compaction} to judge. */
final class PartitionProgress {

    /** Offsets that gave no message, from this one on and below the end. Their messages were written after that time, which is 0 if unknown. */
    record Hole(long offset, long end, long afterMs) {}

    private record End(long offset, long timeMs) {}

    /** The first that hasn't been checked. */
    private @Nullable Hole hole;

    private long lastMessageMs;
    private long caughtUpMs;
    private @Nullable End goal;

    private Note.Round round;
    private long wroteMs;
    private OffsetAndMetadata read;
    private OffsetAndMetadata saved;

    /** @param coveredUntilMs stands in if the note doesn't say when the group was caught up */
    PartitionProgress(Group.Start start, long coveredUntilMs) {
        Note note = start.note();
        read = start.position();
        saved = read;
        caughtUpMs = note.caughtUpMs() > 0 ? note.caughtUpMs() : coveredUntilMs;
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

    /** The position after all that was polled, with the leader's epoch before it. */
    OffsetAndMetadata read() {
        return read;
    }

    /** The same, of the last batch that was saved. */
    OffsetAndMetadata saved() {
        return saved;
    }

    /** There is no message between the last one and this position. */
    void polledTo(OffsetAndMetadata position) {
        if (position.offset() > read.offset()) {
            noteHole();
            read = position;
        }
    }

    void polled(ConsumerRecord<?, ?> message) {
        if (message.offset() > read.offset()) {
            noteHole();
        }
        if (message.offset() >= read.offset()) {
            read = new OffsetAndMetadata(message.offset() + 1, message.leaderEpoch(), "");
            lastMessageMs = Math.max(0, message.timestamp());
        }
    }

    /** Producers set timestamps, so those count only where the group's own record is missing. */
    private void noteHole() {
        if (hole == null) {
            hole = new Hole(read.offset(), read.offset(), caughtUpMs > 0 ? caughtUpMs : lastMessageMs);
        }
    }

    /** Shows the holes since the last call as one, if there are any. */
    void checkHoles(Consumer<Hole> check) {
        if (hole != null) {
            check.accept(new Hole(hole.offset, read.offset(), hole.afterMs));
            hole = null;
        }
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
        return true;
    }

    /** See {@link Note}. */
    long caughtUpMs() {
        return caughtUpMs;
    }
}
