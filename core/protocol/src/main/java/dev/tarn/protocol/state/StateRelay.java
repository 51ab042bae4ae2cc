package dev.tarn.protocol.state;

import com.google.protobuf.ByteString;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.LogPosition;
import dev.tarn.proto.OffsetRecord;
import dev.tarn.proto.Reply;
import dev.tarn.proto.StateUpdate;
import dev.tarn.proto.SyncState;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.control.OldPrograms;
import dev.tarn.protocol.migrate.DurationKeys;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.runtime.Freshness;
import dev.tarn.protocol.runtime.Loop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the control state, which it hands on to those who poll it: as records while it still has them,
 * and otherwise as a snapshot.
 *
 * <p>The methods that change it run on the loop, as do its listeners. Any thread may call the others.
 */
public final class StateRelay {
    private static final Logger LOG = LoggerFactory.getLogger(StateRelay.class);
    private static final int TAIL_RECORDS = 1024;
    private static final int TAIL_BYTES = 4 << 20;
    private static final int LONGEST_WAIT_MS = 10_000;
    private static final int MOST_POLLS = 65_536;

    /** Large answers get half of a 1 Gbit/s link, or a crowd that starts at once would time out and ask again. */
    private static final int BYTES_PER_MS = 64 << 10;

    private static final int SNAPSHOT_REUSE_MS = 10_000;
    private static final int BURST_MS = 1_000;
    private static final int LARGE_BYTES = 64 << 10;

    private final Loop loop;
    private final Fold fold;
    private final Freshness freshness = new Freshness();
    private final Freshness datasetsFreshness = new Freshness();
    private final List<Consumer<ClusterState>> listeners = new CopyOnWriteArrayList<>();
    private final Set<Waiter> waiters = new LinkedHashSet<>();
    private final Deque<OffsetRecord> tail = new ArrayDeque<>();
    private volatile ClusterState state;
    private volatile @Nullable String logLost;
    private long tailStart;
    private long tailBytes;
    private long notableOffset;
    /** Beyond what is notable, horizons move. */
    private long changedOffset;

    private long awaitedOffset;
    private @Nullable Snapshot recentSnapshot;
    private @Nullable Snapshot lastReleasesSnapshot;
    private long linkBusyUntilMs = Freshness.NEVER;
    private boolean publishing;
    private boolean listenersBehind;

    /** {@link ControlFold#apply}, or something that remembers its results for the many relays of one process. */
    public interface Fold {
        ControlFold.Outcome apply(ClusterState state, long offset, ControlRecord record);
    }

    private record Snapshot(ByteString bytes, long nextOffset) {}

    /** A poll or an {@link #await} that ends when its condition holds, or its time is up. */
    private static final class Waiter {
        final Predicate<ClusterState> condition;
        final CompletableFuture<ClusterState> result;
        Loop.Timer timer = () -> {};

        Waiter(Predicate<ClusterState> condition, CompletableFuture<ClusterState> result) {
            this.condition = condition;
            this.result = result;
        }
    }

    /** Starts from {@link ControlFold#EMPTY}, or from a state that was saved earlier. */
    public StateRelay(Loop loop, ClusterState initial) {
        this(loop, initial, ControlFold::apply);
    }

    public StateRelay(Loop loop, ClusterState initial, Fold fold) {
        ControlFold.checkFormat(initial.getFormat());
        this.loop = loop;
        this.fold = fold;
        this.state = initial.getPartial() || wasAltered(initial) ? ControlFold.EMPTY : DurationKeys.marked(initial);
        this.tailStart = state.getNextOffset();
        this.notableOffset = state.getNextOffset();
        this.changedOffset = state.getNextOffset();
        this.awaitedOffset = state.getNextOffset();
    }

    /** Release 0.5.0 gave programs of 0.4.0 an altered state, which such a server may have saved. */
    private static boolean wasAltered(ClusterState state) {
        return state.getDatasetsMap().values().stream().anyMatch(Dataset::getPastLastRelease);
    }

    public ClusterState state() {
        return state;
    }

    /** Read it before the state that it is to describe. */
    public Freshness freshness() {
        return freshness;
    }

    /** The same for the datasets alone, for which the log can vouch while no controller does. Ask on the loop. */
    public Freshness datasetsFreshness() {
        datasetsFreshness.advanceTo(freshness.asOfMs());
        return datasetsFreshness;
    }

    /** Someone may be waiting for servers to get this far. Nobody waits for heartbeats, progress and placement. */
    public long awaitedOffset() {
        return awaitedOffset;
    }

    /** The listener hears of each new state, except those that differ only by plain heartbeats. */
    public void addListener(Consumer<ClusterState> listener) {
        listeners.add(listener);
    }

