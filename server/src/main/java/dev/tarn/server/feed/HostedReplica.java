package dev.tarn.server.feed;

import dev.tarn.proto.AbortCause;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.Version;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.server.replica.HeldVersion;
import dev.tarn.server.replica.Replica;
import dev.tarn.server.replica.ReplicaId;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.Waiters;
import dev.tarn.store.Base;
import dev.tarn.store.StreamStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica on the server's loop: its stream, its bases, and what keeps them up to date. */
final class HostedReplica {
    private static final Logger LOG = LoggerFactory.getLogger(HostedReplica.class);
    private static final long REPEAT_WARNING_MS = 60_000;
    private static final int PENDING_FRESHNESS_MARKS = 64;

    private final Host host;
    private final Replica view;
    private final Activity activity;
    private final Waiters waiters;
    private final StreamWriter writer;
    private final StreamPuller puller;
    private final Map<Long, HostedBase> bases = new LinkedHashMap<>();
    /** The freshness that holds once the stream reaches each position. */
    private final NavigableMap<Long, Long> freshOnceAt = new TreeMap<>();

    private final Map<String, Long> warnedMs = new HashMap<>();
    private RecordScreen screen;
    private boolean trimming;
    private boolean wasServing;
    private List<Long> wereReady = List.of();

    HostedReplica(Host host, ReplicaId id, Dataset dataset, StreamStore stream, Consumer<String> onCorrupt) {
        this.host = host;
        view = new Replica(id, stream, onCorrupt);
        activity = new Activity(host.resources().loop());
        waiters = new Waiters(host.resources().loop());
        writer = new StreamWriter(stream);
        screen = new RecordScreen(dataset, id.partition());
        puller = new StreamPuller(this);
    }

    void start() {
        update(dataset());
        puller.start();
    }

    /** Holds the bases and the part of the stream that the dataset needs now. */
    void update(Dataset dataset) {
        if (activity.stopped()) {
            return;
        }
        if (!dataset.equals(dataset())) {
            screen = new RecordScreen(dataset, id().partition());
        }
        Map<Long, HostedBase> unneeded = new LinkedHashMap<>(bases);
        for (Push push : States.neededPushes(dataset)) {
            unneeded.remove(push.getId());
            bases.computeIfAbsent(push.getId(), _ -> new HostedBase(this, push)).update(push);
        }
        bases.keySet().removeAll(unneeded.keySet());
        basesChanged();
        unneeded.values().forEach(HostedBase::discard);
        trim();
    }

    private void trim() {
        long mark = dataset().getTrim(id().partition());
        if (trimming || mark <= stream().state().trim()) {
            return;
        }
        trimming = true;
        Runnable again = () -> {
            trimming = false;
            trim();
        };
        Supplier<Boolean> job = () -> {
            writer.trim(mark);
            return true;
        };
        activity.when(
                change(activity, host.resources().live().work(), job),
                done -> again.run(),
                failure -> activity.after(LogReader.HEARTBEAT_MS, again));
    }

    void basesChanged() {
        List<HeldVersion> held = new ArrayList<>();
        int partition = id().partition();
        for (Version version : dataset().getVersionsList()) {
            Optional<Base> base = base(version.getPushId()).flatMap(HostedBase::whole);
            if (version.getPushId() == 0 || base.isPresent()) {
                held.add(new HeldVersion(
                        version.getNumber(),
                        base.orElse(null),
                        version.getCut(partition),
                        version.getMinPosition(partition)));
            }
        }
        view.hold(held);
        advanced();
    }

    /** Takes a promise that the replica lacks nothing saved before a time, once it has reached a position. */
    void freshOnceAt(long position, long asOfMs) {
        if (freshOnceAt.size() >= PENDING_FRESHNESS_MARKS) {
            freshOnceAt.pollLastEntry();
        }
        freshOnceAt.merge(position, asOfMs, Math::max);
        advanced();
    }

    /** Runs a job that may move one of its stores on, and then tells all who wait for that. */
    <T> CompletableFuture<T> change(Activity by, Executor executor, Supplier<T> job) {
        return use(by, executor, job).thenApply(result -> {
            advanced();
            return result;
        });
    }

    /** Runs a job on its files. If they prove damaged, the replica is replaced. */
    <T> CompletableFuture<T> use(Activity by, Executor executor, Supplier<T> job) {
        return by.call(executor, job).whenComplete((result, failure) -> {
            if (failure != null && !by.stopped()) {
                TarnException cause = TarnException.from(failure);
                if (cause.code() == ErrorCode.CORRUPT) {
                    view.reportCorrupt(cause.getMessage());
                } else {
                    warn("can't use its files", cause.getMessage());
                }
            }
        });
    }

