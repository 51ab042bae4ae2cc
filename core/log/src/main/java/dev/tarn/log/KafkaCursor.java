package dev.tarn.log;

import dev.tarn.protocol.TarnException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Hands records from a {@link SharedFetcher}'s thread to the caller's. */
final class KafkaCursor implements Log.Cursor {
    private static final long READ_AHEAD_BYTES = 1 << 20;
    private static final int RECORD_OVERHEAD_BYTES = 64;

    final TopicPartition partition;
    private final SharedFetcher reader;

    // Only the reader's thread touches these.
    final ReadPosition position;
    final CopyChoice route = new CopyChoice();

    /** The broker that last answered for it without sending it elsewhere. */
    int servedBy = -1;

    private List<LogRecord> buffer = new ArrayList<>();
    private long bufferedBytes;
    private long handedBytes;
    private long handedAtNanos;
    private @Nullable CompletableFuture<List<LogRecord>> waiting;
    private @Nullable TarnException failure;

    KafkaCursor(SharedFetcher reader, TopicPartition partition, long position, int lastEpoch) {
        this.reader = reader;
        this.partition = partition;
        this.position = new ReadPosition(position, lastEpoch, reader.recycles);
    }

    @Override
    public CompletableFuture<List<LogRecord>> next() {
        CompletableFuture<List<LogRecord>> result = new CompletableFuture<>();
        synchronized (this) {
            if (!buffer.isEmpty()) {
                result.complete(take());
            } else if (failure != null) {
                result.completeExceptionally(failure);
            } else {
                handedBytes = 0;
                waiting = result;
            }
        }
        reader.demandChanged();
        return result;
    }

    void deliver(List<LogRecord> records) {
        CompletableFuture<List<LogRecord>> waiter;
        List<LogRecord> taken;
        synchronized (this) {
            for (LogRecord record : records) {
                buffer.add(record);
                bufferedBytes += record.array().length + RECORD_OVERHEAD_BYTES;
            }
            waiter = waiting;
            if (waiter == null || buffer.isEmpty()) {
                return;
            }
            waiting = null;
            taken = take();
        }
        waiter.complete(taken);
    }

    /** The caller gets what is buffered first. */
    void fail(TarnException cause) {
        CompletableFuture<List<LogRecord>> waiter;
        synchronized (this) {
            failure = cause;
            waiter = waiting;
            waiting = null;
        }
        if (waiter != null) {
            waiter.completeExceptionally(cause);
        }
    }

    private List<LogRecord> take() {
        List<LogRecord> taken = buffer;
        buffer = new ArrayList<>();
        handedBytes = bufferedBytes;
        handedAtNanos = System.nanoTime();
        bufferedBytes = 0;
        return taken;
    }

    synchronized boolean wantsRecords(boolean mayReadAhead, long nowNanos) {
        return failure == null
                && !route.isResting(nowNanos)
                && (waiting != null || (mayReadAhead && bufferedBytes < READ_AHEAD_BYTES));
    }

    synchronized long bufferedBytes() {
        return bufferedBytes;
    }

    /** What the caller is still working on, unless it was handed that before the given time. */
    synchronized long bytesHandedSince(long nanos) {
        return handedAtNanos - nanos > 0 ? handedBytes : 0;
    }

    @Override
    public void keepsUp() {
        route.confirm(System.nanoTime());
    }

    @Override
    public void close() {
        reader.remove(this);
    }
}
