package dev.tarn.controller;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.log.ClockReading;
import dev.tarn.log.Log;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ControlRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.ControlFold;
import dev.tarn.protocol.control.StateFeed;
import dev.tarn.protocol.runtime.Loop;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the control log into a {@link StateFeed}, and appends to it. Everything here runs on the loop. */
final class ControlLog {
    private static final Logger LOG = LoggerFactory.getLogger(ControlLog.class);
    private static final ControlRecord NO_CHANGE =
            ControlRecord.newBuilder().setFormat(ControlFold.FORMAT).build();
    private static final long RETRY_MS = 500;
    private static final long FOLD_TIMEOUT_MS = 15_000;
    private static final int REJECTIONS_KEPT = 1024;
    private static final int RECORDS_PER_SNAPSHOT = 4096;

    private final Loop loop;
    private final Log log;
    private final LogAdmin admin;
    private final StateFeed feed;
    private final TreeMap<Long, TarnException> rejections = new TreeMap<>();

    /** Records read from a trimmed log, until the snapshot that they follow turns up. */
    private final TreeMap<Long, ControlRecord> beforeSnapshot = new TreeMap<>();

    private Log.@Nullable Cursor cursor;
    private long endAtOpen = Long.MAX_VALUE;
    private long outcomesKnownFrom;
    private long latestSnapshot;
    private boolean warned;
    private volatile boolean loaded;
    private volatile boolean stopped;

    ControlLog(Loop loop, Log log, LogAdmin admin) {
        this.loop = loop;
        this.log = log;
        this.admin = admin;
        this.feed = new StateFeed(loop, ControlFold.EMPTY);
    }

    StateFeed feed() {
        return feed;
    }

    ClusterState state() {
        return feed.state();
    }

    /** Whether it has read what the log held when it started, and still follows. Any thread may ask. */
    boolean following() {
        return loaded && !stopped;
    }

    void open() {
        if (stopped) {
            return;
        }
        admin.create(Topic.CONTROL, 1)
                .thenCompose(_ -> admin.startOffsets(Topic.CONTROL, 1))
                .thenCompose(start -> admin.endOffsets(Topic.CONTROL, 1)
                        .thenAcceptAsync(end -> read(start.getFirst(), end.getFirst()), loop))
                .exceptionallyAsync(this::failed, loop);
    }

    void stop() {
        stopped = true;
        if (cursor != null) {
            cursor.close();
            cursor = null;
        }
    }

    /** Completes on the loop with the state's offset after the record, or fails with the fold's rejection. */
    CompletableFuture<Long> append(ControlRecord record) {
        long sentMs = loop.nowMs();
        return log.append(Topic.CONTROL, 0, record.toByteArray())
                .thenComposeAsync(
                        offset -> feed.await(state -> state.getNextOffset() > offset, FOLD_TIMEOUT_MS)
                                .handle((state, timeout) -> outcome(offset, sentMs, timeout == null)),
                        loop)
                .whenCompleteAsync((offset, failure) -> {}, loop);
    }

    /** Completes once the state holds all that was saved before this call. */
    CompletableFuture<Long> catchUp() {
        return append(NO_CHANGE);
    }

    /** As {@link #catchUp}, and tells the log's time. */
    CompletableFuture<ClockReading> readClock() {
        long sentMs = loop.nowMs();
        return log.appendTimed(Topic.CONTROL, 0, NO_CHANGE.toByteArray())
                .thenComposeAsync(
                        saved -> {
                            ClockReading clock = ClockReading.of(saved.appendTimeMs(), sentMs, loop.nowMs());
                            return feed.await(state -> state.getNextOffset() > saved.offset(), FOLD_TIMEOUT_MS)
                                    .thenApply(_ -> clock);
                        },
                        loop);
    }

    boolean snapshotDue() {
        return state().getNextOffset() - latestSnapshot >= RECORDS_PER_SNAPSHOT;
    }

    /** Appends a snapshot, then trims to the one before, which leaves slow readers time to get past. */
    CompletableFuture<Void> snapshot() {
        long previous = latestSnapshot;
        return append(NO_CHANGE.toBuilder().setSnapshot(state()).build())
                .thenCompose(_ -> admin.trim(Topic.CONTROL, List.of(previous)));
    }

    private long outcome(long offset, long sentMs, boolean folded) {
        if (!folded || offset < outcomesKnownFrom) {
            throw new TarnException(
                    ErrorCode.OUTCOME_UNKNOWN, "The controller couldn't read back the change that it saved");
        }
        feed.freshness().advanceTo(sentMs);
        TarnException rejection = rejections.get(offset);
        if (rejection != null) {
            throw rejection;
        }
        return offset + 1;
    }

    private void read(long start, long end) {
        if (stopped) {
            return;
        }
        warned = false;
        endAtOpen = end;
        beforeSnapshot.clear();
        loaded = start <= state().getNextOffset() && end <= state().getNextOffset();
        cursor = log.open(Topic.CONTROL, 0, Math.max(start, state().getNextOffset()), LogRecord.NO_EPOCH);
        readOn(cursor);
    }

    private void readOn(Log.Cursor from) {
        from.next()
                .thenAcceptAsync(
                        records -> {
                            if (!stopped) {
                                records.forEach(record -> take(record.offset(), parse(record)));
                                loaded = beforeSnapshot.isEmpty() && state().getNextOffset() >= endAtOpen;
                                readOn(from);
                            }
                        },
                        loop)
                .exceptionallyAsync(
                        failure -> {
                            from.close();
                            return failed(failure);
                        },
                        loop);
    }

    private @Nullable Void failed(Throwable failure) {
        TarnException cause = TarnException.from(failure);
        if (cause.code() == ErrorCode.CORRUPT || cause.code() == ErrorCode.NEWER_FORMAT) {
            LOG.error("This controller has stopped, because it can't follow the control log: {}", cause.getMessage());
            stop();
        } else if (!stopped) {
            if (!warned && cause.code() != ErrorCode.NOT_FOUND) {
                LOG.warn("Waiting for the control log: {}", cause.getMessage());
                warned = true;
            }
            loop.schedule(RETRY_MS, this::open);
        }
        return null;
    }

    private static ControlRecord parse(LogRecord record) {
        try {
            return ControlRecord.parseFrom(record.value());
        } catch (InvalidProtocolBufferException e) {
            LOG.warn("Skipping the malformed control record at offset {}", record.offset());
            return NO_CHANGE;
        }
    }

    private void take(long offset, ControlRecord record) {
        if (offset <= state().getNextOffset()) {
            fold(offset, record);
            return;
        }
        beforeSnapshot.put(offset, record);
        ClusterState snapshot = record.getSnapshot();
        if (record.hasSnapshot() && snapshot.getNextOffset() >= beforeSnapshot.firstKey()) {
            feed.reset(snapshot);
            outcomesKnownFrom = snapshot.getNextOffset();
            beforeSnapshot.tailMap(snapshot.getNextOffset()).forEach(this::fold);
            beforeSnapshot.clear();
        }
    }

    private void fold(long offset, ControlRecord record) {
        TarnException rejection = feed.append(offset, record).rejection();
        if (rejection != null) {
            rejections.put(offset, rejection);
            if (rejections.size() > REJECTIONS_KEPT) {
                outcomesKnownFrom =
                        Math.max(outcomesKnownFrom, rejections.pollFirstEntry().getKey() + 1);
            }
        }
        if (record.hasSnapshot()) {
            latestSnapshot = Math.max(latestSnapshot, record.getSnapshot().getNextOffset());
        }
    }
}
