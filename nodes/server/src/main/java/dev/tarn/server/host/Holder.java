package dev.tarn.server.host;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Placement;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import java.util.function.IntPredicate;

/** The process that holds some replicas. */
public sealed interface Holder {
    String region();

    boolean holds(Dataset dataset, int partition);

    /** Holds what the controller places on it. */
    record Server(String name, String region) implements Holder {
        @Override
        public boolean holds(Dataset dataset, int partition) {
            Placement placement = States.placement(dataset, region, partition);
            return placement.getReplicasList().contains(name)
                    || placement.getJoiningList().contains(name);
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
