package dev.tarn.broker;

import com.google.common.collect.Iterables;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.broker.kafka.CurrentRequest;
import dev.tarn.log.AttemptStamps;
import dev.tarn.log.KafkaClients;
import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.control.OldPrograms;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;

/** Refuses the streamed writes of programs from before release 0.6.0. Such a program may reach the log and no other node. */
final class OldWriters {
    /** Release 0.5.0 stamps its batches, and names format 5. */
    private static final String STAMPING_ID = KafkaClients.idPrefix(5);

    private OldWriters() {}

    /** Why the caller that this thread serves may not append these records, if there is a reason. Ask before the append. */
    static Optional<String> objection(TopicPartition partition, MemoryRecords records) {
        return CurrentRequest.clientId()
                .filter(id -> KafkaLayout.isStream(partition.topic())
                        && (id.startsWith(STAMPING_ID) || !isStamped(records))
                        && LostOffsets.any(records, OldWriters::isWrite))
                .map(_ -> OldPrograms.refusal().getMessage());
    }

    /** A batch without a stamp could land on top of a newer write after its caller has given up. Releases before 0.5.0 send none. */
    private static boolean isStamped(MemoryRecords records) {
        return Iterables.all(records.batches(), batch -> AttemptStamps.isStamp(batch.partitionLeaderEpoch()));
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
