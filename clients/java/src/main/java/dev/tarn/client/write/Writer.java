package dev.tarn.client.write;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.client.Lifetime;
import dev.tarn.client.ReadFuture;
import dev.tarn.client.Session;
import dev.tarn.client.Write;
import dev.tarn.client.WriteResult;
import dev.tarn.client.WriteSequence;
import dev.tarn.client.control.CommandSender;
import dev.tarn.client.control.ControlView;
import dev.tarn.log.Log;
import dev.tarn.log.Topic;
import dev.tarn.proto.AppendWindow;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.AppendWindows;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.WriteDebts;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.control.WriteRefusals;
import dev.tarn.protocol.migrate.OldPushes;
import dev.tarn.protocol.rules.PushSchemas;
import dev.tarn.protocol.runtime.HeapShortages;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Schemas;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Appends writes to a dataset's stream log, each once. The {@link WriteQueue} decides when. */
public final class Writer {
    /** The schemas are those that the encoder needs the dataset to have. */
    private record Request(
            String name,
            List<Schema> schemas,
            Function<Dataset, List<Write>> encoder,
            @Nullable Session session,
            Supplier<Optional<TarnException>> lastRefusal,
            @Nullable RemoteCaller caller,
            Way way,
            Log.@Nullable Ends positions) {
        /** The encoder holds the caller's own writes, which can take many times what the queue counts for them. */
        Request encoded() {
            return new Request(name, List.of(), unused -> List.of(), session, lastRefusal, caller, way, positions);
        }
    }

    private static final Supplier<Optional<TarnException>> NO_REFUSAL = Optional::empty;
    private static final int PACKERS = 64;

    /** The quota may be raised meanwhile. */
    private static final long LONGEST_PAUSE_MS = 1_000;

    private static final long BACKLOG_POLL_MS = 10;

    private final Loop loop;
    private final Log log;
    private final Way plain;
    private final Lifetime lifetime;
    private final ControlView control;
    private final CommandSender commands;
    private final Handover handover;
    private final LossNews losses;
    private final WriteQueue queue;
    private final Gatherer gatherer;
    private final CallerOrder callers;
    private final WriteDebts debts = new WriteDebts();
    private final AtomicLong sequences = new AtomicLong();
    private final boolean compresses = Boolean.parseBoolean(System.getProperty(PutPacker.ENABLED, "true"));
    /** Datasets that share one may try a few values more or fewer. */
    private final List<PutPacker> packers =
            Stream.generate(PutPacker::new).limit(PACKERS).toList();

    public Writer(
            Loop loop, Log log, ControlView control, CommandSender commands, Handover handover, Lifetime lifetime) {
        this.handover = handover;
        this.loop = loop;
        this.log = log;
        this.lifetime = lifetime;
        plain = Way.plain(log);
        this.control = control;
        this.commands = commands;
        callers = new CallerOrder(loop, lifetime);
        losses = new LossNews(loop, log, control, lifetime);
        queue = new WriteQueue(
                loop,
                lifetime,
                control.follower.freshness()::asOfMs,
                Runtime.getRuntime().maxMemory());
        gatherer = new Gatherer(loop, (name, writes, each) -> queue.submit(name, new Gathered(name, writes, each)));
    }

    public CompletableFuture<WriteResult> write(
            String name, List<Schema> schemas, Function<Dataset, List<Write>> encoder, @Nullable Session session) {
        return submit(new Request(name, schemas, encoder, session, NO_REFUSAL, null, plain, null));
    }

    public CompletableFuture<WriteResult> write(
            String name,
            Function<Dataset, List<Write>> encoder,
            @Nullable Session session,
            Supplier<Optional<TarnException>> lastRefusal) {
        return submit(new Request(name, List.of(), encoder, session, lastRefusal, null, plain, null));
    }

