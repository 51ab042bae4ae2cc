package dev.tarn.store.stream;

/**
 * Where a stream store stands, or where a stream chunk leaves it.
 *
 * @param position the first log offset that is not applied
 * @param epoch the log epoch of the record before the position, or {@link #NO_EPOCH} at the start and after a jump
 * @param fingerprint of that record, or {@link #NO_FINGERPRINT}. Two histories that share it are the same up to there
 * @param clock by which writes expire
 * @param trim entries below this offset may be gone
 * @param completeAt the position by which the successors of all entries that compaction dropped have arrived
 */
public record StreamState(long position, int epoch, int fingerprint, LogClock clock, long trim, long completeAt) {
    public static final int NO_EPOCH = -1;
    public static final int NO_FINGERPRINT = 0;

    static final StreamState START = new StreamState(0, NO_EPOCH, NO_FINGERPRINT, LogClock.at(0), 0, 0);

    /** Whether the store holds every write below its position that still counts. If not, it must not answer. */
    public boolean complete() {
        return position >= completeAt;
    }

    /** This state, followed by a chunk that ends in {@code next}. */
    StreamState then(StreamState next) {
        return next.withMarks(trim, completeAt);
    }

    /** With each mark raised to at least this. */
    StreamState withMarks(long lowestTrim, long lowestCompleteAt) {
        return new StreamState(
                position,
                epoch,
                fingerprint,
                clock,
                Math.max(trim, lowestTrim),
                Math.max(completeAt, lowestCompleteAt));
    }

    /** With the trim mark raised, and the position too if it is below the mark. */
    StreamState trimmedTo(long mark) {
        long raised = Math.max(trim, mark);
        return raised > position
                ? new StreamState(raised, NO_EPOCH, NO_FINGERPRINT, clock, raised, completeAt)
                : withMarks(raised, 0);
    }
}
