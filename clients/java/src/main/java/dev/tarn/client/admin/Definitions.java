package dev.tarn.client.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tarn.client.OutdatedRevisionException;
import dev.tarn.client.TarnClient;
import dev.tarn.client.control.CommandSender;
import dev.tarn.client.control.ControlView;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Definition;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.SetSettings;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Revisions;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Schemas;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Creates, redefines and deletes datasets for {@link Admin}, which describes the calls. Each command names the {@link
 * Revisions revision} that it rests on. Where the caller gives none, it is read here, and read again if another change gets
 * in between. That is safe only because the caller is still waiting.
 *
 * @param served completes once a new dataset is served
 */
public record Definitions(
        ControlView control, CommandSender commands, Function<String, CompletableFuture<Dataset>> served) {
    private static final Nothing NOTHING = Nothing.getDefaultInstance();

    public CompletableFuture<Dataset> create(DatasetSpec spec, @Nullable String schema) {
        return synced().thenCompose(state -> createUnlessTaken(spec, schema, state));
    }

    private CompletableFuture<Dataset> createUnlessTaken(
            DatasetSpec spec, @Nullable String schema, ClusterState state) {
        return ifOutdated(
                create(spec, schema, Revisions.absentFrom(state.getNextOffset())),
                now -> now.containsDatasets(spec.getName())
                        ? failedFuture(
                                new TarnException(ErrorCode.CONFLICT, "Dataset " + spec.getName() + " already exists"))
                        : createUnlessTaken(spec, schema, now));
    }

    public CompletableFuture<Dataset> define(DatasetSpec spec, List<String> schemas) {
        CompletableFuture<?> ready = current();
        for (String schema : schemas.subList(0, Math.max(0, schemas.size() - 1))) {
            ready = ready.thenCompose(done -> findOrCreate(spec, schema, found -> requireSamePlaces(found, spec)))
                    .thenCompose(dataset -> addSchema(dataset, schema));
        }
        String newest = schemas.isEmpty() ? null : schemas.get(schemas.size() - 1);
        return ready.thenCompose(done -> untilCurrent(
                control.state(), state -> define(spec, newest, Revisions.of(state, spec.getName()), state)));
    }

    public CompletableFuture<Dataset> define(DatasetSpec spec, @Nullable String schema, String revision) {
        // It may find nothing to do, and then no controller checks what it saw.
        return current().thenCompose(state -> define(spec, schema, revision, state));
    }

    private CompletableFuture<Dataset> define(
            DatasetSpec spec, @Nullable String schema, String revision, ClusterState state) {
        String name = spec.getName();
        Dataset found = state.getDatasetsMap().get(name);
        CompletableFuture<Dataset> changed;
        if (found == null) {
            requireHolds(state, name, revision);
            changed = create(spec, schema, revision);
        } else {
            requireSameKey(found, spec);
            requireSamePlaces(found, spec);
            String text = schema == null ? null : textToAdd(found, schema);
            if (text != null) {
                requireHolds(state, name, revision);
                changed = change(found, adding(found, text));
            } else if (Revisions.holds(state, name, revision)) {
                // It must overtake an earlier change of its caller's that is still on its way.
                changed = change(found, Command.newBuilder().setRenewRevision(NOTHING));
            } else {
                return completedFuture(found);
            }
        }
        // Another caller may have made the same change.
        return ifOutdated(changed, now -> define(spec, schema, revision, now));
    }

    /** Null if that schema is the newest already. */
    private static @Nullable String textToAdd(Dataset dataset, String schema) {
        Schemas known = DatasetCodec.of(dataset).schemas();
        String text = known.asNewest(schema);
        int id = dataset.getSchemasList().indexOf(text) + 1;
        return id > 0 && id == known.currentId() ? null : text;
    }

    public CompletableFuture<Dataset> addSchema(Dataset dataset, String schema) {
        return ifOutdated(change(dataset, adding(dataset, schema)), now -> addSchema(same(dataset, now), schema));
    }

    /** The count stands in for the revision until the cluster is in format 4. */
    private static Command.Builder adding(Dataset dataset, String schema) {
        return Command.newBuilder().setAddSchema(schema).setExtendsSchemas(dataset.getSchemasCount());
    }

    public CompletableFuture<Dataset> restore(Definition saved, Consumer<Dataset> check) {
        DatasetSpec spec = saved.getSpec().toBuilder().clearRewindMs().build();
        CompletableFuture<Dataset> defined = current().thenCompose(state -> findOrCreate(spec, null, check));
        for (int i = 0; i < saved.getSchemasCount(); i++) {
            String schema = saved.getSchemas(i);
            boolean shown = !saved.getUnshownSchemasList().contains(i + 1);
            defined = defined.thenCompose(dataset -> {
                int id = dataset.getSchemasList().indexOf(schema) + 1;
                if (id > 0) {
                    // An earlier backup was made while the schema's push was held.
                    return shown && dataset.getUnshownSchemasList().contains(id)
                            ? addSchema(dataset, schema)
                            : completedFuture(dataset);
                }
                if (States.neverLoaded(dataset)) {
                    Command.Builder add =
                            Command.newBuilder().setAddSchema(schema).setRestoredAsShown(shown);
                    return commands.submit(dataset, add, CommandSender.TIMEOUT_MS);
                }
                return shown ? addSchema(dataset, schema) : completedFuture(dataset);
            });
        }
        return defined;
    }

    private CompletableFuture<Dataset> findOrCreate(
            DatasetSpec spec, @Nullable String schema, Consumer<Dataset> check) {
        return untilCurrent(control.state(), state -> {
            Dataset found = state.getDatasetsMap().get(spec.getName());
            if (found == null) {
                return create(spec, schema, Revisions.of(state, spec.getName()));
            }
            requireSameKey(found, spec);
            check.accept(found);
            return completedFuture(found);
        });
    }

    public CompletableFuture<Void> delete(Dataset dataset, Command conditions) {
        String name = dataset.getSpec().getName();
        return synced().thenCompose(state -> {
            Dataset found = state.getDatasetsOrDefault(name, dataset);
            return deleteAtAnyRevision(found.getId() == dataset.getId() ? found : dataset, conditions);
        });
    }

    private CompletableFuture<Void> deleteAtAnyRevision(Dataset dataset, Command conditions) {
        return ifOutdated(
                deleteAsItIs(dataset, conditions), now -> deleteAtAnyRevision(same(dataset, now), conditions));
    }

    public CompletableFuture<Void> delete(String name, String revision) {
        return current().thenCompose(state -> {
            Dataset found = States.requireDataset(state, name, 0);
            requireHolds(state, name, revision);
            return deleteAsItIs(found, Command.getDefaultInstance());
        });
    }

    public CompletableFuture<Dataset> set(String name, SetSettings settings, String revision) {
        return current().thenCompose(state -> {
            Dataset found = States.requireDataset(state, name, 0);
            requireHolds(state, name, revision);
            return change(found, Command.newBuilder().setSetSettings(settings));
        });
    }

    private CompletableFuture<Void> deleteAsItIs(Dataset dataset, Command conditions) {
        Command.Builder delete =
                conditions.toBuilder().setDatasetId(dataset.getId()).setDeleteDataset(NOTHING);
        return submit(dataset.getSpec().getName(), Revisions.of(dataset), delete)
                .thenAccept(after -> {});
    }

    private CompletableFuture<Dataset> create(DatasetSpec spec, @Nullable String schema, String revision) {
        CreateDataset.Builder create = CreateDataset.newBuilder().setSpec(spec);
        if (schema != null) {
            create.setSchema(schema);
        }
        Command.Builder command =
                Command.newBuilder().setDatasetId(commands.newId()).setCreateDataset(create);
        return submit(spec.getName(), revision, command).thenCompose(after -> served.apply(spec.getName()));
    }

    private CompletableFuture<Dataset> change(Dataset dataset, Command.Builder action) {
        return submit(dataset.getSpec().getName(), Revisions.of(dataset), action.setDatasetId(dataset.getId()))
                .thenApply(state -> same(dataset, state));
    }

    private static Dataset same(Dataset dataset, ClusterState state) {
        return States.requireDataset(state, dataset.getSpec().getName(), dataset.getId());
    }

    /** Fails with an {@link OutdatedRevisionException} only once this client's state shows the later revision. */
    private CompletableFuture<ClusterState> submit(String name, String revision, Command.Builder command) {
        return commands.submit(command.setDataset(name).setIfRevision(revision).build(), CommandSender.TIMEOUT_MS)
                .exceptionallyCompose(failure -> {
                    ErrorCode code = TarnException.from(failure).code();
                    if (code != ErrorCode.CONFLICT && code != ErrorCode.NOT_FOUND) {
                        return failedFuture(failure);
                    }
                    return current().exceptionally(unproven -> control.state()).thenCompose(now -> {
                        requireHolds(now, name, revision);
                        return failedFuture(failure);
                    });
                });
    }

    private <T> CompletableFuture<T> untilCurrent(
            ClusterState state, Function<ClusterState, CompletableFuture<T>> change) {
        return ifOutdated(completedFuture(state).thenCompose(change), now -> untilCurrent(now, change));
    }

    private <T> CompletableFuture<T> ifOutdated(
            CompletableFuture<T> change, Function<ClusterState, CompletableFuture<T>> again) {
        return change.exceptionallyCompose(failure -> TarnException.from(failure) instanceof OutdatedRevisionException
                ? again.apply(control.state())
                : failedFuture(failure));
    }

    private CompletableFuture<ClusterState> synced() {
        return control.sync(TarnClient.CONNECT_TIMEOUT_MS);
    }

    private CompletableFuture<ClusterState> current() {
        return control.current(TarnClient.CONNECT_TIMEOUT_MS);
    }

    private static void requireHolds(ClusterState state, String name, String revision) {
        if (!Revisions.holds(state, name, revision)) {
            throw new OutdatedRevisionException(name);
        }
    }

    private static void requireSameKey(Dataset found, DatasetSpec spec) {
        if (!found.getSpec().getKeyColumnsList().equals(spec.getKeyColumnsList())
                || !found.getSpec().getOrderBy().equals(spec.getOrderBy())) {
            throw new TarnException(
                    ErrorCode.CONFLICT, "A dataset named " + spec.getName() + " exists, with another key or order");
        }
    }

    /** What the spec leaves at 0 is the dataset's to choose. */
    private static void requireSamePlaces(Dataset found, DatasetSpec spec) {
        DatasetSpec has = found.getSpec();
        if (spec.getPartitions() != 0
                && spec.getPartitions() != has.getPartitions()
                && spec.getPartitions() != Partitions.read(found)) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "Dataset " + spec.getName() + " has " + Partitions.read(found) + " partitions, not "
                            + spec.getPartitions()
                            + ", and a definition can't change that. Leave the count out, or use `tarn dataset grow`");
        }
        if (spec.getPlacingColumns() != 0 && spec.getPlacingColumns() != has.getPlacingColumns()) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "Dataset " + spec.getName()
                            + " is placed by other columns, and a definition can't change that. Leave them out");
        }
    }
}