    public CompletableFuture<WriteResult> write(
            String name,
            Function<Dataset, List<Write>> encoder,
            Session session,
            RemoteCaller caller,
            Log.Ends positions) {
        return submit(new Request(name, List.of(), encoder, session, caller::refusalIfGone, caller, plain, positions));
    }

    /** For a sequence. {@code inTurn} is asked once nothing else keeps the batch from the log, and may refuse it */
    public CompletableFuture<WriteResult> write(
            String name, Function<Dataset, List<Write>> encoder, BooleanSupplier inTurn, Way way) {
        Supplier<Optional<TarnException>> halted =
                () -> inTurn.getAsBoolean() ? Optional.empty() : Optional.of(WriteSequence.halted());
        return submit(new Request(name, List.of(), encoder, null, halted, null, way, null));
    }

    public WriteSequence sequence(String name) {
        WindowOrder order = new WindowOrder(loop, lifetime);
        return new WriteSequence(name, this, Way.sequence(log.haltingOnFailure(), order, sequences.incrementAndGet()));
    }

    private CompletableFuture<WriteResult> submit(Request request) {
        if (NoLog.is(log)) {
            return completedFuture(WriteResult.refused(NoLog.refusal()));
        }
        EncodedWrites writes = tryEncode(request, known(request.name()));
        if (writes != null
                && request.session() == null
                && request.lastRefusal().equals(NO_REFUSAL)
                && isOpenFor(writes, writes.dataset)) {
            CompletableFuture<WriteResult> gathered = gatherer.offer(request.name(), writes);
            if (gathered != null) {
                return gathered;
            }
        }
        gatherer.flush(request.name());
        return queue.submit(request.name(), new Call(request, writes));
    }

    /** It also waits out the dataset's quota, so that a loader isn't refused. */
    public CompletableFuture<Void> room(String name) {
        Dataset dataset = known(name);
        if (dataset != null) {
            log.bePatientWith(Topic.stream(dataset));
        }
        long aheadMs = dataset == null ? 0 : (long) debts.aheadMs(dataset, loop.nowMs());
        if (aheadMs == 0 && queue.unsavedBytes(name) > bytesPerSecond(name)) {
            // What waits for a controller or a new leader reaches the log all at once.
            aheadMs = BACKLOG_POLL_MS;
        }
        if (aheadMs == 0) {
            return queue.room(name);
        }
        CompletableFuture<Void> paused = lifetime.bound(new CompletableFuture<>());
        loop.schedule(Math.min(aheadMs, LONGEST_PAUSE_MS), () -> paused.complete(null));
        return paused.thenCompose(unused -> room(name));
    }

    /** The dataset's write quota, or the largest long. */
    private long bytesPerSecond(String name) {
        Dataset dataset = known(name);
        return dataset == null || WriteDebts.quota(dataset) == 0 ? Long.MAX_VALUE : WriteDebts.quota(dataset);
    }

    /** See {@link WriteSequence#isFull}. */
    public boolean fillsQuota(String name, int writes, long bytes) {
        return bytes + (long) writes * EncodedWrites.OVERHEAD_BYTES >= bytesPerSecond(name);
    }

    /** See {@link HeapShortages}. */
    public void mend() {
        loop.execute(gatherer::flushAll);
        queue.mend();
    }

    /** Throws INVALID on the thread that a write needs, which could only wait for it for ever. */
    public void requireMayBlock() {
        if (loop.isCurrent()) {
            throw ReadFuture.waitRefused();
        }
    }

    public void close() {
        gatherer.close();
        queue.close();
        callers.close();
    }

    private @Nullable Dataset known(String name) {
        return control.state().getDatasetsMap().get(name);
    }

