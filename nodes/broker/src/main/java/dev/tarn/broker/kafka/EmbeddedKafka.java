package dev.tarn.broker.kafka;

import dev.tarn.broker.supervisor.BenchingController;
import dev.tarn.broker.supervisor.Supervised;
import dev.tarn.proto.BrokerMetadata;
import dev.tarn.proto.CompareDisks;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import kafka.cluster.Partition;
import kafka.network.SocketServer;
import kafka.server.ControllerApis;
import kafka.server.ControllerServer;
import kafka.server.InitialFetchState;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.server.ReplicaManager;
import kafka.server.SharedServer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metrics.Quota;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.controller.Controller;
import org.apache.kafka.controller.FinalRefusals;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.raft.KafkaRaftClient;
import org.apache.kafka.raft.LeaderAndEpoch;
import org.apache.kafka.raft.RaftLog;
import org.apache.kafka.raft.ReplicaKey;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.apache.kafka.server.network.BrokerEndPoint;
import org.apache.kafka.server.quota.ReplicationQuotaManager;
import org.apache.kafka.storage.internals.log.RollParams;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import scala.jdk.javaapi.CollectionConverters;
import scala.jdk.javaapi.OptionConverters;

/** Kafka's server, with its part in the quorum and its broker started one at a time so that the guard can act in between. */
public final class EmbeddedKafka implements Supervised, AutoCloseable {
    /** Handing over leadership needs a quorum, which is gone when the whole cluster stops at once. */
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration REGISTRATION_POLL = Duration.ofMillis(5);

    private record Census(int copies, long bytes, int spareSegments, Map<TopicPartition, Lead> leads) {}

    private final int id;
    private final Time time;
    private final Uuid directoryId;
    private final SharedServer shared;
    private final BenchingController supervised = new BenchingController();
    private final ControllerServer voter;
    private final MetadataWatch metadata = new MetadataWatch();
    private volatile @Nullable GuardedBroker broker;
    private volatile @Nullable LatestMetadata latest;
    private volatile boolean quorumStarted;
    private final WalkPace censusPace = new WalkPace();
    private @Nullable Census census;

    /** @param metadataEnd how far the metadata log must reach once Kafka has opened it */
    public EmbeddedKafka(BrokerSettings settings, Time time, long metadataEnd) {
        KafkaConfig config = settings.toConfig();
        this.time = time;
        id = config.nodeId();
        var stored = KafkaRaftServer.initializeLogDirs(config, LoggerFactory.getLogger(KafkaRaftServer.class), "");
        directoryId = List.copyOf(stored._1().logDirProps().values())
                .getFirst()
                .directoryId()
                .orElseThrow();
        shared = new GuardedQuorum(config, stored._1(), time, metadataEnd);
        // Kafka has no hooks for these, but keeps them in Scala variables, whose setters can be overridden.
        voter = new ControllerServer(shared, new CleanElections(), stored._2()) {
            @Override
            public void controllerApis_$eq(ControllerApis requests) {
                Resignations.screen(requests, EmbeddedKafka.this::isKnownVoter);
                super.controllerApis_$eq(requests);
            }

            @Override
            public void socketServer_$eq(SocketServer server) {
                var _ = GuardedPort.ofQuorum(server);
                super.socketServer_$eq(server);
            }

            @Override
            public void controller_$eq(Controller stock) {
                super.controller_$eq(supervised.wrap(PresumedSessions.wrap(stock, FinalRefusals.wrap(stock))));
            }

            @Override
            public String loggerName() {
                return ControllerServer.class.getName();
            }
        };
    }

    private boolean isKnownVoter(int node) {
        return quorum().filter(quorum -> quorum.lists(node)).isPresent();
    }

    Uuid directoryId() {
        return directoryId;
    }

    /** Starts to follow the metadata log, and to vote if this node does. */
    public void startQuorum() {
        try (var _ = RecoveryVeto.impose()) {
            voter.startup();
        }
        shared.loader().installPublishers(List.of(metadata)).join();
        latest = new LatestMetadata(id, shared.raftManager().client());
        quorumStarted = true;
    }

    /** Once it has started. */
    public Optional<KafkaQuorum> quorum() {
        return raft().map(raft -> new KafkaQuorum(raft, shared.clusterId(), ReplicaKey.of(id, directoryId), time));
    }

