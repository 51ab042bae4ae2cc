package dev.tarn.broker;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.KeyHash;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;

/**
 * The schemas of a dataset's pushes that have not got through. No write may be saved under one, since it may be
 * dropped. A writer tries that if it hasn't heard that the canary with the dataset's first schema was aborted.
 */
record UnshownSchemas(Set<Long> fingerprints) {
    static UnshownSchemas of(Dataset dataset) {
        return new UnshownSchemas(dataset.getUnshownSchemasList().stream()
                .map(id -> KeyHash.of(dataset.getSchemasBytes(id - 1).toByteArray()))
                .collect(toUnmodifiableSet()));
    }

    /** The producer tries again, as a writer may hear a moment before this node that a schema is shown. */
    Optional<ApiException> objection(MemoryRecords records) {
        return !fingerprints.isEmpty() && LostOffsets.any(records, this::isUsedBy)
                ? Optional.of(new NotEnoughReplicasException("The write has columns of a push that isn't served"))
                : Optional.empty();
    }

    private boolean isUsedBy(Record record) {
        try {
            StreamRecord write =
                    record.hasValue() ? StreamRecord.parseFrom(record.value()) : StreamRecord.getDefaultInstance();
            return fingerprints.contains(write.getSchemaFingerprint());
        } catch (InvalidProtocolBufferException skippedByReplicas) {
            return false;
        }
    }
}
