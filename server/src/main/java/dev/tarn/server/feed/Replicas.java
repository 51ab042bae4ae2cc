package dev.tarn.server.feed;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Placement;
import dev.tarn.proto.ServerReport;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Freshness;
import dev.tarn.server.replica.ReplicaId;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.Resources;
import dev.tarn.store.StreamStore;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens, replaces and drops this server's replicas, so that they match the control state. It lives on the loop. */
public final class Replicas {
    private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);
    private static final long RETRY_MS = 1_000;

    /** Past this a lag shows an outage, which slower copies would not cure. */
    private static final long OUTAGE_LAG_MS = 10_000;

    private final Host host;
    private final Resources resources;
    private final Activity activity;
    private final NavigableMap<ReplicaId, HostedReplica> open = new TreeMap<>();
    /** Those whose directories are being opened or deleted. */
    private final Set<ReplicaId> inTransit = new HashSet<>();

    private Map<String, Dataset> datasets = Map.of();
    private NavigableMap<ReplicaId, Dataset> assigned = new TreeMap<>();
    private boolean swept;

    public Replicas(Host host) {
        this.host = host;
        resources = host.resources();
        activity = new Activity(resources.loop());
        new Upkeep(resources, open, activity).start();
    }

    /** Follows the host's state, which lacks nothing saved before the given time. Cheap when little has changed. */
    public void follow(Freshness control) {
        if (activity.stopped()) {
            return;
        }
        Map<String, Dataset> latest = host.state().get().getDatasetsMap();
        if (!latest.equals(datasets)) {
            datasets = latest;
            assigned = assignments();
            reconcile();
        }
        host.catalog().confirmCurrent(control.asOfMs());
        if (!swept && control.known()) {
            sweep();
        }
    }

    private NavigableMap<ReplicaId, Dataset> assignments() {
        NavigableMap<ReplicaId, Dataset> mine = new TreeMap<>();
        String name = host.node().name();
        for (Dataset dataset : datasets.values()) {
            for (int partition = 0; partition < dataset.getSpec().getPartitions(); partition++) {
                Placement placement = States.placement(dataset, host.node().region(), partition);
                if (placement.getReplicasList().contains(name)
                        || placement.getJoiningList().contains(name)) {
                    mine.put(new ReplicaId(dataset.getId(), partition), dataset);
                }
            }
        }
        return mine;
    }

    private void reconcile() {
        for (HostedReplica replica : List.copyOf(open.values())) {
            Dataset dataset = assigned.get(replica.id());
            if (dataset == null) {
                drop(replica);
            } else {
                replica.update(dataset);
            }
        }
        assigned.keySet().forEach(this::openIfAssigned);
        publish();
    }

    private void publish() {
        host.catalog()
                .publish(
                        datasets.values(),
                        open.values().stream().map(HostedReplica::view).toList());
    }

    /** Deletes what was dropped while the server was down. A saved state may be too old to say what that is. */
    private void sweep() {
        swept = true;
        Set<Path> wanted = new HashSet<>();
        assigned.forEach((id, dataset) -> {
            wanted.add(host.disk().streamDir(id));
            States.neededPushes(dataset).forEach(push -> wanted.add(host.disk().baseDir(id, push.getId())));
        });
        host.disk().foundAtStart().forEach((id, stores) -> {
            if (assigned.containsKey(id)) {
                stores.stream().filter(store -> !wanted.contains(store)).forEach(this::discardStore);
            } else if (inTransit.add(id)) {
                discard(id);
            }
        });
    }

    private void discardStore(Path store) {
        activity.when(
                activity.run(resources.slowWork(), () -> host.disk().discard(store)),
                done -> {},
                cause -> LOG.warn("Can't delete a base: {}", cause.getMessage()));
    }

    private void openIfAssigned(ReplicaId id) {
        if (!assigned.containsKey(id) || open.containsKey(id) || !inTransit.add(id)) {
            return;
        }
        Path dir = host.disk().streamDir(id);
        activity.call(
                        resources.slowWork(),
                        () -> StreamStore.open(dir, resources.sizes().segment()))
                .whenComplete((stream, failure) -> {
                    if (failure != null) {
                        notOpened(id, TarnException.from(failure));
                    } else {
                        opened(id, stream);
                    }
                });
    }

    private void opened(ReplicaId id, StreamStore stream) {
        Dataset dataset = assigned.get(id);
        if (activity.stopped() || dataset == null) {
            stream.close();
            discard(id);
            return;
        }
        inTransit.remove(id);
        HostedReplica replica = new HostedReplica(
                host, id, dataset, stream, cause -> resources.loop().execute(() -> replace(id, stream, cause)));
        open.put(id, replica);
        replica.start();
        host.onNews().run();
        publish();
    }

    private void notOpened(ReplicaId id, TarnException failure) {
        if (activity.stopped()) {
            return;
        }
        if (failure.code() == ErrorCode.CORRUPT) {
            noteDamage("A replica", failure.getMessage());
            discard(id);
        } else if (failure.code() == ErrorCode.NEWER_FORMAT) {
            // It stays in transit, so nothing opens or deletes it.
            LOG.error("The replica in {} is left as it is: {}", host.disk().replicaDir(id), failure.getMessage());
            host.count(Count.HALTED_REPLICAS, 1);
        } else {
            LOG.warn("Can't open a replica: {}", failure.getMessage());
            activity.after(RETRY_MS, () -> arrived(id));
        }
    }

    private void replace(ReplicaId id, StreamStore damaged, String cause) {
        get(id).filter(replica -> replica.stream().equals(damaged) && !activity.stopped())
                .ifPresent(replica -> {
                    noteDamage(replica.toString(), cause);
                    drop(replica);
                    publish();
                });
    }

    private void noteDamage(String replica, String cause) {
        LOG.warn("{} is discarded, and will be copied again: {}", replica, cause);
        host.count(Count.CORRUPT_REPLICAS, 1);
    }

    private void drop(HostedReplica replica) {
        open.remove(replica.id());
        host.onNews().run();
        inTransit.add(replica.id());
        replica.stop()
                .thenRunAsync(replica::closeFiles, resources.slowWork())
                .whenCompleteAsync((done, failure) -> discard(replica.id()), resources.loop());
    }

    private void discard(ReplicaId id) {
        activity.when(
                activity.run(
                        resources.slowWork(),
                        () -> host.disk().discard(host.disk().replicaDir(id))),
                done -> arrived(id),
                cause -> {
                    LOG.warn("Can't delete a replica: {}", cause.getMessage());
                    activity.after(RETRY_MS, () -> discard(id));
                });
    }

    private void arrived(ReplicaId id) {
        inTransit.remove(id);
        openIfAssigned(id);
    }

    Optional<HostedReplica> get(ReplicaId id) {
        return Optional.ofNullable(open.get(id));
    }

    /** Whether it has a current state, and each replica that the state gives it serves the current version. */
    public boolean allServing() {
        return swept
                && open.size() == assigned.size()
                && open.values().stream().allMatch(HostedReplica::servesCurrentVersion);
    }

    /** Whether a replica that serves is falling behind its live stream. */
    public boolean lagging() {
        return open.values().stream()
                .filter(replica -> replica.view().serving())
                .anyMatch(replica -> replica.lagMs() > Timing.STALE_MS && replica.lagMs() < OUTAGE_LAG_MS);
    }

    public void describe(ServerReport.Builder report) {
        for (HostedReplica replica : open.values()) {
            report.addReplicas(replica.report()).addAllFailedPushes(replica.failedPushes());
        }
    }

    /** Completes once every job has ended and every file is closed. */
    public CompletableFuture<Void> close() {
        CompletableFuture<?>[] closing = open.values().stream()
                .map(replica -> replica.stop().thenRunAsync(replica::closeFiles, resources.slowWork()))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(activity.stop(), CompletableFuture.allOf(closing));
    }
}
