package dev.tarn.controller;

import com.google.common.collect.Iterables;
import dev.tarn.controller.plan.Readiness;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Placement;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the planner how replicas stand, and finds those that are up but neither serve nor get any closer to it, or
 * have no room to go on. One is blamed only while another replica of its partition is well,
 * since the cause may otherwise be the log.
 */
final class ReplicaWatch implements Readiness {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaWatch.class);
    private static final long REVIEW_MS = 5_000;
    private static final long STUCK_AFTER_MS = 120_000;
    private static final long SHUNNED_FOR_MS = 600_000;

    /** Less than a step of a copy, and more than heartbeats add. */
    private static final long PROGRESS_BYTES = 1 << 20;

    private final String region;
    private final Membership membership;
    private final Map<String, Long> shunnedUntilMs = new HashMap<>();
    private Map<Replica, Mark> marks = new HashMap<>();
    private Set<Replica> stuck = new HashSet<>();
    private long reviewedMs;

    private record Replica(String server, long datasetId, int partition) {}

    private record Mark(long diskBytes, long sinceMs) {}

    ReplicaWatch(String region, Membership membership, long nowMs) {
        this.region = region;
        this.membership = membership;
        reviewedMs = nowMs;
    }

    void assumeNothing() {
        marks.clear();
    }

    /** Returns whether any verdict changed. */
    boolean review(ClusterState state, long nowMs) {
        if (nowMs - reviewedMs < REVIEW_MS) {
            return false;
        }
        reviewedMs = nowMs;
        Map<Replica, Mark> waiting = new HashMap<>();
        for (Dataset dataset : state.getDatasetsMap().values()) {
            for (int partition = 0; partition < Partitions.placed(dataset); partition++) {
                watch(dataset.getId(), partition, States.placement(dataset, region, partition), waiting);
            }
        }
        marks = waiting;
        Set<Replica> before = stuck;
        stuck = new HashSet<>();
        marks.forEach((replica, mark) -> {
            if (nowMs - mark.sinceMs() >= STUCK_AFTER_MS) {
                blame(replica);
            }
        });
        boolean pardoned = shunnedUntilMs.values().removeIf(untilMs -> untilMs <= nowMs);
        return pardoned || !stuck.equals(before);
    }

    private void watch(long datasetId, int partition, Placement line, Map<Replica, Mark> waiting) {
        for (String server : Iterables.concat(line.getReplicasList(), line.getJoiningList())) {
            ReplicaReport report = membership.replica(server, datasetId, partition);
            // A halted replica may hold the only copy of what the log has lost, and replacing it would delete that.
            boolean suspect =
                    (!report.getServing() || report.getOutOfRoom()) && !report.getHalted() && membership.up(server);
            if (suspect && line.getReplicasList().stream().anyMatch(mate -> well(mate, datasetId, partition))) {
                Replica replica = new Replica(server, datasetId, partition);
                Mark last = marks.get(replica);
                boolean progressed = last == null || report.getDiskBytes() - last.diskBytes() >= PROGRESS_BYTES;
                waiting.put(replica, progressed ? new Mark(report.getDiskBytes(), reviewedMs) : last);
            }
        }
    }

    private boolean well(String server, long datasetId, int partition) {
        ReplicaReport report = membership.replica(server, datasetId, partition);
        return report.getServing() && !report.getOutOfRoom() && Membership.isFresh(report) && membership.up(server);
    }

    private void blame(Replica replica) {
        stuck.add(replica);
        if (shunnedUntilMs.put(replica.server(), reviewedMs + SHUNNED_FOR_MS) == null) {
            LOG.warn(
                    "A replica on {} has made no progress for {} s, and will be replaced. See that server's log",
                    replica.server(),
                    STUCK_AFTER_MS / 1000);
        }
    }

    @Override
    public Standing standing(String server, long datasetId, int partition) {
        ReplicaReport report = membership.replica(server, datasetId, partition);
        if (report.getHalted()) {
            return Standing.HALTED;
        }
        if (report.getServing() && !report.getOutOfRoom()) {
            return Standing.SERVING;
        }
        if (stuck.contains(new Replica(server, datasetId, partition))) {
            return Standing.STUCK;
        }
        return report.getServing() ? Standing.SERVING : Standing.LOADING;
    }

    @Override
    public boolean holds(String server, long datasetId, int partition, long pushId) {
        return membership.holds(server, datasetId, partition, pushId);
    }

    @Override
    public boolean fresh(String server, long datasetId, int partition) {
        return Membership.isFresh(membership.replica(server, datasetId, partition));
    }

    @Override
    public boolean warming(String server) {
        return membership.warming(server);
    }

    @Override
    public boolean strained(String server) {
        return membership.strained(server);
    }

    @Override
    public boolean shunned(String server) {
        return shunnedUntilMs.containsKey(server) || membership.outOfRoom(server);
    }
}
