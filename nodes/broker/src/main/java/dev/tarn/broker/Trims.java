package dev.tarn.broker;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.control.Generations;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.state.Snapshots;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Says how far a copy may be trimmed. Kafka moves a log's start on its leader's word, or any client's. That only hides
 * records: they leave the disk once the inventory's start has moved too, and a start of the node shows them again.
 *
 * @param state empty for a log without controllers, where nothing but a trim says what is needed
 */
record Trims(NodeParts node, Optional<Supplier<ClusterState>> state) {
    /** The offset, at most Kafka's start, below which the control log says that no record is needed. */
    long approved(UnifiedLog log) {
        long asked = log.logStartOffset();
        TopicPartition partition = log.topicPartition();
        Optional<Topic> topic = node.layout().parse(partition.topic());
        if (state.isEmpty() || topic.isEmpty()) {
            return asked;
        }
        return switch (topic.get().kind()) {
            case CONTROL -> holdsSnapshot(partition, asked) ? asked : 0;
            case STREAM ->
                // All or nothing, since the mark itself may lie inside a span.
                needsNothingBelow(topic.get().datasetId(), partition.partition(), asked) ? asked : 0;
            case BATCH, LEDGER -> 0;
        };
    }

    /**
     * Why a leader may not even hide a stream's records below the offset, if there is a reason. After a loss the log gives
     * offsets out again, so a trim from before it would take new writes.
     */
    Optional<String> objection(TopicPartition partition, long offset) {
        return node.layout()
                .parse(partition.topic())
                .filter(topic -> state.isPresent() && topic.kind() == Topic.Kind.STREAM)
                .map(Topic::datasetId)
                .filter(id -> losses(id) > 0 && !needsNothingBelow(id, partition.partition(), offset))
                .map(_ -> "The log has once lost records of " + partition + ", and this node's control state allows no"
                        + " trim to offset " + offset + ". Nothing was trimmed");
    }

    private boolean needsNothingBelow(long datasetId, int partition, long offset) {
        return dataset(datasetId)
                .filter(dataset -> partition < dataset.getTrimCount()
                        && Generations.knowsLoss(dataset, losses(datasetId))
                        && offset <= Generations.offset(dataset, partition, dataset.getTrim(partition)))
                .isPresent();
    }

    /** An acceptance passes through each partition before any later write, however old this node's control state is. */
    private int losses(long datasetId) {
        return Math.max(
                node.notedHeartbeats().losses(datasetId),
                dataset(datasetId).map(Dataset::getLossesAccepted).orElse(0));
    }

    private Optional<Dataset> dataset(long id) {
        return state.flatMap(known -> States.dataset(known.get(), id));
    }

    /** Whether a controller could load the state from the records that begin at the offset. */
    private boolean holdsSnapshot(TopicPartition control, long from) {
        for (long next = from; ; ) {
            long before = next;
            for (RecordBatch batch : read(control, next).batches()) {
                for (Record record : batch) {
                    if (record.hasValue() && snapshotEndedBy(record.value()) >= from) {
                        return true;
                    }
                }
                next = batch.nextOffset();
            }
            if (next == before) {
                return false;
            }
        }
    }

    private MemoryRecords read(TopicPartition partition, long from) {
        try {
            return MemoryRecords.readableRecords(
                    node.files().copy(partition).read(from).getBatches().asReadOnlyByteBuffer());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static long snapshotEndedBy(ByteBuffer value) {
        try {
            return Snapshots.endedBy(ControlRecord.parseFrom(value)).orElse(-1);
        } catch (InvalidProtocolBufferException skipped) {
            return -1;
        }
    }
}
