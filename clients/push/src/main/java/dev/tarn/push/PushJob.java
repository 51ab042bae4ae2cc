package dev.tarn.push;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import dev.tarn.client.Admin;
import dev.tarn.client.Internal;
import dev.tarn.client.TarnClient;
import dev.tarn.log.Ledger;
import dev.tarn.log.StreamMarks;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.KeyPrint;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.proto.SealPush;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.control.UndatedPushes;
import dev.tarn.protocol.rules.Groups;
import dev.tarn.protocol.rules.JobRuns;
import dev.tarn.protocol.rules.PushSchemas;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * One push, from the side of the process that runs it: {@link #begin}, a {@link TaskWriter} for each task, and then
 * {@link #commit} or {@link #abort}. No method but {@link #compress}, {@link #checkColumns} and
 * {@link #checkKeyCount} blocks, and any thread may call.
 *
 * <p>The seal checks the rows of every pusher: their number, their columns and their nulls. A pusher adds what only it knows of its
 * input, by {@link #expectRows}, {@link #checkWritten} and {@link #checkColumns}.
 *
 * <p>Until it is sealed or aborted, the job shows the controllers that it is alive. If its process dies they abort it.
 */
public final class PushJob {
    /** What {@link #seal} asks for beyond serving the push. */
    public record Option(boolean hold, Confirmed confirmed) {
        /** Load the push, but don't serve it until it is released. */
        public static final Option HOLD = new Option(true, Confirmed.NONE);

        /** Lifts every check, for rows that Tarn itself vouches for. */
        @Internal
        public static final Option UNCHECKED = new Option(false, Confirmed.ALL);

        /** Goes on past the checks that refusals have named. Give them as they were printed, as in "skipped-part,empty@41". */
        public static Option confirm(String names) {
            return new Option(false, Confirmed.parse(names));
        }

        /** Goes on past checks that say what the input is like. Throws INVALID for one that is about an incident. */
        public static Option confirm(Check... checks) {
            return of(Arrays.stream(checks).map(check -> confirm(check.label())).toArray(Option[]::new));
        }

        /** The one option that asks for all that these do. */
        public static Option of(Option... options) {
            return new Option(
                    Arrays.stream(options).anyMatch(Option::hold),
                    Arrays.stream(options).map(Option::confirmed).reduce(Confirmed.NONE, Confirmed::and));
        }
    }

    private static final long MAX_WINDOW_BYTES = 256 << 20;
    private static final Duration LOAD_TIMEOUT = Duration.ofHours(6);
    private static final Duration SERVE_TIMEOUT = Duration.ofMinutes(5);

    private final TarnClient client;
    private final Admin admin;
    private final Dataset dataset;
    private final BlockSender sender;
    private volatile @Nullable PushJob deltas;
    private final Set<Long> inherits = new ConcurrentSkipListSet<>();
    private volatile Supplier<Map<Long, Long>> knownErasures = Map::of;

    private volatile @Nullable Instant namedTime;
    private volatile boolean doubtfulKeys;
    private volatile long keysWithoutRows;
    /** By the seal that was asked for. A repeat must not carry them again, which would make another manifest. */
    private final Map<SealPush, SealPush> withDeletes = new ConcurrentHashMap<>();

    private final CompletableFuture<TarnException> stopped = new CompletableFuture<>();
    private volatile PushTarget target;
    private volatile boolean writing = true;
    private volatile @Nullable PushColumns columns;
    private volatile ExpectedRows expected = ExpectedRows.ANY;
    private volatile Count count = Count.NONE;
    private volatile Manifest.Counted ofBackup = Manifest.Counted.getDefaultInstance();
    private final CountedJobs countedJobs;

    /** What shows that the input has its end. */
    private enum Count {
        NONE,
        OF_THE_JOB,
        OF_A_BACKUP
    }

    private PushJob(TarnClient client, Dataset dataset, long pushId, ErasedKeys erased) {
        this.client = client;
        this.admin = client.admin();
        this.dataset = dataset;
        boolean patch = States.push(dataset, pushId).filter(Push::getPatch).isPresent();
        this.target = new PushTarget(
                dataset.getId(),
                pushId,
                KeyPlacement.of(dataset.getSpec(), dataset.getSpec().getDoublings()),
                null,
                patch,
                patch && dataset.getSpec().getKeyColumnsCount() > 0,
                erased,
                null);
        countedJobs = new CountedJobs(dataset, patch);
        countCells(dataset);
        long windowBytes = Math.min(MAX_WINDOW_BYTES, Runtime.getRuntime().maxMemory() / 16);
        this.sender = new BlockSender(client.log(), target.topic(), windowBytes);
    }

    /**
     * Begins a push, and has the controllers turn its as-of into a cut.
     *
     * @param expectedBytes the input's size, so that a push that can't fit is refused at once; 0 if unknown
     */
    public static CompletableFuture<PushJob> begin(TarnClient client, String dataset, AsOf asOf, long expectedBytes) {
        return begin(client, dataset, asOf, expectedBytes, PushOptions.DEFAULT);
    }

    /** The same for a patch, or a push with a label. */
    public static CompletableFuture<PushJob> begin(
            TarnClient client, String dataset, AsOf asOf, long expectedBytes, PushOptions options) {
        long pushId = client.admin().newId();
        return client.admin()
                .describe(dataset)
                .thenCompose(
                        found -> asOf.request(client, found).thenApply(request -> harmless(request, found, options)))
                .thenCompose(request -> client.admin()
                        .beginPush(
                                dataset,
                                request.toBuilder()
                                        .setPushId(pushId)
                                        .setRegion(client.region())
                                        .setExpectedBytes(expectedBytes)
                                        .setPatch(options.patch())
                                        .setLabel(options.label())
                                        .setRun(options.run())
                                        .setOmitsThrough(0)
                                        .build()))
                .thenCompose(begun -> start(client, begun, pushId))
                .thenCompose(job -> {
                    job.namedTime = asOf.namedTime();
                    return job.withClockChecked();
                });
    }

    private static BeginPush harmless(BeginPush request, Dataset dataset, PushOptions options) {
        if (request.getAsOfCase() == BeginPush.AsOfCase.ASOF_NOT_SET && !request.getOfRestore()) {
            UndatedPushes.requireNoPatches(dataset, options.patch());
            if (!request.hasExported()) {
                UndatedPushes.requireNoWrites(dataset);
            }
        }
        return request;
    }

    private CompletableFuture<PushJob> withClockChecked() {
        if (States.push(dataset, target.pushId())
                .filter(Push::getByUnmeasuredClock)
                .isEmpty()) {
            return CompletableFuture.completedFuture(this);
        }
        return LogClock.requireAgreement(client, dataset)
                .exceptionallyCompose(
                        failure -> abort(TarnException.from(failure).getMessage())
                                .handle((unused, abortFailure) -> {
                                    throw TarnException.from(failure);
                                }))
                .thenApply(unused -> this);
    }

    private static CompletableFuture<PushJob> start(TarnClient client, Dataset begun, long pushId) {
        long omitsThrough =
                States.push(begun, pushId).map(Push::getOmitsThrough).orElse(0L);
        return Ledger.of(client.log(), begun).keys(omitsThrough).thenApply(erased -> {
            PushJob job = new PushJob(client, begun, pushId, erased);
            job.keepAlive();
            return job;
        });
    }

    /**
     * What an earlier start of the run has come to, as {@link #awaitDone} gives it. Empty if none has sealed its push, or that was
     * aborted. Otherwise {@link #begin} refuses the run with CONFLICT.
     */
    public static Optional<CompletableFuture<PushResult>> resultOf(TarnClient client, Dataset dataset, String run) {
        return JobRuns.served(dataset, run)
                .map(done -> client.admin()
                        .awaitServed(dataset.getSpec().getName(), done.getVersion(), SERVE_TIMEOUT)
                        .thenApply(served ->
                                new PushResult(done.getPushId(), done.getVersion(), done.getKeys(), done.getBytes())))
                .or(() -> JobRuns.sealed(dataset, run)
                        .map(push -> new PushJob(client, dataset, push.getId(), ErasedKeys.NONE).awaitDone()));
    }

    /** The dataset as it was when the push began. */
    public Dataset dataset() {
        return dataset;
    }

    public PushTarget target() {
        return target;
    }

    /**
     * Has the push's values compressed with zstd. It trains the dictionary on the calling thread, for about a second. Call
     * it once, and wait for the result before starting a task or handing out the {@link #target}. If it fails, abort.
     *
     * <p>{@link #compress(Compression, Supplier)} does that only where it pays.
     */
    public CompletableFuture<Void> compress(Sample sample) {
        if (target.patch()) {
            throw new TarnException(
                    ErrorCode.INVALID, "A patch can't be compressed, since it may outlast the push beneath it");
        }
        Coding coding = sample.train(target);
        byte[] block = coding.firstBlock().orElseThrow();
        CompletableFuture<?>[] saved = IntStream.range(0, target.partitions())
                .mapToObj(partition -> sender.send(partition, block)
                        .saved()
                        .thenAccept(offset -> checkState(offset == 0, "The push has been written to already")))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(saved)
                .thenRun(() -> target = new PushTarget(
                        target.datasetId(),
                        target.pushId(),
                        target.placement(),
                        coding.dictionary().orElseThrow(),
                        false,
                        false,
                        target.erased(),
                        target.counted()));
    }

    /** Compresses the push if the rule says so, and takes the sample only if it needs one. Call it as {@link #compress(Sample)}. */
    public CompletableFuture<Void> compress(Compression when, Supplier<Sample> sampling) {
        if (when == Compression.NEVER || (when == Compression.WHERE_IT_PAYS && target.patch())) {
            return CompletableFuture.completedFuture(null);
        }
        Sample sample = sampling.get();
        return when == Compression.ALWAYS || sample.pays() ? compress(sample) : CompletableFuture.completedFuture(null);
    }

    /** Has the push leave out its input's erased keys, and take those erasures over if it comes to be served. Call it before any task. */
    @Internal
    public void inherit(Inheritance erasures) {
        inherits.addAll(erasures.sources());
        knownErasures = erasures::knownThrough;
        target = target.alsoOmitting(erasures.keys());
    }

    /** Has these erased if the push comes to be served. It blocks. */
    @Internal
    public void propose(Collection<KeyPrint> prints) {
        for (List<KeyPrint> some : Iterables.partition(prints, Limits.KEYS_PER_REQUEST)) {
            TarnClient.await(admin.erasures(name()).propose(dataset, target.pushId(), some));
            inherits.add(dataset.getId());
        }
    }

    /** Starts an attempt at a task in this process, which buffers up to about {@code bufferBytes}. */
    public TaskWriter newTask(long bufferBytes) {
        // A program may register a schema after the push has begun.
        PushTarget counting = columns == null && target.counted() != null ? target.counting(newest()) : target;
        return new TaskWriter(sender, counting, admin.newId(), bufferBytes);
    }

    /** Begins the layer with what a backup has beyond rows. It needs the admin right. Seal it before this push. */
    @Internal
    public CompletableFuture<PushJob> beginDeltas() {
        long id = admin.newId();
        return admin.beginPush(
                        name(),
                        BeginPush.newBuilder()
                                .setPushId(id)
                                .setRegion(client.region())
                                .setDeltasOf(target.pushId())
                                .build())
                .thenApply(begun -> {
                    PushJob job = new PushJob(client, begun, id, target.erased());
                    job.noteBackup(Manifest.Counted.getDefaultInstance());
                    deltas = job;
                    job.keepAlive();
                    return job;
                });
    }

    /** For a backup that has keys which no read finds. The version then calls no key absent. */
    public void doubtKeys() {
        doubtfulKeys = true;
    }

    /** {@link #seal} and then {@link #awaitDone}. */
    public CompletableFuture<PushResult> commit(Collection<TaskResult> results, Option... options) {
        return seal(results, options).thenCompose(unused -> awaitDone());
    }

    /**
     * Refuses inputs that lack a served or streamed column, and has the manifest say what they lack. Call it before any task.
     *
     * @param inputs their schemas, each with a name for messages
     */
    public PushColumns checkColumns(SchemaPlan plan, Map<Schema, String> inputs, Option... options) {
        Confirmed confirmed = confirmed(options);
        if (!target.patch() && !Option.of(options).hold) {
            Groups.requireAlone(
                    dataset, "Push it with --hold, or in Spark the option hold, and then run `tarn activate GROUP`");
        }
        Push push = States.push(dataset, target.pushId()).orElseThrow();
        States.requireLabelKept(dataset, push, confirmed);
        PushColumns checked = new PushColumns(
                dataset, plan.dataset(), new StreamedColumns(client, dataset, target.pushId())::requireEmpty);
        if (target.patch()) {
            checked.ofPatch();
        }
        checked.check(inputs, confirmed);
        columns = checked;
        countCells(plan.dataset());
        return checked;
    }

    /** Has the tasks of a full push of records count their nulls. Call it before any task. */
    private void countCells(Dataset planned) {
        boolean isLayer =
                States.push(dataset, target.pushId()).filter(Push::hasOver).isPresent();
        if (!target.patch() && !isLayer && planned.getSpec().getKeyColumnsCount() > 0) {
            target = target.counting(Dataset.newBuilder()
                    .setId(planned.getId())
                    .setSpec(planned.getSpec())
                    .addAllSchemas(planned.getSchemasList())
                    .addAllUnshownSchemas(planned.getUnshownSchemasList())
                    .build());
        }
    }

    private Dataset newest() {
        return States.dataset(admin.state(), target.datasetId()).orElse(dataset);
    }

    /**
     * Throws if the push names a later time than its input can be complete up to. Rows that are read from a live source after {@link
     * #begin} need no such check, and neither does a push as of a cut.
     *
     * @param written when each file of the input was written
     */
    public void checkWritten(Stream<Instant> written, Option... options) {
        if (namedTime != null) {
            checkWritten(namedTime, written, options);
        }
    }

    /** The same for an export of a batch, whose own time contradicts even a cut. */
    @Internal
    public void checkBatchTime(Instant batch, Option... options) {
        checkWritten(
                Instant.ofEpochMilli(
                        States.push(dataset, target.pushId()).orElseThrow().getAsOfMs()),
                Stream.of(batch),
                options);
    }

    private void checkWritten(Instant asOf, Stream<Instant> written, Option... options) {
        if (!confirmed(options).has(Check.HIDDEN_WRITES)) {
            HiddenWrites.require(dataset, States.push(dataset, target.pushId()).orElseThrow(), asOf, written);
        }
    }

    Admin admin() {
        return admin;
    }

    /** Those that a backup has only in its deltas. The next push is compared with all keys. */
    public void countKeysWithoutRows(long keys) {
        keysWithoutRows = keys;
    }

    /** Has the seal fail, confirmed or not, unless the tasks have put exactly so many rows. Later pushes must then give a count too. */
    public void expectRows(long rows) {
        expected = ExpectedRows.exactly(rows);
        count = Count.OF_THE_JOB;
    }

    /** For a caller that compares the job's count with the rows that it reads, of which it may put fewer. */
    @Internal
    public void noteCounted() {
        count = Count.OF_THE_JOB;
    }

    /** A backup's own end shows that it is whole. */
    @Internal
    public void noteBackup(Manifest.Counted counted) {
        ofBackup = counted;
        count = Count.OF_A_BACKUP;
    }

    void requireCountIfDue(Confirmed confirmed) {
        if (count == Count.NONE && !confirmed.has(Check.NO_COUNT)) {
            countedJobs.requireNoneDue();
        }
    }

    /** Those that {@link #checkColumns} has checked, or else those of a program that encodes its own rows. */
    private synchronized @Nullable PushColumns columns() {
        if (columns == null && target.counted() != null && newest().getSchemasCount() > 0) {
            columns = new PushColumns(dataset, newest(), paths -> {});
        }
        return columns;
    }

    private void checkRows(Manifest manifest, Collection<TaskResult> results, Confirmed confirmed) {
        expected.check(States.keys(manifest) + TaskResult.erasedRows(results));
        requireCountIfDue(confirmed);
        PushColumns checked = columns();
        if (checked != null) {
            checked.checkTogether(confirmed);
            if (!confirmed.has(Check.NULL_SHARE)) {
                checked.checkNulls(results);
            }
        }
    }

    /** The manifest with what the next push is held to. */
    private Manifest describe(Manifest manifest, Collection<TaskResult> results) {
        Manifest.Counted counted =
                count == Count.OF_A_BACKUP ? countedJobs.after(ofBackup) : countedJobs.after(count == Count.OF_THE_JOB);
        Manifest whole = counted.getChanges() == 0
                ? manifest
                : manifest.toBuilder().setCounted(counted).build();
        PushColumns checked = columns();
        return checked == null ? whole : checked.describe(whole, results);
    }

    /** Throws if the seal would be refused for its rows. Call it before registering schemas, which keep their ids for good. */
    public void checkKeyCount(Collection<TaskResult> results, Option... options) {
        Manifest manifest = TaskResult.manifest(target, results);
        Confirmed confirmed = confirmed(results, options);
        checkRows(manifest, results, confirmed);
        States.checkKeyCount(
                States.requireDataset(admin.state(), name(), target.datasetId()),
                States.push(dataset, target.pushId()).orElseThrow(),
                manifest,
                confirmed);
        TarnClient.await(checkStreamedKeys(manifest, confirmed));
    }

    /** The version that was served when the push began, which a confirmation such as "empty@41" must name. */
    public long servedAtStart() {
        return States.currentVersion(dataset).getNumber();
    }

    /** The checks that the options lift for this push. */
    @Internal
    public Confirmed confirmed(Option... options) {
        return Option.of(options).confirmed.over(servedAtStart());
    }

    /** An empty patch is no mistake if its keys are erased. */
    private Confirmed confirmed(Collection<TaskResult> results, Option... options) {
        Confirmed asked = confirmed(options);
        return target.patch() && (asked.has(Check.EMPTY_PATCH) || TaskResult.erasedRows(results) > 0)
                ? asked.and(Check.EMPTY)
                : asked;
    }

    /** The fold knows the size of a pushed version, but not that of one that was only streamed. */
    private CompletableFuture<Void> checkStreamedKeys(Manifest manifest, Confirmed confirmed) {
        Push push = States.push(dataset, target.pushId()).orElse(Push.getDefaultInstance());
        if (confirmed.has(Check.KEY_COUNT)
                || States.keys(manifest) == 0
                || push.getPatch()
                || !push.getOverStream()
                || !States.neverPushed(dataset, States.currentVersion(dataset))) {
            return CompletableFuture.completedFuture(null);
        }
        return admin.streamedKeys(List.of(dataset))
                .thenAccept(streamed ->
                        States.checkStreamedKeys(dataset, manifest, streamed.atMost(dataset, push.getCutList())));
    }

    /** Names the attempts that count, one for each task. If that is refused, the push is aborted. */
    public CompletableFuture<Void> seal(Collection<TaskResult> results, Option... options) {
        Manifest manifest = TaskResult.manifest(target, results).toBuilder()
                .setDoubtfulKeys(doubtfulKeys)
                .build();
        Confirmed confirmed = confirmed(results, options);
        SealPush seal = confirmed
                .addTo(SealPush.newBuilder())
                .setPushId(target.pushId())
                .setManifest(describe(manifest, results))
                .setAddedKeys(keysWithoutRows)
                .addAllInherits(inherits)
                .putAllOmitsOf(knownErasures.get())
                .setKeySketch(TaskResult.keys(results).toBytes())
                .setHold(Option.of(options).hold)
                .build();
        CompletableFuture<Void> counted = CompletableFuture.completedFuture(manifest)
                .thenAccept(rows -> checkRows(rows, results, confirmed))
                .thenCompose(unused -> checkStreamedKeys(seal.getManifest(), confirmed));
        return counted.thenCompose(unused ->
                        deltas == null ? carryDeletes(seal) : carryDeletes(seal).thenCompose(this::pastAHeartbeat))
                .thenCompose(whole -> admin.sealPush(name(), whole))
                .handle((updated, failure) -> failure == null
                        ? CompletableFuture.<Void>completedFuture(null)
                        : abortUnlessSealed(TarnException.from(failure)))
                .thenCompose(Function.identity())
                .whenComplete((unused, failure) -> writing = false);
    }

    /** No answer from a delta names position 0, so the stream can't be empty. */
    private CompletableFuture<SealPush> pastAHeartbeat(SealPush seal) {
        return StreamMarks.all(StreamMarks.append(
                        client.log(), dataset, dataset.getSpec().getPartitions()))
                .thenApply(marks -> seal.toBuilder()
                        .clearMinPosition()
                        .addAllMinPosition(
                                marks.stream().map(mark -> mark.offset() + 1).toList())
                        .build());
    }

    private CompletableFuture<SealPush> carryDeletes(SealPush seal) {
        if (target.patch()
                || States.push(dataset, target.pushId()).filter(Push::hasOver).isPresent()) {
            // The layers beneath keep their own.
            return CompletableFuture.completedFuture(seal);
        }
        SealPush earlier = withDeletes.get(seal);
        return earlier != null
                ? CompletableFuture.completedFuture(earlier)
                : OrderedDeletes.addTo(seal, client, dataset)
                        .thenApply(whole -> withDeletes.computeIfAbsent(seal, unused -> whole));
    }

    /** A seal without an answer may have gone through, and an abort settles whether the push can be served. */
    private CompletableFuture<Void> abortUnlessSealed(TarnException cause) {
        return abort(cause.getMessage()).handle((unused, abortFailure) -> {
            if (cause.code() != ErrorCode.OUTCOME_UNKNOWN) {
                throw cause;
            }
            if (abortFailure == null) {
                throw new TarnException(ErrorCode.UNAVAILABLE, "The push could not be sealed, and is aborted", cause);
            }
            if (TarnException.from(abortFailure).code() != ErrorCode.CONFLICT) {
                throw cause;
            }
            return null;
        });
    }

    /**
     * Completes once the healthy regions serve the sealed push or, if it is held, have loaded it. Fails with {@link
     * DuplicateKeyException} or another reason if it is aborted, and with OUTCOME_UNKNOWN if it may yet be served.
     */
    public CompletableFuture<PushResult> awaitDone() {
        return orUnknown(admin.awaitState(this::loaded, LOAD_TIMEOUT), "is not loaded yet, but may still be served")
                .exceptionallyCompose(this::withDuplicateKey)
                .thenCompose(state -> {
                    Push push = push(state);
                    Manifest manifest = push.getManifest();
                    PushResult result = new PushResult(
                            push.getId(),
                            push.getHeld() ? 0 : push.getVersion(),
                            States.keys(manifest),
                            States.bytes(manifest));
                    if (result.held()) {
                        return CompletableFuture.completedFuture(result);
                    }
                    return orUnknown(
                            admin.awaitServed(name(), result.version(), SERVE_TIMEOUT)
                                    .thenApply(served -> result),
                            "is version " + result.version() + ", but some healthy region doesn't serve it yet");
                });
    }

    private CompletableFuture<ClusterState> withDuplicateKey(Throwable abort) {
        PushFailure failure = States.dataset(admin.state(), target.datasetId())
                .flatMap(now -> States.push(now, target.pushId()))
                .orElse(Push.getDefaultInstance())
                .getFailure();
        return !failure.getWithholdsDuplicate()
                ? CompletableFuture.failedFuture(abort)
                : admin.duplicateKey(target.datasetId(), target.pushId()).thenApply(key -> {
                    throw key.isPresent()
                            ? new DuplicateKeyException(failure.getMessage(), key.get())
                            : TarnException.from(abort);
                });
    }

    /** The healthy regions that have not loaded the whole push yet. */
    public List<String> regionsLoading() {
        ClusterState state = admin.state();
        return States.healthyRegions(state).stream()
                .filter(region -> !state.getRegionsOrThrow(region)
                        .getProgress()
                        .getReadyPushesList()
                        .contains(target.pushId()))
                .toList();
    }

    /** Gives up the push, and fails its tasks in this process. Fails with CONFLICT if it is already a version. */
    public CompletableFuture<Void> abort(String reason) {
        writing = false;
        stop(aborted(reason));
        PushJob layer = deltas;
        CompletableFuture<?> layerEnded = layer == null
                ? CompletableFuture.completedFuture(null)
                : layer.abort(reason).exceptionally(sealedAlready -> null);
        return admin.abortPush(name(), target.pushId(), reason).runAfterBoth(layerEnded, () -> {});
    }

    /** For a push that another command aborts. Its tasks in this process fail, and it no longer shows that it is alive. */
    void stopWriting(String reason) {
        writing = false;
        stop(aborted(reason));
        PushJob layer = deltas;
        if (layer != null) {
            layer.stopWriting(reason);
        }
    }

    /** Completes with the reason if the push ends while its tasks write. Tasks in other processes must then be stopped. */
    public CompletableFuture<TarnException> whenStopped() {
        return stopped.copy();
    }

    private void stop(TarnException cause) {
        sender.stop(cause);
        stopped.complete(cause);
    }

    /** The wait for a change doubles as the timer, so the job needs no clock or thread of its own. */
    private void keepAlive() {
        admin.awaitState(
                        state -> !writing || push(state).getStage() != Push.Stage.WRITING,
                        Duration.ofMillis(States.TOUCH_PUSH_MS))
                .whenComplete((state, failure) -> {
                    if (failure == null || !writing) {
                        return;
                    }
                    TarnException cause = TarnException.from(failure);
                    if (cause.code() == ErrorCode.UNAVAILABLE) {
                        admin.touchPush(name(), target.pushId());
                        keepAlive();
                    } else {
                        stop(cause);
                    }
                });
    }

    private boolean loaded(ClusterState state) {
        Push push = push(state);
        return push.getStage() == Push.Stage.ACTIVATED
                || (push.getHeld()
                        && States.readyToActivate(state, push)
                        && !PushSchemas.outdated(state.getDatasetsOrThrow(name()), push));
    }

    /** Throws if the push has been aborted. */
    private Push push(ClusterState state) {
        Push push = States.push(States.requireDataset(state, name(), target.datasetId()), target.pushId())
                .orElseThrow(() -> new TarnException(ErrorCode.NOT_FOUND, "The push has ended, and is no longer kept"));
        if (push.getFailure().hasDuplicateKey()) {
            throw new DuplicateKeyException(
                    push.getFailure().getMessage(),
                    push.getFailure().getDuplicateKey().toByteArray());
        }
        if (push.getStage() == Push.Stage.ABORTED) {
            throw aborted(push.getFailure().getMessage());
        }
        return push;
    }

    private static <T> CompletableFuture<T> orUnknown(CompletableFuture<T> wait, String standing) {
        return wait.exceptionally(failure -> {
            TarnException cause = TarnException.from(failure);
            throw cause.code() == ErrorCode.UNAVAILABLE
                    ? new TarnException(ErrorCode.OUTCOME_UNKNOWN, "The push " + standing, cause)
                    : cause;
        });
    }

    private static TarnException aborted(String reason) {
        return new TarnException(ErrorCode.CONFLICT, "The push was aborted: " + reason);
    }

    private String name() {
        return dataset.getSpec().getName();
    }
}
