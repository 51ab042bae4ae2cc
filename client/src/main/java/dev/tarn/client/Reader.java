package dev.tarn.client;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.View;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.records.ValueCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Starts and finishes batch-gets. A read that goes well is sent from its caller's thread and completed on a network
 * thread. It has no timer of its own: one sweep looks at all recent reads, and most have ended by then.
 */
final class Reader {
    private static final long SWEEP_MS = 2;

    final Loop loop;
    final Transport transport;
    final Router router;
    final Lifetime lifetime;
    final RetryBudget budget = new RetryBudget();

    private final ControlView control;
    private final AtomicInteger salts;
    private final Queue<RunningGet> unswept = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean sweepScheduled = new AtomicBoolean();

    Reader(Loop loop, Transport transport, ControlView control, Router router, Lifetime lifetime, int salt) {
        this.loop = loop;
        this.transport = transport;
        this.control = control;
        this.router = router;
        this.lifetime = lifetime;
        salts = new AtomicInteger(salt);
    }

    CompletableFuture<ReadResult<byte[]>> read(
            String name, Function<Dataset, List<byte[]>> keys, @Nullable View view, ReadOptions options) {
        long deadlineMs = loop.nowMs() + options.timeout().toMillis();
        ReadRequest request =
                new ReadRequest(name, keys, view, options.session(), deadlineMs, new CompletableFuture<>());
        start(request, false);
        return request.result();
    }

    /** A request that doesn't fit our state may fit a newer one, so it is refused only once we have synced. */
    void start(ReadRequest request, boolean synced) {
        RunningGet get;
        try {
            get = new RunningGet(this, request, route(request.dataset()), salts.getAndIncrement());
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
        Dataset dataset = route.dataset;
        boolean namesSchemas = dataset.getSpec().getKeyColumnsCount() > 0 && !(request.view() instanceof View.Score);
        int schemas = namesSchemas ? highestSchemaId(read.values) : 0;
        if (schemas <= dataset.getSchemasCount()) {
            complete(request, batch, read, dataset, freshAsOfMs);
            return;
        }
        Function<ClusterState, Dataset> ours =
                state -> States.requireDataset(state, request.dataset(), dataset.getId());
        then(
                control.await(state -> ours.apply(state).getSchemasCount() >= schemas, remainingMs(request)),
                request,
                () -> complete(request, batch, read, ours.apply(control.state()), freshAsOfMs));
    }

    private static int highestSchemaId(byte[] @Nullable [] values) {
        int highest = 0;
        for (byte[] value : values) {
            if (value != null && value.length > 0) {
                // Ids below 128 take one byte.
                highest = Math.max(highest, value[0] >= 0 ? value[0] : ValueCodec.schemaId(ByteBuffer.wrap(value)));
            }
        }
        return highest;
    }

    private void complete(ReadRequest request, Batch batch, VersionRead read, Dataset dataset, long freshAsOfMs) {
        Session session = request.session();
        if (session != null) {
            try {
                session.observe(dataset, read.version, batch.partitions, read.positions);
            } catch (TarnException takenByAnotherDataset) {
                request.result().completeExceptionally(takenByAnotherDataset);
                return;
            }
        }
        // One more for the clock's rounding.
        long lagMs = Math.min(GetReply.UNKNOWN_LAG_MS, loop.nowMs() + 1 - freshAsOfMs);
        List<byte @Nullable []> values = Collections.unmodifiableList(Arrays.asList(read.values));
        request.result().complete(new ReadResult<>(values, read.version, lagMs, dataset));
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
