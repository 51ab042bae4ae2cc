package dev.tarn.server.host;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Placement;
import dev.tarn.proto.RegionPlacement;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import java.util.List;
import java.util.function.IntPredicate;

/** The process that holds some replicas. */
public sealed interface Holder {
    String region();

    boolean holds(Dataset dataset, int partition);

    /** Whether {@link #holds} surely says of a partition what it said in the earlier state. Far cheaper than asking it. */
    default IntPredicate unchanged(Dataset before, Dataset now) {
        return _ -> false;
    }

    /** Holds what the controller places on it. */
    record Server(String name, String region) implements Holder {
        @Override
        public boolean holds(Dataset dataset, int partition) {
            Placement placement = States.placement(dataset, region, partition);
            return placement.getReplicasList().contains(name)
                    || placement.getJoiningList().contains(name);
        }

        /** A change to the state keeps the objects of all that it leaves alone. */
        @Override
        @SuppressWarnings("ReferenceEquality")
        public IntPredicate unchanged(Dataset before, Dataset now) {
            List<Placement> was = placements(before);
            List<Placement> is = placements(now);
            int common = Math.min(Partitions.placed(before), Math.min(was.size(), is.size()));
            return partition -> partition < common && was.get(partition) == is.get(partition);
        }

        private List<Placement> placements(Dataset dataset) {
            return dataset.getPlacementsOrDefault(region, RegionPlacement.getDefaultInstance())
                    .getPartitionsList();
        }
    }

    /**
     * An application's embedded reader. It holds the partitions that it chooses, and the control state doesn't know of
     * it, so nothing waits for it. It never reads the log, and supplies nobody.
     *
     * @param salt spreads readers over a partition's replicas
     */
    record Embedded(String region, IntPredicate partitions, int salt) implements Holder {
        @Override
        public boolean holds(Dataset dataset, int partition) {
            return partition < Partitions.read(dataset) && partitions.test(Partitions.inStream(dataset, partition));
        }
    }
}
