package dev.tarn.server;

import com.google.common.primitives.Longs;
import dev.tarn.log.StreamMarks;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Call;
import dev.tarn.proto.CheckpointPart;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Reply;
import dev.tarn.proto.SealPush;
import dev.tarn.proto.Version;
import dev.tarn.proto.WriteCheckpoint;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Origins;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Checkpoints;
import dev.tarn.protocol.rules.DatasetSettings;
import dev.tarn.protocol.rules.ErasureRules;
import dev.tarn.protocol.rules.KeptVersions;
import dev.tarn.protocol.rules.Patches;
import dev.tarn.protocol.rules.Pins;
import dev.tarn.records.ColumnPaths;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Schemas;
import dev.tarn.server.replica.Catalog;
import dev.tarn.server.replica.DatasetView;
import dev.tarn.server.replica.Replica;
import dev.tarn.server.work.Activity;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the log of a dataset that streams but gets no push be trimmed, by pushing what its stream has come to, and merges the patches that such a checkpoint covers. Each is a
 * push like any other, so a second pusher is refused and a dead one is aborted.
 */
final class Checkpointer {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);
    private static final long LONGEST_RETRY_MS = Duration.ofMinutes(10).toMillis();
    private static final long PART_TIMEOUT_MS = Duration.ofHours(1).toMillis();
    private static final long REVIEW_MS = 1_000;
    private static final int PARTITIONS_AT_ONCE = 16;

    /** More patches than this don't wait for the checkpoint age, since each costs reads a filter check. */
    private static final int FEW_PATCHES = 32;

    /** Such an early checkpoint must cover so many, and still leave room for a nightly push. */
    private static final int FEWEST_MERGED_EARLY = 8;

    private static final long EARLY_TRAIL_MS = Duration.ofDays(1).toMillis();

    private final Errands errands;
    private final Activity activity;
    private final Catalog catalog;
    private final Set<Long> busy = new HashSet<>();

    Checkpointer(Errands errands, Activity activity, Catalog catalog) {
        this.errands = errands;
        this.activity = activity;
        this.catalog = catalog;
    }

    void start() {
        activity.repeat(
                REVIEW_MS,
                () -> errands.state().getDatasetsMap().values().stream()
                        .filter(dataset -> !busy.contains(dataset.getId())
                                && (due(errands.state(), dataset).isPresent() || isMergeDue(dataset))
                                && errands.inCharge(dataset))
                        .sorted(Comparator.comparingLong(Dataset::getId))
                        .forEach(this::begin));
    }

    /** The version to make a checkpoint of. */
    static Optional<Version> due(ClusterState state, Dataset dataset) {
        if (dataset.hasCanary() || !Checkpoints.mayBegin(dataset)) {
            return Optional.empty();
        }
        return dueByAge(state, dataset)
                .or(() -> Optional.of(States.currentVersion(dataset))
                        .filter(current -> current.getPatchesCount() > FEW_PATCHES));
    }

    private static boolean isMergeDue(Dataset dataset) {
        return Checkpoints.mergeable(dataset, States.currentVersion(dataset)).size() > 1
                && !dataset.hasCanary()
                && Checkpoints.mayBegin(dataset)
                && Origins.mayMerge(dataset);
    }

    private static Optional<Version> dueByAge(ClusterState state, Dataset dataset) {
        Version current = States.currentVersion(dataset);
        // A restore leaves keys in a stream that has no writes, and a purge waits for their trim.
        if (!dataset.getStreamed() && !(dataset.hasLedger() && ErasureRules.streamMayHaveKeys(dataset))) {
            return Optional.empty();
        }
        if (ageMs(state, current) >= DatasetSettings.checkpointMs(dataset)) {
            return Optional.of(current);
        }
        // Checkpoints and repeats evict nothing, so the way back would hold on to the stream for good.
        // Many kept pushes would hold on to it for longer than a purge may take.
        return dataset.getVersionsList().stream()
                .filter(_ -> KeptVersions.addsNoRows(dataset, current) || dataset.hasLedger())
                .filter(earlier -> !KeptVersions.alike(dataset, earlier, current))
                .filter(earlier -> current.getAsOfMs() - earlier.getAsOfMs() >= DatasetSettings.checkpointMs(dataset))
                .min(Comparator.comparingLong(Version::getAsOfMs));
    }

    /** A version's age is counted in heartbeats. One from format 1 has no count, and the records since bound it. */
    private static long ageMs(ClusterState state, Version current) {
        long heartbeats = current.hasBaseHeartbeats()
                ? state.getHeartbeats() - current.getBaseHeartbeats()
                : Math.min(
                        state.getHeartbeats() - current.getActivatedHeartbeats(),
                        state.getNextOffset() - current.getActivatedOffset());
        return heartbeats * States.HEARTBEAT_MS / Math.max(1, state.getRegionsCount());
    }

    private static long retryMs(Dataset dataset) {
        return Math.min(DatasetSettings.checkpointMs(dataset), LONGEST_RETRY_MS);
    }

    private void begin(Dataset dataset) {
        DatasetView view = catalog.dataset(dataset.getId());
        Replica replica = view == null ? null : view.replica(0);
        if (replica == null || !replica.serving()) {
            return;
        }
        busy.add(dataset.getId());
        if (isMergeDue(dataset)) {
            new Job(dataset, Checkpoints.mergeable(dataset, States.currentVersion(dataset)))
                    .run(BeginPush.newBuilder());
            return;
        }
        // An idle partition has no recent record to tell the log's time.
        activity.when(
                StreamMarks.append(errands.resources().log(), dataset, 1).getFirst(),
                mark -> begin(dataset, mark.appendTimeMs()),
                failure -> busy.remove(dataset.getId()));
    }

    private void begin(Dataset dataset, long logMs) {
        // Leaves room for a later push of older data, and spares the checkpoint the puts that have yet to expire.
        DatasetSpec spec = dataset.getSpec();
        boolean early = dueByAge(errands.state(), dataset).isEmpty();
        long trailingMs = Math.max(
                        0,
                        logMs
                                - Math.min(
                                        DatasetSettings.checkpointMs(dataset) / 2,
                                        early ? EARLY_TRAIL_MS : Long.MAX_VALUE))
                - spec.getTtlMs();
        long latestMs =
                Longs.min(trailingMs, Pins.latestCheckpointMs(errands.state(), dataset), Checkpoints.latestMs(dataset));
        Version current = States.currentVersion(dataset);
        Version source = due(errands.state(), dataset).orElse(current);
        boolean earlier = !source.equals(current);
        long asOfMs = earlier ? Math.min(latestMs, current.getAsOfMs()) : latestMs;
        long covered = Patches.of(dataset, source).stream()
                .filter(patch -> patch.getAsOfMs() <= asOfMs)
                .count();
        if ((!early || covered >= FEWEST_MERGED_EARLY)
                && asOfMs - source.getAsOfMs() >= (earlier ? DatasetSettings.checkpointMs(dataset) : 1)) {
            new Job(dataset, List.of())
                    .run(BeginPush.newBuilder().setTimeMs(asOfMs).setCheckpointOf(source.getNumber()));
        } else {
            activity.after(retryMs(dataset) / 4, () -> busy.remove(dataset.getId()));
        }
    }

    private record Task(long attempt, CheckpointPart part) {}

    private final class Job {
        private final Dataset dataset;
        private final long pushId;

        /** Empty for a checkpoint. */
        private final List<Long> merges;

        private final Activity touching = activity.child();

        Job(Dataset dataset, List<Long> merges) {
            this.merges = merges;
            this.dataset = dataset;
            String unique = dataset.getId() + "/" + errands.node().name() + "/"
                    + errands.state().getNextOffset();
            pushId = KeyHash.of(unique.getBytes(StandardCharsets.UTF_8)) | 1;
        }

        void run(BeginPush.Builder begin) {
            begin.setPushId(pushId).setRegion(errands.node().region()).addAllMerges(merges);
            CompletableFuture<Reply> sealed = send(Command.newBuilder().setBeginPush(begin))
                    .thenComposeAsync(begun -> writeAll(), errands.resources().loop())
                    .thenCompose(this::seal);
            activity.when(sealed, done -> end(REVIEW_MS), this::failed);
        }

        private CompletableFuture<List<Task>> writeAll() {
            touching.repeat(
                    States.TOUCH_PUSH_MS, () -> send(Command.newBuilder().setTouchPush(pushId)));
            return errands.inEachPartition(dataset, pushId, PARTITIONS_AT_ONCE, this::write);
        }

        private CompletableFuture<Task> write(String address, int partition, int turn) {
            long attempt = pushId + (long) turn * Limits.PARTITIONS + partition;
            WriteCheckpoint.Builder write = WriteCheckpoint.newBuilder()
                    .setAttempt(attempt)
                    .setDatasetId(dataset.getId())
                    .setPartition(partition)
                    .setPushId(pushId);
            return errands.call(address, Call.newBuilder().setWriteCheckpoint(write), PART_TIMEOUT_MS)
                    .thenApply(reply -> new Task(attempt, reply.getCheckpointPart()));
        }

        private CompletableFuture<Reply> seal(List<Task> parts) {
            SealPush.Builder seal = SealPush.newBuilder().setPushId(pushId).setConfirmed(true);
            for (Task task : parts) {
                seal.getManifestBuilder()
                        .addAttempts(task.attempt())
                        .addPartitions(task.part().getManifest());
                seal.addMinPosition(task.part().getPosition())
                        .addRowsEnds(task.part().getRowsEnd());
                seal.setAddedKeys(seal.getAddedKeys() + task.part().getAddedKeys());
            }
            if (!merges.isEmpty()) {
                List<Manifest> merged = merges.stream()
                        .map(id -> States.push(dataset, id).orElseThrow().getManifest())
                        .toList();
                Schemas schemas = DatasetCodec.of(dataset).schemas();
                seal.clearMinPosition()
                        .getManifestBuilder()
                        .setSchemaId(schemas.currentId())
                        .setDeletedKeys(merged.stream()
                                .mapToLong(Manifest::getDeletedKeys)
                                .sum())
                        .setInputWasMarked(merged.getLast().getInputWasMarked())
                        .setInputEndedLines(merged.getLast().getInputEndedLines())
                        .addAllLackedColumns(ColumnPaths.lackedByAll(merged, schemas));
            }
            return send(Command.newBuilder().setSealPush(seal));
        }

        private void failed(TarnException cause) {
            LOG.warn(
                    "A checkpoint or a merge of {} failed: {}",
                    dataset.getSpec().getName(),
                    cause.getMessage());
            errands.abort(dataset, pushId, cause.getMessage());
            end(retryMs(dataset));
        }

        private void end(long restMs) {
            touching.stop();
            activity.after(restMs, () -> busy.remove(dataset.getId()));
        }

        private CompletableFuture<Reply> send(Command.Builder command) {
            return errands.send(dataset, command);
        }
    }
}
