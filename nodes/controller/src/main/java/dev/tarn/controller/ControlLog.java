package dev.tarn.controller;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.log.ClockReading;
import dev.tarn.log.Log;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.Members;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.Memberships;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.rules.Ruling;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.state.Snapshots;
import dev.tarn.protocol.state.StateRelay;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the control log into a {@link StateRelay}, and appends to it. It is opening, loading, following or stopped.
 * It doesn't get as far as following while the log is lost or is another one, and stops if it comes to that later. If
 * the log has only lost its end, it keeps its state and waits for a {@link Resumption}.
 * Everything here runs on the loop.
 */
final class ControlLog {
    private static final Logger LOG = LoggerFactory.getLogger(ControlLog.class);
    private static final ControlRecord NO_CHANGE = ControlFold.NO_CHANGE;
    private static final long RETRY_MS = 500;
    private static final long FOLD_TIMEOUT_MS = 15_000;
    /** With no record for this long, it asks whether the topic is still there. */
    private static final long SILENT_MS = 2_000;

    /** A log that another controller is founding looks lost for a moment. */
    private static final int LOST_AFTER_OPENS = 3;

    private static final int MOST_WARNINGS = 16;
    private static final int REJECTIONS_KEPT = 1024;
    private static final int RECORDS_PER_SNAPSHOT = 4096;

    private final Loop loop;
    private final Log log;
    private final LogAdmin admin;
    private final Founding founding;
    private final Resumption resumption;
    private final StateRelay relay;
    private final Rulings rulings;
    private final CompletableFuture<String> refusal;
    private final TreeMap<Long, TarnException> rejections = new TreeMap<>();

    /** Records read from a trimmed log, until the snapshot that they follow turns up. */
    private final TreeMap<Long, ControlRecord> beforeSnapshot = new TreeMap<>();

    /** The causes that have been logged since the log was last open. */
    private final Set<String> warnings = new HashSet<>();

    private Log.@Nullable Cursor cursor;
    private Topic topic = Topic.CONTROL;
    private long endAtOpen = Long.MAX_VALUE;
    private long outcomesKnownFrom;
    private long latestSnapshot;
    private int refusedOpens;
    private boolean membersChecked;
    /** The state is from records that the log no longer holds, so none is folded into it. */
    private boolean pastTheLog;

    private volatile @Nullable String lost;
    private volatile boolean loaded;
    private volatile boolean stopped;

    /** A record that has been read back, and why the fold turned it down, if it did. */
    record Saved(long nextOffset, @Nullable TarnException rejection) {}

    ControlLog(Loop loop, Log log, LogAdmin admin, Founding founding) {
        this.loop = loop;
        this.log = log;
        this.admin = admin;
        this.founding = founding;
        this.resumption = new Resumption(loop, log, founding.witnesses());
        this.refusal = founding.refusal();
        this.relay = new StateRelay(loop, ControlFold.EMPTY);
        this.rulings = new Rulings(loop, this);
    }

    StateRelay relay() {
        return relay;
    }

    ClusterState state() {
        return relay.state();
    }

    /** Whether it has read what the log held when it started, and still follows. Any thread may ask. */
    boolean following() {
        return loaded && !stopped;
    }

    /** Why the log is not the one that the cluster had, if it isn't. Any thread may ask. */
    Optional<String> lost() {
        return Optional.ofNullable(lost);
    }

    /** Completes, with the difference, if the cluster file disagrees with the members that the log had at the start. */
    CompletableFuture<String> refusal() {
        return refusal;
    }

    Members membersInFile() {
        return founding.members();
    }

    /** Takes the log from format 1 to format 2. */
    CompletableFuture<Long> adopt() {
        return founding.adopt(topic).whenCompleteAsync((_, _) -> {}, loop);
    }

    /** Lets the log go on from a state that it has lost, if it turns out to have lost one. */
    void allowResumption() {
        resumption.allow();
    }

    void start() {
        open();
        watch(0);
    }

    private void open() {
        if (stopped) {
            return;
        }
        founding.open(state())
                .thenCompose(found -> admin.startOffsets(found, 1)
                        .thenCompose(start -> admin.endOffsets(found, 1)
                                .thenAcceptAsync(end -> read(found, start.getFirst(), end.getFirst()), loop)))
                .exceptionallyAsync(this::failed, loop);
    }

