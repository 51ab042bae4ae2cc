package dev.tarn.server.replica;

import com.google.protobuf.ByteString;
import dev.tarn.proto.DatasetTraffic;
import java.util.concurrent.atomic.LongAdder;

/**
 * Counts the streamed writes that this server takes from the log for one dataset. Only leaders do that, so a region counts each
 * write once. Any thread may record; the server's loop asks for the sums.
 */
public final class DatasetWrites {
    private static final long NOT_STARTED = Long.MIN_VALUE;

    private final LongAdder writes = new LongAdder();
    private final KeySample sample = new KeySample();
    private long windowStartMs = NOT_STARTED;
    private DatasetTraffic last = DatasetTraffic.getDefaultInstance();

    /** Counts one write. Its offset in the log chooses the sample. */
    public void record(ByteString key, long offset) {
        writes.increment();
        sample.offer(key, offset);
    }

    /** Adds the figures of the last whole window to those of the reads. */
    DatasetTraffic addTo(DatasetTraffic reads, long datasetId, long nowMs) {
        if (windowStartMs == NOT_STARTED) {
            windowStartMs = nowMs;
        } else if (nowMs - windowStartMs >= DatasetReads.WINDOW_MS) {
            double seconds = (nowMs - windowStartMs) / 1000.0;
            long count = writes.sumThenReset();
            last = DatasetTraffic.newBuilder()
                    .setDatasetId(datasetId)
                    .setWritesPerSecond(count / seconds)
                    .addAllHotWrittenKeys(sample.takeHottest(count, seconds))
                    .build();
            windowStartMs = nowMs;
        }
        return last.getWritesPerSecond() == 0
                ? reads
                : reads.toBuilder().mergeFrom(last).build();
    }
}