    public boolean votes() {
        return quorum().filter(KafkaQuorum::votes).isPresent();
    }

    /** Returns once the broker has registered and serves. */
    public void startBroker(OptionalLong wholeSince, BrokerRules rules, Syncer syncer) {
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
        return Optional.of(supervised).filter(_ -> quorumStarted);
    }

    @Override
    public void resign(int epoch) {
        quorum().ifPresent(quorum -> quorum.resign(epoch));
    }

    @Override
    public long bytesHeld() {
        return census().bytes;
    }

    @Override
    public Map<TopicPartition, Lead> leads() {
        return census().leads;
    }

    private synchronized Census census() {
        List<UnifiedLog> logs = logs().orElse(List.of());
        if (censusPace.isDue(logs.size()) || census == null) {
            census = new Census(
                    logs.size(),
                    logs.stream().mapToLong(UnifiedLog::size).sum(),
                    DescriptorGuard.spareSegments(logs),
                    leads(logs));
        }
        return census;
    }

    private Map<TopicPartition, Lead> leads(List<UnifiedLog> logs) {
        Map<TopicPartition, Lead> leads = new HashMap<>();
        for (UnifiedLog log : logs) {
            hosted(log.topicPartition())
                    .filter(Partition::isLeader)
                    .ifPresent(led -> leads.put(log.topicPartition(), lead(log, led)));
        }
        return leads;
    }

    private static Lead lead(UnifiedLog log, Partition led) {
        long saved = log.highWatermark();
        boolean couldSave = led.inSyncReplicaIds().size() >= log.config().minInSyncReplicas
                && (!(led instanceof GuardedPartition guarded) || guarded.isInSyncInMostRegions());
        return new Lead(saved, log.logEndOffset() > saved && couldSave);
    }

    @Override
    public boolean isRefusing() {
        return loadedBroker()
                .filter(loaded -> loaded.replicaManager()
                                .replicaFetcherManager()
                                .failedPartitions()
                                .size()
                        > 0)
                .isPresent();
    }

    @Override
    public void hangUp() {
        loadedBroker().ifPresent(GuardedBroker::hangUp);
    }

    @Override
    public int mostCopies() {
        Census counted = census();
        return counted.copies + counted.spareSegments - DescriptorGuard.SEGMENTS_FOR_GROWTH;
    }

    @Override
    public int copiesForPushes() {
        return DescriptorGuard.SEGMENTS_FOR_GROWTH - DescriptorGuard.LAST_SEGMENTS;
    }

    @Override
    public boolean isShortOfSegments() {
        return census().spareSegments < DescriptorGuard.LAST_SEGMENTS;
    }

    /** Whether so many more bytes would start a segment. */
    public boolean wouldRoll(TopicPartition partition, int bytes) {
        UnifiedLog log = loadedBroker()
                .flatMap(loaded -> loaded.logManager().getLog(partition))
                .orElse(null);
        long nowMs = time.milliseconds();
        try {
            return log != null
                    && log.activeSegment()
                            .shouldRoll(new RollParams(
                                    log.config().maxSegmentMs(),
                                    log.config().segmentSize(),
                                    nowMs,
                                    log.logEndOffset(),
                                    bytes,
                                    nowMs));
        } catch (IOException closed) {
            return false;
        }
    }

    @Override
    public Optional<Integer> leadsEpoch() {
        return raft().map(KafkaRaftClient::leaderAndEpoch)
                .filter(current -> current.isLeader(id))
                .map(LeaderAndEpoch::epoch);
    }

    /** On a voter. */
    public Optional<Long> metadataLogEnd() {
        return raft().filter(_ -> votes()).map(KafkaRaftClient::logEndOffset);
    }

    /** As the quorum has them, which the cluster file may not. */
    public Set<Integer> voters() {
        return quorum().map(KafkaQuorum::voterIds).orElse(Set.of());
    }

    public Optional<UnifiedLog> log(TopicPartition partition) {
        return loadedBroker().flatMap(loaded -> loaded.logManager().getLog(partition));
    }

    /** By the log's time. */
    public long nowMs() {
        return time.milliseconds();
    }

    private Optional<KafkaRaftClient<?>> raft() {
        return Optional.ofNullable(shared.raftManager())
                .filter(_ -> quorumStarted)
                .map(manager -> manager.client());
    }

