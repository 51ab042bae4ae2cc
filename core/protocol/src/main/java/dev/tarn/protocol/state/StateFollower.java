package dev.tarn.protocol.state;

import com.google.common.collect.Iterables;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.OffsetRecord;
import dev.tarn.proto.Reply;
import dev.tarn.proto.StateUpdate;
import dev.tarn.proto.SyncState;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.control.OldPrograms;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.runtime.Freshness;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a copy of the control state by long-polling other nodes. The copy never goes backward, and never takes
 * anything from a source of another {@link Lineage}, but see {@link #preferringDatasets}.
 *
 * <p>It stays with one source until that fails or has gone stale, then takes the next, and now and then checks whether
 * a source that it prefers is back. Any thread may call.
 */
public final class StateFollower implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StateFollower.class);
    private static final int WAIT_MS = 500;
    private static final long TIMEOUT_MS = 1_500;
    private static final long LONGEST_TIMEOUT_MS = 6_000;
    private static final long STALE_MS = 2_500;
    /** Each node on the way adds up to one poll's wait, so an answer this old has come through several. */
    private static final long ROUNDABOUT_MS = 2 * WAIT_MS;

    private static final long RETRY_MS = 200;
    private static final long BUSY_RETRY_MS = 500;
    private static final long REFRESH_MS = 150;
    private static final long PROBE_MS = 5_000;
    private static final long STAGGER_MS = 150;
    /** Few enough that a crowd that starts together can't swamp the sources. */
    private static final int RACED_SOURCES = 8;
    /** While its sources are stale, it keeps asking this many of the first, where freshness is likeliest to return. */
    private static final int PROBED_WHILE_STALE = 4;
    /**
     * When the log is late, all sources are stale, and each that a client asks costs a handshake and a lasting connection. So past this
     * many, which take in every region and the controllers, it tries a new one only as often as it probes.
     */
    private static final int QUICKLY_TRIED = 20;

    private final Loop loop;
    private final Transport transport;
    private final Supplier<List<String>> sources;
    private final StateRelay relay;
    private volatile boolean closed;
    private boolean prefersDatasets;
    private BiConsumer<Long, Long> onLogTime = (logMs, withinMs) -> {};
    private BiConsumer<String, StateUpdate> beforeUpdate = (source, update) -> {};
    private Runnable onFresher = () -> {};
    private volatile @Nullable TarnException lastFailure;
    private @Nullable String source;
    private int failuresInARow;
    private long timeoutMs = TIMEOUT_MS;
    private long lastProbeMs;
    private long lastMoveMs;
    private long nextRefreshMs = Long.MIN_VALUE;
    private int probes;
    /** Only the latest poll leads to the next. */
    private int polls;

    /**
     * Follows from {@link #start} on.
     *
     * @param sources the addresses of controllers or servers, the preferred first; asked on the loop
     * @param initial {@link ControlFold#EMPTY}, or a state that was saved earlier
     */
    public StateFollower(Loop loop, Transport transport, Supplier<List<String>> sources, ClusterState initial) {
        this(loop, transport, sources, new StateRelay(loop, initial));
    }

    public StateFollower(Loop loop, Transport transport, Supplier<List<String>> sources, StateRelay relay) {
        this.loop = loop;
        this.transport = transport;
        this.sources = sources;
        this.relay = relay;
        this.lastProbeMs = loop.nowMs();
    }

    /**
     * For a client. A state without datasets may be that of a log which was founded anew while the servers were away. It
     * then gives way to another lineage's that has some, as it would at a restart.
     */
    public StateFollower preferringDatasets() {
        prefersDatasets = true;
        return this;
    }

    /** Before the start. It hears the time that the log's clock has shown, and how long ago that was at most. */
    public void onLogTime(BiConsumer<Long, Long> listener) {
        onLogTime = listener;
    }

    /** Before the start. It sees each source's answer on the loop, before the state has it. */
    public void beforeUpdate(BiConsumer<String, StateUpdate> listener) {
        beforeUpdate = listener;
    }

    /** Before the start. It runs on the loop after each answer that may have moved the {@link #freshness} on. */
    public void onFresher(Runnable listener) {
        onFresher = listener;
    }

    public void start() {
        loop.execute(this::poll);
        loop.schedule(STAGGER_MS, () -> raceForFirstState(1));
    }

    /** Begins a poll in place of the running one, which a shortage of heap may have taken. */
    public void pollAnew() {
        loop.execute(this::poll);
    }

    /** Its next_offset is 0 until a source has answered. */
    public ClusterState state() {
        return relay.state();
    }

    /** See {@link StateRelay#freshness}. */
    public Freshness freshness() {
        return relay.freshness();
    }

    /** See {@link StateRelay#datasetsFreshness}. */
    public Freshness datasetsFreshness() {
        return relay.datasetsFreshness();
    }

    /** For a proof that no dataset had changed by that time. Call it on the loop. */
    public void confirmDatasets(long asOfMs) {
        datasetsFreshness().advanceTo(asOfMs);
        onFresher.run();
    }

    /** See {@link StateRelay#awaitedOffset}. Ask on the loop. */
    public long awaitedOffset() {
        return relay.awaitedOffset();
    }

    /** See {@link StateRelay#addListener}. */
    public void addListener(Consumer<ClusterState> listener) {
        relay.addListener(listener);
    }

    public void removeListener(Consumer<ClusterState> listener) {
        relay.removeListener(listener);
    }

    /** See {@link StateRelay#await}. */
    public CompletableFuture<ClusterState> await(Predicate<ClusterState> condition, long timeoutMs) {
        return relay.await(condition, timeoutMs);
    }

    /** Serves another node's poll from this copy. */
    public CompletableFuture<Reply> answer(SyncState sync) {
        return relay.answer(sync);
    }

    /** For one who waits for freshness, which ends no long poll. Call it on the loop, as often as wanted. */
    public void refresh() {
        if (source != null && !closed && loop.nowMs() >= nextRefreshMs) {
            nextRefreshMs = loop.nowMs() + REFRESH_MS;
            sync(source, 0);
        }
    }

    /** Takes what that node has beside the running poll, with time enough for a slow link, and tells whether it is fresh. Call it on the loop. */
    public CompletableFuture<Boolean> catchUpFrom(String address) {
        return sync(address, 0, LONGEST_TIMEOUT_MS, update -> true);
    }

    /** Call it before the start, with what an earlier run last knew. That stands until the state is fresh. */
    public void rememberLogLost(String reason) {
        relay.setLogLost(reason);
    }

    /** See {@link StateRelay#logLost}. Writes must be refused meanwhile. */
    public Optional<String> logLost() {
        return relay.logLost();
    }

    /** Why the latest poll failed, if it did. */
    public Optional<TarnException> lastFailure() {
        return Optional.ofNullable(lastFailure);
    }

    @Override
    public void close() {
        closed = true;
    }

    private void poll() {
        if (closed) {
            return;
        }
        if (source == null) {
            source = Iterables.getFirst(sources.get(), null);
        }
        String asked = source;
        if (asked == null) {
            loop.schedule(RETRY_MS, this::poll);
            return;
        }
        int number = ++polls;
        sync(asked, WAIT_MS).whenComplete((fresh, failure) -> {
            if (number != polls) {
                return;
            }
            if (failure != null) {
                failed(asked, TarnException.from(failure));
            } else {
                answered(asked, fresh);
            }
        });
    }

    /** Until there is any state, asks one more source at short intervals, and follows the first that answers. */
    private void raceForFirstState(int rank) {
        List<String> all = sources.get();
        boolean silent = lastFailure == null || lastFailure.code() == ErrorCode.UNAVAILABLE;
        if (closed || state().getNextOffset() > 0 || !silent || rank >= Math.min(all.size(), RACED_SOURCES)) {
            return;
        }
        int number = polls;
        // A state without datasets may be that of a log which was founded anew, so it must not overtake a server's.
        sync(all.get(rank), 0, timeoutMs, update -> Snapshots.stateAfter(update).getDatasetsCount() > 0)
                .thenAccept(fresh -> {
                    if (fresh && number == polls) {
                        source = all.get(rank);
                        poll();
                    }
                });
        loop.schedule(STAGGER_MS, () -> raceForFirstState(rank + 1));
    }

    private void answered(String asked, boolean fresh) {
        lastFailure = null;
        failuresInARow = 0;
        timeoutMs = TIMEOUT_MS;
        // A client that left a server with this proof would lose it for as long as the next sources are silent.
        boolean proves = prefersDatasets && !fresh && datasetsFreshness().asOfMs() > loop.nowMs() - STALE_MS;
        if (!fresh && !proves && !lingersAt(asked)) {
            moveOn(asked);
        }
        if (proves) {
            probe(QUICKLY_TRIED);
        } else if (!fresh || loop.nowMs() - freshness().asOfMs() > ROUNDABOUT_MS) {
            probePreferred(asked, PROBED_WHILE_STALE);
        } else if (loop.nowMs() - lastProbeMs >= PROBE_MS) {
            probePreferred(asked, Integer.MAX_VALUE);
        }
        loop.execute(this::poll);
    }

    private boolean lingersAt(String stale) {
        return prefersDatasets
                && loop.nowMs() - lastMoveMs < PROBE_MS
                && sources.get().indexOf(stale) >= QUICKLY_TRIED;
    }

    private void failed(String asked, TarnException failure) {
        if (failure.code() == ErrorCode.OVERLOADED) {
            // A crowd that went straight on would swamp one source after another.
            lastFailure = failure;
            moveOn(asked);
            loop.schedule(BUSY_RETRY_MS, this::poll);
            return;
        }
        if (failure.code() != ErrorCode.UNAVAILABLE
                && lastFailure == null
                && logLost().isEmpty()
                && !closed) {
            LOG.warn("Can't follow the control state from {}: {}", asked, failure.getMessage());
        }
        lastFailure = failure;
        boolean allFailed = ++failuresInARow % Math.max(1, moveOn(asked)) == 0;
        if (allFailed) {
            // A large snapshot on a slow link may need more time.
            timeoutMs = Math.min(2 * timeoutMs, LONGEST_TIMEOUT_MS);
        }
        loop.schedule(allFailed ? RETRY_MS : 0, this::poll);
    }

    /** Takes the source after that one, unless a probe has found a better meanwhile, and returns how many there are. */
    private int moveOn(String from) {
        List<String> all = sources.get().stream().distinct().toList();
        if (from.equals(source)) {
            lastMoveMs = loop.nowMs();
            source = all.isEmpty() ? null : all.get((all.indexOf(from) + 1) % all.size());
        }
        return all.size();
    }

    /** Asks beside the running poll, so that a source that is still silent costs no freshness. */
    private void probePreferred(String current, int amongFirst) {
        int rank = sources.get().indexOf(current);
        probe(rank < 0 ? amongFirst : Math.min(rank, amongFirst));
    }

    private void probe(int amongFirst) {
        lastProbeMs = loop.nowMs();
        List<String> all = sources.get();
        if (amongFirst > 0 && !all.isEmpty()) {
            String preferred = all.get(Math.floorMod(probes++, Math.min(all.size(), amongFirst)));
            sync(preferred, 0).thenAccept(fresh -> {
                if (fresh) {
                    source = preferred;
                    probes = 0;
                }
            });
        }
    }

    /** Applies a source's answer, and completes on the loop with whether the source is fresh. */
    private CompletableFuture<Boolean> sync(String address, int waitMs) {
        return sync(address, waitMs, timeoutMs, update -> true);
    }

    private CompletableFuture<Boolean> sync(String address, int waitMs, long withinMs, Predicate<StateUpdate> wanted) {
        long sentMs = loop.nowMs();
        Call call = Call.newBuilder()
                .setSyncState(SyncState.newBuilder()
                        .setNextOffset(state().getNextOffset())
                        .setPosition(Lineage.position(state()))
                        .setWaitMs(waitMs))
                .build();
        return transport
                .call(address, call, withinMs)
                .handleAsync(
                        (reply, failure) -> {
                            if (failure != null) {
                                throw TarnException.from(failure);
                            }
                            if (OldPrograms.isOne(reply.getStateUpdate().getPosition())) {
                                throw OldPrograms.oldNode("The node at " + address);
                            }
                            return wanted.test(reply.getStateUpdate())
                                    && apply(address, reply.getStateUpdate(), sentMs);
                        },
                        loop)
                .whenComplete((fresh, failure) -> {
                    if (failure != null && TarnException.from(failure).code() == ErrorCode.CONFLICT) {
                        suspectLoss(TarnException.from(failure).getMessage());
                        startOverFrom(address);
                    } else if (failure == null && fresh) {
                        relay.setLogLost(null);
                    }
                });
    }

    private void startOverFrom(String address) {
        if (!prefersDatasets || state().getDatasetsCount() > 0) {
            return;
        }
        Call first = Call.newBuilder()
                .setSyncState(SyncState.newBuilder().setPosition(Lineage.position(ControlFold.EMPTY)))
                .build();
        transport
                .call(address, first, timeoutMs)
                .thenAcceptAsync(
                        reply -> {
                            ClusterState other = Snapshots.stateAfter(reply.getStateUpdate());
                            if (other.getDatasetsCount() > 0
                                    && !OldPrograms.isOne(reply.getStateUpdate().getPosition())
                                    && state().getDatasetsCount() == 0) {
                                ControlFold.checkFormat(other.getFormat());
                                relay.replace(other);
                                source = address;
                                poll();
                            }
                        },
                        loop);
    }

    /** While another source keeps this copy fresh, it is the one that says so which has gone astray. */
    private void suspectLoss(String reason) {
        if (loop.nowMs() - freshness().asOfMs() > STALE_MS) {
            if (logLost().isEmpty() && state().getNextOffset() > 0 && !closed) {
                LOG.error("The control state stays at offset {}. {}", state().getNextOffset(), reason);
            }
            relay.setLogLost(reason);
        }
    }

    private boolean apply(String address, StateUpdate update, long sentMs) {
        relay.checkLineage(update.getPosition());
        beforeUpdate.accept(address, update);
        if (update.hasLogMs()) {
            onLogTime.accept(update.getLogMs(), loop.nowMs() - sentMs);
        }
        if (!update.getLogLost().isEmpty() && logLost().isEmpty()) {
            suspectLoss(update.getLogLost());
        }
        try {
            if (!update.getSnapshot().isEmpty()) {
                relay.receive(update.getSnapshot());
            }
            for (OffsetRecord record : update.getRecordsList()) {
                relay.append(record.getOffset(), ControlRecord.parseFrom(record.getRecord()));
            }
        } catch (IOException e) {
            throw new TarnException(ErrorCode.CORRUPT, "The control state arrived malformed", e);
        }
        if (update.hasDatasetsFreshMs() && state().getNextOffset() == update.getNextOffset()) {
            confirmDatasets(sentMs + update.getDatasetsFreshMs());
        }
        if (!update.hasFreshMs()) {
            return false;
        }
        freshness().advanceFromReply(sentMs, update.getFreshMs());
        loop.execute(onFresher);
        return update.getFreshMs() > -STALE_MS;
    }
}
