package dev.tarn.broker;

import com.google.common.primitives.Ints;
import dev.tarn.broker.copy.KafkaSegment;
import dev.tarn.log.KafkaLayout;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.AlterPartitionRequestData;
import org.apache.kafka.common.message.AlterPartitionRequestData.BrokerState;
import org.apache.kafka.common.message.BrokerHeartbeatRequestData;
import org.apache.kafka.common.metadata.BeginTransactionRecord;
import org.apache.kafka.common.metadata.EndTransactionRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AlterPartitionRequest;
import org.apache.kafka.common.requests.AlterPartitionResponse;
import org.apache.kafka.common.requests.BrokerHeartbeatRequest;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
import org.apache.kafka.metadata.MetadataRecordSerde;
import org.apache.kafka.metadata.PartitionRegistration;

/** Sends a node of the quorum the requests that log nodes send, as a network would that had held them up. */
record QuorumCalls(LogCluster cluster, int node) {
    /** By all of the node's metadata log, committed or not. */
    MetadataImage image() throws IOException {
        MetadataDelta all =
                new MetadataDelta.Builder().setImage(MetadataImage.EMPTY).build();
        for (KafkaSegment segment :
                cluster.files(node).copy(MetadataScrub.PARTITION).segments()) {
            ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(segment.file()));
            for (var batch : MemoryRecords.readableRecords(bytes).batches()) {
                if (!batch.isControlBatch()) {
                    for (var record : batch) {
                        ApiMessage change = MetadataRecordSerde.INSTANCE
                                .read(new ByteBufferAccessor(record.value()), record.valueSize())
                                .message();
                        if (!(change instanceof BeginTransactionRecord || change instanceof EndTransactionRecord)) {
                            all.replay(change);
                        }
                    }
                }
            }
        }
        return all.apply(MetadataProvenance.EMPTY);
    }

    PartitionRegistration state(TopicPartition partition) throws IOException {
        return state(image(), partition);
    }

    static PartitionRegistration state(MetadataImage image, TopicPartition partition) {
        return image.topics().getTopic(partition.topic()).partitions().get(partition.partition());
    }

    int id(int someNode) {
        return KafkaLayout.brokerId(cluster.config.nodes().get(someNode));
    }

    /** The request of the partition's leader to add that node's copy to those in sync. */
    AlterPartitionRequest adding(TopicPartition partition, int added) throws IOException {
        MetadataImage image = image();
        PartitionRegistration state = state(image, partition);
        List<BrokerState> inSync = IntStream.of(Ints.concat(state.isr, new int[] {id(added)}))
                .mapToObj(id -> new BrokerState()
                        .setBrokerId(id)
                        .setBrokerEpoch(image.cluster().broker(id).epoch()))
                .toList();
        var change = new AlterPartitionRequestData.PartitionData()
                .setPartitionIndex(partition.partition())
                .setLeaderEpoch(state.leaderEpoch)
                .setPartitionEpoch(state.partitionEpoch)
                .setNewIsrWithEpochs(inSync);
        return new AlterPartitionRequest.Builder(new AlterPartitionRequestData()
                        .setBrokerId(state.leader)
                        .setBrokerEpoch(image.cluster().broker(state.leader).epoch())
                        .setTopics(List.of(new AlterPartitionRequestData.TopicData()
                                .setTopicId(image.topics()
                                        .getTopic(partition.topic())
                                        .id())
                                .setPartitions(List.of(change)))))
                .build();
    }

    /** A heartbeat of the process that last registered for that node. */
    BrokerHeartbeatRequest heartbeatOf(int sender) throws IOException {
        long epoch = image().cluster().broker(id(sender)).epoch();
        return new BrokerHeartbeatRequest.Builder(new BrokerHeartbeatRequestData()
                        .setBrokerId(id(sender))
                        .setBrokerEpoch(epoch)
                        .setCurrentMetadataOffset(epoch))
                .build();
    }

    Errors outcomeOf(AlterPartitionRequest request) throws IOException {
        var answer = ((AlterPartitionResponse) send(request)).data();
        return Errors.forCode(
                answer.topics().isEmpty()
                        ? answer.errorCode()
                        : answer.topics().getFirst().partitions().getFirst().errorCode());
    }

    AbstractResponse send(AbstractRequest request) throws IOException {
        try (RawCaller caller = new RawCaller(cluster.config.nodes().get(node).quorumPort(), "late")) {
            return caller.call(request);
        }
    }
}
