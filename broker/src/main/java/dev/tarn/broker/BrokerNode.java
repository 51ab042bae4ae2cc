package dev.tarn.broker;

import dev.tarn.log.KafkaLayout;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.UUID;
import java.util.stream.Collectors;
import kafka.server.KafkaRaftServer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.metadata.storage.Formatter;
import org.apache.kafka.raft.DynamicVoters;

/** A log node: Kafka, run inside this process. */
public final class BrokerNode implements AutoCloseable {
    private final KafkaRaftServer kafka;
    private volatile boolean ready;

    private BrokerNode(KafkaRaftServer kafka) {
        this.kafka = kafka;
    }

    /** Returns at once; the node is {@link #ready} when it has joined the others. */
    public static BrokerNode start(ClusterConfig cluster, NodeConfig node, MeterRegistry metrics) {
        KafkaLayout layout = new KafkaLayout(cluster);
        Path dir = Path.of(node.dir(), "kafka");
        Formatter formatter = new Formatter()
                .setPrintStream(new PrintStream(OutputStream.nullOutputStream()))
                .setNodeId(KafkaLayout.brokerId(node))
                .setClusterId(uuid(cluster.id()).toString())
                .addDirectory(dir.toString())
                .setMetadataLogDirectory(dir.toString())
                .setControllerListenerName(BrokerSettings.QUORUM_LISTENER)
                .setIgnoreFormatted(true)
                .setHasDynamicQuorum(true);
        if (layout.voters().contains(node)) {
            formatter.setInitialControllers(DynamicVoters.parse(layout.voters().stream()
                    .map(v -> KafkaLayout.brokerId(v) + "@" + v.host() + ":" + v.quorumPort() + ":" + uuid(v.name()))
                    .collect(Collectors.joining(","))));
        }
        try {
            formatter.run();
        } catch (Exception failure) {
            throw new TarnException(ErrorCode.INTERNAL, "Can't format " + dir + ": " + failure, failure);
        }
        BrokerNode broker = new BrokerNode(new KafkaRaftServer(BrokerSettings.of(layout, node, dir), Time.SYSTEM));
        Thread.ofPlatform().name("tarn-broker-start").start(() -> {
            broker.kafka.startup();
            broker.ready = true;
        });
        return broker;
    }

    private static Uuid uuid(String name) {
        UUID id = UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8));
        return new Uuid(id.getMostSignificantBits() >>> 1, id.getLeastSignificantBits());
    }

    public boolean ready() {
        return ready;
    }

    @Override
    public void close() {
        kafka.shutdown();
    }
}
