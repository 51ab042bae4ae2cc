package dev.tarn.client.read;

import static java.util.Objects.requireNonNull;

import dev.tarn.client.KeptVersion;
import dev.tarn.client.Lifetime;
import dev.tarn.client.ReadCache;
import dev.tarn.client.ReadFuture;
import dev.tarn.client.ReadMetrics;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.ReadSource;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.client.ValueViews;
import dev.tarn.client.cache.CacheUse;
import dev.tarn.client.cache.PopularKeys;
import dev.tarn.client.control.ControlView;
import dev.tarn.client.overload.DatasetLoad;
import dev.tarn.client.route.Route;
import dev.tarn.client.route.Router;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.View;
import dev.tarn.protocol.rules.PushSchemas;
import dev.tarn.protocol.runtime.HeapShortages;
import dev.tarn.protocol.runtime.Lane;
import dev.tarn.protocol.runtime.Loop;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts batch-gets. The caller's thread encodes the keys, hashes them and looks them up in the cache. Then one lane owns
 * the {@link Read} until it ends.
 */
public final class Reader implements ReadSource {
    private static final long HORIZON_WAIT_MS = 5_000;

    final Router router;
    final Delivery delivery;

    private final Loop loop;
    private final ControlView control;
    private final Lifetime lifetime;
    private final ReadLane[] lanes;
    private final LargeReads largeReads;
    private final @Nullable ReadCache ownCache;
    private final AtomicInteger salts;
    private final Map<String, ReadCounters> meters = new ConcurrentHashMap<>();

    public Reader(
            Loop loop,
            List<Lane> lanes,
            ControlView control,
            Router router,
            Codings codings,
            Lifetime lifetime,
            int salt) {
        this.loop = loop;
        this.lanes = lanes.stream().map(lane -> new ReadLane(lane, false)).toArray(ReadLane[]::new);
        largeReads = new LargeReads(lanes.get(0));
        this.control = control;
        this.router = router;
        this.lifetime = lifetime;
        delivery = new Delivery(loop, control, codings, lifetime, this::restart, this::emptyCache);
        ownCache = ReadCache.confirmed(this);
        salts = new AtomicInteger(salt);
    }

    @Override
    public CompletableFuture<ReadResult<byte[]>> read(
            String name, Function<Dataset, List<byte[]>> keys, @Nullable View view, ReadOptions options) {
        return submit(name, keys, view, options, ValueViews::toArrays, false);
    }

    @Override
    public <R> CompletableFuture<R> read(
            String name,
            Function<Dataset, List<byte[]>> keys,
            @Nullable View view,
            ReadOptions options,
            Function<ValueViews, R> shape) {
        return submit(name, keys, view, options, shape, false);
    }

    @Override
    public ReadResult<byte[]> readBlocking(
            String name, Function<Dataset, List<byte[]>> keys, @Nullable View view, ReadOptions options) {
        return TarnClient.await(submit(name, keys, view, options, ValueViews::toArrays, true));
    }

    @Override
    public ValueViews viewsBlocking(String name, Function<Dataset, List<byte[]>> keys, ReadOptions options) {
        return TarnClient.await(submit(name, keys, null, options, Function.identity(), true));
    }

    private <R> CompletableFuture<R> submit(
            String name,
            Function<Dataset, List<byte[]>> keys,
            @Nullable View view,
            ReadOptions options,
            Function<ValueViews, R> shape,
            boolean blocking) {
        long nowMs = loop.nowMs();
        ReadRequest<R> request = new ReadRequest<>(
                name,
                keys,
                view,
                options,
                nowMs + options.timeout().toMillis(),
                shape,
                new ReadFuture<>(this::isOwnThread),
                metersOf(name),
                loop.nowNanos());
        if (options.cache() != null && options.cache().owner != this) {
            request.fail(new TarnException(ErrorCode.INVALID, "The cache is another client's"));
        } else if (blocking && isOwnThread()) {
            request.fail(ReadFuture.waitRefused());
        } else {
            start(request, nowMs, false, blocking);
        }
        return request.result();
    }

    /** Names that are no dataset's share one entry, so that callers can't make the map grow. */
    private ReadCounters metersOf(String name) {
        ReadCounters known = meters.get(name);
        return known != null
                ? known
                : meters.computeIfAbsent(
                        control.state().containsDatasets(name) ? name : "", unused -> new ReadCounters());
    }

    public Map<String, ReadMetrics> metrics() {
        Map<String, ReadMetrics> byDataset = new TreeMap<>();
        meters.forEach((name, counts) -> byDataset.put(name, counts.snapshot()));
        return byDataset;
    }

    @Override
    public void offerHorizon(Session session, Dataset dataset) {
        router.offerHorizon(session, dataset);
    }

    @Override
    public boolean isOwnThread() {
        for (ReadLane lane : lanes) {
            if (lane.lane.isCurrent()) {
                return true;
            }
        }
        return loop.isCurrent() || largeReads.isCurrent();
    }

    void restart(ReadRequest<?> request) {
        start(request, loop.nowMs(), false, false);
    }

