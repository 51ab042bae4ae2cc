package dev.tarn.broker;

import dev.tarn.log.KafkaLayout;
import dev.tarn.protocol.config.NodeConfig;
import java.util.function.Supplier;

/** What the jobs of one log node share. */
record NodeParts(
        KafkaLayout layout,
        NodeConfig self,
        Disk disk,
        NodeDir dir,
        KafkaFiles files,
        Copies copies,
        Peers peers,
        Health health,
        Syncer syncer,
        Room room,
        Notes notes,
        Confirmations confirmations,
        LostOffsets lostOffsets,
        Supplier<Testimony> servers) {}