    /** A cursor on a topic that has been deleted just waits. */
    private void watch(long lastOffset) {
        long offset = state().getNextOffset();
        CompletableFuture<Optional<String>> vanished = cursor != null && offset == lastOffset
                ? founding.vanished(topic)
                : CompletableFuture.completedFuture(Optional.empty());
        vanished.exceptionally(_ -> Optional.empty())
                .thenAcceptAsync(
                        reason -> {
                            reason.ifPresent(this::stopAsLost);
                            if (!stopped) {
                                if (cursor != null && (lost != null || loaded)) {
                                    resumption.resumeIfAllowed(topic, state(), lost != null);
                                }
                                loop.schedule(SILENT_MS, () -> watch(offset));
                            }
                        },
                        loop);
    }

    private void stopAsLost(String reason) {
        setLost(reason);
        stop();
    }

    private void lostItsEnd(String reason) {
        setLost(reason);
        pastTheLog = true;
        loaded = false;
        if (cursor != null) {
            cursor.close();
            cursor = null;
            loop.schedule(RETRY_MS, this::open);
        }
    }

    private void setLost(String reason) {
        if (lost == null) {
            LOG.error(
                    "{}. This controller changes nothing. Servers keep their data and serve it. If the log has only lost"
                            + " its end, see `tarn log override`; otherwise \"The log is lost\" in the runbook",
                    reason);
        }
        lost = reason;
    }

    void stop() {
        stopped = true;
        if (cursor != null) {
            cursor.close();
            cursor = null;
        }
    }

    /** Completes on the loop with the state's offset after the record or its result, or fails with the rules' refusal. */
    CompletableFuture<Long> append(ControlRecord record) {
        return Ruling.isNeeded(state(), record)
                ? rulings.decide(record)
                : save(record).thenCompose(saved -> {
                    if (saved.rejection() == null) {
                        return CompletableFuture.completedFuture(saved.nextOffset());
                    }
                    // The format may have been raised while it was on its way.
                    return Ruling.isNeeded(state(), record)
                            ? rulings.decide(record)
                            : CompletableFuture.failedFuture(saved.rejection());
                });
    }