    /** A request that doesn't fit our state may fit a newer one, so it is refused only once we have synced. */
    private void start(ReadRequest<?> request, long nowMs, boolean synced, boolean blocking) {
        BatchGet get;
        try {
            get = prepare(request, nowMs);
        } catch (RuntimeException e) {
            ErrorCode code = TarnException.from(e).code();
            if (!synced && (code == ErrorCode.NOT_FOUND || code == ErrorCode.INVALID)) {
                request.after(syncToRefuse(request, nowMs), () -> start(request, loop.nowMs(), true, false));
            } else if (!synced && code == ErrorCode.SESSION_AHEAD) {
                request.after(awaitHorizon(request, nowMs), () -> start(request, loop.nowMs(), true, false));
            } else {
                request.fail(e);
            }
            return;
        }
        if (get.read().complete()) {
            delivery.deliver(request, get.route(), get.batch, get.finish(router, nowMs));
            return;
        }
        DatasetLoad load = get.route().load();
        ReadLane apart = load.common.isLimited(get.batch.prefix, nowMs)
                ? largeReads.open()
                : largeReads.laneFor(load.expectedBytes(get.batch.keys.length));
        ReadLane lane = apart != null ? apart : chooseLane(blocking);
        lane.start(new Read(this, lane, request, get), blocking);
        if (lifetime.closed()) {
            request.fail(Lifetime.closedError());
        }
    }

    /** A session may be of a newer dataset of the name. */
    private CompletableFuture<?> syncToRefuse(ReadRequest<?> request, long nowMs) {
        Session session = request.options().session();
        KeptVersion kept = request.options().kept();
        Predicate<Dataset> fits = known -> (session == null || session.fits(known))
                && (kept == null || isSettled(kept, States.asServedIn(known, router.region)));
        return control.syncFor(request.dataset(), fits, request.deadlineMs() - nowMs);
    }

    /** Whether no later state can have the version if this one lacks it. */
    private static boolean isSettled(KeptVersion kept, Dataset known) {
        return kept.in(known) != KeptVersion.NONE
                || (kept.label() == null
                        && kept.number() < States.currentVersion(known).getNumber());
    }

    private CompletableFuture<?> awaitHorizon(ReadRequest<?> request, long nowMs) {
        Session session = requireNonNull(request.options().session());
        return control.await(
                        state -> States.dataset(state, request.dataset())
                                .map(session::isCoveredBy)
                                .orElse(true),
                        Math.min(HORIZON_WAIT_MS, request.deadlineMs() - nowMs))
                .exceptionally(failure -> null);
    }

    private BatchGet prepare(ReadRequest<?> request, long nowMs) {
        if (lifetime.closed()) {
            throw Lifetime.closedError();
        }
        Route route = router.require(request.dataset());
        long held = request.options().heldPush();
        Dataset dataset = held == 0 ? route.dataset : PushSchemas.preview(route.dataset, held);
        Batch batch = new Batch(
                dataset, request.keys().apply(dataset), request.options().session());
        ReadCache cache = cacheFor(request);
        CacheUse use = cache == null ? null : new CacheUse(cache, batch, request.view(), route.versions);
        var unused = router.connect(route);
        PopularKeys.Use popular = held != 0
                        || request.options().kept() != null
                        || request.view() instanceof View.Score
                        || request.options().cache() != null
                ? null
                : route.popularKeys().count(batch, request.view(), route.load().slices());
        return new BatchGet(request, batch, use, popular, route, nowMs, salts.getAndIncrement());
    }

    private void emptyCache(ReadRequest<?> request) {
        Optional.ofNullable(cacheFor(request)).ifPresent(cache -> cache.entries.clear());
    }

    private @Nullable ReadCache cacheFor(ReadRequest<?> request) {
        if (request.view() instanceof View.Score
                || request.view() instanceof View.Rows
                || request.options().heldPush() != 0) {
            return null;
        }
        // An entry's lag counts newer versions, and that of a kept version's answer doesn't.
        ReadCache named = request.options().kept() == null ? request.options().cache() : null;
        return named != null || request.view() != null ? named : ownCache;
    }

    /** A lane keeps its own reads. Another thread keeps to one lane while that keeps up, so that its reads share messages. One that blocks looks for an idle lane. */
    private ReadLane chooseLane(boolean blocking) {
        for (ReadLane lane : lanes) {
            if (lane.lane.isCurrent()) {
                return lane;
            }
        }
        int usual = (int) (Thread.currentThread().getId() % lanes.length);
        for (int i = 0; lanes.length > 1 && i < lanes.length; i++) {
            ReadLane lane = lanes[(usual + i) % lanes.length];
            if (blocking ? lane.isIdle() : !lane.lane.isBehind()) {
                return lane;
            }
        }
        return lanes[usual];
    }

    /** See {@link HeapShortages}. */
    public void mend() {
        allLanes().forEach(ReadLane::mend);
    }

    /** Call it once the lifetime has ended. */
    public void close() {
        allLanes().forEach(ReadLane::failAll);
    }

    private Stream<ReadLane> allLanes() {
        return Stream.concat(Stream.of(lanes), largeReads.ifOpen().stream());
    }
}
