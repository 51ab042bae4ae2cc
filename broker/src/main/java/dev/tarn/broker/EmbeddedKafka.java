package dev.tarn.broker;

import com.google.common.primitives.Ints;
import dev.tarn.proto.BrokerMetadata;
import dev.tarn.proto.BrokerSet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kafka.server.BrokerServer;
import kafka.server.ControllerServer;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.server.Server;
import kafka.server.SharedServer;
import kafka.server.StandardFaultHandlerFactory;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.BeginQuorumEpochRequestData;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.raft.Endpoints;
import org.apache.kafka.raft.KafkaRaftClient;
import org.apache.kafka.raft.LeaderAndEpoch;
import org.apache.kafka.raft.QuorumConfig;
import org.apache.kafka.raft.RaftRequest;
import org.apache.kafka.raft.RaftUtil;
import org.apache.kafka.raft.ReplicaKey;
import org.apache.kafka.server.ProcessRole;
import org.apache.kafka.server.ServerSocketFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Kafka's server, with its voter and its broker started one at a time so that the guard can act in between. */
final class EmbeddedKafka implements AutoCloseable {
    /** Handing over leadership needs a quorum, which is gone when the whole cluster stops at once. */
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(3);

    private final int id;
    private final Time time;
    private final Uuid directoryId;
    private final SharedServer shared;
    private final BrokerServer broker;
    private final @Nullable ControllerServer voter;
    private volatile boolean voterStarted;

    EmbeddedKafka(KafkaConfig config, Time time) {
        this.time = time;
        id = config.nodeId();
        var stored = KafkaRaftServer.initializeLogDirs(config, LoggerFactory.getLogger(KafkaRaftServer.class), "");
        directoryId = List.copyOf(stored._1().logDirProps().values())
                .getFirst()
                .directoryId()
                .orElseThrow();
        shared = new SharedServer(
                config,
                stored._1(),
                time,
                Server.initializeMetrics(config, time, stored._1().clusterId().orElseThrow()),
                CompletableFuture.completedFuture(Map.of()),
                QuorumConfig.parseBootstrapServers(config.quorumConfig().bootstrapServers()),
                new StandardFaultHandlerFactory(),
                ServerSocketFactory.INSTANCE);
        broker = new BrokerServer(shared);
        voter = config.processRoles().contains(ProcessRole.ControllerRole)
                ? new ControllerServer(shared, KafkaRaftServer.configSchema(), stored._2())
                : null;
    }

    Uuid directoryId() {
        return directoryId;
    }

    /** Does nothing on a plain broker. */
    void startVoter() {
        if (voter != null) {
            voter.startup();
            voterStarted = true;
        }
    }

    /** Returns once the broker has registered and serves. */
    void startBroker() {
        broker.startup();
    }

    /** The epoch in which this node leads the quorum, if it does. */
    Optional<Integer> leadsEpoch() {
        return raft().filter(_ -> voterStarted)
                .map(KafkaRaftClient::leaderAndEpoch)
                .filter(current -> current.isLeader(id))
                .map(LeaderAndEpoch::epoch);
    }

    /**
     * Gives a broker without a vote the announcement that a new leader sends only to voters. On its own it would ask the
     * silent old leader and a random voter in turn, and could be fenced, though healthy, before it hit a live one.
     */
    void followLeader(int leaderId, int epoch) {
        raft().filter(raft -> voter == null && raft.leaderAndEpoch().epoch() < epoch)
                .ifPresent(raft -> raft.handle(new RaftRequest.Inbound(
                        ListenerName.normalised(BrokerSettings.QUORUM_LISTENER),
                        0,
                        BeginQuorumEpochRequestData.HIGHEST_SUPPORTED_VERSION,
                        RaftUtil.singletonBeginQuorumEpochRequest(
                                Topic.CLUSTER_METADATA_TOPIC_PARTITION,
                                shared.clusterId(),
                                epoch,
                                leaderId,
                                Endpoints.empty(),
                                ReplicaKey.of(id, directoryId)),
                        time.milliseconds())));
    }

    private Optional<KafkaRaftClient<?>> raft() {
        return Optional.ofNullable(shared.raftManager()).map(manager -> manager.client());
    }

    /** The committed metadata, on a voter that has caught up with the quorum since it started. */
    private Optional<MetadataImage> image() {
        return voter != null && voterStarted
                ? Optional.of(voter.metadataCache().currentImage()).filter(image -> !image.isEmpty())
                : Optional.empty();
    }

    /** How far a voter's metadata log is known to reach, or 0. */
    long metadataEnd() {
        return image().map(image -> image.offset() + 1).orElse(0L);
    }

    Optional<BrokerMetadata> describe(int brokerId) {
        return image().map(image -> {
            BrokerRegistration registration = image.cluster().broker(brokerId);
            return BrokerMetadata.newBuilder()
                    .setBrokerEpoch(registration == null ? -1 : registration.epoch())
                    .addAllOtherHolders(partitions(image)
                            .filter(partition -> holders(partition).anyMatch(holder -> holder == brokerId))
                            .map(partition -> holders(partition)
                                    .filter(holder -> holder != brokerId)
                                    .sorted()
                                    .boxed()
                                    .toList())
                            .distinct()
                            .map(others ->
                                    BrokerSet.newBuilder().addAllIds(others).build())
                            .toList())
                    .build();
        });
    }

    /** The brokers that Kafka would elect without looking at their logs. */
    private static IntStream holders(PartitionRegistration partition) {
        int[] eligible = Ints.concat(partition.isr, partition.elr);
        return IntStream.of(eligible.length > 0 ? eligible : partition.lastKnownElr);
    }

    /** How many of a started broker's copies are behind. */
    long copiesOutOfSync() {
        return partitions(broker.metadataCache().currentImage())
                .filter(partition -> Ints.contains(partition.replicas, id) && !Ints.contains(partition.isr, id))
                .count();
    }

    private static Stream<PartitionRegistration> partitions(MetadataImage image) {
        return image.topics().topicsById().values().stream().flatMap(topic -> topic.partitions().values().stream());
    }

    @Override
    public void close() {
        broker.shutdown(HANDOVER_TIMEOUT);
        if (voter != null) {
            voter.shutdown();
        }
    }
}