    private CompletableFuture<EncodedWrites> prepare(
            Request request, @Nullable EncodedWrites early, CompletableFuture<?> synced, long deadlineMs) {
        if (early != null) {
            Dataset now = States.requireDataset(control.state(), request.name(), early.dataset.getId());
            return isOpenFor(early, now) ? completedFuture(early) : openStream(early, deadlineMs);
        }
        EncodedWrites writes = tryEncode(request, known(request.name()));
        CompletableFuture<EncodedWrites> encoded = writes != null
                ? completedFuture(writes)
                : synced.thenCompose(done -> register(
                                States.requireDataset(control.state(), request.name(), 0), request, deadlineMs))
                        .thenApply(dataset -> encode(request, dataset, dataset))
                        .thenCompose(batch -> lifetime.bound(
                                        control.heardSchemas.await(batch.dataset, batch.newestSchemaId(), deadlineMs))
                                .thenApply(heard -> batch));
        return encoded.thenCompose(batch -> openStream(batch, deadlineMs));
    }

    /** @param schemas a state of the dataset whose newest schema the writes should take */
    private EncodedWrites encode(Request request, Dataset dataset, Dataset schemas) {
        UnaryOperator<StreamRecord> packer =
                compresses ? packers.get(Math.floorMod(dataset.getId(), PACKERS))::pack : UnaryOperator.identity();
        EncodedWrites writes = new EncodedWrites(dataset, request.encoder().apply(schemas), packer);
        if (request.session() != null) {
            request.session().bind(dataset);
            handover.offerHorizon(request.session(), dataset);
        }
        return writes;
    }

    private @Nullable EncodedWrites tryEncode(Request request, @Nullable Dataset dataset) {
        if (dataset == null) {
            return null;
        }
        try {
            Dataset heard = control.heardSchemas.of(dataset);
            boolean newDefaults = heard.getSchemasCount() < dataset.getSchemasCount()
                    && DatasetCodec.of(dataset)
                            .schemas()
                            .changesDefaultOf(DatasetCodec.of(heard).schemas());
            EncodedWrites writes = encode(request, dataset, newDefaults ? dataset : heard);
            return writes.newestSchemaId() <= heard.getSchemasCount() ? writes : null;
        } catch (RuntimeException mayFitANewerState) {
            return null;
        }
    }

    private CompletableFuture<Dataset> register(Dataset dataset, Request request, long deadlineMs) {
        CompletableFuture<Dataset> registered = completedFuture(dataset);
        for (Schema schema : request.schemas()) {
            registered = registered.thenCompose(current -> register(current, schema, deadlineMs));
        }
        return registered;
    }

    /** Starts again from the newest schema whenever another writer was first. */
    private CompletableFuture<Dataset> register(Dataset dataset, Schema schema, long deadlineMs) {
        Schemas known = DatasetCodec.of(dataset).schemas();
        if (known.find(schema).isPresent()) {
            return completedFuture(dataset);
        }
        Command.Builder add = Command.newBuilder()
                .setAddSchema(known.evolve(schema))
                .setExtendsSchemas(known.newestId())
                .setExtendsShown(PushSchemas.newestShown(dataset));
        return commands.submit(dataset, add, deadlineMs - loop.nowMs())
                .exceptionallyCompose(failure -> TarnException.from(failure).code() != ErrorCode.CONFLICT
                        ? CompletableFuture.failedFuture(failure)
                        : control.sync(deadlineMs - loop.nowMs()).thenCompose(state -> {
                            Dataset now = States.requireDataset(
                                    state, dataset.getSpec().getName(), dataset.getId());
                            return now.getSchemasCount() > known.newestId()
                                            || PushSchemas.newestShown(now) != add.getExtendsShown()
                                    ? register(now, schema, deadlineMs)
                                    : CompletableFuture.failedFuture(failure);
                        }));
    }

