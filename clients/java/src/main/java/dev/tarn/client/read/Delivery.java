package dev.tarn.client.read;

import com.google.common.base.Strings;
import dev.tarn.client.Lifetime;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.client.ValueViews;
import dev.tarn.client.control.ControlView;
import dev.tarn.client.route.Route;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.View;
import dev.tarn.protocol.rules.PushSchemas;
import dev.tarn.protocol.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives a batch-get's answers to its caller and its session. That is at once, unless a value needs a dictionary or a schema
 * that the client doesn't have yet.
 */
public final class Delivery {
    private static final long REWRITE_PAUSE_MS = 5;

    private final Loop loop;
    private final ControlView control;
    private final Codings codings;
    private final Lifetime lifetime;
    private final Consumer<ReadRequest<?>> restart;
    private final Consumer<ReadRequest<?>> emptyCache;

    Delivery(
            Loop loop,
            ControlView control,
            Codings codings,
            Lifetime lifetime,
            Consumer<ReadRequest<?>> restart,
            Consumer<ReadRequest<?>> emptyCache) {
        this.emptyCache = emptyCache;
        this.loop = loop;
        this.control = control;
        this.codings = codings;
        this.lifetime = lifetime;
        this.restart = restart;
    }

    /** See {@link Answers#schemaNamed}. 0 where values name none. */
    public static int schemaNamed(Dataset dataset, @Nullable View view, Answers answers, Coding base) {
        boolean namesSchemas =
                dataset.getSpec().getKeyColumnsCount() > 0 && !(View.ofEachRow(view) instanceof View.Score);
        return namesSchemas ? answers.schemaNamed(base) : 0;
    }

    /** Not before its first schema, if it has key columns. */
    public static boolean knowsHowToSpellKeys(Dataset dataset) {
        return dataset.getSpec().getKeyColumnsCount() == 0 || PushSchemas.newestShown(dataset) > 0;
    }

    void deliver(ReadRequest<?> request, Route route, Batch batch, Answers answers) {
        Dataset spelt = batch.dataset;
        if (knowsHowToSpellKeys(spelt)) {
            decode(request, route, batch, answers);
            return;
        }
        // The keys went as plain text. A server that has a schema by now spells them by their types.
        CompletableFuture<ClusterState> synced = control.sync(request.deadlineMs() - loop.nowMs());
        request.after(synced, () -> {
            Dataset now = States.requireDataset(synced.join(), request.dataset(), spelt.getId());
            if (PushSchemas.newestShown(now) > 0 || !canRead(spelt, 0, answers.version)) {
                restart.accept(request);
            } else {
                decode(request, route, batch, answers);
            }
        });
    }

    private void decode(ReadRequest<?> request, Route route, Batch batch, Answers received) {
        try {
            Answers answers = received.ofRows(batch.dataset, request.view());
            Session session = request.options().session();
            if (session != null) {
                route.horizons.offerTo(session, route.dataset, loop.nowMs());
            }
            // A read of no keys has asked no server.
            String told = route.versions.labelOf(answers.version);
            answers.label = told == null && batch.keys.length == 0 ? labelOf(route.dataset, answers.version) : told;
            // A server decodes what it makes a view of.
            int compressed = View.ofEachRow(request.view()) == null ? answers.firstCompressed() : -1;
            if (compressed < 0) {
                awaitSchemas(request, batch.dataset, batch, answers, Codings.UNASKED);
            } else {
                awaitCoding(request, route, batch, answers, batch.partitionOfAnswer(compressed));
            }
        } catch (RuntimeException | Error e) {
            request.fail(e);
        }
    }

    public static @Nullable String labelOf(Dataset dataset, long version) {
        return States.version(dataset, version)
                .map(read -> Strings.emptyToNull(read.getLabel()))
                .orElse(null);
    }

