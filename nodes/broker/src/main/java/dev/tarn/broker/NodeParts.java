package dev.tarn.broker;

import dev.tarn.broker.kafka.Syncer;
import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Server;
import dev.tarn.protocol.config.NodeConfig;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** What the jobs of one log node share. */
record NodeParts(
        KafkaLayout layout,
        Supplier<ClusterState> state,
        NodeConfig self,
        Disk disk,
        NodeDir dir,
        KafkaFiles files,
        Copies copies,
        GuardCalls peers,
        NodeTroubles health,
        Syncer syncer,
        DiskReserve room,
        WriteRates rates,
        Notes notes,
        Confirmations confirmations,
        NotedHeartbeats notedHeartbeats,
        LostOffsets lostOffsets,
        TimedAppends timedAppends,
        LossFence fence,
        List<NodeConfig> controllers,
        Function<UnaryOperator<List<Server>>, Testimony> someServers) {
    /** Asks them all. */
    Testimony servers() {
        return someServers.apply(UnaryOperator.identity());
    }
}