    private CompletableFuture<EncodedWrites> openStream(EncodedWrites writes, long deadlineMs) {
        if (isOpenFor(writes, writes.dataset) || writes.size() == 0) {
            return completedFuture(writes);
        }
        Command.Builder open = writes.hasIds()
                ? Command.newBuilder().setTakeIds(Nothing.getDefaultInstance())
                : Command.newBuilder().setOpenStream(Nothing.getDefaultInstance());
        Command.Builder timed = Command.newBuilder().setTakeEventTimes(Nothing.getDefaultInstance());
        return commands.submit(writes.dataset, open, deadlineMs - loop.nowMs())
                .thenCompose(opened -> bringsFirstEventTime(writes, opened)
                        ? commands.submit(opened, timed, deadlineMs - loop.nowMs())
                        : completedFuture(opened))
                .thenApply(dataset -> writes);
    }

    private boolean bringsFirstEventTime(EncodedWrites writes, Dataset dataset) {
        return !States.mayTakeEventTimes(control.state(), dataset)
                && writes.earliestEventMs().isPresent();
    }

    private boolean isOpenFor(EncodedWrites writes, Dataset dataset) {
        return dataset.getStreamed()
                && (dataset.getTakesIds() || !writes.hasIds())
                && !bringsFirstEventTime(writes, dataset);
    }

    private static CompletableFuture<Long> append(Way way, Way via, Topic topic, EncodedWrites writes, int index) {
        byte[] record = writes.takeRecord(index);
        AppendWindow window = writes.window(index);
        int partition = writes.partitions[index];
        if (way.order == null && window == null) {
            return via.watch(via.log.append(topic, partition, record));
        }
        Supplier<CompletableFuture<Log.Saved>> append = () -> way.isClosed()
                ? CompletableFuture.failedFuture(WriteSequence.closed())
                : via.watch(via.log.appendTimed(topic, partition, record));
        return (way.order == null ? append.get() : way.order.append(partition, window, append)).thenApply(saved -> {
            if (window != null && !AppendWindows.admit(window, saved.appendTimeMs())) {
                throw new TarnException(
                        ErrorCode.UNAVAILABLE,
                        "The write doesn't count: the log took it at "
                                + Instant.ofEpochMilli(saved.appendTimeMs())
                                + ", outside its window. It was held up, or this machine's clock is off");
            }
            return saved.offset();
        });
    }

    private CompletableFuture<Void> join(Session session, Dataset dataset, byte[] key, int partition, long position) {
        CompletableFuture<Void> handedOver =
                session.awaitsHandover() ? handover.await(dataset, key, position) : completedFuture(null);
        return handedOver.thenAcceptBoth(
                losses.versionFloor(dataset, partition, position),
                (done, version) -> session.observe(version, partition, position));
    }

    private CompletableFuture<WriteResult> send(
            EncodedWrites writes,
            Request request,
            Way via,
            IntConsumer ended,
            @Nullable ObjIntConsumer<WriteResult> each) {
        Session session = request.session();
        TarnException refusal = (writes.areOfFeeds()
                        ? WriteRefusals.of(control.state(), request.name())
                        : WriteRefusals.ofPlainWrites(control.state(), request.name()))
                .or(() -> writes.earliestEventMs()
                        .flatMap(ms -> OldPushes.refusalOfEvent(control.state(), request.name(), ms)))
                .or(control::logLost)
                .or(request.lastRefusal())
                .orElse(null);
        Outcomes outcomes = new Outcomes(writes.size(), each);
        Log.Ends ends = (index, offset, failure) -> {
            try {
                ended.accept(index);
                if (request.positions() != null) {
                    request.positions().ended(index, offset, failure);
                }
                int partition = writes.partitions[index];
                if (failure == null) {
                    requirePastCuts(writes.dataset, partition, offset);
                }
                if (failure != null || session == null) {
                    outcomes.end(index, failure);
                } else {
                    join(session, writes.dataset, writes.key(index).toByteArray(), partition, offset + 1)
                            .whenComplete((joined, unjoined) -> outcomes.end(index, unjoined));
                }
            } catch (RuntimeException unsound) {
                outcomes.end(index, unsound);
            }
        };
        RemoteCaller caller = request.caller();
        Consumer<TarnException> refuse =
                cause -> IntStream.range(0, writes.size()).forEach(index -> ends.ended(index, -1, cause));
        if (refusal != null) {
            refuse.accept(refusal);
        } else if (caller == null) {
            appendAll(writes, request, via, ends);
        } else {
            callers.submit(caller, writes, () -> appendAll(writes, request, via, ends), refuse);
        }
        return outcomes.result;
    }

