package dev.tarn.log;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One consumer and its thread, shared by cursors on different partitions. Memory is bounded for all of them together:
 * they stop reading ahead once their buffers hold the budget, and fetching stops while their callers are busy with as
 * much again.
 */
final class Reader implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Reader.class);
    /** Each collection copies what is held, and stops the process for longer the fewer cores it has. */
    private static final long BUDGET_BYTES = Math.min(
            KafkaClients.shareOfHeap(32, 4 << 20, 64 << 20),
            Runtime.getRuntime().availableProcessors() * (4L << 20));

    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration POLL_WHILE_PAUSED = Duration.ofMillis(10);
    private static final Duration RETRY = Duration.ofSeconds(1);

    private final Supplier<Consumer<byte[], byte[]>> consumers;
    private final Map<TopicPartition, KafkaCursor> cursors = new ConcurrentHashMap<>();
    private final Semaphore demand = new Semaphore(0);
    private final long busyNanos;
    private final Thread thread;
    private volatile boolean closed;

    // Only the thread touches these.
    private Map<TopicPartition, KafkaCursor> assigned = Map.of();
    private @Nullable String lastProblem;

    Reader(Lane lane, Supplier<Consumer<byte[], byte[]>> consumers) {
        this.consumers = consumers;
        busyNanos = TimeUnit.MILLISECONDS.toNanos(lane.busyMs);
        thread = Threads.daemon("tarn-log-read-" + lane, this::run);
        thread.start();
    }

    /** Empty if this reader has a cursor on the partition already, since a consumer has one position in each. */
    Optional<Log.Cursor> open(TopicPartition partition, long from, int lastEpoch) {
        KafkaCursor cursor = new KafkaCursor(this, partition, from, lastEpoch);
        return cursors.putIfAbsent(partition, cursor) == null ? Optional.of(cursor) : Optional.empty();
    }

    void remove(KafkaCursor cursor) {
        cursors.remove(cursor.partition, cursor);
    }

    void demandChanged() {
        demand.release();
    }

    private void run() {
        while (!closed) {
            if (cursors.isEmpty()) {
                awaitDemand(POLL);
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
        Consumer<byte[], byte[]> consumer = consumers.get();
        try {
            while (!closed) {
                demand.drainPermits();
                assign(consumer);
                poll(consumer);
            }
        } finally {
            assigned = Map.of();
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }

    private void assign(Consumer<byte[], byte[]> consumer) {
        if (assigned.equals(cursors)) {
            return;
        }
        Map<TopicPartition, KafkaCursor> before = assigned;
        assigned = new HashMap<>(cursors);
        consumer.assign(assigned.keySet());
        assigned.forEach((partition, cursor) -> {
            if (before.get(partition) != cursor) {
                seek(consumer, cursor);
            }
        });
    }

    /** With an epoch, the consumer first asks the leader whether the log still reaches that far. */
    private static void seek(Consumer<byte[], byte[]> consumer, KafkaCursor cursor) {
        Optional<Integer> epoch = Optional.of(cursor.lastEpoch).filter(known -> known != LogRecord.NO_EPOCH);
        consumer.seek(cursor.partition, new OffsetAndMetadata(cursor.position, epoch, ""));
        cursor.unconfirmed = false;
    }

    private void poll(Consumer<byte[], byte[]> consumer) {
        long now = System.nanoTime();
        long buffered = 0;
        long busy = 0;
        for (KafkaCursor cursor : assigned.values()) {
            buffered += cursor.bufferedBytes();
            busy += cursor.bytesHandedSince(now - busyNanos);
        }
        List<TopicPartition> wanted = new ArrayList<>();
        List<TopicPartition> unwanted = new ArrayList<>();
        for (KafkaCursor cursor : assigned.values()) {
            (cursor.wantsRecords(buffered < BUDGET_BYTES, now) ? wanted : unwanted).add(cursor.partition);
        }
        if (wanted.isEmpty() || busy > BUDGET_BYTES) {
            awaitDemand(POLL);
            return;
        }
        wanted.stream()
                .map(this::cursor)
                .filter(cursor -> cursor.unconfirmed)
                .forEach(cursor -> seek(consumer, cursor));
        consumer.pause(unwanted);
        consumer.resume(wanted);
        try {
            ConsumerRecords<byte[], byte[]> records = consumer.poll(unwanted.isEmpty() ? POLL : POLL_WHILE_PAUSED);
            records.partitions().forEach(partition -> deliver(cursor(partition), records.records(partition)));
        } catch (LogTruncationException truncation) {
            for (TopicPartition partition : truncation.partitions()) {
                if (truncation.divergentOffsets().containsKey(partition)) {
                    failAsTruncated(cursor(partition));
                } else {
                    // The leader has never heard of the cursor's epoch, so it has been deposed.
                    confirmLater(consumer, cursor(partition));
                }
            }
        } catch (TopicAuthorizationException denied) {
            TarnException failure =
                    new TarnException(ErrorCode.FORBIDDEN, "The user lacks the read right on the dataset", denied);
            assigned.values().stream()
                    .filter(cursor -> denied.unauthorizedTopics().contains(cursor.partition.topic()))
                    .forEach(cursor -> cursor.fail(failure));
        } catch (OffsetOutOfRangeException outside) {
            outside.partitions().forEach(partition -> explainOutOfRange(consumer, cursor(partition)));
        }
    }

    private KafkaCursor cursor(TopicPartition partition) {
        return Objects.requireNonNull(assigned.get(partition));
    }

    private void deliver(KafkaCursor cursor, List<ConsumerRecord<byte[], byte[]>> fetched) {
        List<LogRecord> records = new ArrayList<>(fetched.size());
        for (ConsumerRecord<byte[], byte[]> record : fetched) {
            int epoch = record.leaderEpoch().orElse(LogRecord.NO_EPOCH);
            if (record.offset() != cursor.position || epoch < cursor.lastEpoch) {
                failAsTruncated(cursor);
                return;
            }
            byte[] value = record.value() == null ? new byte[0] : record.value();
            records.add(new LogRecord(record.offset(), epoch, record.timestamp(), value));
            cursor.position++;
            cursor.lastEpoch = epoch;
        }
        cursor.deliver(records);
    }

    private void confirmLater(Consumer<byte[], byte[]> consumer, KafkaCursor cursor) {
        warnOnce("Waiting for " + cursor.partition + " to reach offset " + cursor.position
                + ", which has been read before. If this lasts, the log has lost records");
        cursor.restUntilNanos = System.nanoTime() + RETRY.toNanos();
        cursor.unconfirmed = true;
        // Without an epoch, or the consumer would go on asking while the cursor rests.
        consumer.seek(cursor.partition, cursor.position);
    }

    private void explainOutOfRange(Consumer<byte[], byte[]> consumer, KafkaCursor cursor) {
        cursor.restUntilNanos = System.nanoTime() + RETRY.toNanos();
        long start;
        try {
            start = consumer.beginningOffsets(Set.of(cursor.partition), RETRY).getOrDefault(cursor.partition, 0L);
        } catch (TimeoutException askAgainLater) {
            return;
        }
        if (cursor.position < start) {
            cursor.fail(new TarnException(
                    ErrorCode.NOT_FOUND, "Offset " + cursor.position + " has been trimmed from " + cursor.partition));
        } else {
            // This may be a deposed leader, or a copy, that has not heard of the latest records.
            confirmLater(consumer, cursor);
        }
    }

    private static void failAsTruncated(KafkaCursor cursor) {
        String message = "The log " + cursor.partition + " no longer holds what was read from it up to offset "
                + cursor.position;
        LOG.error(message);
        cursor.fail(new TarnException(ErrorCode.CORRUPT, message));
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
        demand.release();
        Threads.awaitEnd(thread);
    }
}
