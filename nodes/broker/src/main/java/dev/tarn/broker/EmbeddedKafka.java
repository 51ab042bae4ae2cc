package dev.tarn.broker;

import dev.tarn.broker.supervisor.BenchingController;
import dev.tarn.broker.supervisor.Supervised;
import dev.tarn.proto.BrokerMetadata;
import dev.tarn.proto.CompareDisks;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import kafka.cluster.Partition;
import kafka.server.InitialFetchState;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.server.Server;
import kafka.server.SharedServer;
import kafka.server.StandardFaultHandlerFactory;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.BeginQuorumEpochRequestData;
import org.apache.kafka.common.metrics.Quota;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.raft.Endpoints;
import org.apache.kafka.raft.KafkaRaftClient;
import org.apache.kafka.raft.LeaderAndEpoch;
import org.apache.kafka.raft.QuorumConfig;
import org.apache.kafka.raft.RaftLog;
import org.apache.kafka.raft.RaftRequest;
import org.apache.kafka.raft.RaftUtil;
import org.apache.kafka.raft.ReplicaKey;
import org.apache.kafka.server.ProcessRole;
import org.apache.kafka.server.ServerSocketFactory;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.apache.kafka.server.network.BrokerEndPoint;
import org.apache.kafka.server.quota.ReplicationQuotaManager;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import scala.jdk.javaapi.CollectionConverters;
import scala.jdk.javaapi.OptionConverters;

/** Kafka's server, with its part in the quorum and its broker started one at a time so that the guard can act in between. */
final class EmbeddedKafka implements Supervised, AutoCloseable {
    /** Handing over leadership needs a quorum, which is gone when the whole cluster stops at once. */
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(3);