    private void advanced() {
        NavigableMap<Long, Long> reached = freshOnceAt.headMap(position(), true);
        reached.values().forEach(view.freshness()::advanceTo);
        reached.clear();
        if (lagMs() <= Timing.STALE_MS) {
            view.markCaughtUp();
        }
        waiters.wake();
        host.catalog().changed();
        boolean serving = servesCurrentVersion();
        List<Long> ready = readyPushes();
        if (serving != wasServing || !ready.equals(wereReady)) {
            wasServing = serving;
            wereReady = ready;
            host.onNews().run();
        }
    }

    boolean servesCurrentVersion() {
        HeldVersion current = view.version(States.currentVersion(dataset()).getNumber());
        return current != null && canAnswer(current.cut(), current.minPosition());
    }

    private List<Long> readyPushes() {
        List<Long> ready = new ArrayList<>();
        int partition = id().partition();
        for (HostedBase base : bases.values()) {
            Push push = base.push();
            if (base.whole().isPresent()
                    && canAnswer(
                            push.getCut(partition), States.minPosition(push).get(partition))) {
                ready.add(push.getId());
            }
        }
        return ready;
    }

    private boolean canAnswer(long cut, long minPosition) {
        return view.serving() && position() >= minPosition && stream().state().trim() <= cut;
    }

    ReplicaReport report() {
        long baseBytes = bases.values().stream()
                .flatMap(base -> base.store().stream())
                .mapToLong(Base::diskBytes)
                .sum();
        return ReplicaReport.newBuilder()
                .setDatasetId(id().datasetId())
                .setPartition(id().partition())
                .setServing(servesCurrentVersion())
                .addAllReadyPushes(readyPushes())
                .setHalted(activity.stopped())
                .setPosition(position())
                .setLagMs(lagMs())
                .setDiskBytes(stream().diskBytes() + baseBytes)
                .putAllPushBytes(pushBytes())
                .build();
    }

    private Map<Long, Long> pushBytes() {
        Map<Long, Long> bytes = new LinkedHashMap<>();
        bases.forEach((pushId, base) -> {
            if (States.running(base.push())) {
                bytes.put(pushId, base.store().map(Base::diskBytes).orElse(0L));
            }
        });
        return bytes;
    }

    List<AbortCause> failedPushes() {
        return bases.values().stream().flatMap(base -> base.failure().stream()).toList();
    }

    /** Stops for good and keeps its files, which may hold the only copy of what the log has lost. */
    void halt(String cause) {
        LOG.error(
                "{} has stopped, because the log has lost records that it applied: {}. Its files are kept in {}."
                        + " Restore the log, or delete them while the server is down to accept the loss",
                this,
                cause,
                host.disk().replicaDir(id()));
        host.count(Count.HALTED_REPLICAS, 1);
        stop();
    }

    /** Completes once no job of its own is running. */
    CompletableFuture<Void> stop() {
        view.stop();
        puller.leave();
        bases.values().forEach(HostedBase::leave);
        CompletableFuture<Void> ended = activity.stop();
        advanced();
        return ended;
    }

    /** Blocks. Call it once it has stopped. */
    void closeFiles() {
        stream().close();
        bases.values().forEach(HostedBase::close);
    }

    void warn(String what, String cause) {
        Long lastMs = warnedMs.get(what);
        if (lastMs == null || host.nowMs() - lastMs >= REPEAT_WARNING_MS) {
            warnedMs.put(what, host.nowMs());
            LOG.warn("{} {}: {}", this, what, cause);
        }
    }

    long lagMs() {
        return Math.min(host.nowMs() - view.freshAsOfMs(), GetReply.UNKNOWN_LAG_MS);
    }

    long position() {
        return stream().state().position();
    }

    Optional<HostedBase> base(long pushId) {
        return Optional.ofNullable(bases.get(pushId));
    }

    List<HostedBase> wholeBases() {
        return bases.values().stream().filter(base -> base.whole().isPresent()).toList();
    }

    /** Their positions, by push. */
    Map<Long, Long> partialBases() {
        Map<Long, Long> positions = new LinkedHashMap<>();
        bases.forEach((pushId, base) -> base.store()
                .filter(store -> !store.sealed())
                .ifPresent(store -> positions.put(pushId, store.position())));
        return positions;
    }

    Peers peers() {
        return new Peers(host, dataset(), id().partition());
    }

    Dataset dataset() {
        return screen.dataset();
    }

    ReplicaId id() {
        return view.id();
    }

    StreamStore stream() {
        return view.stream();
    }

    Host host() {
        return host;
    }

    Replica view() {
        return view;
    }

    Activity activity() {
        return activity;
    }

    Waiters waiters() {
        return waiters;
    }

    StreamWriter writer() {
        return writer;
    }

    StreamPuller puller() {
        return puller;
    }

    RecordScreen screen() {
        return screen;
    }

    @Override
    public String toString() {
        return "Partition " + id().partition() + " of " + dataset().getSpec().getName();
    }
}
