package dev.tarn.broker;

import com.google.common.collect.Iterables;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import dev.tarn.broker.kafka.CurrentRequest;
import dev.tarn.log.AttemptStamps;
import dev.tarn.log.KafkaClients;
import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.control.FormatGate;
import dev.tarn.protocol.control.OldPrograms;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;

/** Refuses the streamed writes of earlier releases that could go wrong. Such a program may reach the log and no other node. */
final class OldWriters {
    private static final String LAST_RELEASES_ID = KafkaClients.idPrefix(FormatGate.OPEN_FORMAT);

    private OldWriters() {}

    /** Why the caller that this thread serves may not append these records, if there is a reason. Ask before the append. */
    static Optional<String> objection(Supplier<ClusterState> state, TopicPartition partition, MemoryRecords records) {
        Optional<String> client = CurrentRequest.clientId();
        if (client.isEmpty() || !KafkaLayout.isStream(partition.topic())) {
            return Optional.empty();
        }
        if (!isStamped(records) && LostOffsets.any(records, OldWriters::isWrite)) {
            return Optional.of(OldPrograms.refusal().getMessage());
        }
        // A feed goes on from its notes without any command that a controller could refuse.
        return client.filter(id -> id.startsWith(LAST_RELEASES_ID))
                .filter(_ -> FormatGate.refusesOldLoads(state.get()) && LostOffsets.any(records, OldWriters::hasMark))
                .map(_ -> OldPrograms.refusalOfLoad().getMessage());
    }

    /** A batch without a stamp could land on top of a newer write after its caller has given up. Releases before 0.5.0 send none. */
    private static boolean isStamped(MemoryRecords records) {
        return Iterables.all(records.batches(), batch -> AttemptStamps.isStamp(batch.partitionLeaderEpoch()));
    }

    /** Copies no value, since all plain writes of the last release come here. */
    private static boolean hasMark(Record record) {
        if (!record.hasValue()) {
            return false;
        }
        CodedInputStream in = CodedInputStream.newInstance(record.value());
        try {
            int tag = in.readTag();
            while (tag != 0
                    && WireFormat.getTagFieldNumber(tag) != StreamRecord.MARKS_FIELD_NUMBER
                    && in.skipField(tag)) {
                tag = in.readTag();
            }
            return WireFormat.getTagFieldNumber(tag) == StreamRecord.MARKS_FIELD_NUMBER;
        } catch (IOException skippedByReplicas) {
            return false;
        }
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
