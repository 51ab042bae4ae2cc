package dev.tarn.server.replica;

import dev.tarn.proto.DatasetTraffic;
import dev.tarn.protocol.LatencyBuckets;
import dev.tarn.protocol.get.RequestCodec;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Counts this server's reads of one dataset. Any thread may record; the server's loop asks for the sums. */
public final class DatasetReads {
    static final long WINDOW_MS = 5_000;
    private static final long NOT_STARTED = Long.MIN_VALUE;

    /** An earlier version counts as in use for so long after its last read. */
    private static final long IN_USE_MS = 600_000;

    /** By version, about when it was last read although a newer one was served. */
    private final Map<Long, Long> earlierReadMs = new ConcurrentHashMap<>();

    private final LongAdder keys = new LongAdder();
    private final LongAdder bytes = new LongAdder();
    private final LongAdder[] requests =
            Stream.generate(LongAdder::new).limit(LatencyBuckets.COUNT).toArray(LongAdder[]::new);
    private final KeySample sample = new KeySample();

    private long windowStartMs = NOT_STARTED;
    private DatasetTraffic last = DatasetTraffic.getDefaultInstance();

    /**
     * Makes no garbage, and takes a lock only for a sampled key.
     *
     * @param seed differs from one request to the next, and chooses the sample
     */
    public void record(RequestCodec request, int replyBytes, long nanos, long seed) {
        keys.add(request.count());
        bytes.add(replyBytes);
        requests[LatencyBuckets.of(nanos)].increment();
        sample.offer(request, seed);
    }

    /** Notes a read of a version that is no longer served. */
    public void noteEarlierVersion(long version, long nowMs) {
        Long lastMs = earlierReadMs.get(version);
        if (lastMs == null || nowMs - lastMs >= WINDOW_MS) {
            earlierReadMs.put(version, nowMs);
        }
    }

    public boolean isInUse(long earlierVersion, long nowMs) {
        Long lastMs = earlierReadMs.get(earlierVersion);
        return lastMs != null && nowMs - lastMs < IN_USE_MS;
    }

    /** Over the last whole window. */
    DatasetTraffic traffic(long datasetId, long nowMs) {
        if (windowStartMs == NOT_STARTED) {
            windowStartMs = nowMs;
        } else if (nowMs - windowStartMs >= WINDOW_MS) {
            earlierReadMs.keySet().removeIf(version -> !isInUse(version, nowMs));
            last = closeWindow(datasetId, (nowMs - windowStartMs) / 1000.0);
            windowStartMs = nowMs;
        }
        return last;
    }

    private DatasetTraffic closeWindow(long datasetId, double seconds) {
        long keyCount = keys.sumThenReset();
        DatasetTraffic.Builder traffic = DatasetTraffic.newBuilder()
                .setDatasetId(datasetId)
                .setKeysPerSecond(keyCount / seconds)
                .setBytesPerSecond(bytes.sumThenReset() / seconds)
                .addAllHotKeys(sample.takeHottest(keyCount, seconds));
        for (int bucket = 0; bucket < requests.length; bucket++) {
            long count = requests[bucket].sumThenReset();
            while (count > 0 && traffic.getRequestsPerSecondCount() <= bucket) {
                boolean reached = traffic.getRequestsPerSecondCount() == bucket;
                traffic.addRequestsPerSecond(reached ? (float) (count / seconds) : 0);
            }
        }
        return traffic.build();
    }
}