    public void removeListener(Consumer<ClusterState> listener) {
        listeners.remove(listener);
    }

    /** Completes on the loop once a state meets the condition. Fails with UNAVAILABLE if none does in time. */
    public CompletableFuture<ClusterState> await(Predicate<ClusterState> condition, long timeoutMs) {
        Waiter waiter = new Waiter(condition, new CompletableFuture<>());
        loop.execute(() -> hold(
                waiter,
                timeoutMs,
                () -> waiter.result.completeExceptionally(new TarnException(
                        ErrorCode.UNAVAILABLE,
                        "The cluster didn't reach the expected state within " + timeoutMs + " ms"))));
        return waiter.result;
    }

    /**
     * Answers once the caller lacks something of note, or its wait is over. Fails with OVERLOADED in a crowd, and with
     * CONFLICT if the caller's state is of another {@link Lineage}, or the caller is one of the {@link OldPrograms}.
     */
    public CompletableFuture<Reply> answer(SyncState sync) {
        if (OldPrograms.isOne(sync.getPosition())) {
            return CompletableFuture.completedFuture(sync).thenApply(OldPrograms::answer);
        }
        long arrivedMs = loop.nowMs();
        long from = sync.getNextOffset();
        Waiter waiter = new Waiter(unused -> notableOffset > from, new CompletableFuture<>());
        CompletableFuture<Reply> reply = waiter.result.thenApply(unused -> reply(sync, arrivedMs));
        loop.execute(() -> {
            if (waiters.size() >= MOST_POLLS) {
                waiter.result.completeExceptionally(busy());
            } else {
                hold(waiter, Math.min(sync.getWaitMs(), LONGEST_WAIT_MS), () -> waiter.result.complete(state));
            }
        });
        return reply;
    }

    /** Throws CONFLICT unless a state at that position shares this one's history. */
    public void checkLineage(LogPosition other) {
        Optional<String> conflict = Lineage.conflict(state, other);
        if (conflict.isPresent()) {
            throw new TarnException(ErrorCode.CONFLICT, "Two nodes' control states don't match: " + conflict.get());
        }
    }

    /** Why the state won't move on, if its log is gone, or is no longer the log that it came from. */
    public Optional<String> logLost() {
        return Optional.ofNullable(logLost);
    }

    void setLogLost(@Nullable String reason) {
        logLost = reason;
    }

    /** Folds in the next record. */
    public ControlFold.Outcome append(long offset, ControlRecord record) {
        ControlFold.Outcome outcome = fold.apply(state, offset, record);
        if (offset >= state.getNextOffset()) {
            state = outcome.state();
            boolean outdated = record.hasResult() && outcome.rejection() != null;
            if (record.hasCommand() || record.getDecision().hasActivate() || (record.hasResult() && !outdated)) {
                awaitedOffset = offset + 1;
            }
            remember(
                    offset,
                    record.hasSnapshot() || record.hasSnapshotPart() || outdated
                            ? record.toBuilder().clearChange().build()
                            : record);
            if (outcome.notable()) {
                notableOffset = offset + 1;
            }
            if (outcome.notable() || record.getDecision().hasMoveHorizon()) {
                changedOffset = offset + 1;
            }
            publishSoon(outcome.notable());
        }
        return outcome;
    }

    /** Jumps to a snapshot, unless that would go backward. */
    public void reset(ClusterState snapshot) {
        ControlFold.checkFormat(snapshot.getFormat());
        if (snapshot.getNextOffset() > state.getNextOffset()) {
            replace(snapshot);
        }
    }

    void replace(ClusterState snapshot) {
        state = DurationKeys.marked(snapshot);
        awaitedOffset = snapshot.getNextOffset();
        tail.clear();
        lastReleasesSnapshot = null;
        tailBytes = 0;
        tailStart = snapshot.getNextOffset();
        notableOffset = snapshot.getNextOffset();
        changedOffset = snapshot.getNextOffset();
        publishSoon(true);
    }

    /** Jumps to a snapshot from another node, and keeps it for those who ask this one next. */
    void receive(ByteString snapshot) throws IOException {
        ClusterState received = Snapshots.decode(snapshot);
        reset(received);
        share(new Snapshot(snapshot, received.getNextOffset()));
    }

    private void remember(long offset, ControlRecord record) {
        tail.addLast(OffsetRecord.newBuilder()
                .setOffset(offset)
                .setRecord(record.toByteString())
                .build());
        tailBytes += tail.getLast().getSerializedSize();
        while (tail.size() > TAIL_RECORDS || tailBytes > TAIL_BYTES) {
            OffsetRecord oldest = tail.removeFirst();
            tailBytes -= oldest.getSerializedSize();
            tailStart = oldest.getOffset() + 1;
        }
    }

