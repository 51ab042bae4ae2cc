package dev.tarn.broker;

import com.google.common.collect.Iterables;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.broker.kafka.CurrentRequest;
import dev.tarn.log.AttemptStamps;
import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.control.OldPrograms;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;

/**
 * Refuses streamed writes that carry no {@linkplain AttemptStamps stamp}, since such a batch could land on top of a newer write after
 * its caller has given up. Programs of release 0.4.0 and earlier send none, and may reach the log and no other node.
 */
final class UnstampedWrites {
    private UnstampedWrites() {}

    /** Why the caller that this thread serves may not append these records, if there is a reason. Ask before the append. */
    static Optional<String> objection(TopicPartition partition, MemoryRecords records) {
        boolean refused = CurrentRequest.clientId().isPresent()
                && KafkaLayout.isStream(partition.topic())
                && !Iterables.all(records.batches(), batch -> AttemptStamps.isStamp(batch.partitionLeaderEpoch()))
                && LostOffsets.any(records, UnstampedWrites::isWrite);
        return refused ? Optional.of(OldPrograms.refusal().getMessage()) : Optional.empty();
    }

    private static boolean isWrite(Record record) {
        try {
            return record.hasValue()
                    && StreamRecord.parseFrom(record.value()).getChangeCase() != StreamRecord.ChangeCase.CHANGE_NOT_SET;
        } catch (InvalidProtocolBufferException skippedByReplicas) {
            return false;
        }
    }
}
