package dev.tarn.cli.restore;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.cli.erase.LedgerCopy;
import dev.tarn.client.TarnClient;
import dev.tarn.input.BackupFile;
import dev.tarn.input.Input;
import dev.tarn.input.InputFiles;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Definition;
import dev.tarn.proto.Exported;
import dev.tarn.proto.Feed;
import dev.tarn.proto.KeptKey;
import dev.tarn.proto.KeyPrint;
import dev.tarn.proto.Push;
import dev.tarn.proto.SavedLedger;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.FileRuns;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.migrate.DurationKeys;
import dev.tarn.protocol.rules.AbandonedSchemas;
import dev.tarn.push.BackupIds;
import dev.tarn.push.FilledColumns;
import dev.tarn.push.Inheritance;
import dev.tarn.push.PushJob;
import dev.tarn.push.Sample;
import dev.tarn.push.TaskResult;
import dev.tarn.push.TaskWriter;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.KeyCodec;
import dev.tarn.server.layer.RestoredKeys;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives a push what a backup has, as it was stored. */
public final class BackupRows {
    private final BackupFile file;
    private final PushJob job;
    private final KeyEventTimes eventTimes;
    private final Set<KeyPrint> erased = ConcurrentHashMap.newKeySet();
    private final Map<String, Feed> feeds = new ConcurrentHashMap<>();
    private final BackupQueries queries = new BackupQueries();
    private final LongAdder keys = new LongAdder();
    private final LongAdder rows = new LongAdder();
    /** The stored deltas differ with each restore, so the backup's own bytes tell a repeat. */
    private final LongAdder deltasChecksum = new LongAdder();

    private @Nullable Deltas deltas;

    private record Deltas(PushJob job, TaskWriter task) {
        RestoredKeys newWriter() {
            Push push = States.push(job.dataset(), job.target().pushId()).orElseThrow();
            return new RestoredKeys(job.dataset(), push, task::putStored);
        }
    }

    public BackupRows(BackupFile file, PushJob job) {
        this.file = file;
        this.job = job;
        eventTimes = new KeyEventTimes(job);
        requireFit(file, job.dataset());
    }

    /** Refuses a dataset in which the stored bytes would mean something else. */
    static void requireFit(BackupFile file, Dataset dataset) {
        Definition saved = file.definition();
        int schemas = saved.getSchemasCount();
        require(
                file,
                dataset,
                meaning(dataset.getSpec()).equals(meaning(saved.getSpec())),
                "key, spelling of keys, order column or time to live");
        require(
                file,
                dataset,
                AbandonedSchemas.continues(dataset.getSchemasList(), saved.getSchemasList())
                        && dataset.getUnshownSchemasList().stream()
                                .allMatch(id -> id > schemas
                                        || saved.getUnshownSchemasList().contains(id)),
                "history of schemas");
    }

    /** Appends the backup's write ids to the stream, and returns what its push must say of it. */
    static Exported carryIds(
            TarnClient client, Dataset dataset, BackupFile file, Exported export, Consumer<KeptKey> eachNote) {
        ErasedKeys erased = Inheritance.of(client, dataset, List.of(export), true, Confirmed.of(Check.MISSING_ERASURES))
                .leftOut();
        BackupIds ids = new BackupIds(client, dataset, erased);
        file.readNotes(eachNote.andThen(item -> await(ids.add(item))));
        return await(ids.finish(export));
    }

    /** Reads the backup only if it doesn't name its dataset, and some erasure may apply. */
    public static void requireUnsuspected(BackupFile file, Inheritance erasures) {
        if (!erasures.suspects().isEmpty()) {
            file.readWhile(item -> {
                erasures.requireUnsuspected(item.getKey().toByteArray());
                return true;
            });
        }
    }

    /** For a push of any export. */
    public static Exported carryIds(TarnClient client, Dataset dataset, InputFiles files, Exported export) {
        return files.backup()
                .filter(_ -> dataset.getStreamed() || export.getKeepsIds())
                .map(file -> {
                    requireFit(file, dataset);
                    return carryIds(client, dataset, file, export, _ -> {});
                })
                .orElse(export);
    }

    public boolean replacesNothing() {
        return !job.dataset().getStreamed()
                && States.currentVersion(job.dataset()).getPushId() == 0;
    }

