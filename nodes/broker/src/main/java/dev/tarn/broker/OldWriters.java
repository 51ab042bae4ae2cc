package dev.tarn.broker;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.broker.kafka.CurrentRequest;
import dev.tarn.log.KafkaClients;
import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.control.OldPrograms;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;

/** Refuses the writes of programs from before release 0.4.0, which may reach the log and no other node. */
final class OldWriters {
    private OldWriters() {}

    /** Why the caller that this thread serves may not append these records, if there is a reason. */
    static Optional<String> objection(TopicPartition partition, MemoryRecords records) {
        boolean refused = CurrentRequest.clientId()
                        .filter(id -> !id.startsWith(KafkaClients.ID_PREFIX))
                        .isPresent()
                && KafkaLayout.isStream(partition.topic())
                && LostOffsets.any(records, OldWriters::isWrite);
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
