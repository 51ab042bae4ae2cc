package dev.tarn.protocol.control;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ClusterStateOrBuilder;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Definition;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Placement;
import dev.tarn.proto.Push;
import dev.tarn.proto.Region;
import dev.tarn.proto.RegionPlacement;
import dev.tarn.proto.RegionProgress;
import dev.tarn.proto.SavedWrites;
import dev.tarn.proto.Server;
import dev.tarn.proto.Version;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.rules.DatasetRules;
import dev.tarn.protocol.rules.KeyCounts;
import dev.tarn.protocol.rules.Patches;
import dev.tarn.protocol.rules.PushRules;
import dev.tarn.protocol.rules.PushSchemas;
import dev.tarn.protocol.rules.Rejections;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Questions about a control state. */
public final class States {
    /** How often a region's active controller appends a heartbeat. */
    public static final long HEARTBEAT_MS = 500;

    /** How often a pusher touches its push until it is sealed. */
    public static final long TOUCH_PUSH_MS = 5_000;

    /** How often a server reports to its region's active controller, besides reporting each change at once. */
    public static final long REPORT_MS = 500;
    /** A server that has started gets its full share of reads after so long. The share doubles in each second. */
    public static final long EASING_IN_MS = 7_000;
    /** How long a rebuild's turn at the log outlasts the report that got it. */
    public static final long LOG_TURN_MS = 5_000;

    /** No write follows an accepted loss within this time, unless the loss was reported. So a state of that age shows it. */
    public static final long LOSS_NEWS_MS = 2_500;

    /** Of a partition in each region, unless its dataset asks for more. */
    public static final int FEWEST_REPLICAS = 3;

    /** A region is gone once each other region has sent this many heartbeats without one of its own. */
    private static final int MISSED_HEARTBEATS = 10;

    private States() {}

    /**
     * Whether the cluster has gone on to format 2. Until then nodes that know only format 1 fold the same records, so
     * every rule must give what theirs give, and nothing may be written that they would misread.
     */
    public static boolean upgraded(ClusterStateOrBuilder state) {
        return state.getLogId() != 0;
    }

    /** Throws CONFLICT, with {@code what} as the message's subject, unless the cluster is {@link #upgraded}. */
    public static void requireUpgraded(ClusterStateOrBuilder state, String what) {
        requireFormat(state, 2, what);
    }

    /** The control format that the cluster has gone on to. */
    public static int format(ClusterStateOrBuilder state) {
        return upgraded(state) ? Math.max(2, state.getRaisedFormat()) : 1;
    }

    /** The gate for a rule that nodes which know only an earlier format would fold otherwise. */
    public static boolean inFormat(ClusterStateOrBuilder state, int format) {
        return format(state) >= format;
    }

    /** As {@link #requireUpgraded}, for any format. */
    public static void requireFormat(ClusterStateOrBuilder state, int format, String what) {
        if (!inFormat(state, format)) {
            throw Rejections.conflict(what + " needs every controller and server to run this release");
        }
    }

    /** Refuses an id that no new dataset or push could take. */
    public static void checkNewId(ClusterStateOrBuilder state, long id) {
        DatasetRules.checkNewId(state, id);
    }

    /** Whether the server was removed for good, and has not been restored. */
    public static boolean removed(ClusterStateOrBuilder state, String server) {
        return state.getRemovedServersList().contains(server);
    }

    /** Why a server of this name may not join the region. */
    public static Optional<String> refusal(ClusterStateOrBuilder state, String region, String server) {
        if (removed(state, server)) {
            return Optional.of("Server " + server + " was removed from the cluster. To let it join again: tarn server"
                    + " restore " + server);
        }
        return Optional.ofNullable(Servers.of(state).get(server))
                .filter(known -> !known.getRegion().equals(region))
                .map(known -> "The name " + server + " belongs to a server of region " + known.getRegion());
    }