    private void appendAll(EncodedWrites writes, Request request, Way via, Log.Ends ends) {
        Topic topic = Topic.stream(writes.dataset);
        if (WriteDebts.quota(writes.dataset) > 0) {
            debts.add(writes.dataset, writes.bytes(), loop.nowMs());
        }
        if (request.way().order == null && via.order == null && !writes.hasWindows()) {
            via.log.appendAll(
                    topic,
                    writes.partitions,
                    writes::takeRecord,
                    request.lastRefusal().equals(NO_REFUSAL)
                            ? ends
                            : new Recall(request.lastRefusal(), request.caller(), writes.dataset).around(ends));
        } else {
            for (int i = 0; i < writes.size(); i++) {
                ends.await(i, append(request.way(), via, topic, writes, i));
            }
        }
    }

    /** A log that has lost records gives their offsets out again, until its replicas have halted. */
    private static void requirePastCuts(Dataset beforeSending, int partition, long offset) {
        if (offset < States.reached(beforeSending, partition)) {
            throw new TarnException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "The log has lost records, and took the write below a version's cut, where it isn't read");
        }
    }

    /** Single writes that were ready as they came. */
    private final class Gathered implements WriteQueue.Batch {
        private final Request request;
        private final EncodedWrites encoded;
        private final ObjIntConsumer<WriteResult> each;

        Gathered(String name, EncodedWrites encoded, ObjIntConsumer<WriteResult> each) {
            request = new Request(name, List.of(), unused -> List.of(), null, NO_REFUSAL, null, plain, null);
            this.encoded = encoded;
            this.each = each;
        }

        @Override
        public EncodedWrites encoded() {
            return encoded;
        }

        @Override
        public Way way() {
            return plain;
        }

        @Override
        public boolean isReady() {
            return true;
        }

        @Override
        public CompletableFuture<EncodedWrites> prepare() {
            States.requireDataset(control.state(), request.name(), encoded.dataset.getId());
            return completedFuture(encoded);
        }

        @Override
        public CompletableFuture<WriteResult> send(EncodedWrites writes, Way via, IntConsumer ended) {
            return Writer.this.send(writes, request, via, ended, each);
        }
    }

    private final class Call implements WriteQueue.Batch {
        private final Request request;
        private final @Nullable EncodedWrites encoded;
        private final long deadlineMs = loop.nowMs() + CommandSender.TIMEOUT_MS;
        /** Begun at once, so that a run of bad batches shares one wait and doesn't hold up the lane for one each. */
        private final CompletableFuture<?> synced;

        Call(Request request, @Nullable EncodedWrites encoded) {
            this.request = encoded == null ? request : request.encoded();
            this.encoded = encoded;
            synced =
                    encoded == null ? control.syncFor(request.name(), CommandSender.TIMEOUT_MS) : completedFuture(null);
        }

        @Override
        public @Nullable EncodedWrites encoded() {
            return encoded;
        }

        @Override
        public Way way() {
            return request.way();
        }

        @Override
        public boolean isReady() {
            return encoded != null && isOpenFor(encoded, encoded.dataset);
        }

        @Override
        public CompletableFuture<EncodedWrites> prepare() {
            return Writer.this.prepare(request, encoded, synced, deadlineMs);
        }

        @Override
        public CompletableFuture<WriteResult> send(EncodedWrites writes, Way via, IntConsumer ended) {
            return Writer.this.send(writes, request.encoded(), via, ended, null);
        }
    }
}