    private void awaitCoding(ReadRequest<?> request, Route route, Batch batch, Answers answers, int partition) {
        CompletableFuture<Codings.Known> known = codings.of(route, answers.version, partition);
        if (!known.isDone()) {
            failAtDeadline(request);
        }
        request.after(known.exceptionally(failure -> null), () -> {
            if (!known.isCompletedExceptionally()
                    && !answers.canBeDecodedBy(known.join().coding())) {
                codings.forget(route, answers.version);
                // A server would only confirm the value that is held.
                emptyCache.accept(request);
                failAtDeadline(request);
                loop.schedule(REWRITE_PAUSE_MS, () -> {
                    if (!request.result().isDone()) {
                        restart.accept(request);
                    }
                });
            } else if (!known.isCompletedExceptionally()) {
                awaitSchemas(request, batch.dataset, batch, answers, known.join());
            } else if (!request.result().isDone()) {
                // The version is gone, or its replicas are.
                restart.accept(request);
            }
        });
    }

    private void failAtDeadline(ReadRequest<?> request) {
        Loop.Timer timer = loop.schedule(
                Math.max(0, request.deadlineMs() - loop.nowMs()),
                () -> request.fail(new TarnException(
                        ErrorCode.UNAVAILABLE, "No replica of " + request.dataset() + " gave its dictionary in time")));
        var unused = lifetime.bound(request.result()).whenComplete((result, failure) -> timer.cancel());
    }

    private void awaitSchemas(
            ReadRequest<?> request, Dataset dataset, Batch batch, Answers answers, Codings.Known base) {
        int named = schemaNamed(dataset, request.view(), answers, base.coding());
        int schemas = Math.max(named, base.coding().dictionary().isPresent() ? base.schemas() : 0);
        if (canRead(dataset, schemas, answers.version)) {
            complete(request, showing(dataset, named), batch, answers, base.coding());
            return;
        }
        Function<ClusterState, Dataset> ours = state -> PushSchemas.preview(
                States.requireDataset(state, request.dataset(), dataset.getId()),
                request.options().heldPush());
        request.after(
                control.fetch(
                        state -> canRead(ours.apply(state), schemas, answers.version),
                        request.deadlineMs() - loop.nowMs()),
                () -> complete(request, showing(ours.apply(control.state()), named), batch, answers, base.coding()));
    }

    /** A version that the state lacks may have shown a schema. */
    private static boolean canRead(Dataset dataset, int schemas, long version) {
        return schemas <= dataset.getSchemasCount()
                && (dataset.getUnshownSchemasCount() == 0
                        || version <= States.newestVersion(dataset).getNumber());
    }

    /** Has the read's session see the answers. */
    public static void observe(ReadOptions options, Dataset dataset, Batch batch, Answers answers) {
        Session session = options.session();
        if (session != null && options.kept() == null) {
            session.observe(dataset, answers.version, batch.partitions, answers.seen());
        } else if (session != null) {
            session.observeKept(dataset, answers.version, batch.partitions, answers.seen());
        }
    }

    /** A writer may have had the values' schema shown, unknown to this state. */
    public static Dataset showing(Dataset dataset, int schemaId) {
        return dataset.getUnshownSchemasCount() == 0 ? dataset : PushSchemas.showing(dataset, List.of(schemaId));
    }

    private void complete(ReadRequest<?> request, Dataset dataset, Batch batch, Answers answers, Coding coding) {
        // One more for the clock's rounding.
        long lagMs = Math.min(GetReply.UNKNOWN_LAG_MS, Math.max(0, loop.nowMs() + 1 - answers.freshAsOfMs));
        long streamLagMs = Math.min(lagMs, Math.max(0, loop.nowMs() + 1 - answers.streamFreshAsOfMs));
        ValueViews values = new ValueViews(answers, batch.order, coding, lagMs, streamLagMs, dataset);
        // Throws if another dataset has taken the session meanwhile.
        observe(request.options(), dataset, batch, answers);
        request.complete(values, batch.keys.length, loop.nowNanos());
    }
}