    /** Whether the region's heartbeats reach the control log. */
    public static boolean alive(ClusterStateOrBuilder state, String region) {
        Region known = state.getRegionsOrDefault(region, Region.getDefaultInstance());
        long allowed = (long) MISSED_HEARTBEATS * Math.max(1, state.getRegionsCount() - 1);
        return known.getTerm() > 0 && state.getHeartbeats() - known.getLastHeartbeat() <= allowed;
    }

    /** Whether the region is alive, is not drained, and has most of its servers. */
    public static boolean healthy(ClusterStateOrBuilder state, String region) {
        Region known = state.getRegionsOrDefault(region, Region.getDefaultInstance());
        return alive(state, region)
                && !known.getDrained()
                && !known.getProgress().getImpaired();
    }

    /** Sorted by name. */
    public static List<String> healthyRegions(ClusterStateOrBuilder state) {
        return state.getRegionsMap().keySet().stream()
                .filter(region -> healthy(state, region))
                .sorted()
                .toList();
    }

    /** Whether a push is ready as it is now sealed, and that seal is valid over the served version. */
    public static boolean readyToActivate(ClusterStateOrBuilder state, Push push) {
        return !push.getStaleDeletes() && readyToActivate(state, sealId(push));
    }

    /** Names a push together with its manifest. It is the push's id unless that was sealed anew. */
    public static long sealId(Push push) {
        return push.getSealId() != 0 ? push.getSealId() : push.getId();
    }

    /** What a push is reported as once it is ready. */
    public static List<Long> readyIds(Push push) {
        return push.getSealId() != 0 ? List.of(push.getId(), push.getSealId()) : List.of(push.getId());
    }

    /** Whether a push is ready in all healthy regions, and in at least two if the cluster has two. */
    public static boolean readyToActivate(ClusterStateOrBuilder state, long pushId) {
        List<String> ready = state.getRegionsMap().keySet().stream()
                .filter(region -> alive(state, region))
                .filter(region -> state.getRegionsOrThrow(region)
                        .getProgress()
                        .getReadyPushesList()
                        .contains(pushId))
                .toList();
        return ready.size() >= Math.min(2, state.getRegionsCount()) && ready.containsAll(healthyRegions(state));
    }

    /**
     * Whether the live servers of every healthy region have folded the control log up to {@code nextOffset}, and
     * serve all of the dataset. Pass a command's offset, or a version's {@code activated_offset + 1}.
     */
    public static boolean served(ClusterState state, long datasetId, long nextOffset) {
        return applied(state, nextOffset)
                && inAllHealthy(
                        state, progress -> !progress.getBehindDatasetsList().contains(datasetId));
    }

    /** Whether the live servers of the healthy regions have acted on the control records below this offset. */
    public static boolean applied(ClusterState state, long nextOffset) {
        return inAllHealthy(state, progress -> progress.getAppliedOffset() >= nextOffset);
    }

    private static boolean inAllHealthy(ClusterState state, Predicate<RegionProgress> holds) {
        List<String> regions = healthyRegions(state);
        return !regions.isEmpty()
                && regions.stream()
                        .map(region -> state.getRegionsOrThrow(region).getProgress())
                        .allMatch(holds);
    }

    /** A region's servers, sorted by name. */
    public static List<Server> servers(ClusterState state, String region) {
        return Servers.of(state).values().stream()
                .filter(server -> server.getRegion().equals(region))
                .sorted(Comparator.comparing(Server::getName))
                .toList();
    }

    public static Optional<Dataset> dataset(ClusterStateOrBuilder state, String name) {
        return Optional.ofNullable(state.getDatasetsOrDefault(name, null));
    }

    public static Optional<Dataset> dataset(ClusterStateOrBuilder state, long id) {
        return state.getDatasetsMap().values().stream()
                .filter(dataset -> dataset.getId() == id)
                .findFirst();
    }

    /** The dataset of that name, or NOT_FOUND. An id other than 0 must match as well. */
    public static Dataset requireDataset(ClusterStateOrBuilder state, String name, long id) {
        Dataset dataset =
                dataset(state, name).orElseThrow(() -> Rejections.notFound("There is no dataset named " + name));
        if (id != 0 && id != dataset.getId()) {
            throw Rejections.notFound("Dataset " + name + " was deleted, and a new one has its name");
        }
        return dataset;
    }

