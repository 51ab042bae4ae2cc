package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.Log;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.protocol.config.ClusterConfig;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Appends numbered records to every partition all the time, follows them, and remembers which were saved where. */
final class Writer implements AutoCloseable {
    static final Topic TOPIC = Topic.stream(1);
    static final int PARTITIONS = 6;

    private record Saved(int partition, long offset, long number) {}

    private final ClusterConfig cluster;
    private final Log log;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final AtomicLong numbers = new AtomicLong();
    private final Queue<Saved> saved = new ConcurrentLinkedQueue<>();
    private final Set<Saved> followed = ConcurrentHashMap.newKeySet();
    private final Queue<Throwable> followFailures = new ConcurrentLinkedQueue<>();
    private final Map<Integer, Long> lastSaved = new ConcurrentHashMap<>();
    private final AtomicLong longestWaitNanos = new AtomicLong();
    private final AtomicLong failures = new AtomicLong();

    Writer(ClusterConfig cluster) {
        this.cluster = cluster;
        try (LogAdmin admin = new KafkaLogAdmin(cluster)) {
            LogCluster.create(admin, TOPIC, PARTITIONS);
        }
        log = new KafkaLog(cluster, "east");
        for (int partition = 0; partition < PARTITIONS; partition++) {
            follow(partition, log.open(TOPIC, partition, 0, LogRecord.NO_EPOCH));
        }
        timer.scheduleWithFixedDelay(this::append, 0, 2, TimeUnit.MILLISECONDS);
    }

    private void follow(int partition, Log.Cursor cursor) {
        cursor.next().whenComplete((records, failure) -> {
            if (failure != null) {
                followFailures.add(failure);
                return;
            }
            records.forEach(
                    record -> followed.add(new Saved(partition, record.offset(), Longs.fromByteArray(record.value()))));
            follow(partition, cursor);
        });
    }

    /** Checks the cursors that have been open through every fault. */
    void awaitFollowedWithoutGaps() {
        List<Saved> expected = List.copyOf(saved);
        LogCluster.eventually(
                "the cursors catch up", () -> !followFailures.isEmpty() || followed.containsAll(expected));
        assertThat(followFailures).isEmpty();
    }

    private void append() {
        long number = numbers.getAndIncrement();
        int partition = (int) (number % PARTITIONS);
        long sentNanos = System.nanoTime();
        log.append(TOPIC, partition, Longs.toByteArray(number)).whenComplete((offset, failure) -> {
            longestWaitNanos.accumulateAndGet(System.nanoTime() - sentNanos, Math::max);
            if (failure == null) {
                saved.add(new Saved(partition, offset, number));
                lastSaved.merge(partition, number, Math::max);
            } else {
                failures.incrementAndGet();
            }
        });
    }

    /** Waits until every partition has saved records that are yet to be sent. */
    void awaitProgress() {
        long goal = numbers.get() + 500;
        LogCluster.eventually(
                "every partition takes writes",
                () -> IntStream.range(0, PARTITIONS).allMatch(p -> lastSaved.getOrDefault(p, -1L) > goal));
    }

    long savedCount() {
        return saved.size();
    }

    long failures() {
        return failures.get();
    }

    /** The longest that an append has taken since the last call. */
    long takeLongestWaitMs() {
        return TimeUnit.NANOSECONDS.toMillis(longestWaitNanos.getAndSet(0));
    }

    /** How many acknowledged records a reader in that region doesn't find at their offsets. */
    long lostAsSeenFrom(String region) throws Exception {
        Set<Saved> missing = new HashSet<>(saved);
        try (Log reader = new KafkaLog(cluster, region);
                LogAdmin admin = new KafkaLogAdmin(cluster)) {
            List<Long> ends = admin.endOffsets(TOPIC, PARTITIONS).get();
            List<Log.Cursor> cursors = IntStream.range(0, PARTITIONS)
                    .mapToObj(partition -> reader.open(TOPIC, partition, 0, LogRecord.NO_EPOCH))
                    .toList();
            for (int partition = 0; partition < PARTITIONS; partition++) {
                List<Long> order = new ArrayList<>();
                for (LogRecord record : KafkaLogIT.read(cursors.get(partition), ends.get(partition))) {
                    order.add(Longs.fromByteArray(record.value()));
                    missing.remove(new Saved(partition, record.offset(), order.getLast()));
                }
                assertThat(order).isSorted().doesNotHaveDuplicates();
            }
        }
        return missing.size();
    }

    @Override
    public void close() {
        timer.shutdownNow();
        log.close();
    }
}
