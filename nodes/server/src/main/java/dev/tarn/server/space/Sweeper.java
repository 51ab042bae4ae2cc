package dev.tarn.server.space;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Placement;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.server.base.SpareBases;
import dev.tarn.server.host.Host;
import dev.tarn.server.replica.ReplicaId;
import dev.tarn.server.space.ServerDisk.Stored;
import dev.tarn.server.work.Activity;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the replicas and bases that a control record has taken from this server: as soon as they are closed, and in a
 * round each minute, which catches up on whatever failed or was missed. A dataset that the state merely lacks is no
 * such record, so its files are kept, and reported.
 */
public final class Sweeper {
    private static final Logger LOG = LoggerFactory.getLogger(Sweeper.class);
    private static final long ROUND_MS = 60_000;

    private final Host host;
    private final Activity activity;
    private final SpareBases spares;
    private final Predicate<ReplicaId> inUse;
    private final Function<ReplicaId, Set<Long>> openBases;
    private final Runnable onSwept;
    private final Set<ReplicaId> deleting = new HashSet<>();

    private List<ReplicaId> unclaimed = List.of();
    private boolean started;
    private boolean running;
    private boolean due;

    /** {@code onSwept} runs once the directories that were being deleted may be used again. */
    public Sweeper(
            Host host,
            Activity activity,
            SpareBases spares,
            Predicate<ReplicaId> inUse,
            Function<ReplicaId, Set<Long>> openBases,
            Runnable onSwept) {
        this.host = host;
        this.activity = activity;
        this.spares = spares;
        this.inUse = inUse;
        this.openBases = openBases;
        this.onSwept = onSwept;
    }

    /** Call it once the state is newer than anything on the disk. */
    public void start() {
        if (!started) {
            started = true;
            activity.repeat(ROUND_MS, this::sweepSoon);
        }
    }

    public void sweepSoon() {
        due = true;
        if (started && !running) {
            due = false;
            running = true;
            activity.when(
                    activity.call(host.resources().slowWork(), host.disk()::replicas),
                    this::sweep,
                    failure -> ended("Can't list the replicas: " + failure.getMessage()));
        }
    }

    public boolean deleting(ReplicaId id) {
        return deleting.contains(id);
    }

    /** Empty unless there are files that no record either places here or lets go. */
    public List<String> troubles() {
        return unclaimed.isEmpty()
                ? List.of()
                : List.of("It keeps " + unclaimed.size() + " replicas that the control state neither places here nor"
                        + " lets it delete, such as " + host.disk().replicaDir(unclaimed.getFirst()));
    }

    private void sweep(List<Stored> found) {
        ClusterState state = host.state().get();
        Map<Long, Dataset> datasets = new HashMap<>();
        state.getDatasetsMap().values().forEach(dataset -> datasets.put(dataset.getId(), dataset));
        Set<Long> retired = new HashSet<>(state.getRetiredIdsList());
        List<Path> doomed = new ArrayList<>();
        List<ReplicaId> kept = new ArrayList<>();
        for (Stored stored : found) {
            ReplicaId id = stored.id();
            Dataset dataset = datasets.get(id.datasetId());
            if (dataset != null && host.holder().holds(dataset, id.partition())) {
                doomed.addAll(unneededBases(stored, dataset));
                stored.spares().stream()
                        .filter(push -> !spares.keeps(id, push))
                        .forEach(push -> doomed.add(host.disk().spareDir(id, push)));
            } else if (!(dataset == null ? retired.contains(id.datasetId()) : movedAway(stored, dataset))) {
                kept.add(id);
            } else if (!inUse.test(id)) {
                deleting.add(id);
                spares.forget(id);
                doomed.add(host.disk().replicaDir(id));
            }
        }
        boolean news = kept.size() > unclaimed.size();
        unclaimed = kept;
        if (news) {
            LOG.warn(troubles().getFirst());
        }
        activity.when(
                activity.run(host.resources().slowWork(), () -> host.disk().discard(doomed)),
                done -> ended(""),
                failure -> ended(failure.getMessage()));
    }

    private List<Path> unneededBases(Stored stored, Dataset dataset) {
        Set<Long> unneeded = new HashSet<>(stored.pushes());
        unneeded.removeAll(openBases.apply(stored.id()));
        States.storedPushes(dataset).forEach(push -> unneeded.remove(push.getId()));
        return unneeded.stream()
                .sorted()
                .map(push -> host.disk().baseDir(stored.id(), push))
                .toList();
    }

    /** Its successor can't have what the log has lost, so a replica that halted over that stays. */
    private boolean movedAway(Stored stored, Dataset dataset) {
        Placement placement =
                States.placement(dataset, host.holder().region(), stored.id().partition());
        // The state is newer than the disk, so a partition that it lacks is left from a growth that was called off.
        boolean calledOff = stored.id().partition() >= Partitions.placed(dataset);
        return (placement.getReplicasCount() > 0 || calledOff) && !stored.halted();
    }

    private void ended(String failure) {
        if (!failure.isEmpty()) {
            LOG.warn(failure);
        }
        running = false;
        deleting.clear();
        onSwept.run();
        if (due) {
            sweepSoon();
        }
    }
}