    public Sample sample() {
        Sample sample = new Sample();
        file.readWhile(key -> !key.hasRow()
                || sample.add(key.getKey().toByteArray(), key.getRow().toByteArray()));
        return sample;
    }

    /**
     * Uploads the rows, and seals the layer with the keys that are more than a row.
     *
     * @param exact whether the served version's ordered deletes are to be forgotten, as they are anyway if the backup has deltas
     */
    public List<TaskResult> write(FilledColumns columns, boolean exact) {
        TaskWriter task = job.newTask(Runtime.getRuntime().maxMemory() / 8);
        file.readInParallel(Input.threads(), run -> write(run, task, columns));
        if (deltas != null
                || (exact
                        && (job.dataset().getStreamed()
                                || job.dataset().getFeedsCount() > 0
                                || job.dataset().getRestore().getRewinds()
                                || job.dataset().getTakesIds()))) {
            Deltas layer = deltas();

            await(layer.job()
                    .seal(
                            List.of(await(layer.task().finish()).withRowsChecksum(deltasChecksum.sum())),
                            PushJob.Option.UNCHECKED));
        }
        Optional<TaskResult> notes = eventTimes.finish();
        long noted = notes.stream()
                .flatMap(result -> result.partitions().stream())
                .mapToLong(written -> written.totals().keys())
                .sum();
        job.countKeysWithoutRows(keys.sum() - rows.sum() - noted);
        return Stream.concat(Stream.of(await(task.finish())), notes.stream()).toList();
    }

    /** Ask once it has written the rows. */
    public Collection<Feed> feeds() {
        return feeds.values();
    }

    public BackupQueries queries() {
        return queries;
    }

    private void write(List<KeptKey> run, TaskWriter task, FilledColumns columns) {
        boolean hasDurations = DurationKeys.speltAsText(job.dataset());
        KeyCodec codec = DatasetCodec.of(job.dataset()).keys();
        RestoredKeys beyondRows = null;
        for (KeptKey key : run) {
            if (key.hasErased()) {
                erased.add(key.getErased());
                continue;
            }
            key.getMarks()
                    .getFeedsList()
                    .forEach(feed -> feeds.merge(feed.getName(), feed, BinaryOperator.maxBy(FileRuns.BY_PROGRESS)));
            if (key.hasMarks()) {
                queries.add(key.getMarks());
            }
            if (key.hasEventsFromMs()) {
                eventTimes.add(key);
                continue;
            }
            if (hasDurations
                    && !key.hasMarks()
                    && !codec.isSpeltAsRead(key.getKey().toByteArray())) {
                job.doubtKeys();
            }
            keys.add(key.getContinues() ? 0 : 1);
            if (key.hasRow()) {
                rows.increment();
                task.put(
                        key.getKey().toByteArray(), columns.noteRow(key.getRow().toByteArray()));
            }
            if (key.hasDelta()) {
                columns.note(key.getDelta());
                beyondRows = beyondRows == null ? deltas().newWriter() : beyondRows;
                beyondRows.add(key);
                deltasChecksum.add(KeyHash.of(key.toByteArray()));
            }
        }
        if (beyondRows != null) {
            beyondRows.finish();
        }
    }

    /** Ask once it has written the rows. */
    public LedgerCopy erasures() {
        return new LedgerCopy(SavedLedger.newBuilder()
                .setSpec(file.definition().getSpec())
                .addAllPrints(erased)
                .build());
    }

    private synchronized Deltas deltas() {
        if (deltas == null) {
            PushJob layer = await(job.beginDeltas());
            TaskWriter task = layer.newTask(Runtime.getRuntime().maxMemory() / 16);
            deltas = new Deltas(layer, task);
        }
        return deltas;
    }

    /** Those that it has written, as rows or otherwise. */
    public long keys() {
        return keys.sum();
    }

    private static List<Object> meaning(DatasetSpec spec) {
        return List.of(spec.getKeyColumnsList(), spec.getOrderBy(), spec.getTtlMs(), spec.getCountsDurations());
    }

    private static void require(BackupFile file, Dataset dataset, boolean same, String what) {
        if (!same) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "Dataset " + dataset.getSpec().getName() + " has another " + what + " than the backup in "
                            + file.name() + ". `tarn dataset restore` of the backup creates one that fits");
        }
    }
}