    private final int id;
    private final Time time;
    private final Uuid directoryId;
    private final SharedServer shared;
    private final @Nullable BenchingController voter;
    private final MetadataWatch metadata;
    private volatile @Nullable GuardedBroker broker;
    private volatile boolean quorumStarted;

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
        voter = config.processRoles().contains(ProcessRole.ControllerRole)
                ? new BenchingController(shared, new CleanElections(), stored._2())
                : null;
        metadata = new MetadataWatch(
                voter != null ? () -> {} : () -> shared.raftManager().raftLog().flush(false));
    }

    Uuid directoryId() {
        return directoryId;
    }

    /** Starts to follow the metadata log, and to vote if this node does. */
    void startQuorum() {
        if (voter != null) {
            voter.startup();
        } else {
            shared.startForBroker();
        }
        shared.loader().installPublishers(List.of(metadata)).join();
        quorumStarted = true;
    }

    /**
     * Call it once the node has its vote. Kafka would go on asking for one, so that a retired node took back the vote that
     * controllers remove, and the loss of one more region could end the quorum. The setting can't be changed otherwise.
     */
    void stopJoiningTheQuorum() {
        try {
            Field config = KafkaRaftClient.class.getDeclaredField("quorumConfig");
            Field autoJoin = QuorumConfig.class.getDeclaredField("autoJoin");
            config.setAccessible(true);
            autoJoin.setAccessible(true);
            autoJoin.setBoolean(config.get(raft().orElseThrow()), false);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("This version of Kafka joins its quorum in another way", e);
        }
    }

    /** Returns once the broker has registered and serves. */
    void startBroker(OptionalLong wholeSince, GuardedBroker.Rules rules, Syncer syncer) {
        GuardedBroker started = new GuardedBroker(shared, wholeSince, rules, syncer);
        broker = started;
        started.startup();
    }

    @Override
    public Optional<MetadataImage> image() {
        return metadata.image();
    }

    @Override
    public Optional<BenchingController> voter() {
        return Optional.ofNullable(voter).filter(_ -> quorumStarted);
    }

    @Override
    public void resign(int epoch) {
        raft().ifPresent(raft -> raft.resign(epoch));
    }

    @Override
    public long bytesHeld() {
        return logs().orElse(List.of()).stream().mapToLong(UnifiedLog::size).sum();
    }

    @Override
    public Optional<Integer> leadsEpoch() {
        return raft().map(KafkaRaftClient::leaderAndEpoch)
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

    /** On a voter. */
    Optional<Long> metadataLogEnd() {
        return raft().filter(_ -> voter != null).map(KafkaRaftClient::logEndOffset);
    }

    /** As the quorum has them, which the cluster file may not. */
    Set<Integer> voters(Placement known) {
        ListenerName listener = ListenerName.normalised(BrokerSettings.QUORUM_LISTENER);
        return known.image().cluster().brokers().keySet().stream()
                .filter(node ->
                        raft().flatMap(raft -> raft.voterNode(node, listener)).isPresent())
                .collect(Collectors.toSet());
    }

    /** Of the broker's copy, saved or not. */
    Optional<Long> end(TopicPartition partition) {
        return loadedBroker()
                .flatMap(loaded -> loaded.logManager().getLog(partition))
                .map(UnifiedLog::logEndOffset);
    }

    private Optional<KafkaRaftClient<?>> raft() {
        return Optional.ofNullable(shared.raftManager())
                .filter(_ -> quorumStarted)
                .map(manager -> manager.client());
    }

    /** As far as this node has heard, which after a start may be long ago. */
    Optional<Placement> placement() {
        return metadata.image().map(image -> new Placement(image, id));
    }

    /** Only from a voter that has applied a record of the quorum's present epoch. */
    Optional<BrokerMetadata> describe(int brokerId, CompareDisks question) {
        return raft().filter(_ -> voter != null)
                .map(KafkaRaftClient::leaderAndEpoch)
                .flatMap(current -> metadata.image()
                        .filter(image -> image.highestOffsetAndEpoch().epoch() == current.epoch())
                        .map(image -> new Placement(image, brokerId)
                                .describe()
                                .setForgotten(current.isLeader(id) && lacks(question))
                                .build()));
    }

    /** What lies before the log's start can't be compared. */
    private boolean lacks(CompareDisks committed) {
        RaftLog log = shared.raftManager().raftLog();
        if (committed.getMetadataEpoch() == 0 || committed.getMetadataEnd() <= log.startOffset()) {
            return false;
        }
        OffsetAndEpoch end = log.endOffsetForEpoch(committed.getMetadataEpoch());
        return end.epoch() != committed.getMetadataEpoch() || end.offset() < committed.getMetadataEnd();
    }

    /** Tarn's, once the broker has opened them all. */
    Optional<List<UnifiedLog>> logs() {
        return loadedBroker()
                .map(loaded -> loaded.logManager().allLogs().stream()
                        .filter(log -> KafkaFiles.isGuarded(log.topicPartition()))
                        .toList());
    }

    private Optional<GuardedBroker> loadedBroker() {
        return Optional.ofNullable(broker)
                .filter(started -> started.brokerMetadataPublisher() != null
                        && started.brokerMetadataPublisher()
                                        .firstPublishFuture()
                                        .state()
                                == Future.State.SUCCESS);
    }

    /** The one that the broker follows or leads in, or -1. */
    int leaderEpoch(TopicPartition partition) {
        return hosted(partition).map(Partition::getLeaderEpoch).orElse(-1);
    }

    private Optional<Partition> hosted(TopicPartition partition) {
        return Optional.ofNullable(broker)
                .flatMap(started ->
                        OptionConverters.toJava(started.replicaManager().onlinePartition(partition)));
    }

    /** The offsets below the saved end at which this broker's followers of the partition stand. */
    Set<Long> followersBehind(UnifiedLog log) {
        return hosted(log.topicPartition()).filter(Partition::isLeader).stream()
                .flatMap(led -> CollectionConverters.asJava(led.remoteReplicas().toList()).stream())
                .map(follower -> follower.stateSnapshot().logEndOffset())
                .filter(offset -> offset >= log.logStartOffset() && offset < log.highWatermark())
                .collect(Collectors.toSet());
    }

    /** Puts these copies under one limit, and frees the other partitions of those topics. */
    void limitFetching(Set<TopicPartition> partitions, List<String> earlierTopics, long bytesPerSecond) {
        Optional.ofNullable(broker).map(GuardedBroker::quotaManagers).ifPresent(quotas -> {
            ReplicationQuotaManager quota = quotas.follower();
            Map<String, List<Integer>> byTopic = partitions.stream()
                    .collect(Collectors.groupingBy(
                            TopicPartition::topic, Collectors.mapping(TopicPartition::partition, Collectors.toList())));
            quota.updateQuota(Quota.upperBound((double) bytesPerSecond));
            byTopic.forEach(quota::markThrottled);
            earlierTopics.stream().filter(topic -> !byTopic.containsKey(topic)).forEach(quota::removeThrottle);
        });
    }

    /** Empty until the copy has been fetched for. */
    Optional<CatchUp.Progress> progress(TopicPartition partition) {
        return loadedBroker()
                .flatMap(loaded -> OptionConverters.toJava(
                        loaded.replicaManager().replicaFetcherManager().getFetcher(partition)))
                .flatMap(fetcher -> OptionConverters.toJava(fetcher.fetchState(partition)))
                .flatMap(state ->
                        state.lag().map(lag -> new CatchUp.Progress(state.fetchOffset(), state.fetchOffset() + lag)));
    }

    /** Returns where the log then ends. */
    long truncateAnyway(TopicPartition partition, long offset) {
        loadedBroker().orElseThrow().truncateAnyway(partition, offset);
        return hosted(partition).orElseThrow().localLogOrException().logEndOffset();
    }

    /** Kafka would leave a partition that failed alone until its leader changed. */
    void followAgain(TopicPartition partition) {
        GuardedBroker running = loadedBroker().orElseThrow();
        Partition copy = hosted(partition).orElseThrow();
        UnifiedLog log = copy.localLogOrException();
        OptionConverters.toJava(copy.leaderReplicaIdOpt())
                .flatMap(leader -> running.metadataCache()
                        .getAliveBrokerNode((Integer) leader, running.config().interBrokerListenerName()))
                .map(leader -> new InitialFetchState(
                        OptionConverters.toScala(log.topicId()),
                        new BrokerEndPoint(leader.id(), leader.host(), leader.port()),
                        copy.getLeaderEpoch(),
                        log.logEndOffset()))
                .ifPresent(from -> running.replicaManager()
                        .replicaFetcherManager()
                        .addFetcherForPartitions(CollectionConverters.asScala(Map.of(partition, from))));
    }

    void shedIdleConnections() {
        if (voter != null && quorumStarted) {
            ConnectionLimit.makeRoom(voter.socketServer(), ConnectionLimit.FOR_VOTER);
        }
        loadedBroker().ifPresent(loaded -> ConnectionLimit.makeRoom(loaded.socketServer(), ConnectionLimit.FOR_BROKER));
    }

    @Override
    public void close() {
        quorumStarted = false;
        GuardedBroker started = broker;
        if (started != null) {
            started.shutdown(HANDOVER_TIMEOUT);
        }
        if (voter != null) {
            voter.shutdown();
        } else {
            shared.stopForBroker();
        }
    }
}
