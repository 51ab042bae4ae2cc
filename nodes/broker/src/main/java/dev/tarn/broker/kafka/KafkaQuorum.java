package dev.tarn.broker.kafka;

import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.KnownBroker;
import dev.tarn.proto.VoterList;
import dev.tarn.protocol.config.NodeConfig;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.AddRaftVoterResponseData;
import org.apache.kafka.common.message.DescribeQuorumResponseData;
import org.apache.kafka.common.message.DescribeQuorumResponseData.PartitionData;
import org.apache.kafka.common.message.DescribeQuorumResponseData.ReplicaState;
import org.apache.kafka.common.message.RemoveRaftVoterResponseData;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.raft.Endpoints;
import org.apache.kafka.raft.KafkaRaftClient;
import org.apache.kafka.raft.LeaderAndEpoch;
import org.apache.kafka.raft.RaftRequest;
import org.apache.kafka.raft.RaftUtil;
import org.apache.kafka.raft.ReplicaKey;
import org.apache.kafka.raft.VoterSet;
import org.apache.kafka.raft.internals.KRaftControlRecordStateMachine;

/** This node's part in Kafka's metadata quorum, which every log node follows and some vote in. Any thread may call. */
public record KafkaQuorum(KafkaRaftClient<?> raft, String clusterId, ReplicaKey self, Time time) {
    private static final ListenerName LISTENER = ListenerName.normalised(BrokerSettings.QUORUM_LISTENER);
    private static final TopicPartition METADATA = Topic.CLUSTER_METADATA_TOPIC_PARTITION;
    private static final int CHANGE_TIMEOUT_MS = 2_000;

    /** The others miss a leader within 2 s. */
    private static final long STAND_BACK_MS = 2_500;

    /** A follower fetches at least twice a second. */
    private static final long CAUGHT_UP_MS = 2_000;

    /** A node that follows the quorum's leader, or once did. */
    public record Follower(ReplicaKey key, boolean votes, boolean caughtUp) {}

    /** By the last list in this node's log, as Kafka goes by it before it is committed. */
    public VoterList voters() {
        return ((KRaftControlRecordStateMachine) field("partitionState"))
                .lastVoterSetEntry()
                .map(entry -> describe(entry.value(), entry.offset()))
                .orElse(VoterList.getDefaultInstance());
    }

    Set<Integer> voterIds() {
        return ((KRaftControlRecordStateMachine) field("partitionState"))
                .lastVoterSetEntry()
                .map(entry -> entry.value().voterIds())
                .orElse(Set.of());
    }

    public static VoterList describe(VoterSet voters, long offset) {
        VoterList.Builder list = VoterList.newBuilder().setOffset(Math.max(0, offset));
        voters.voterKeys().stream()
                .sorted(Comparator.comparingInt(ReplicaKey::id))
                .forEach(voter -> {
                    InetSocketAddress address =
                            voters.listeners(voter.id()).address(LISTENER).orElseThrow();
                    list.addVoters(KnownBroker.newBuilder()
                            .setId(voter.id())
                            .setDirectoryId(
                                    voter.directoryId().orElse(Uuid.ZERO_UUID).toString())
                            .setHost(address.getHostString())
                            .setPort(address.getPort() - NodeConfig.QUORUM_PORT));
                });
        return list.build();
    }

    /**
     * And stands for no election until the others have had time for theirs. Over a slow link its candidacy would arrive just
     * after that, and depose the winner. Kafka has no hook for this, but draws each wait from a field.
     */
    void resign(int epoch) {
        long untilMs = time.hiResClockMs() + STAND_BACK_MS;
        @SuppressWarnings("serial")
        Random later = new Random() {
            @Override
            public int nextInt(int bound) {
                return super.nextInt(bound) + (int) Math.max(0, untilMs - time.hiResClockMs());
            }
        };
        try {
            Fields.set(field("quorum"), "random", later);
        } finally {
            raft.resign(epoch);
        }
    }

    boolean votes() {
        return lastVoters().isVoter(self);
    }

    boolean lists(int voter) {
        return lastVoters().voterIds().contains(voter);
    }

