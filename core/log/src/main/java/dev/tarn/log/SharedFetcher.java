package dev.tarn.log;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.protocol.runtime.HeapShortages;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One {@link Fetcher} and its thread, shared by cursors on different partitions. Memory is bounded for all of them together:
 * they stop reading ahead once their buffers hold the budget, and fetching stops while their callers are busy with as
 * much again.
 */
final class SharedFetcher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SharedFetcher.class);
    /** Each collection copies what is held, and stops the process for longer the fewer cores it has. */
    private static final long BUDGET_BYTES = Math.min(
            KafkaClients.shareOfHeap(32, 4 << 20, 64 << 20),
            Runtime.getRuntime().availableProcessors() * (4L << 20));

    private static final Duration POLL = Duration.ofMillis(100);

    private static final Duration RETRY = Duration.ofSeconds(1);

    /** A new cursor ends this wait. */
    private static final Duration UNUSED = Duration.ofMinutes(1);

    final boolean recycles;

    private final Supplier<Fetcher> fetchers;
    private final Map<TopicPartition, KafkaCursor> cursors = new ConcurrentHashMap<>();
    private final Semaphore demand = new Semaphore(0);
    private final long busyNanos;
    private final boolean keepsIdle;
    private final Thread thread;
    private volatile boolean closed;
    private volatile @Nullable Fetcher fetcher;
    private @Nullable String lastProblem;

    SharedFetcher(TrafficClass lane, Supplier<Fetcher> fetchers) {

        this.fetchers = fetchers;
        // Between pushes it would only connect again and again.
        recycles = lane == TrafficClass.BULK;
        keepsIdle = lane != TrafficClass.BULK;
        busyNanos = TimeUnit.MILLISECONDS.toNanos(lane.busyMs);
        thread = LogThreads.daemon("tarn-log-read", lane, () -> HeapShortages.outlast(this::run));
        thread.start();
    }

    /** Empty if this reader has a cursor on the partition already, since a fetch has one position in each. */
    Optional<Log.Cursor> open(TopicPartition partition, long from, int lastEpoch) {
        KafkaCursor cursor = new KafkaCursor(this, partition, from, lastEpoch);
        if (cursors.putIfAbsent(partition, cursor) != null) {
            return Optional.empty();
        }
        wakeUp();
        return Optional.of(cursor);
    }

    void remove(KafkaCursor cursor) {
        cursors.remove(cursor.partition, cursor);
    }

    void demandChanged() {
        Fetcher polling = fetcher;
        if (polling == null || !polling.hasAskedForAll()) {
            wakeUp();
        }
    }

    private void wakeUp() {
        Fetcher polling = fetcher;
        if (polling != null) {
            polling.wakeUp();
        } else {
            demand.release();
        }
    }

    private void run() {
        while (!closed) {
            if (cursors.isEmpty()) {
                awaitDemand(UNUSED);
                continue;
            }
            try {
                consume();
            } catch (RuntimeException problem) {
                warnOnce("Reading the log failed, and will be tried again: " + problem);
                Uninterruptibles.sleepUninterruptibly(RETRY);
            }
        }
    }

    private void consume() {
        try (Fetcher opened = fetchers.get()) {
            fetcher = opened;
            demand.drainPermits();
            while (!closed && (keepsIdle || !cursors.isEmpty())) {
                List<KafkaCursor> open = List.copyOf(cursors.values());
                opened.poll(open, wanted(open), POLL);
            }
        } finally {
            fetcher = null;
        }
    }

    private List<KafkaCursor> wanted(List<KafkaCursor> open) {
        long now = System.nanoTime();
        long buffered = 0;
        long busy = 0;
        for (KafkaCursor cursor : open) {
            buffered += cursor.bufferedBytes();
            busy += cursor.bytesHandedSince(now - busyNanos);
        }
        boolean mayReadAhead = buffered < BUDGET_BYTES;
        return busy > BUDGET_BYTES
                ? List.of()
                : open.stream()
                        .filter(cursor -> cursor.wantsRecords(mayReadAhead, now))
                        .toList();
    }

    private void warnOnce(String problem) {
        if (!problem.equals(lastProblem)) {
            LOG.warn(problem);
        }
        lastProblem = problem;
    }

    private void awaitDemand(Duration limit) {
        boolean unused = Uninterruptibles.tryAcquireUninterruptibly(demand, limit);
    }

    @Override
    public void close() {
        closed = true;
        wakeUp();
        LogThreads.awaitEnd(thread);
    }
}
