package dev.tarn.log.memory;

import dev.tarn.log.BrokerDisk;
import dev.tarn.log.Log;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.log.TopicStatus;
import dev.tarn.log.span.SpanCursor;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** One process's link to a {@link MemoryLog}. Requests reach the log in the order in which they were made. */
public final class MemoryConnection implements Log, LogAdmin {
    /** How long a request takes to fail under a fault. */
    public static final long TIMEOUT_MS = 2000;

    public enum Fault {
        NONE,
        /** Requests are lost, and cursors wait. */
        CUT_OFF,
        /** Requests take effect but time out, and cursors wait. */
        REPLIES_LOST
    }

    private final MemoryLog log;
    private final Loop loop;
    private final Queue<Runnable> inTransit = new ArrayDeque<>();
    private volatile Fault fault = Fault.NONE;
    private Consumer<Topic> onOpen = topic -> {};
    private volatile LongSupplier delayMs = () -> 0;
    private volatile boolean closed;

    MemoryConnection(MemoryLog log, Loop loop) {
        this.log = log;
        this.loop = loop;
    }

    public void setFault(Fault fault) {
        this.fault = fault;
        loop.execute(log::wakeReaders);
    }

    /** Each request and each reply draws its own delay. */
    public void setDelayMs(LongSupplier delayMs) {
        this.delayMs = delayMs;
    }

    @Override
    public CompletableFuture<Long> append(Topic topic, int partition, byte[] value) {
        return request(ErrorCode.OUTCOME_UNKNOWN, () -> {
            Limits.check("A log record's size in bytes", value.length, Limits.LOG_RECORD_BYTES);
            return log.append(topic, partition, value);
        });
    }

    @Override
    public Cursor open(Topic topic, int partition, long from, int lastEpoch) {
        onOpen.accept(topic);
        Cursor cursor = new MemoryCursor(topic, partition, from, lastEpoch);
        return topic.kind() == Topic.Kind.STREAM
                ? new SpanCursor(cursor, start -> new MemoryCursor(topic, partition, start, LogRecord.NO_EPOCH))
                : cursor;
    }

    /** Runs within each later {@link #open}, as another thread might. */
    public void onOpen(Consumer<Topic> action) {
        onOpen = action;
    }

    @Override
    public CompletableFuture<Long> create(Topic topic, int partitions) {
        return request(ErrorCode.UNAVAILABLE, () -> log.create(topic, partitions));
    }

    @Override
    public CompletableFuture<Optional<TopicStatus>> describe(Topic topic) {
        return request(ErrorCode.UNAVAILABLE, () -> log.describe(topic));
    }

    @Override
    public CompletableFuture<List<BrokerDisk>> disks() {
        return CompletableFuture.completedFuture(log.disks());
    }

    @Override
    public CompletableFuture<Void> delete(Topic topic) {
        return change(() -> log.delete(topic));
    }

    @Override
    public CompletableFuture<Set<Topic>> topics() {
        return request(ErrorCode.UNAVAILABLE, log::topics);
    }

    @Override
    public CompletableFuture<List<Long>> startOffsets(Topic topic, int partitions) {
        return offsets(topic, partitions, MemoryPartition::start);
    }

    @Override
    public CompletableFuture<List<Long>> endOffsets(Topic topic, int partitions) {
        return offsets(topic, partitions, MemoryPartition::reportedEnd);
    }

    @Override
    public CompletableFuture<List<Long>> currentEnds(Topic topic, List<Integer> partitions, Topic newer) {
        return request(
                ErrorCode.UNAVAILABLE,
                () -> partitions.stream()
                        .map(partition -> log.partition(topic, partition).currentEnd())
                        .toList());
    }

    @Override
    public CompletableFuture<List<Long>> offsetsAt(Topic topic, List<Long> ends, long timeMs) {
        return request(
                ErrorCode.UNAVAILABLE,
                () -> IntStream.range(0, ends.size())
                        .mapToObj(index -> {
                            MemoryPartition partition = log.partition(topic, index);
                            long found = partition.offsetAt(timeMs);
                            return found < partition.reportedEnd() ? found : ends.get(index);
                        })
                        .toList());
    }

    @Override
    public CompletableFuture<Void> trim(Topic topic, List<Long> offsets) {
        return change(() -> {
            for (int partition = 0; partition < offsets.size(); partition++) {
                log.partition(topic, partition).trim(offsets.get(partition));
            }
        });
    }

    /** Requests that were already made may still take effect. */
    @Override
    public void close() {
        closed = true;
    }

    private CompletableFuture<List<Long>> offsets(Topic topic, int partitions, ToLongFunction<MemoryPartition> offset) {
        return request(
                ErrorCode.UNAVAILABLE,
                () -> IntStream.range(0, partitions)
                        .mapToObj(partition -> offset.applyAsLong(log.partition(topic, partition)))
                        .toList());
    }

    private CompletableFuture<Void> change(Runnable change) {
        return request(ErrorCode.UNAVAILABLE, () -> {
                    change.run();
                    return true;
                })
                .thenRun(() -> {});
    }

    private <T> CompletableFuture<T> request(ErrorCode onTimeout, Supplier<T> action) {
        if (closed) {
            return CompletableFuture.failedFuture(new TarnException(ErrorCode.UNAVAILABLE, "The log is closed"));
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.execute(() -> {
            inTransit.add(() -> arrive(onTimeout, action, result));
            afterDelay(() -> inTransit.remove().run());
        });
        return result;
    }

    private <T> void arrive(ErrorCode onTimeout, Supplier<T> action, CompletableFuture<T> result) {
        Fault current = fault;
        try {
            if (current == Fault.NONE) {
                T value = action.get();
                afterDelay(() -> result.complete(value));
                return;
            }
            if (current == Fault.REPLIES_LOST) {
                var unused = action.get();
            }
            loop.schedule(
                    TIMEOUT_MS,
                    () -> result.completeExceptionally(new TarnException(onTimeout, "The log did not answer")));
        } catch (TarnException refused) {
            afterDelay(() -> result.completeExceptionally(refused));
        }
    }

    private void afterDelay(Runnable task) {
        long delay = delayMs.getAsLong();
        if (delay == 0) {
            loop.execute(task);
        } else {
            loop.schedule(delay, task);
        }
    }

    private final class MemoryCursor implements Cursor {
        private final Topic topic;
        private final int partition;
        private long position;
        private int lastEpoch;
        private volatile boolean open = true;

        MemoryCursor(Topic topic, int partition, long position, int lastEpoch) {
            this.topic = topic;
            this.partition = partition;
            this.position = position;
            this.lastEpoch = lastEpoch;
        }

        @Override
        public CompletableFuture<List<LogRecord>> next() {
            CompletableFuture<List<LogRecord>> result = new CompletableFuture<>();
            loop.execute(() -> read(result));
            return result;
        }

        private void read(CompletableFuture<List<LogRecord>> result) {
            if (closed || !open) {
                return;
            }
            try {
                List<LogRecord> records = fault == Fault.NONE && log.has(topic, partition)
                        ? log.partition(topic, partition).read(position, lastEpoch)
                        : List.of();
                if (records.isEmpty()) {
                    log.onNextChange(() -> read(result));
                    return;
                }
                position += records.size();
                lastEpoch = records.get(records.size() - 1).epoch();
                afterDelay(() -> result.complete(records));
            } catch (TarnException lost) {
                afterDelay(() -> result.completeExceptionally(lost));
            }
        }

        @Override
        public void close() {
            open = false;
        }
    }
}
