package dev.tarn.client;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.View;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.records.ValueCodec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Starts and finishes batch-gets. A read that goes well is sent from its caller's thread and completed on a network
 * thread. It has no timer of its own: one sweep looks at all recent reads, and most have ended by then.
 */
final class Reader implements ReadSource {
    private static final long SWEEP_MS = 2;

    final Loop loop;
    final Transport transport;
    final Router router;
    final Lifetime lifetime;

    private final ControlView control;
    private final Codings codings;
    private final @Nullable ReadCache ownCache;
    private final AtomicInteger salts;
    private final Hasher64 keyHasher;
    private final Map<String, Admission> admissions = new ConcurrentHashMap<>();
    private final Queue<RunningGet> unswept = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean sweepScheduled = new AtomicBoolean();

    Reader(Loop loop, Transport transport, ControlView control, Router router, Lifetime lifetime, int salt) {
        this.loop = loop;
        this.transport = transport;
        this.control = control;
        this.router = router;
        this.lifetime = lifetime;
        codings = new Codings(loop, transport);
        ownCache = ReadCache.confirmed(this);
        salts = new AtomicInteger(salt);
        keyHasher = Hashing.komihash5_0(salt);
    }

    @Override
    public CompletableFuture<ReadResult<byte[]>> read(
            String name, Function<Dataset, List<byte[]>> keys, @Nullable View view, ReadOptions options) {
        long deadlineMs = loop.nowMs() + options.timeout().toMillis();
        ReadCache cache = view instanceof View.Score ? null : options.cache();
        if (cache != null && cache.owner != this) {
            return CompletableFuture.failedFuture(
                    new TarnException(ErrorCode.INVALID, "The cache is another client's"));
        }
        Repeats repeats = new Repeats(keyHasher);
        ReadRequest request = new ReadRequest(
                name,
                keys.andThen(repeats::distinct),
                repeats,
                view,
                options.session(),
                options.heldPush(),
                cache,
                null,
                deadlineMs,
                new CompletableFuture<>());
        start(request, false);
        return request.result();
    }

    /** A request that doesn't fit our state may fit a newer one, so it is refused only once we have synced. */
    void start(ReadRequest request, boolean synced) {
        start(request.whole(), synced, !lifetime.closed());
    }

    private void start(ReadRequest request, boolean synced, boolean mayHitCache) {
        RunningGet get;
        try {
            Route route = route(request.dataset());
            ReadCache cache = request.cache();
            CachedRead cached = cache == null ? null : new CachedRead(cache, request, route, loop.nowMs(), mayHitCache);
            if (cached != null && !cached.needsServers()) {
                decode(cached.rest(), route, cached.answers());
                return;
            }
            get = new RunningGet(this, cached == null ? request : cached.rest(), route, salts.getAndIncrement());
        } catch (RuntimeException e) {
            TarnException refusal = TarnException.from(e);
            if (!synced && (refusal.code() == ErrorCode.NOT_FOUND || refusal.code() == ErrorCode.INVALID)) {
                then(control.sync(remainingMs(request)), request, () -> start(request, true));
            } else {
                request.result().completeExceptionally(refusal);
            }
            return;
        }
        get.start(loop.nowMs());
    }

    @Nullable
    ReadCache cacheFor(ReadRequest request) {
        ReadCache named = request.whole().cache();
        return named == null ? ownCache : named;
    }

    Admission admissionOf(String dataset) {
        Admission known = admissions.get(dataset);
        return known != null ? known : admissions.computeIfAbsent(dataset, unused -> new Admission(loop));
    }

    /** Has the next sweep look at a read that has just been sent. */
    void watch(RunningGet get) {
        unswept.add(get);
        if (!sweepScheduled.get() && sweepScheduled.compareAndSet(false, true)) {
            loop.schedule(SWEEP_MS, this::sweep);
        }
        if (lifetime.closed()) {
            sweep();
        }
    }

    private Route route(String name) {
        Route route = router.find(name);
        if (route == null) {
            throw new TarnException(ErrorCode.NOT_FOUND, "There is no dataset named " + name);
        }
        return route;
    }

    /** Takes only the reads that are there now, so that a stream of new ones can't hold the loop. */
    void sweep() {
        sweepScheduled.set(false);
        for (int left = unswept.size(); left > 0; left--) {
            RunningGet get = unswept.poll();
            if (get != null) {
                get.onSweep();
            }
        }
    }