    /** Refuses a first push that is far smaller than the stream that it replaces. Only servers can count that. */
    public static void checkStreamedKeys(Dataset dataset, Manifest manifest, long streamedKeys) {
        PushRules.checkStreamedKeys(dataset, keys(manifest), streamedKeys);
    }

    /** Refuses a manifest as the controller would refuse its seal. */
    public static void checkKeyCount(Dataset dataset, Push push, Manifest manifest, Confirmed confirmed) {
        KeyCounts.check(dataset, push, keys(manifest), confirmed);
    }

    /** Refuses a push without a label over a version with one, since every labelled write would stop counting. */
    public static void requireLabelKept(DatasetOrBuilder dataset, Push push, Confirmed confirmed) {
        String served = currentVersion(dataset).getLabel();
        if (push.getLabel().isEmpty() && !served.isEmpty() && !confirmed.has(Check.NO_LABEL)) {
            throw Rejections.conflict("Dataset " + dataset.getSpec().getName() + " serves the label '" + served
                    + "', and the push has none, so no write with a label would count. Give --label, or if that is intended, "
                    + Check.NO_LABEL.flagOrSparkOption(currentVersion(dataset).getNumber()));
        }
    }

    public static Version currentVersion(DatasetOrBuilder dataset) {
        return dataset.getVersions(dataset.getVersionsCount() - 1);
    }

    /** The canary if there is one, and otherwise the current version. */
    public static Version newestVersion(DatasetOrBuilder dataset) {
        return dataset.hasCanary() ? dataset.getCanary() : currentVersion(dataset);
    }

    /** The dataset as a region's reads see it: where a canary is on trial, that is the current version, and its columns show. */
    public static Dataset asServedIn(Dataset dataset, String region) {
        return dataset.hasCanary()
                        && dataset.getCanary().getCanaryRegion().equals(region)
                        && !currentVersion(dataset).equals(dataset.getCanary())
                ? PushSchemas.preview(
                                dataset, pushOnTrial(dataset).map(Push::getId).orElse(0L))
                        .toBuilder()
                        .addVersions(dataset.getCanary())
                        .build()
                : dataset;
    }

    /** All that a replica answers for: the kept versions, a canary, and each held push under its {@link #previewNumber}. */
    public static List<Version> readableVersions(Dataset dataset) {
        List<Version> versions = new ArrayList<>(dataset.getVersionsList());
        if (dataset.hasCanary()) {
            versions.add(dataset.getCanary());
        }
        dataset.getPushesList().stream()
                .filter(push -> PushState.of(push).awaitsUser())
                .forEach(push -> versions.add(Patches.prospect(dataset, push).toBuilder()
                        .setNumber(previewNumber(dataset, push.getId()))
                        .build()));
        return versions;
    }

    /** Negative, and so no version's. A patch's changes with the base beneath it, as clients remember each number's dictionary. */
    public static long previewNumber(DatasetOrBuilder dataset, long pushId) {
        boolean patch = push(dataset, pushId).filter(Push::getPatch).isPresent();
        return (patch ? pushId ^ Long.rotateLeft(currentVersion(dataset).getPushId(), 32) : pushId) | Long.MIN_VALUE;
    }

    /** The push whose version is the dataset's canary. */
    public static Optional<Push> pushOnTrial(DatasetOrBuilder dataset) {
        return dataset.getPushesList().stream()
                .filter(push -> dataset.hasCanary()
                        && running(push)
                        && push.getVersion() == dataset.getCanary().getNumber())
                .findFirst();
    }

    /** Before format 4 nothing recorded that, so any stream may have had one. */
    public static boolean mayTakeEventTimes(ClusterStateOrBuilder state, Dataset dataset) {
        return dataset.getTakesEventTimes() || (dataset.getStreamed() && !inFormat(state, 4));
    }

