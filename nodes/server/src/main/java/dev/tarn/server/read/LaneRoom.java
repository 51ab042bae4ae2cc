package dev.tarn.server.read;

import dev.tarn.server.rows.LargeMerges;
import dev.tarn.server.rows.RowRoom;

/** The room for one row of a read. A large row sends the read to the lane of large reads, where it waits for a turn. */
final class LaneRoom implements RowRoom, AutoCloseable {
    private final ReadGroup group;
    private final LargeMerges.Turn turn = new LargeMerges.Turn(LargeMerges.MOST_BYTES);

    LaneRoom(ReadGroup group) {
        this.group = group;
    }

    /** For an entry that is only copied, and perhaps viewed. */
    void beforeReading(int bytes) {
        if (2L * bytes > LargeMerges.THREAD_BYTES) {
            beforeCopying(bytes);
        }
    }

    @Override
    public void beforeCopying(int bytes) {
        checkLane(bytes);
        turn.beforeCopying(bytes);
    }

    @Override
    public void beforeMerging(long bytes) {
        checkLane(bytes);
        turn.beforeMerging(bytes);
    }

    private void checkLane(long bytes) {
        if (bytes > LargeMerges.SMALL_ROW_BYTES && group.lane != ReadTier.LARGE) {
            throw new Postponed(ReadTier.LARGE);
        }
    }

    /** Ends the row's turn, if it took one. The next row may use this room again. */
    @Override
    public void close() {
        turn.close();
    }
}