    /** As far as this node has heard, which after a start may be long ago. */
    public Optional<Placement> placement() {
        return metadata.image().map(image -> new Placement(image, id));
    }

    /** May be ahead of the {@link #placement}, by changes that the broker has yet to act on. */
    public Optional<Placement> latestPlacement() {
        return Optional.ofNullable(latest).flatMap(LatestMetadata::image).map(image -> new Placement(image, id));
    }

    /** Waits until the starting broker has registered, and returns the metadata from then or later. */
    public Placement awaitRegistration() throws InterruptedException {
        while (quorumStarted) {
            long epoch = Objects.requireNonNull(broker).lifecycleManager().brokerEpoch();
            Optional<Placement> known = latestPlacement();
            if (epoch >= 0 && known.isPresent() && known.get().image().offset() >= epoch) {
                return known.get();
            }
            Thread.sleep(REGISTRATION_POLL);
        }
        throw new InterruptedException("The node is stopping");
    }

    /** Only from a voter that has applied a record of the quorum's present epoch. */
    public Optional<BrokerMetadata> describe(int brokerId, CompareDisks question) {
        return raft().filter(_ -> votes())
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
    public Optional<List<UnifiedLog>> logs() {
        return loadedBroker().map(GuardedBroker::logs);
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
    public int leaderEpoch(TopicPartition partition) {
        return hosted(partition).map(Partition::getLeaderEpoch).orElse(-1);
    }

    private Optional<Partition> hosted(TopicPartition partition) {
        return Optional.ofNullable(broker)
                .flatMap(started ->
                        OptionConverters.toJava(started.replicaManager().onlinePartition(partition)));
    }

    /** The offsets below the saved end at which this broker's followers of the partition stand. */
    public Set<Long> followersBehind(UnifiedLog log) {
        return hosted(log.topicPartition()).filter(Partition::isLeader).stream()
                .flatMap(led -> CollectionConverters.asJava(led.remoteReplicas().toList()).stream())
                .map(follower -> follower.stateSnapshot().logEndOffset())
                .filter(offset -> offset >= log.logStartOffset() && offset < log.highWatermark())
                .collect(Collectors.toSet());
    }

    /** Puts these copies under one limit, and frees the other partitions of those topics. */
    public void limitFetching(Set<TopicPartition> partitions, List<String> earlierTopics, long bytesPerSecond) {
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

    /** Where a copy ends, and where its leader's saved records did at its last fetch. */
    public record Progress(long end, long leaderEnd) {}

    /** Empty until the copy has been fetched for. */
    public Optional<Progress> progress(TopicPartition partition) {
        return loadedBroker()
                .flatMap(loaded -> OptionConverters.toJava(
                        loaded.replicaManager().replicaFetcherManager().getFetcher(partition)))
                .flatMap(fetcher -> OptionConverters.toJava(fetcher.fetchState(partition)))
                .flatMap(state -> state.lag().map(lag -> new Progress(state.fetchOffset(), state.fetchOffset() + lag)));
    }

    /** Returns where the log then ends. */
    public long truncateAnyway(TopicPartition partition, long offset) {
        loadedBroker().orElseThrow().truncateAnyway(partition, offset);
        return hosted(partition).orElseThrow().localLogOrException().logEndOffset();
    }

    /**
     * Runs the repair of a copy that has stopped following in that epoch, while no leader can change, and has it follow again.
     * Returns false, and does nothing, unless it is stopped.
     */
    public boolean followAgainAfter(TopicPartition partition, int epoch, Runnable repair) {
        ReplicaManager replicas = loadedBroker().orElseThrow().replicaManager();
        synchronized (Fields.get(ReplicaManager.class, replicas, "replicaStateChangeLock")) {
            if (leaderEpoch(partition) != epoch
                    || replicas.replicaFetcherManager().getFetcher(partition).isDefined()) {
                return false;
            }
            repair.run();
            followAgain(partition);
            return true;
        }
    }

    /** Kafka would leave a partition that failed alone until its leader changed. */
    public void followAgain(TopicPartition partition) {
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

    @Override
    public void close() {
        quorumStarted = false;
        GuardedBroker started = broker;
        if (started != null) {
            started.shutdown(HANDOVER_TIMEOUT);
        }
        Optional.ofNullable(latest).ifPresent(LatestMetadata::close);
        voter.shutdown();
    }
}
