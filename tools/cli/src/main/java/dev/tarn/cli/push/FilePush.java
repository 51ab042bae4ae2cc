package dev.tarn.cli.push;

import static dev.tarn.client.TarnClient.await;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ObjectArrays;
import dev.tarn.cli.load.Meter;
import dev.tarn.cli.restore.BackupFeeds;
import dev.tarn.cli.restore.BackupRows;
import dev.tarn.client.Admin;
import dev.tarn.client.TarnClient;
import dev.tarn.input.BackupFile;
import dev.tarn.input.Input;
import dev.tarn.input.InputEnds;
import dev.tarn.input.InputFiles;
import dev.tarn.input.Place;
import dev.tarn.input.Receiver;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Exported;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Push;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.AbortReasons;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Patches;
import dev.tarn.push.AsOf;
import dev.tarn.push.Compression;
import dev.tarn.push.DeleteFlag;
import dev.tarn.push.DuplicateKeyException;
import dev.tarn.push.ExpectedRows;
import dev.tarn.push.FilledColumns;
import dev.tarn.push.Inheritance;
import dev.tarn.push.PushChecks;
import dev.tarn.push.PushColumns;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushResult;
import dev.tarn.push.Sample;
import dev.tarn.push.SchemaPlan;
import dev.tarn.push.TaskResult;
import dev.tarn.push.TaskWriter;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import me.tongfei.progressbar.ProgressBar;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;

/** Carries a push that has begun through to its end, with a thread for each core. */
public final class FilePush {
    private static final long NOTE_EVERY_S = 10;
    private static final long ABORT_WAIT_S = 5;

    private final TarnClient client;
    private final Admin admin;
    private final PushJob job;
    private final @Nullable String latestBy;
    private final Compression compression;
    private final ExpectedRows expected;
    private final Consumer<String> notes;
    private final int threads = Input.threads();
    private volatile boolean sealing;
    private boolean exact;
    private @Nullable String deleteIf;

    public FilePush(
            TarnClient client,
            PushJob job,
            @Nullable String latestBy,
            Compression compression,
            ExpectedRows expected,
            Consumer<String> notes) {
        this.expected = expected;
        this.client = client;
        admin = client.admin();
        this.job = job;
        this.latestBy = latestBy;
        this.compression = compression;
        this.notes = notes;
    }

    /** For a backup: nothing of the served version carries over. */
    public void restoreExactly() {
        exact = true;
    }

    /** For a patch: see {@link DeleteFlag}. */
    void deleteIf(@Nullable String column) {
        deleteIf = column;
    }

    /** Opens the files. If they are a backup, it aborts the push, which must begin again with the age that this returns. */
    Optional<AsOf> giveWayToBackup(InputFiles files, Function<Exported, Optional<AsOf>> age) throws IOException {
        Optional<AsOf> backup =
                abortingOnFailure(() -> files.open(false).exported().flatMap(age));
        backup.ifPresent(_ -> abort(AbortReasons.BEGUN_AGAIN));
        return backup;
    }

    /** Aborts the push if the files are an export whose additions could count twice. */
    void checkAdditions(TarnClient client, InputFiles files) throws IOException {
        abortingOnFailure(() -> {
            files.open(false).exported().ifPresent(export -> ExportedAdditions.refuse(client, job, export));
            return files;
        });
    }

