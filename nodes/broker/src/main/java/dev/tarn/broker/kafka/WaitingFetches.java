package dev.tarn.broker.kafka;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.server.purgatory.DelayedOperation;
import org.apache.kafka.server.purgatory.DelayedOperationKey;
import org.apache.kafka.server.purgatory.DelayedOperationPurgatory;
import org.apache.kafka.server.util.timer.SystemTimer;
import org.apache.kafka.server.util.timer.Timer;
import org.apache.kafka.server.util.timer.TimerTask;
import org.jspecify.annotations.Nullable;

/**
 * Holds the fetches that wait for records. Kafka looks at all of a fetch's partitions whenever one of them moves, so the cost
 * grows with the square of their number. Here a fetch of many partitions rests after each look, and one look then covers all
 * that moved meanwhile. See journal/log-partitions.md.
 */
final class WaitingFetches extends DelayedOperationPurgatory<DelayedOperation> {
    /** About a hundred times what a look costs. */
    private static final int PARTITIONS_PER_MS_OF_REST = 50;

    /** Until a purge, a finished fetch stays in a list for each of its partitions. */
    private static final int FETCHES_PER_PURGE = 100;

    private final Timer timer;

    WaitingFetches(int brokerId) {
        this(brokerId, new SystemTimer("Fetch"));
    }

    private WaitingFetches(int brokerId, Timer timer) {
        super("Fetch", timer, brokerId, FETCHES_PER_PURGE);
        this.timer = timer;
    }

    @Override
    public <K extends DelayedOperationKey> boolean tryCompleteElseWatch(DelayedOperation fetch, List<K> partitions) {
        int restMs = partitions.size() / PARTITIONS_PER_MS_OF_REST;
        return super.tryCompleteElseWatch(
                restMs == 0 ? fetch : new Resting(fetch, restMs, partitions.getFirst()), partitions);
    }

    /** Kafka calls each method under the operation's lock. */
    private final class Resting extends DelayedOperation {
        private final int restMs;
        private final DelayedOperationKey anyPartition;
        private @Nullable DelayedOperation fetch;
        private boolean watched;
        private boolean lookPlanned;
        private long restedNanos = System.nanoTime();

        Resting(DelayedOperation fetch, int restMs, DelayedOperationKey anyPartition) {
            super(fetch.delayMs);
            this.fetch = fetch;
            this.restMs = restMs;
            this.anyPartition = anyPartition;
        }

        @Override
        public boolean tryComplete() {
            if (!watched) {
                // Kafka asks again as soon as it watches the partitions.
                watched = true;
                return false;
            }
            if (lookPlanned) {
                return false;
            }
            long leftMs = TimeUnit.NANOSECONDS.toMillis(restedNanos - System.nanoTime());
            if (leftMs <= 0) {
                restedNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(restMs + 1L);
                return fetch != null && fetch.tryComplete() && forceComplete();
            }
            lookPlanned = true;
            timer.add(new TimerTask(leftMs) {
                @Override
                public void run() {
                    endRest();
                }
            });
            return false;
        }

        private void endRest() {
            lock.lock();
            try {
                lookPlanned = false;
            } finally {
                lock.unlock();
            }
            checkAndComplete(anyPartition);
        }

        @Override
        public void onComplete() {
            if (fetch != null) {
                fetch.forceComplete();
                fetch = null;
            }
        }

        @Override
        public void onExpiration() {}
    }
}
