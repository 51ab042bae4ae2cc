package dev.tarn.broker;

import dev.tarn.broker.kafka.BrokerSettings;
import dev.tarn.broker.kafka.EmbeddedKafka;
import dev.tarn.log.KafkaLayout;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.Callable;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.metadata.properties.PropertiesUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The way back for a quorum that has lost half its voters with one region. A node whose disk is gone votes as its former
 * self, from an empty folder and with no broker, until the others have a quorum without it.
 *
 * <p>A voter that has forgotten everything is harmless just here: of an even number of voters, any two majorities share
 * two, so one of those remembers. The {@link Judge} sees to it that there is only one such voter.
 */
final class StandIn implements AutoCloseable {
    private final ClusterConfig cluster;
    private final NodeConfig self;
    private final Roster roster;
    private final Callable<Time> time;
    private final Path dir;
    private volatile @Nullable EmbeddedKafka kafka;

    StandIn(ClusterConfig cluster, NodeConfig self, Roster roster, Callable<Time> time) {
        this.cluster = cluster;
        this.self = self;
        this.roster = roster;
        this.time = time;
        dir = Path.of(self.dir(), "stand-in");
    }

    boolean isRunning() {
        return kafka != null;
    }

    /** Does nothing if it runs. */
    synchronized void start(String directoryId, int lastKnownEpoch) throws Exception {
        if (kafka != null) {
            return;
        }
        LoggerFactory.getLogger(StandIn.class)
                .warn("Half the quorum's voters are lost, so {} votes in place of its former self", self.name());
        KafkaFiles files = new KafkaFiles(
                cluster,
                new NodeConfig(
                        self.name(),
                        self.role(),
                        self.region(),
                        self.zone(),
                        self.host(),
                        self.listen(),
                        self.port(),
                        dir.toString()));
        files.format(Map.of());
        String identity = files.identityFile().toString();
        Properties properties = Utils.loadProps(identity);
        properties.setProperty("directory.id", directoryId);
        PropertiesUtils.writePropertiesFile(properties, identity, true);
        // The others may still take its former self for their leader, and Kafka would die on hearing that.
        files.metadata().skipEpochs(lastKnownEpoch);
        EmbeddedKafka started = new EmbeddedKafka(
                BrokerSettings.of(
                        new KafkaLayout(cluster),
                        self,
                        files.dir(),
                        cluster.security(),
                        LogAuthorizer.class,
                        roster.voters(),
                        false),
                time.call(),
                0);
        started.startQuorum();
        kafka = started;
    }

    /** Call it often. A leader has work that only a whole node does. */
    void yieldTheLead() {
        Optional.ofNullable(kafka).ifPresent(running -> running.leadsEpoch().ifPresent(running::resign));
    }

    @Override
    public synchronized void close() {
        Optional.ofNullable(kafka).ifPresent(EmbeddedKafka::close);
        kafka = null;
        try {
            Utils.delete(dir.toFile());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
