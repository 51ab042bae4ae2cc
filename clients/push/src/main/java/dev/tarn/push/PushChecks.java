package dev.tarn.push;

import com.google.common.collect.Sets;
import dev.tarn.client.Internal;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Push;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.control.States;
import dev.tarn.records.ColumnPaths;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Schemas;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Runs the checks of a push whose inputs bring schemas, in one order for files and Spark. The constructor and {@link #commit} block.
 * The checks themselves are {@link PushJob}'s, whose seal makes those of the rows for every pusher.
 *
 * <ol>
 *   <li>The constructor checks what the input's schemas show: their types, the label, and lacking or removed columns.
 *   <li>The caller encodes the rows with {@link #codec}, and runs its tasks.
 *   <li>{@link #commit} checks what only the rows show: lacking columns of JSON, the number of rows and keys, and each column's
 *       nulls. It registers new schemas only after that, since they keep their ids for good.
 * </ol>
 */
@Internal
public final class PushChecks {
    private final PushJob job;
    private final PushJob.Option options;
    private final Confirmed confirmed;
    private final SchemaPlan schemas;
    private final Map<Schema, String> declared;
    private final PushColumns columns;
    private final @Nullable DeleteFlag flag;
    private @Nullable List<String> inNoRow;
    private List<String> withinNulls = List.of();

    /**
     * @param inputs the inputs' schemas, each with a name for messages
     * @param declared the schemas of those inputs that declare their columns, as JSON doesn't
     * @param deleteIf a patch's {@link DeleteFlag}
     */
    public PushChecks(
            PushJob job,
            Map<Schema, String> inputs,
            Map<Schema, String> declared,
            @Nullable String deleteIf,
            PushJob.Option... asked) {
        this.job = job;
        Dataset dataset = job.dataset();
        // Only the group's activation can serve a member's full push.
        boolean member = !dataset.getGroup().isEmpty() && !job.target().patch();
        options = PushJob.Option.of(PushJob.Option.of(asked), new PushJob.Option(member, Confirmed.NONE));
        confirmed = job.confirmed(options);
        job.requireCountIfDue(confirmed);
        DeleteFlag hiding = deleteIf == null ? null : new DeleteFlag(dataset, deleteIf, declared);
        schemas = new SchemaPlan(dataset, hiding == null ? inputs : hiding.hideIn(inputs));
        this.declared = hiding == null ? declared : hiding.hideIn(declared);
        // Rows that delete need no column, and only reading them tells whether there are others.
        columns = job.checkColumns(schemas, deleteIf == null ? declared : Map.of(), options);
        if (hidesRemovedColumns()) {
            schemas.requireShown();
        }
        flag = deleteIf == null ? null : new DeleteFlag(schemas.dataset(), deleteIf, declared);
    }

    /** What the next push is held to over this one, for a backup to hand on. Its own rows have what the stream filled, too. */
    public static Manifest norms(Dataset dataset, long pushId) {
        Manifest pushed = States.pushBeneath(dataset, pushId)
                .orElse(Push.getDefaultInstance())
                .getManifest();
        Schemas schemas = DatasetCodec.of(dataset).schemas();
        return Manifest.newBuilder()
                .setSchemaId(pushed.getSchemaId())
                .addAllFilledPercents(pushed.getFilledPercentsList())
                .addAllPartlyLackedColumns(
                        schemas.currentId() == 0
                                ? Set.of()
                                : Sets.difference(
                                        ColumnPaths.lackedInPartBy(pushed, schemas),
                                        ColumnPaths.lackedBy(pushed, schemas)))
                .setCounted(new CountedJobs(dataset, false).after(Manifest.Counted.getDefaultInstance()))
                .build();
    }

    /** The dataset with the schemas that the push adds. */
    public Dataset planned() {
        return schemas.dataset();
    }

    /** Whether a row with a removed column is refused. */
    public boolean hidesRemovedColumns() {
        return !confirmed.has(Check.REMOVED_COLUMN);
    }

    public DatasetCodec codec() {
        DatasetCodec codec = DatasetCodec.of(planned());
        return hidesRemovedColumns() ? codec.newestOnly() : codec;
    }

    public PushColumns columns() {
        return columns;
    }

    /** Encodes the rows of a patch that has a column for deletes. */
    public @Nullable DeleteFlag deleteFlag() {
        return flag;
    }

    /** Call it once the rows are read, if some are JSON. See {@link PushColumns#checkJson}. */
    public void noteJson(List<String> inNoRow, List<String> withinNulls) {
        this.inNoRow = inNoRow;
        this.withinNulls = withinNulls;
    }

    /** Throws if a check fails, and the caller then aborts. Otherwise it seals the push, as {@link PushJob#commit} does. */
    public CompletableFuture<PushResult> commit(Collection<TaskResult> results) {
        Confirmed mayLack = confirmed;
        if (flag != null) {
            if (!confirmed.has(Check.DELETE_FLAG)) {
                flag.requireSeen();
            }
            Manifest manifest = TaskResult.manifest(job.target(), results);
            if (States.keys(manifest) == manifest.getDeletedKeys()) {
                mayLack = confirmed.and(Check.MISSING_COLUMN, Check.STREAMED_COLUMN);
            }
            columns.check(declared, mayLack);
        }
        if (inNoRow != null) {
            columns.checkJson(inNoRow, withinNulls, mayLack);
        }
        PushJob.Option toSeal = new PushJob.Option(options.hold(), mayLack);
        job.checkKeyCount(results, toSeal);
        schemas.register(job.admin(), job);
        return job.commit(results, toSeal);
    }
}
