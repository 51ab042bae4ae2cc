package dev.tarn.controller;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Decision;
import dev.tarn.proto.Horizon;
import dev.tarn.proto.MoveHorizon;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.HorizonRules;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * Moves the {@link Horizon} of each dataset with many partitions to where this region's replicas stood a while ago. No
 * answer's correctness depends on when or how far: one that trails makes tokens longer, and one that leads makes replicas
 * refuse them. So the first healthy region does it for all.
 */
final class HorizonKeeper {
    /** Outlasts a failover of the log, and the 10 s within which other regions must have a saved write. */
    private static final long MARGIN_MS = 15_000;

    /** Every server and client hears of each move. */
    private static final int BYTES_PER_MS = 1;

    private final String region;
    private final Membership membership;
    /** One for each dataset, oldest first. */
    private final Queue<Note> notes = new ArrayDeque<>();

    private long nextMoveMs = Long.MIN_VALUE;

    private record Note(long datasetId, int losses, long atMs, long[] positions) {}

    HorizonKeeper(String region, Membership membership) {
        this.region = region;
        this.membership = membership;
    }

    /** What to decide now, if anything. One that is lost needs no retry. */
    Optional<Decision.Builder> next(ClusterState state, long nowMs) {
        if (!States.healthyRegions(state).stream()
                .min(Comparator.naturalOrder())
                .equals(Optional.of(region))) {
            notes.clear();
            return Optional.empty();
        }
        Optional<MoveHorizon> move = Optional.empty();
        while (move.isEmpty() && nowMs >= nextMoveMs && !notes.isEmpty() && nowMs - notes.element().atMs >= MARGIN_MS) {
            Note note = notes.remove();
            move = States.dataset(state, note.datasetId).flatMap(dataset -> moveTo(note, dataset));
        }
        move.ifPresent(due -> nextMoveMs = nowMs + due.getSerializedSize() / BYTES_PER_MS);
        noteTheRest(state, nowMs);
        return move.map(Decision.newBuilder()::setMoveHorizon);
    }

    private void noteTheRest(ClusterState state, long nowMs) {
        List<Dataset> unnoted = state.getDatasetsMap().values().stream()
                .filter(dataset -> States.usesStream(dataset)
                        && dataset.getSpec().getPartitions() > HorizonRules.POSITIONS_ALWAYS_NAMED)
                .filter(dataset -> notes.stream().noneMatch(note -> note.datasetId == dataset.getId()))
                .toList();
        unnoted.forEach(
                dataset -> notes.add(new Note(dataset.getId(), dataset.getLossesAccepted(), nowMs, reached(dataset))));
    }

    private Optional<MoveHorizon> moveTo(Note note, Dataset dataset) {
        if (note.losses != dataset.getLossesAccepted()) {
            return Optional.empty();
        }
        MoveHorizon.Builder move = MoveHorizon.newBuilder()
                .setDataset(dataset.getSpec().getName())
                .setDatasetId(dataset.getId())
                .setFromOffset(dataset.getHorizon().getOffset());
        // The replicas that had got so far may be gone, or may have held what the log has lost.
        long[] now = reached(dataset);
        for (int partition = 0; partition < now.length; partition++) {
            long to = Math.min(note.positions[partition], now[partition]);
            move.addSteps(Math.max(0, to - HorizonRules.position(dataset.getHorizon(), partition)));
        }
        return Optional.of(move.build())
                .filter(built -> built.getStepsList().stream().anyMatch(step -> step > 0));
    }

    /** By partition: what all replicas that serve have reached, or 0 if none does. */
    private long[] reached(Dataset dataset) {
        return IntStream.range(0, dataset.getSpec().getPartitions())
                .mapToLong(partition -> States.placement(dataset, region, partition).getReplicasList().stream()
                        .filter(membership::up)
                        .map(server -> membership.replica(server, dataset.getId(), partition))
                        .filter(ReplicaReport::getServing)
                        .mapToLong(ReplicaReport::getPosition)
                        .min()
                        .orElse(0))
                .toArray();
    }
}