    /** Whether a version is only what was streamed. */
    public static boolean neverPushed(DatasetOrBuilder dataset, Version version) {
        return pushBeneath(dataset, version.getPushId())
                .map(push -> push.getRestored() && keys(push.getManifest()) == 0)
                .orElse(true);
    }

    /** The kept versions, each after its former layers if it has those. */
    public static List<Version> withFormer(DatasetOrBuilder dataset) {
        return dataset.getVersionsList().stream()
                .flatMap(version -> version.hasFormer() ? Stream.of(version.getFormer(), version) : Stream.of(version))
                .toList();
    }

    /** The kept version of that number. */
    public static Optional<Version> version(DatasetOrBuilder dataset, long number) {
        return dataset.getVersionsList().stream()
                .filter(version -> version.getNumber() == number)
                .findFirst();
    }

    public static Optional<Push> push(DatasetOrBuilder dataset, long id) {
        return dataset.getPushesList().stream()
                .filter(push -> push.getId() == id)
                .findFirst();
    }

    /** Whether the push may yet become a version. */
    public static boolean running(Push push) {
        return push.getStage() == Push.Stage.WRITING || push.getStage() == Push.Stage.SEALED;
    }

    /** The stream has reached this in the partition, by the cuts of versions and running pushes. */
    public static long reached(DatasetOrBuilder dataset, int partition) {
        long position = newestVersion(dataset).getMinPosition(partition);
        for (Push push : dataset.getPushesList()) {
            if (running(push)) {
                position = Math.max(position, minPosition(push).get(partition));
            }
        }
        return position;
    }

    /** Whether a live region has a replica of the dataset that has halted over records that the log has lost. */
    public static boolean lossReported(ClusterStateOrBuilder state, long datasetId) {
        return state.getRegionsMap().entrySet().stream()
                .anyMatch(region -> alive(state, region.getKey())
                        && region.getValue().getProgress().getLostDatasetsList().contains(datasetId));
    }

    /** Per partition: the stream position that a replica needs to serve the push. */
    public static List<Long> minPosition(Push push) {
        return push.getMinPositionCount() > 0 ? push.getMinPositionList() : push.getCutList();
    }

    /**
     * The pushes that run, those of kept versions, those beneath any of these that is a checkpoint, and the rewrites that store
     * any of them. Oldest first.
     */
    public static List<Push> neededPushes(DatasetOrBuilder dataset) {
        Set<Long> ids = new HashSet<>();
        for (Version version : withFormer(dataset)) {
            ids.add(version.getPushId());
            ids.addAll(version.getPatchesList());
        }
        dataset.getPushesList().stream()
                .filter(push -> running(push) || ids.contains(push.getId()))
                .toList()
                .forEach(push -> ids.addAll(List.of(push.getId(), push.getOver(), push.getRestoredDeltas())));
        dataset.getPushesList().stream()
                .filter(push -> push.getStoredAs() != 0 && ids.contains(push.getId()))
                .forEach(push -> ids.add(push.getStoredAs()));
        return dataset.getPushesList().stream()
                .filter(push -> ids.contains(push.getId()))
                .toList();
    }

    /** Those of the needed pushes that have a topic and files, which a rewritten one hasn't. */
    public static List<Push> storedPushes(DatasetOrBuilder dataset) {
        return neededPushes(dataset).stream()
                .filter(push -> push.getStoredAs() == 0)
                .toList();
    }

    /** Whether its stream may change an answer. Only writes make a dataset count as streamed. */
    public static boolean usesStream(DatasetOrBuilder dataset) {
        return dataset.getStreamed() || dataset.hasLedger();
    }

    /** Of a sealed push. A checkpoint's include those beneath it. */
    public static long keys(DatasetOrBuilder dataset, Push push) {
        return keys(push.hasOver() ? manifestBeneath(dataset, push) : push.getManifest()) + push.getAddedKeys();
    }

    /** Of a sealed push. A checkpoint's include those beneath it. */
    public static long bytes(DatasetOrBuilder dataset, Push push) {
        return bytes(push.getManifest()) + bytes(manifestBeneath(dataset, push));
    }