    private VoterSet lastVoters() {
        return ((KRaftControlRecordStateMachine) field("partitionState")).lastVoterSet();
    }

    public int epoch() {
        return raft.leaderAndEpoch().epoch();
    }

    /** The voters and the observers, if this node leads. */
    public CompletableFuture<List<Follower>> followers() {
        return ask(RaftUtil.singletonDescribeQuorumRequest(METADATA)).thenApply(answer -> {
            long sinceMs = time.milliseconds() - CAUGHT_UP_MS;
            return ((DescribeQuorumResponseData) answer)
                    .topics().stream()
                            .flatMap(topic -> topic.partitions().stream())
                            .flatMap(quorum -> followers(quorum, sinceMs))
                            .toList();
        });
    }

    private static Stream<Follower> followers(PartitionData quorum, long sinceMs) {
        return Stream.concat(
                quorum.currentVoters().stream().map(state -> follower(state, true, sinceMs)),
                quorum.observers().stream().map(state -> follower(state, false, sinceMs)));
    }

    private static Follower follower(ReplicaState state, boolean votes, long sinceMs) {
        return new Follower(
                ReplicaKey.of(state.replicaId(), state.replicaDirectoryId()),
                votes,
                state.lastCaughtUpTimestamp() >= sinceMs);
    }

    /** Completes once the change is committed, or with the reason why it isn't yet. */
    public CompletableFuture<Errors> giveVote(ReplicaKey voter, NodeConfig node) {
        return ask(RaftUtil.addVoterRequest(clusterId, CHANGE_TIMEOUT_MS, voter, endpoints(node), true))
                .thenApply(answer -> Errors.forCode(((AddRaftVoterResponseData) answer).errorCode()));
    }

    public CompletableFuture<Errors> takeVote(ReplicaKey voter) {
        return ask(RaftUtil.removeVoterRequest(clusterId, voter))
                .thenApply(answer -> Errors.forCode(((RemoveRaftVoterResponseData) answer).errorCode()));
    }

    /**
     * Gives a node without a vote the announcement that a new leader sends only to voters. On its own it would ask the
     * silent old leader and a random voter in turn, and could be fenced, though healthy, before it hit a live one. And
     * the voters that it would ask are those of its start, which may all be retired.
     */
    public void followLeader(NodeConfig leader, int epoch) {
        if (!votes() && lacksLeaderOf(raft.leaderAndEpoch(), epoch)) {
            var _ = ask(RaftUtil.singletonBeginQuorumEpochRequest(
                    METADATA, clusterId, epoch, KafkaLayout.brokerId(leader), endpoints(leader), self));
        }
    }

    /** A leader that resigns tells of the next epoch before that has one. */
    public static boolean lacksLeaderOf(LeaderAndEpoch known, int epoch) {
        return known.epoch() < epoch
                || (known.epoch() == epoch && known.leaderId().isEmpty());
    }

    /**
     * Has a leader give way to an election past another node's epoch. A voter brings that about by itself. A node
     * without a vote can't, and would never follow a leader of a lower epoch.
     */
    public void overtake(int epoch) {
        if (epoch() < epoch && raft.leaderAndEpoch().isLeader(self.id())) {
            var _ = ask(RaftUtil.singletonVoteRequest(METADATA, clusterId, epoch, self, self, 0, 0, true));
        }
    }

    /**
     * Call it once the node has its vote back. Kafka would go on asking for one, so that a retired node took back the
     * vote that the leader takes from it. The setting can't be changed otherwise.
     */
    public void stopJoining() {
        Fields.set(field("quorumConfig"), "autoJoin", false);
    }

    private Object field(String name) {
        return Fields.get(raft, name);
    }

    private static Endpoints endpoints(NodeConfig node) {
        return Endpoints.fromInetSocketAddresses(
                Map.of(LISTENER, InetSocketAddress.createUnresolved(node.host(), node.quorumPort())));
    }

    private CompletableFuture<ApiMessage> ask(ApiMessage request) {
        return raft.handle(new RaftRequest.Inbound(
                        LISTENER, 0, request.highestSupportedVersion(), request, time.milliseconds()))
                .thenApply(response -> response.data())
                .toCompletableFuture();
    }
}
