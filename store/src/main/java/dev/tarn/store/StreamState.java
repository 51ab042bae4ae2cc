package dev.tarn.store;

/**
 * Where a stream store stands, or where a feed chunk leaves it.
 *
 * @param position the first log offset that is not applied
 * @param epoch the log epoch of the record before the position, or {@link #NO_EPOCH} at the start and after a jump
 * @param clock by which writes expire
 * @param trim entries below this offset may be gone
 * @param completeAt the position by which the successors of all entries that compaction dropped have arrived
 */
public record StreamState(long position, int epoch, LogClock clock, long trim, long completeAt) {
    public static final int NO_EPOCH = -1;

    static final StreamState START = new StreamState(0, NO_EPOCH, LogClock.at(0), 0, 0);

    /** Whether the store holds each key's last write below its position. If not, it must not answer. */
    public boolean complete() {
        return position >= completeAt;
    }

    /** This state, followed by a chunk that ends in {@code next}. */
    StreamState then(StreamState next) {
        return new StreamState(
                next.position,
                next.epoch,
                next.clock,
                Math.max(trim, next.trim),
                Math.max(completeAt, next.completeAt));
    }

    /** With the trim mark raised, and the position too if it is below the mark. */
    StreamState trimmedTo(long mark) {
        long raised = Math.max(trim, mark);
        return raised > position
                ? new StreamState(raised, NO_EPOCH, clock, raised, completeAt)
                : new StreamState(position, epoch, clock, raised, completeAt);
    }
}
