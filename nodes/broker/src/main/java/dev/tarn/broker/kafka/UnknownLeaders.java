package dev.tarn.broker.kafka;

import org.apache.kafka.common.message.BeginQuorumEpochResponseData;
import org.apache.kafka.common.message.EndQuorumEpochResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchSnapshotResponseData;
import org.apache.kafka.common.message.UpdateRaftVoterResponseData;
import org.apache.kafka.common.message.VoteResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.raft.KafkaRaftClient;
import org.apache.kafka.raft.QuorumState;
import org.apache.kafka.raft.internals.KRaftControlRecordStateMachine;

/**
 * Kafka ends the process at an answer that names a new leader of the quorum without its address, if its list of voters lacks
 * that leader too. So such an answer counts as not received. {@link Resignations} does the same for requests. For the quorum's thread.
 */
record UnknownLeaders(KafkaRaftClient<?> raft) {
    private static final short UNREACHABLE = Errors.BROKER_NOT_AVAILABLE.code();

    void screen(ApiMessage answer) {
        switch (answer) {
            case FetchResponseData said
            when said.nodeEndpoints().isEmpty()
                    && said.responses().stream()
                            .flatMap(topic -> topic.partitions().stream())
                            .anyMatch(part -> isUnknown(
                                    part.currentLeader().leaderId(),
                                    part.currentLeader().leaderEpoch())) -> said.setErrorCode(UNREACHABLE);
            case FetchSnapshotResponseData said
            when said.nodeEndpoints().isEmpty()
                    && said.topics().stream()
                            .flatMap(topic -> topic.partitions().stream())
                            .anyMatch(part -> isUnknown(
                                    part.currentLeader().leaderId(),
                                    part.currentLeader().leaderEpoch())) -> said.setErrorCode(UNREACHABLE);
            case VoteResponseData said
            when said.nodeEndpoints().isEmpty()
                    && said.topics().stream()
                            .flatMap(topic -> topic.partitions().stream())
                            .anyMatch(part -> isUnknown(part.leaderId(), part.leaderEpoch())) ->
                said.setErrorCode(UNREACHABLE);
            case BeginQuorumEpochResponseData said
            when said.nodeEndpoints().isEmpty()
                    && said.topics().stream()
                            .flatMap(topic -> topic.partitions().stream())
                            .anyMatch(part -> isUnknown(part.leaderId(), part.leaderEpoch())) ->
                said.setErrorCode(UNREACHABLE);
            case EndQuorumEpochResponseData said
            when said.nodeEndpoints().isEmpty()
                    && said.topics().stream()
                            .flatMap(topic -> topic.partitions().stream())
                            .anyMatch(part -> isUnknown(part.leaderId(), part.leaderEpoch())) ->
                said.setErrorCode(UNREACHABLE);
            case UpdateRaftVoterResponseData said
            when said.currentLeader().host().isEmpty()
                    && isUnknown(
                            said.currentLeader().leaderId(),
                            said.currentLeader().leaderEpoch()) -> said.setErrorCode(UNREACHABLE);
            default -> {}
        }
    }

    private boolean isUnknown(int leader, int epoch) {
        QuorumState own = (QuorumState) Fields.get(raft, "quorum");
        return leader >= 0
                && (epoch > own.epoch() || (epoch == own.epoch() && !own.hasLeader()))
                && ((KRaftControlRecordStateMachine) Fields.get(raft, "partitionState"))
                        .lastVoterSet()
                        .listeners(leader)
                        .isEmpty();
    }
}
