package dev.tarn.log.span;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.log.Log;
import dev.tarn.log.LogRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Gives each record of a stream the dictionary that it needs. If it was opened inside a span, it goes back once to read that from its start. */
public final class SpanCursor implements Log.Cursor {
    private final LongFunction<Log.Cursor> openAt;
    private final SpanReader spans = new SpanReader();
    private Log.Cursor cursor;
    private boolean isClosed;

    /** The record for which it has gone back. All before that have been handed out. */
    private @Nullable LogRecord awaited;

    private @Nullable TarnException failure;

    public SpanCursor(Log.Cursor cursor, LongFunction<Log.Cursor> openAt) {
        this.cursor = cursor;
        this.openAt = openAt;
    }

    @Override
    public CompletableFuture<List<LogRecord>> next() {
        Log.Cursor current;
        synchronized (this) {
            if (failure != null) {
                return CompletableFuture.failedFuture(failure);
            }
            current = cursor;
        }
        return current.next()
                .thenApply(this::take)
                .thenCompose(taken -> taken.isEmpty() ? next() : completedFuture(taken));
    }

    private synchronized List<LogRecord> take(List<LogRecord> records) {
        List<LogRecord> taken = new ArrayList<>(records.size());
        try {
            for (LogRecord record : records) {
                SpanTag tag = SpanTag.of(ByteBuffer.wrap(record.array(), 0, record.length()));
                boolean isKnown = tag == null || spans.follow(record.offset(), record.value(), tag);
                if (awaited != null && record.offset() < awaited.offset()) {
                    continue;
                }
                if (awaited != null && !(isKnown && isSame(record, awaited))) {
                    throw new TarnException(
                            ErrorCode.CORRUPT, "The log has changed at or before offset " + record.offset());
                }
                awaited = null;
                boolean isShrunk = tag != null && tag.isShrunk();
                if (tag != null && isShrunk && !isKnown) {
                    goBack(record, tag);
                    break;
                }
                taken.add(isShrunk ? record.with(spans.dictionary()) : record);
            }
        } catch (TarnException stopped) {
            failure = stopped;
        }
        return taken;
    }

    private void goBack(LogRecord record, SpanTag tag) {
        if (isClosed) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "The cursor is closed");
        }
        awaited = record;
        cursor.close();
        cursor = openAt.apply(record.offset() - tag.distance());
    }

    /** The cursor that went back knows no epoch, so only this shows that the log still has the same history. */
    private static boolean isSame(LogRecord record, LogRecord earlier) {
        return record.offset() == earlier.offset()
                && record.epoch() == earlier.epoch()
                && record.appendTimeMs() == earlier.appendTimeMs()
                && Arrays.equals(record.value(), earlier.value());
    }

    @Override
    public synchronized void keepsUp() {
        cursor.keepsUp();
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        cursor.close();
    }
}