    /** @param mayBeOutdated whether the servers' lag leaves out that a newer version may be current */
    void finish(ReadRequest request, Route route, Batch batch, VersionRead read, boolean mayBeOutdated) {
        long freshAsOfMs = mayBeOutdated
                ? Math.min(read.freshAsOfMs, router.currentAsOfMs(route, read.version))
                : read.freshAsOfMs;
        Answers fetched = new Answers(read.version, batch.partitions, read.values, read.positions, freshAsOfMs);
        CachedRead cached = request.cached();
        if (cached == null && batch.held != null) {
            batch.held.update(fetched);
        }
        if (cached != null && !cached.agreesWith(fetched)) {
            start(cached.whole, false, false);
            return;
        }
        try {
            decode(request, route, cached == null ? fetched : cached.merge(fetched));
        } catch (TarnException e) {
            request.result().completeExceptionally(e);
        }
    }

    /** Finds out how the version is coded, if any value depends on it. A server decodes what it makes a view of. */
    private void decode(ReadRequest request, Route route, Answers answers) {
        int compressed = request.view() == null ? answers.firstCompressed() : -1;
        if (compressed < 0) {
            awaitSchemas(request, route.dataset, answers, Codings.UNASKED);
            return;
        }
        CompletableFuture<Codings.Known> known = codings.of(route, answers.version(), answers.partitions()[compressed]);
        if (!known.isDone()) {
            failAtDeadline(request);
        }
        then(known.exceptionally(failure -> null), request, () -> {
            if (!known.isCompletedExceptionally()) {
                awaitSchemas(request, route.dataset, answers, known.join());
            } else if (!request.result().isDone()) {
                // The version is gone, or its replicas are.
                start(request, false);
            }
        });
    }

    private void failAtDeadline(ReadRequest request) {
        Loop.Timer timer = loop.schedule(
                Math.max(0, remainingMs(request)),
                () -> request.result()
                        .completeExceptionally(new TarnException(
                                ErrorCode.UNAVAILABLE,
                                "No replica of " + request.dataset() + " gave its dictionary in time")));
        var unused = lifetime.bound(request.result()).whenComplete((result, failure) -> timer.cancel());
    }

    private void awaitSchemas(ReadRequest request, Dataset dataset, Answers answers, Codings.Known base) {
        boolean namesSchemas = dataset.getSpec().getKeyColumnsCount() > 0 && !(request.view() instanceof View.Score);
        int schemas = namesSchemas ? highestSchemaId(answers, base) : 0;
        if (schemas <= dataset.getSchemasCount()) {
            complete(request, dataset, answers, base.coding());
            return;
        }
        Function<ClusterState, Dataset> ours =
                state -> States.requireDataset(state, request.dataset(), dataset.getId());
        then(
                control.await(state -> ours.apply(state).getSchemasCount() >= schemas, remainingMs(request)),
                request,
                () -> complete(request, ours.apply(control.state()), answers, base.coding()));
    }

    static int highestSchemaId(Answers answers, Codings.Known base) {
        boolean compressed = base.coding().dictionary().isPresent();
        int highest = compressed ? base.schemas() : 0;
        for (int key = 0; key < answers.values().length; key++) {
            byte[] value = answers.values()[key];
            if (value != null && value.length > 0 && !(compressed && answers.mayBeCompressed(key))) {
                // Ids below 128 take one byte.
                highest = Math.max(highest, value[0] >= 0 ? value[0] : ValueCodec.schemaId(ByteBuffer.wrap(value)));
            }
        }
        return highest;
    }

    private void complete(ReadRequest request, Dataset dataset, Answers answers, Coding coding) {
        List<byte @Nullable []> values;
        try {
            values = request.repeats().expand(answers.decoded(coding));
            Session session = request.session();
            CachedRead cached = request.cached();
            if (session != null) {
                // Throws if another dataset has taken the session meanwhile.
                session.observe(
                        dataset,
                        answers.version(),
                        answers.partitions(),
                        answers.positions(),
                        cached == null ? null : cached.hashes);
            }
        } catch (TarnException e) {
            request.result().completeExceptionally(e);
            return;
        }
        // One more for the clock's rounding.
        long lagMs = Math.min(GetReply.UNKNOWN_LAG_MS, loop.nowMs() + 1 - answers.freshAsOfMs());
        request.result().complete(new ReadResult<>(values, Math.max(0, answers.version()), lagMs, dataset));
    }

    private long remainingMs(ReadRequest request) {
        return request.deadlineMs() - loop.nowMs();
    }

    private static void then(CompletableFuture<?> step, ReadRequest request, Runnable next) {
        var unused = step.thenRun(next).exceptionally(failure -> {
            request.result().completeExceptionally(TarnException.from(failure));
            return null;
        });
    }
}
