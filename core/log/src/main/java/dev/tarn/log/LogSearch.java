package dev.tarn.log;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Reads single stretches of one partition, and fails with UNAVAILABLE if the log doesn't give them soon. */
public record LogSearch(Loop loop, Log log, Topic topic, int partition) {
    private static final long PATIENCE_MS = 10_000;

    /** At least one record from the offset on. */
    public CompletableFuture<List<LogRecord>> read(long from) {
        Log.Cursor cursor = log.open(topic, partition, from, LogRecord.NO_EPOCH);
        CompletableFuture<List<LogRecord>> records = cursor.next().thenApply(List::copyOf);
        loop.execute(() -> loop.schedule(
                PATIENCE_MS,
                () -> records.completeExceptionally(
                        new TarnException(ErrorCode.UNAVAILABLE, "The log did not give offset " + from))));
        return records.whenComplete((found, failure) -> cursor.close());
    }

    /** The first offset in {@code [from, to)} whose record passes a test that all later ones pass too, or {@code to}. A trimmed one fails it. */
    public CompletableFuture<Long> first(Predicate<LogRecord> test, long from, long to) {
        if (from >= to) {
            return completedFuture(to);
        }
        long middle = (from + to) >>> 1;
        return read(middle)
                .thenApply(records -> test.test(records.get(0)))
                .exceptionallyCompose(failure -> TarnException.from(failure).code() == ErrorCode.NOT_FOUND
                        ? completedFuture(false)
                        : failedFuture(failure))
                .thenCompose(passes -> passes ? first(test, from, middle) : first(test, middle + 1, to));
    }
}