    /** An export's cut is raised to its end, which can pass a patch that is newer than its as-of time, and that it lacks. */
    void checkLaterPatches(InputFiles files) throws IOException {
        abortingOnFailure(() -> {
            Dataset dataset = job.dataset();
            Exported export = files.open(false).exported().orElse(Exported.getDefaultInstance());
            Push push = States.push(dataset, job.target().pushId()).orElseThrow();
            List<Long> staying = Patches.prospect(dataset, push).getPatchesList();
            if (AsOf.namesWrites(export, dataset)
                    && Patches.of(dataset, States.currentVersion(dataset)).stream()
                            .anyMatch(patch -> !staying.contains(patch.getId())
                                    && patch.getLabel().equals(push.getLabel())
                                    && patch.getVersion() > export.getVersion()
                                    && patch.getAsOfMs() > push.getAsOfMs())) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        "The push would drop a patch from after its as-of time, which the export lacks. Add "
                                + Check.HIDDEN_WRITES.flag(job.servedAtStart())
                                + ", and run that patch's job again afterwards");
            }
            return files;
        });
    }

    /** Aborts a push whose time is later than its files. */
    void checkTime(InputFiles files, PushJob.Option options) throws IOException {
        abortingOnFailure(() -> {
            files.batchTime()
                    .ifPresentOrElse(
                            batch -> job.checkBatchTime(batch, options),
                            () -> job.checkWritten(files.written().stream(), options));
            return files;
        });
    }

    public PushResult run(InputFiles files, PushJob.Option... options) throws IOException {
        return abortingOnFailure(() -> {
            Optional<BackupFile> backup = files.open(false).backup();
            if (backup.isPresent() && job.target().patch()) {
                throw new TarnException(ErrorCode.INVALID, "A backup can't be restored as a patch. Leave out --patch");
            }
            Inheritance erasures =
                    Inheritance.of(client, job.dataset(), files.exports(), backup.isPresent(), job.confirmed(options));
            erasures.notice().ifPresent(notes);
            job.inherit(erasures);
            files.onExportedLines(erasures::meet);
            if (backup.isPresent()) {
                BackupRows.requireUnsuspected(backup.get(), erasures);
                return restore(new BackupRows(backup.get(), job), files, erasures, options);
            }
            Input input = new Input(files, job.dataset());
            try {
                return push(input, files, erasures, options);
            } catch (TarnException e) {
                if (sealing || e.code() != ErrorCode.INVALID) {
                    throw e;
                }
                // The first try's attempts aren't in the manifest, so what they wrote doesn't count.
                Input wider = input.withNewTypes(true).orElseThrow(() -> e);
                notes.accept("The input has new columns or types, which are added to the schema.");
                return push(wider, files, erasures, options);
            }
        });
    }

    <T> T abortingOnFailure(IOSupplier<T> step) throws IOException {
        Thread onSignal = new Thread(() -> abort(AbortReasons.SIGNAL));
        Runtime.getRuntime().addShutdownHook(onSignal);
        try {
            return step.get();
        } catch (IOException | RuntimeException e) {
            if (!sealing) {
                abort(TarnException.from(e).getMessage());
            }
            throw e;
        } finally {
            Runtime.getRuntime().removeShutdownHook(onSignal);
        }
    }

    private PushResult push(Input input, InputFiles files, Inheritance erasures, PushJob.Option... options)
            throws IOException {
        if (!expected.equals(ExpectedRows.ANY)) {
            job.noteCounted();
        }
        PushChecks checks = new PushChecks(job, input.schemas(), input.declaredColumns(), deleteIf, options);
        PushColumns columns = checks.columns();
        DatasetCodec codec = checks.codec();
        FilledColumns unserved = unservedIn(files, codec);
        Confirmed confirmed = job.confirmed(options);
        Manifest served = InputEnds.served(job.dataset(), job.target().patch());
        // The job's own count is the better proof, and a patch has any size.
        Confirmed ofEnds = !expected.equals(ExpectedRows.ANY)
                ? confirmed.and(Check.NO_MARKER, Check.FEWER_PARTS)
                : job.target().patch() ? confirmed.and(Check.FEWER_PARTS) : confirmed;
        columns.noteInput(
                files.exported().isPresent() ? served : files.ends().requireLike(served, job.servedAtStart(), ofEnds));
        if (job.target().dictionary() == null) {
            await(job.compress(compression, () -> sample(input, codec)));
        }
        DeleteFlag flag = checks.deleteFlag();
        Function<Row, byte[]> value = flag == null ? row -> unserved.noteRow(row.value(codec)) : flag::value;
        List<TaskResult> results = write(input, files.bytes(), codec, row -> {
            if (!erasures.suspects().isEmpty()) {
                erasures.requireUnsuspected(row.key(codec));
            }
            return value.apply(row);
        });
        files.requireUnchanged();
        columns.leaveUnserved(unserved.empty());
        if (input.hasJson()) {
            checks.noteJson(input.notInJson(), input.withinJsonNulls());
        }
        CompletableFuture<PushResult> done = checks.commit(results);
        sealing = true;
        try {
            return awaitDone(done);
        } catch (DuplicateKeyException e) {
            throw explain(e, input, codec);
        }
    }

    private PushResult restore(BackupRows rows, InputFiles files, Inheritance erasures, PushJob.Option... options) {
        PushColumns columns = job.checkColumns(new SchemaPlan(job.dataset(), Map.of()), Map.of(), options);
        Manifest norms = files.exported().orElse(Exported.getDefaultInstance()).getNorms();
        job.noteBackup(norms.getCounted());
        columns.handOn(norms);
        columns.noteInput(InputEnds.served(job.dataset(), false));
        FilledColumns unserved = unservedIn(files, DatasetCodec.of(job.dataset()));
        await(job.compress(compression, rows::sample));
        List<TaskResult> results = rows.write(unserved, exact);
        files.requireUnchanged();
        expected.check(rows.keys());
        columns.leaveUnserved(unserved.empty());
        // The file is known to be whole, and may rightly have no row.
        PushJob.Option[] sealWith = rows.replacesNothing()
                ? ObjectArrays.concat(options, new PushJob.Option(false, Confirmed.of(Check.EMPTY, Check.KEY_COUNT)))
                : options;
        job.checkKeyCount(results, sealWith);
        rows.erasures().proposeTo(client, job, erasures);
        boolean takesFeedsBack = exact && job.dataset().getRestore().getRewinds();
        if (!takesFeedsBack
                && files.exported()
                        .filter(export -> export.getWrites().getDatasetId()
                                != job.dataset().getId())
                        .isPresent()) {
            BackupFeeds.noteInputs(admin, job.dataset(), rows.feeds());
            rows.queries().noteIn(admin, job.dataset());
        }
        sealing = true;
        PushResult done = awaitDone(job.commit(results, sealWith));
        return new PushResult(done.pushId(), done.version(), rows.keys(), done.bytes());
    }

    /** The columns that an export's own push lacked. Those that the stream had filled are served from now on. */
    private static FilledColumns unservedIn(InputFiles files, DatasetCodec codec) {
        return new FilledColumns(
                codec, files.exported().orElse(Exported.getDefaultInstance()).getUnservedColumnsList());
    }

    private Sample sample(Input input, DatasetCodec codec) {
        Sample sample = new Sample();
        input.readWhile(row -> sample.add(row.key(codec), row.value(codec)));
        return sample;
    }

    private List<TaskResult> write(Input input, long bytes, DatasetCodec codec, Function<Row, byte[]> value)
            throws IOException {
        long heapBytes = Runtime.getRuntime().maxMemory();
        long bufferBytes = heapBytes / 8;
        // A small heap has little left beside the readers and the log's client.
        long blockBytes = Math.max(bufferBytes, (heapBytes - (256 << 20)) / 4);
        int count = TaskWriter.writersFor(threads, job.target().partitions(), blockBytes);
        List<TaskWriter> tasks = Stream.generate(() -> job.newTask(blockBytes / count))
                .limit(count)
                .toList();
        List<TaskWriter> byThread =
                IntStream.range(0, threads).mapToObj(i -> tasks.get(i % count)).toList();
        if (latestBy == null || bytes == 0) {
            read(
                    input,
                    bytes,
                    byThread.stream()
                            .<Receiver<Row>>map(task -> (row, place) -> task.put(row.key(codec), value.apply(row)))
                            .toList());
        } else {
            try (LatestRows latest = new LatestRows(codec, latestBy, bufferBytes / threads)) {
                Receiver<Row> collect = (row, place) -> latest.add(row.key(codec), value.apply(row), place);
                read(input, bytes, Collections.nCopies(threads, collect));
                latest.drainTo(byThread.stream()
                        .<BiConsumer<byte[], byte[]>>map(task -> task::put)
                        .toList());
            }
        }
        List<CompletableFuture<TaskResult>> finishing =
                tasks.stream().map(TaskWriter::finish).toList();
        return finishing.stream().map(task -> await(task)).toList();
    }

    private void read(Input input, long bytes, List<Receiver<Row>> receivers) {
        LongAdder rows = new LongAdder();
        List<Receiver<Row>> counting = receivers.stream()
                .<Receiver<Row>>map(receiver -> (row, place) -> {
                    rows.increment();
                    receiver.accept(row, place);
                })
                .toList();
        try (ProgressBar bar = Meter.ofBytes("Reading", bytes)) {
            input.read(counting, bar::stepBy);
        }
        expected.check(rows.sum());
    }

    private PushResult awaitDone(CompletableFuture<PushResult> done) {
        while (!endsWithin(done, NOTE_EVERY_S)) {
            List<String> loading = job.regionsLoading();
            notes.accept(
                    loading.isEmpty()
                            ? "Waiting for the swap, which needs two regions."
                            : "Waiting for " + String.join(", ", loading) + " to load the push.");
        }
        return await(done);
    }

    /** If the controllers can't be told, they abort the push themselves once it goes quiet. */
    private void abort(String reason) {
        endsWithin(job.abort(reason), ABORT_WAIT_S);
    }

    private static boolean endsWithin(CompletableFuture<?> future, long seconds) {
        return await(future.handle((result, failure) -> true).completeOnTimeout(false, seconds, SECONDS));
    }

    /** The servers know only the key. Reading the input again finds its rows, and costs a good push nothing. */
    private TarnException explain(DuplicateKeyException duplicate, Input input, DatasetCodec codec) {
        byte[] key = duplicate.key();
        List<Place> first = new ArrayList<>();
        Receiver<Row> search = (row, place) -> {
            if (Arrays.equals(row.key(codec), key)) {
                keepFirstTwo(first, place);
            }
        };
        input.read(Collections.nCopies(threads, search), bytes -> {});
        String where = first.size() < 2 ? "" : " at " + first.getFirst() + " and at " + first.getLast();
        String advice =
                codec.isBytes() || deleteIf != null ? "" : ". To keep the latest row of each key, add --latest-by COL";
        return new TarnException(
                ErrorCode.INVALID, "Duplicate key " + codec.keys().toJson(key) + where + advice, duplicate);
    }

    private static void keepFirstTwo(List<Place> first, Place place) {
        synchronized (first) {
            first.add(place);
            first.sort(Comparator.naturalOrder());
            if (first.size() > 2) {
                first.removeLast();
            }
        }
    }
}
