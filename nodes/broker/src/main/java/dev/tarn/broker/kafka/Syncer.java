package dev.tarn.broker.kafka;

import com.google.common.collect.MapMaker;
import com.google.common.util.concurrent.MoreExecutors;
import dev.tarn.log.KafkaLayout;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Puts appended records on disk when they are about to count, instead of after each append. One sync then covers all that
 * a partition has taken since the last, many partitions are synced side by side, and indexes, which a start makes again,
 * are left out. Any thread may call.
 */
public final class Syncer {
    /** The other threads are kept for the streams. */
    private static final int THREADS_FOR_PUSHES = 40;

    private final Executor threads;
    private final List<Executor> forPushes;
    private final AtomicInteger turns = new AtomicInteger();
    private final Map<UnifiedLog, Mark> marks = new MapMaker().weakKeys().makeMap();

    /** How much of one log is on disk. Its lock keeps a sync and a truncation apart. */
    private static final class Mark {
        final boolean ofPush;
        volatile long end;
        /** The base of the last segment whose name is on disk. */
        long namedSegment = -1;

        /** Runs before the first sync. */
        @Nullable
        Runnable unfinished;

        Mark(UnifiedLog log) {
            end = log.recoveryPoint();
            ofPush = KafkaLayout.isBatch(log.topicPartition().topic());
        }
    }

    public Syncer(Executor threads) {
        this.threads = threads;
        forPushes = Stream.generate(() -> MoreExecutors.newSequentialExecutor(threads))
                .limit(THREADS_FOR_PUSHES)
                .toList();
    }

    /** Kafka syncs a new log's folder, with the name of its first segment, before it appends to it. */
    void created(UnifiedLog log, @Nullable Runnable unfinished) {
        Mark mark = marks.computeIfAbsent(log, Mark::new);
        synchronized (mark) {
            mark.namedSegment = log.activeSegment().baseOffset();
            mark.unfinished = unfinished;
        }
    }

    /** Completes once each log is on disk up to its offset, or else to its end. */
    public CompletableFuture<?> sync(Map<UnifiedLog, Long> offsets) {
        List<CompletableFuture<?>> syncs = new ArrayList<>();
        offsets.forEach((log, offset) -> {
            Mark mark = marks.computeIfAbsent(log, Mark::new);
            if (mark.end < offset) {
                Executor lane = mark.ofPush
                        ? forPushes.get(Math.floorMod(turns.incrementAndGet(), THREADS_FOR_PUSHES))
                        : threads;
                syncs.add(CompletableFuture.runAsync(() -> sync(log, mark, offset), lane));
            }
        });
        return CompletableFuture.allOf(syncs.toArray(CompletableFuture<?>[]::new));
    }

    Executor threads() {
        return threads;
    }

    /** What is appended afterwards reuses offsets that were on disk. The next sync puts the cut itself there. */
    void truncating(UnifiedLog log, Runnable truncation) {
        Mark mark = marks.computeIfAbsent(log, Mark::new);
        synchronized (mark) {
            long before = log.logEndOffset();
            try {
                truncation.run();
            } finally {
                long end = log.logEndOffset();
                mark.end = Math.min(mark.end, end < before ? end - 1 : end);
                mark.namedSegment = -1;
            }
        }
    }

    private static void sync(UnifiedLog log, Mark mark, long offset) {
        synchronized (mark) {
            long end = log.logEndOffset();
            if (mark.end >= Math.min(offset, end)) {
                return;
            }
            try {
                if (mark.unfinished != null) {
                    mark.unfinished.run();
                    mark.unfinished = null;
                }
                List<LogSegment> segments = log.logSegments(mark.end, end + 1);
                for (LogSegment segment : segments) {
                    segment.log().flush();
                }
                if (!segments.isEmpty() && segments.getLast().baseOffset() != mark.namedSegment) {
                    Utils.flushDirIfExists(log.dir().toPath());
                    mark.namedSegment = segments.getLast().baseOffset();
                }
                mark.end = end;
            } catch (ClosedChannelException closed) {
                throw new KafkaStorageException(
                        log.topicPartition() + " was trimmed, deleted or closed meanwhile", closed);
            } catch (IOException failure) {
                // The kernel has dropped the pages, so a second try would succeed without them.
                LoggerFactory.getLogger(Syncer.class).error("Can't sync {}", log.topicPartition(), failure);
                Restart.ifDiskIsFull(1);
            }
        }
    }
}
