package dev.tarn.cli.load;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.cli.erase.LedgerCopy;
import dev.tarn.input.BackupFile;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Definition;
import dev.tarn.proto.KeyPrint;
import dev.tarn.proto.SavedLedger;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.migrate.DurationKeys;
import dev.tarn.push.FilledColumns;
import dev.tarn.push.PushJob;
import dev.tarn.push.Sample;
import dev.tarn.push.TaskResult;
import dev.tarn.push.TaskWriter;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.KeyCodec;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Gives a push what a backup has, as it was stored. */
final class BackupRows {
    private final BackupFile file;
    private final PushJob job;
    private final Set<KeyPrint> erased = new LinkedHashSet<>();
    private long keys;

    /** Refuses a dataset in which the stored bytes would mean something else. */
    BackupRows(BackupFile file, PushJob job) {
        this.file = file;
        this.job = job;
        Definition saved = file.definition();
        Dataset dataset = job.dataset();
        int schemas = saved.getSchemasCount();
        require(
                meaning(dataset.getSpec()).equals(meaning(saved.getSpec())),
                "key, spelling of keys, order column or time to live");
        require(
                dataset.getSchemasList().stream().limit(schemas).toList().equals(saved.getSchemasList())
                        && dataset.getUnshownSchemasList().stream()
                                .allMatch(id -> id > schemas
                                        || saved.getUnshownSchemasList().contains(id)),
                "history of schemas");
    }

    boolean replacesNothing() {
        return !job.dataset().getStreamed()
                && States.currentVersion(job.dataset()).getPushId() == 0;
    }

    Sample sample() {
        Sample sample = new Sample();
        file.readWhile(key -> !key.hasRow()
                || sample.add(key.getKey().toByteArray(), key.getRow().toByteArray()));
        return sample;
    }

    TaskResult write(FilledColumns columns) {
        TaskWriter task = job.newTask(Runtime.getRuntime().maxMemory() / 8);
        boolean hasDurations = DurationKeys.speltAsText(job.dataset());
        KeyCodec codec = DatasetCodec.of(job.dataset()).keys();
        file.readWhile(key -> {
            if (key.hasErased()) {
                erased.add(key.getErased());
                return true;
            }
            if (hasDurations && !codec.isSpeltAsRead(key.getKey().toByteArray())) {
                job.doubtKeys();
            }
            keys += key.getContinues() ? 0 : 1;
            if (key.hasRow()) {
                task.put(
                        key.getKey().toByteArray(), columns.noteRow(key.getRow().toByteArray()));
            }
            if (key.hasDelta()) {
                columns.note(key.getDelta());
                job.restore(key.getKey(), key.getDelta());
            }
            return true;
        });
        return await(task.finish());
    }

    /** Ask once it has written the rows. */
    LedgerCopy erasures() {
        return new LedgerCopy(SavedLedger.newBuilder()
                .setSpec(file.definition().getSpec())
                .addAllPrints(erased)
                .build());
    }

    /** Those that it has written, as rows or otherwise. */
    long keys() {
        return keys;
    }

    private static List<Object> meaning(DatasetSpec spec) {
        return List.of(spec.getKeyColumnsList(), spec.getOrderBy(), spec.getTtlMs(), spec.getCountsDurations());
    }

    private void require(boolean same, String what) {
        if (!same) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "Dataset " + job.dataset().getSpec().getName() + " has another " + what + " than the backup in "
                            + file.name() + ". `tarn dataset restore` of the backup creates one that fits");
        }
    }
}