    /** Appends the record as it is, and completes on the loop. */
    CompletableFuture<Saved> save(ControlRecord record) {
        long sentMs = loop.nowMs();
        long read = state().getNextOffset();
        return log.append(topic, 0, record.toByteArray())
                .thenComposeAsync(
                        offset -> {
                            if (offset < read && !pastTheLog) {
                                lostItsEnd("The control log took a record at offset " + offset
                                        + ", though it was read up to " + read);
                            }
                            return relay.await(state -> state.getNextOffset() > offset, FOLD_TIMEOUT_MS)
                                    .handle((state, timeout) -> outcome(offset, sentMs, timeout == null));
                        },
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
        return log.appendTimed(topic, 0, NO_CHANGE.toByteArray())
                .thenComposeAsync(
                        saved -> {
                            ClockReading clock = ClockReading.of(saved.appendTimeMs(), sentMs, loop.nowMs());
                            return relay.await(state -> state.getNextOffset() > saved.offset(), FOLD_TIMEOUT_MS)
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
        CompletableFuture<Long> appended = CompletableFuture.completedFuture(0L);
        for (ControlRecord part : Snapshots.records(state())) {
            appended = appended.thenCompose(_ -> append(part));
        }
        return appended.thenCompose(_ -> admin.trim(Topic.CONTROL, List.of(previous)));
    }

    private Saved outcome(long offset, long sentMs, boolean folded) {
        if (!folded || lost != null || offset < outcomesKnownFrom) {
            throw new TarnException(
                    ErrorCode.OUTCOME_UNKNOWN, "The controller couldn't read back the change that it saved");
        }
        relay.freshness().advanceTo(sentMs);
        return new Saved(offset + 1, rejections.get(offset));
    }

    private void read(Topic found, long start, long end) {
        if (stopped) {
            return;
        }
        if (topic.identity() != 0 && !topic.equals(found)) {
            stopAsLost("The control log is gone, and another has its name");
            return;
        }
        topic = found;
        warnings.clear();
        refusedOpens = 0;
        endAtOpen = end;
        beforeSnapshot.clear();
        Log.Cursor opened =
                log.open(topic, 0, pastTheLog ? start : Math.max(start, state().getNextOffset()), LogRecord.NO_EPOCH);
        cursor = opened;
        loaded = start <= state().getNextOffset() && isTheClusters();
        readOn(opened);
    }

    /** Whether the state has reached the log's end, and fits both this controller's past and its file. */
    private boolean isTheClusters() {
        ClusterState state = state();
        if (pastTheLog || state.getNextOffset() < endAtOpen) {
            return false;
        }
        Optional<String> mismatch = founding.mismatch(topic, state);
        if (mismatch.isPresent()) {
            setLost(mismatch.get());
            return false;
        }
        lost = null;
        if (States.upgraded(state)) {
            if (!membersChecked) {
                Memberships.refusal(state.getMembers(), membersInFile()).ifPresent(refusal::complete);
                membersChecked = true;
            }
            admin.follow(state.getMembers());
            log.useNodesOf(state.getMembers());
        }
        return !refusal.isDone();
    }

    private void readOn(Log.Cursor from) {
        from.next()
                .thenAcceptAsync(
                        records -> {
                            if (from.equals(cursor)) {
                                records.forEach(record -> take(record.offset(), parse(record)));
                                loaded = beforeSnapshot.isEmpty() && isTheClusters();
                                readOn(from);
                            }
                        },
                        loop)
                .exceptionallyAsync(
                        failure -> {
                            from.close();
                            return from.equals(cursor) ? failed(failure) : null;
                        },
                        loop);
    }

    private @Nullable Void failed(Throwable failure) {
        TarnException cause = TarnException.from(failure);
        if (cause.code() == ErrorCode.CORRUPT && cursor != null && States.upgraded(state())) {
            lostItsEnd(cause.getMessage());
        } else if (cause.code() == ErrorCode.CORRUPT) {
            stopAsLost(cause.getMessage());
        } else if (cause.code() == ErrorCode.NEWER_FORMAT) {
            LOG.error("This controller has stopped, because it can't follow the control log: {}", cause.getMessage());
            stop();
        } else if (!stopped) {
            if (cause.code() == ErrorCode.CONFLICT) {
                if (++refusedOpens >= LOST_AFTER_OPENS) {
                    setLost(cause.getMessage());
                }
            } else if (cause.code() != ErrorCode.NOT_FOUND
                    && warnings.size() < MOST_WARNINGS
                    && warnings.add(cause.getMessage())) {
                LOG.warn("Waiting for the control log: {}", cause.getMessage());
            }
            loop.schedule(RETRY_MS, this::open);
        }
        return null;
    }

    private static ControlRecord parse(LogRecord record) {
        try {
            return ControlRecord.parseFrom(record.value()).toBuilder()
                    .setLogEpoch(record.epoch())
                    .build();
        } catch (InvalidProtocolBufferException e) {
            LOG.warn("Skipping the malformed control record at offset {}", record.offset());
            return NO_CHANGE;
        }
    }

    private void take(long offset, ControlRecord record) {
        Optional<ClusterState> resumed = resumption.take(offset, record, state());
        if (resumed.isPresent()) {
            pastTheLog = false;
            beforeSnapshot.clear();
            restore(resumed.get());
            return;
        }
        if (pastTheLog) {
            return;
        }
        if (offset <= state().getNextOffset()) {
            fold(offset, record);
            return;
        }
        beforeSnapshot.put(offset, record);
        if (Snapshots.endedBy(record).orElse(-1) >= beforeSnapshot.firstKey()) {
            Snapshots.assemble(beforeSnapshot.values(), record).ifPresent(this::restore);
        }
    }

    private void restore(ClusterState snapshot) {
        relay.reset(snapshot);
        outcomesKnownFrom = snapshot.getNextOffset();
        beforeSnapshot.tailMap(snapshot.getNextOffset()).forEach(this::fold);
        beforeSnapshot.clear();
    }

    private void fold(long offset, ControlRecord record) {
        // Only controllers read the log, so no node ever runs a later release's rules on such a record.
        boolean late = Ruling.isNeeded(state(), record);
        ControlFold.Outcome outcome =
                relay.append(offset, late ? record.toBuilder().clearChange().build() : record);
        TarnException rejection = late
                ? new TarnException(ErrorCode.UNAVAILABLE, "The cluster has gone on to a newer format")
                : outcome.rejection();
        if (rejection != null) {
            rejections.put(offset, rejection);
            if (rejections.size() > REJECTIONS_KEPT) {
                outcomesKnownFrom =
                        Math.max(outcomesKnownFrom, rejections.pollFirstEntry().getKey() + 1);
            }
        }
        latestSnapshot = Math.max(latestSnapshot, Snapshots.endedBy(record).orElse(0));
    }
}
