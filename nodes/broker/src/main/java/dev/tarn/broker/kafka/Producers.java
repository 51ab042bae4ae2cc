package dev.tarn.broker.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summarizingInt;

import dev.tarn.log.AppendDeadlines;
import dev.tarn.log.KafkaLayout;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Bounds Kafka's memory of producers, by which a copy tells a repeated batch from a new one. Each client, sequence and task
 * is a producer, and Kafka would remember it for a day in each partition that it has written.
 *
 * <p>A producer is forgotten only once it can repeat nothing, and never for lack of room. Instead a leader turns new ones
 * away while their share of the heap is full. Half as many again may be old producers that write after a rest, and as many
 * may write partitions that hold few, so that one application's flood spares the others. Thread-safe.
 */
final class Producers {
    /** Far past a write's deadline. */
    static final long STREAM_MEMORY_MS = 60_000;

    /** A minute past the time for which a push repeats a block. */
    static final long PUSH_MEMORY_MS = 240_000;

    private static final class Share {
        final long limit;
        final long memoryMs;
        final Function<String, ApiException> refusal;
        final AtomicLong held = new AtomicLong();
        volatile int copies = 1;

        Share(long limit, long memoryMs, Function<String, ApiException> refusal) {
            this.limit = limit;
            this.memoryMs = memoryMs;
            this.refusal = refusal;
        }
    }

    private final Time time;
    private final Share streams;
    private final Share pushes;

    /** The latest deadline of a writer whose clock runs far ahead. Until then it may repeat its batch. */
    private final Map<TopicPartition, Long> farDeadlines = new ConcurrentHashMap<>();

    /** The log's recent times, by the monotonic clock, since a step forward makes no batch older. */
    private final ConcurrentNavigableMap<Long, Long> readings = new ConcurrentSkipListMap<>();

    Producers(HeapShares heap, Time time) {
        this.time = time;
        // A writer hears of the first as OVERLOADED. A push's producer waits on the second, and tries again.
        streams = new Share(
                heap.streamProducers(),
                STREAM_MEMORY_MS,
                why -> new PolicyViolationException(KafkaLayout.OVER_QUOTA + why));
        pushes = new Share(heap.pushProducers(), PUSH_MEMORY_MS, NotEnoughReplicasException::new);
        for (long ageMs : List.of(STREAM_MEMORY_MS, PUSH_MEMORY_MS)) {
            readings.put(monotonicMs() - ageMs, time.milliseconds() - ageMs);
        }
    }

    /** Only nodes write the other topics. */
    private Optional<Share> shareOf(UnifiedLog log) {
        String topic = log.topicPartition().topic();
        return KafkaLayout.isStream(topic)
                ? Optional.of(streams)
                : Optional.of(pushes).filter(_ -> KafkaLayout.isBatch(topic));
    }

    /** Why a leader may not append these records, if there is a reason. */
    Optional<ApiException> objection(UnifiedLog log, MemoryRecords records) {
        RecordBatch batch = records.firstBatch();
        if (batch == null || !batch.hasProducerId()) {
            return Optional.empty();
        }
        return shareOf(log)
                .filter(share -> !admits(share, log, batch))
                .map(share -> share.refusal.apply("this log node remembers as many recent writers as its heap allows."
                        + " Keep clients and sequences open for longer, or give the log nodes more memory"));
    }

    private static boolean admits(Share share, UnifiedLog log, RecordBatch batch) {
        boolean isFirst = batch.baseSequence() == 0;
        long held = share.held.get();
        if (held < share.limit) {
            // The next count finds the rest.
            share.held.addAndGet(isFirst ? 1 : 0);
            return true;
        }
        if (remembers(log, batch.producerId())) {
            return true;
        }
        boolean spared =
                log.producerIdCount() <= share.limit / 2 / share.copies || (!isFirst && held < share.limit * 3 / 2);
        share.held.addAndGet(spared ? 1 : 0);
        return spared;
    }

    private static boolean remembers(UnifiedLog log, long producer) {
        synchronized (Fields.get(UnifiedLog.class, log, "lock")) {
            return log.producerStateManager().lastEntry(producer).isPresent();
        }
    }

    /** Call it before a leader or a follower appends them. */
    void willAppend(TopicPartition partition, Records records) {
        long farMs = time.milliseconds() + STREAM_MEMORY_MS / 2;
        try {
            for (RecordBatch batch : records.batches()) {
                if (batch instanceof DefaultRecordBatch sent
                        && AppendDeadlines.hasPassed(sent.baseTimestamp(), Long.MAX_VALUE)
                        && !AppendDeadlines.hasPassed(sent.baseTimestamp(), farMs)) {
                    farDeadlines.merge(partition, sent.baseTimestamp(), Math::max);
                }
            }
        } catch (CorruptRecordException unframed) {
            // Kafka meets the same, and appends nothing.
        }
    }

    /** Call it every few seconds with all logs. */
    void forgetOldAndCount(List<UnifiedLog> logs) {
        long logMs = time.milliseconds();
        readings.put(monotonicMs(), logMs);
        readings.headMap(requireNonNull(readings.floorKey(monotonicMs() - PUSH_MEMORY_MS)))
                .clear();
        farDeadlines.values().removeIf(deadline -> AppendDeadlines.hasPassed(deadline, logMs - STREAM_MEMORY_MS / 2));
        logs.forEach(this::forgetOld);
        Map<Optional<Share>, IntSummaryStatistics> counts =
                logs.stream().collect(groupingBy(this::shareOf, summarizingInt(UnifiedLog::producerIdCount)));
        for (Share share : List.of(streams, pushes)) {
            IntSummaryStatistics count = counts.getOrDefault(Optional.of(share), new IntSummaryStatistics());
            share.held.set(count.getSum());
            share.copies = (int) Math.max(1, count.getCount());
        }
    }

    /** Call it too as each log is opened, since Kafka then finds a day's producers in it. */
    void forgetOld(UnifiedLog log) {
        if (log.producerIdCount() > 0 && !farDeadlines.containsKey(log.topicPartition())) {
            // Kafka has one span for all topics, so this tells it a later time.
            long kafkasMs =
                    log.producerStateManager().producerStateManagerConfig().producerIdExpirationMs();
            shareOf(log).ifPresent(share -> log.removeExpiredProducers(timeBefore(share.memoryMs) + kafkasMs));
        }
    }

    /** The log's time of at least so long ago, by its own count and by the monotonic clock. */
    private long timeBefore(long ageMs) {
        Map.Entry<Long, Long> reading = readings.floorEntry(monotonicMs() - ageMs);
        return Math.min(requireNonNull(reading).getValue(), time.milliseconds() - ageMs);
    }

    private long monotonicMs() {
        return TimeUnit.NANOSECONDS.toMillis(time.nanoseconds());
    }
}