    /** Waits for the end of the loop's turn, so that a run of records wakes everyone once. */
    private void publishSoon(boolean notable) {
        listenersBehind |= notable;
        if (!publishing) {
            publishing = true;
            loop.execute(this::publish);
        }
    }

    private void publish() {
        publishing = false;
        if (listenersBehind) {
            listenersBehind = false;
            listeners.forEach(this::tell);
        }
        for (Waiter waiter : List.copyOf(waiters)) {
            if (settle(waiter)) {
                waiters.remove(waiter);
                waiter.timer.cancel();
            }
        }
    }

    private void tell(Consumer<ClusterState> listener) {
        try {
            listener.accept(state);
        } catch (RuntimeException e) {
            LOG.error("A listener failed on the control state at offset {}", state.getNextOffset(), e);
        }
    }

    private void hold(Waiter waiter, long timeoutMs, Runnable onTimeout) {
        if (!settle(waiter)) {
            waiters.add(waiter);
            waiter.timer = loop.schedule(Math.max(0, timeoutMs), () -> {
                waiters.remove(waiter);
                onTimeout.run();
            });
        }
    }

    private boolean settle(Waiter waiter) {
        try {
            if (!waiter.result.isDone() && waiter.condition.test(state)) {
                waiter.result.complete(state);
            }
        } catch (RuntimeException e) {
            waiter.result.completeExceptionally(e);
        }
        return waiter.result.isDone();
    }

    private Reply reply(SyncState sync, long arrivedMs) {
        checkLineage(sync.getPosition());
        long from = sync.getNextOffset();
        StateUpdate.Builder update = StateUpdate.newBuilder()
                .setNextOffset(state.getNextOffset())
                .setNotableOffset(notableOffset)
                .setPosition(Lineage.position(state));
        logLost().ifPresent(update::setLogLost);
        if (freshness.known()) {
            update.setFreshMs(freshness.relativeTo(arrivedMs));
        }
        if (datasetsFreshness.asOfMs() > freshness.asOfMs()) {
            update.setDatasetsFreshMs(datasetsFreshness.relativeTo(arrivedMs));
        }
        if (state.getRaisedFormat() > sync.getPosition().getKnownFormat()) {
            // It would fold the records by older rules.
            if (from < changedOffset) {
                update.setSnapshot(snapshotForLastRelease().bytes());
            }
        } else {
            if (from < tailStart || (from == 0 && state.getNextOffset() > 0)) {
                Snapshot snapshot = snapshot(tailStart);
                update.setSnapshot(snapshot.bytes());
                from = snapshot.nextOffset();
            }
            update.addAllRecords(recordsFrom(from));
        }
        Reply reply = Reply.newBuilder().setStateUpdate(update).build();
        if (reply.getSerializedSize() > LARGE_BYTES) {
            takeLink(reply.getSerializedSize());
        }
        return reply;
    }

    /** Encoding takes a tenth of a second in a large cluster, so those who ask together share one. */
    private Snapshot snapshot(long oldestOffset) {
        if (recentSnapshot == null || recentSnapshot.nextOffset() < oldestOffset) {
            return share(new Snapshot(Snapshots.encode(state), state.getNextOffset()));
        }
        return recentSnapshot;
    }

    private Snapshot snapshotForLastRelease() {
        if (lastReleasesSnapshot == null || lastReleasesSnapshot.nextOffset() < changedOffset) {
            lastReleasesSnapshot = new Snapshot(Snapshots.encode(state), state.getNextOffset());
        }
        return lastReleasesSnapshot;
    }

    private Snapshot share(Snapshot snapshot) {
        if (snapshot.bytes().size() > LARGE_BYTES) {
            recentSnapshot = snapshot;
            loop.schedule(SNAPSHOT_REUSE_MS, () -> recentSnapshot = null);
        }
        return snapshot;
    }

    private Deque<OffsetRecord> recordsFrom(long from) {
        Deque<OffsetRecord> records = new ArrayDeque<>();
        Iterator<OffsetRecord> newestFirst = tail.descendingIterator();
        while (newestFirst.hasNext()) {
            OffsetRecord record = newestFirst.next();
            if (record.getOffset() < from) {
                break;
            }
            records.addFirst(record);
        }
        return records;
    }

    private void takeLink(int bytes) {
        long nowMs = loop.nowMs();
        if (linkBusyUntilMs > nowMs + BURST_MS) {
            throw busy();
        }
        linkBusyUntilMs = Math.max(linkBusyUntilMs, nowMs) + bytes / BYTES_PER_MS;
    }

    private static TarnException busy() {
        return new TarnException(ErrorCode.OVERLOADED, "This node is busy sending the control state to others");
    }
}
