package dev.tarn.protocol.rules;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ClusterStateOrBuilder;
import dev.tarn.proto.Command;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.LogFault;
import dev.tarn.proto.Place;
import dev.tarn.proto.Placement;
import dev.tarn.proto.Quota;
import dev.tarn.proto.RegionPlacement;
import dev.tarn.proto.Version;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** The fold's rules for a dataset's life, schemas and placement. */
public final class DatasetRules {
    /** Safe in a URL and a file name, and before the colon of a Redis key. */
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,127}");

    /** In format 1. From format 2 on all are kept, since a server deletes a dataset's files only on finding its id. */
    private static final int RETIRED_IDS_KEPT = 1024;

    private DatasetRules() {}

    static void create(ClusterState.Builder state, long offset, Command command) {
        String name = command.getDataset();
        long id = command.getDatasetId();
        CreateDataset create = command.getCreateDataset();
        if (state.containsDatasets(name)) {
            if (state.getDatasetsOrThrow(name).getId() == id) {
                return;
            }
            throw Rejections.conflict("Dataset " + name + " already exists");
        }
        if (!Groups.members(state, name).isEmpty()) {
            throw Rejections.conflict("A group is named " + name + " already");
        }
        DatasetSpec spec = create.getSpec().toBuilder().setName(name).build();
        checkSpec(spec);
        if (!spec.getOrderBy().isEmpty()) {
            States.requireUpgraded(state, "A dataset with an order column");
            if (spec.getKeyColumnsCount() == 0 || spec.getKeyColumnsList().contains(spec.getOrderBy())) {
                throw Rejections.invalid("Writes can be ordered only by a record's column that is not part of its key");
            }
        }
        checkKept(state, spec);
        checkHome(state, spec.getHomeRegion());
        checkNewId(state, id);
        if (spec.getPlacingColumns() != 0) {
            States.requireUpgraded(state, "Placement by a part of the key");
            if (spec.getPlacingColumns() < 0 || spec.getPlacingColumns() >= spec.getKeyColumnsCount()) {
                throw Rejections.invalid("Rows can be placed only by some of the key's leading columns");
            }
        }
        List<Long> zeros = Collections.nCopies(spec.getPartitions(), 0L);
        Dataset.Builder dataset = Dataset.newBuilder()
                .setId(id)
                .setSpec(spec)
                .addAllTrim(zeros)
                .addVersions(Version.newBuilder()
                        .addAllCut(zeros)
                        .addAllMinPosition(zeros)
                        .setActivatedOffset(offset));
        if (create.hasSchema()) {
            addSchema(dataset, create.getSchema(), 0);
        }
        TopicRules.identify(state, dataset, id, command.getTopicId());
        state.putDatasets(name, dataset.build());
    }

    static void checkName(String name, String what) {
        if (!NAME.matcher(name).matches()) {
            throw Rejections.invalid("'" + name + "' can't name a " + what + ". A name has up to 128 ASCII letters,"
                    + " digits, '_', '.' and '-', and starts with a letter or a digit");
        }
    }

    static void checkSpec(DatasetSpec spec) {
        checkName(spec.getName(), "dataset");
        if (spec.getPartitions() < 1) {
            throw Rejections.invalid("A dataset needs at least one partition");
        }
        GrowthRules.check(spec, spec.getDoublings());
        if (spec.getReplicas() != 0) {
            checkReplicas(spec.getReplicas());
        }
        List<String> columns = spec.getKeyColumnsList();
        if (columns.stream().anyMatch(String::isBlank) || new HashSet<>(columns).size() < columns.size()) {
            throw Rejections.invalid("Key columns need distinct names, but they are " + columns);
        }
        if (spec.getRewindMs() < 0 || spec.getTtlMs() < 0 || spec.getCheckpointMs() < 0) {
            throw Rejections.invalid("The rewind, the time to live and the checkpoint age can't be negative");
        }
    }

    static void checkKept(ClusterState.Builder state, DatasetSpec spec) {
        if (spec.getKeep() != 0 || spec.getRetireMs() != 0) {
            States.requireUpgraded(state, "Choosing which versions are kept");
        }
        if (spec.getPurgeMs() != 0) {
            States.requireFormat(state, 4, "Choosing how soon erasures are purged");
        }
        if (spec.getPurgeMs() < 0) {
            throw Rejections.invalid("The time within which erasures are purged can't be negative");
        }
        if (spec.getKeep() < 0 || spec.getKeep() > Limits.KEPT_VERSIONS || spec.getRetireMs() < 0) {
            throw Rejections.invalid(
                    "A dataset keeps 1 to " + Limits.KEPT_VERSIONS + " versions, for a time that isn't negative");
        }
    }

    static void checkHome(ClusterState.Builder state, String region) {
        if (!region.isEmpty()) {
            States.requireFormat(state, 4, "A home region");
            List<String> regions = state.getMembers().getLogRegionsList();
            if (!regions.contains(region)) {
                throw Rejections.invalid(
                        "A home region must hold a copy of the log, as " + regions + " do, and " + region + " doesn't");
            }
        }
    }

    static void delete(ClusterState.Builder state, long offset, Command command) {
        if (!state.getRetiredIdsList().contains(command.getDatasetId())) {
            retire(
                    state,
                    States.requireDataset(state, command.getDataset(), command.getDatasetId())
                            .getId());
            Groups.requireAlone(state.getDatasetsOrThrow(command.getDataset()), "Run `tarn group delete GROUP` first");
            Dataset deleted = state.getDatasetsOrThrow(command.getDataset());
            if (command.getIfUnused()) {
                DatasetUses.requireNone(deleted);
            }
            if (deleted.hasLedger()) {
                state.putLeftLedgers(deleted.getId(), deleted.getSpec());
            }
            SentFeeds.keep(state, deleted);
            state.removeDatasets(command.getDataset());
            Revisions.noteDeletion(state, command.getDataset(), offset);
        }
    }

    static void addSchema(Dataset.Builder dataset, String schema, int schemasChecked) {
        String name = dataset.getSpec().getName();
        if (dataset.getSpec().getKeyColumnsCount() == 0) {
            throw Rejections.invalid("Dataset " + name + " holds opaque bytes, and takes no schema");
        }
        if (dataset.getSchemasList().contains(schema)) {
            return;
        }
        if (schemasChecked != dataset.getSchemasCount()) {
            throw new TarnException(
                    ErrorCode.UNAVAILABLE, "Dataset " + name + " got another schema just now; try again");
        }
        dataset.addSchemas(schema);
    }

    static void setQuota(Dataset.Builder dataset, Quota quota) {
        if (quota.getKeysPerSecond() < 0
                || quota.getBytesPerSecond() < 0
                || quota.getWriteBytesPerSecond() < 0
                || quota.getLogBytes() < 0) {
            throw Rejections.invalid("A quota can't be negative");
        }
        dataset.setQuota(quota);
    }

    static void setReplicas(Dataset.Builder dataset, int replicas) {
        checkReplicas(replicas);
        dataset.getSpecBuilder().setReplicas(replicas);
    }

    static void scatter(Dataset.Builder dataset) {
        dataset.clearScatteringIn()
                .addAllScatteringIn(new TreeSet<>(dataset.getPlacementsMap().keySet()));
    }

    static void acceptLoss(ClusterState.Builder state, Dataset.Builder dataset) {
        States.requireUpgraded(state, "Accepting a loss");
        if (dataset.getLogFault().getKind() == LogFault.Kind.STREAM_LOST) {
            throw Rejections.conflict("The stream's topic is gone, so no replica could be rebuilt from it. Export "
                    + dataset.getSpec().getName() + ", and make it anew");
        }
        // No cut from before a loss can be pushed.
        dataset.setLossesAccepted(dataset.getLossesAccepted() + 1).clearPins();
    }

    private static void checkReplicas(int replicas) {
        if (replicas < States.FEWEST_REPLICAS || replicas > Limits.REPLICAS) {
            throw Rejections.invalid("A dataset has " + States.FEWEST_REPLICAS + " to " + Limits.REPLICAS
                    + " replicas in each region, not " + replicas);
        }
    }

    static void place(ClusterState.Builder state, String region, Place place) {
        Dataset dataset = States.requireDataset(state, place.getDataset(), place.getDatasetId());
        int partitions = Partitions.placed(dataset);
        if (place.getPartitionsMap().keySet().stream()
                .anyMatch(partition -> partition < 0 || partition >= partitions)) {
            throw Rejections.invalid("Dataset " + place.getDataset() + " has only " + partitions + " partitions");
        }
        List<Placement> before = dataset.getPlacementsOrDefault(region, RegionPlacement.getDefaultInstance())
                .getPartitionsList();
        int kept = Math.min(before.size(), partitions);
        RegionPlacement.Builder placed = RegionPlacement.newBuilder()
                .addAllPartitions(before.subList(0, kept))
                .addAllPartitions(Collections.nCopies(partitions - kept, Placement.getDefaultInstance()));
        place.getPartitionsMap().forEach(placed::setPartitions);
        Dataset.Builder after = dataset.toBuilder().putPlacements(region, placed.build());
        if (place.getScattered()) {
            after.clearScatteringIn()
                    .addAllScatteringIn(dataset.getScatteringInList().stream()
                            .filter(other -> !other.equals(region))
                            .toList());
        }
        state.putDatasets(place.getDataset(), after.build());
    }

    /** Settles the race between a record that names a new topic, and a controller that takes it for abandoned. */
    static void retireUnused(ClusterState.Builder state, long id) {
        if (inUse(state, id)) {
            throw Rejections.conflict("The id is in use");
        }
        retire(state, id);
    }

    public static void checkNewId(ClusterStateOrBuilder state, long id) {
        if (id == 0) {
            throw Rejections.invalid("A new dataset or push needs a random id other than 0");
        }
        if (state.getRetiredIdsList().contains(id) || inUse(state, id)) {
            throw Rejections.conflict("The id of the new dataset or push has been used before; start again");
        }
    }

    private static boolean inUse(ClusterStateOrBuilder state, long id) {
        return state.getDatasetsMap().values().stream()
                .anyMatch(dataset -> dataset.getId() == id
                        || States.push(dataset, id).isPresent()
                        || dataset.getForgottenPushesList().contains(id));
    }

    private static void retire(ClusterState.Builder state, long id) {
        if (state.getRetiredIdsList().contains(id)) {
            return;
        }
        state.addRetiredIds(id);
        int count = state.getRetiredIdsCount();
        if (count > RETIRED_IDS_KEPT && !States.upgraded(state)) {
            List<Long> latest = List.copyOf(state.getRetiredIdsList().subList(count - RETIRED_IDS_KEPT, count));
            state.clearRetiredIds().addAllRetiredIds(latest);
        }
    }
}