    private static Manifest manifestBeneath(DatasetOrBuilder dataset, Push push) {
        return push(dataset, push.getOver()).map(Push::getManifest).orElse(Manifest.getDefaultInstance());
    }

    public static long keys(Manifest manifest) {
        return manifest.getPartitionsList().stream()
                .mapToLong(partition -> partition.getKeys() - partition.getDeletes())
                .sum();
    }

    public static long bytes(Manifest manifest) {
        return manifest.getPartitionsList().stream()
                .mapToLong(PartitionManifest::getBytes)
                .sum();
    }

    /** How many replicas each partition should have in a region that has enough servers. */
    public static int replicas(DatasetSpec spec) {
        return Math.max(FEWEST_REPLICAS, spec.getReplicas());
    }

    /** Empty until the region's controller has placed the dataset. */
    public static Placement placement(Dataset dataset, String region, int partition) {
        RegionPlacement placed = dataset.getPlacementsOrDefault(region, RegionPlacement.getDefaultInstance());
        return partition < placed.getPartitionsCount()
                ? placed.getPartitions(partition)
                : Placement.getDefaultInstance();
    }

    /** Whether its records bear an {@code ExpiryLimit}. With a topic id, the cluster has no server that would ignore one. */
    public static boolean limitsExpiry(Dataset dataset) {
        return dataset.getSpec().getTtlMs() > 0 && dataset.getTopicId() != 0;
    }

    /** Whether the served push has the streamed writes of the dataset that it was exported from. */
    public static boolean holdsStreamedWrites(DatasetOrBuilder dataset) {
        return pushBeneath(dataset, currentVersion(dataset).getPushId())
                .filter(Push::getHoldsStreamedWrites)
                .isPresent();
    }

    /** False for a version that is only the stream, or a checkpoint of that. */
    public static boolean hasPushedRows(DatasetOrBuilder dataset, Version version) {
        return version.getPatchesCount() > 0
                || push(dataset, version.getPushId())
                        .filter(push -> !push.hasOver() || push.getOver() != 0)
                        .isPresent();
    }

    /** Whether it has no data, and none on its way. */
    public static boolean neverLoaded(DatasetOrBuilder dataset) {
        return !dataset.getStreamed() && neededPushes(dataset).isEmpty();
    }

    /** Release 0.3.0 restores what a backup has beyond rows through the stream. */
    public static void requireNotStreamed(DatasetOrBuilder dataset) {
        if (dataset.getStreamed()) {
            throw Rejections.conflict("The backup has streamed writes, and "
                    + dataset.getSpec().getName() + " has taken others. Restore it into a new dataset, and start"
                    + " the writers afterward");
        }
    }

    /** What it takes to create the dataset again. */
    public static Definition definition(Dataset dataset) {
        return Definition.newBuilder()
                .setSpec(dataset.getSpec())
                .addAllSchemas(dataset.getSchemasList())
                .addAllUnshownSchemas(dataset.getUnshownSchemasList())
                .setQuota(dataset.getQuota())
                .build();
    }

    /** What the current version is sure to have of an earlier dataset; empty if nothing. */
    public static SavedWrites restoredWrites(Dataset dataset) {
        return pushBeneath(dataset, currentVersion(dataset).getPushId())
                .orElse(Push.getDefaultInstance())
                .getRestoredWrites();
    }

    /** The push itself, or the one that a checkpoint lies over. */
    public static Optional<Push> pushBeneath(DatasetOrBuilder dataset, long pushId) {
        return push(dataset, pushId)
                .flatMap(push -> push.hasOver() ? push(dataset, push.getOver()) : Optional.of(push));
    }

    /** Throws CONFLICT unless this version is current. */
    public static void requireVersion(DatasetOrBuilder dataset, long number) {
        long current = currentVersion(dataset).getNumber();
        if (current != number) {
            throw Rejections.conflict(
                    "Dataset " + dataset.getSpec().getName() + " is at version " + current + ", not " + number);
        }
    }
}
