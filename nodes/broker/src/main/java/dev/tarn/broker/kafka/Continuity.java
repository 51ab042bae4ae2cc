package dev.tarn.broker.kafka;

import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Corrects a leader's answer before a follower acts on it, so that the follower's offsets never have a gap. Kafka allows
 * gaps for compaction's sake, and its checksum leaves a batch's offset out.
 */
final class Continuity {
    private Continuity() {}

    /** @param savedEnd as far as the follower knows its records to be saved */
    static void enforce(FetchRequest.PartitionData asked, FetchResponseData.PartitionData answer, long savedEnd) {
        if (answer.errorCode() != Errors.NONE.code()) {
            return;
        }
        if (FetchResponse.isDivergingEpoch(answer)) {
            // A leader that has trimmed the place where the two parted names its start, which may lie inside a batch.
            if (answer.divergingEpoch().endOffset() <= answer.logStartOffset()) {
                answer.divergingEpoch()
                        .setEndOffset(Math.min(answer.divergingEpoch().endOffset(), savedEnd));
            }
            return;
        }
        try {
            checkBatches(asked, answer, savedEnd);
        } catch (CorruptRecordException unreadable) {
            refuse(answer);
        }
    }

    private static void checkBatches(
            FetchRequest.PartitionData asked, FetchResponseData.PartitionData answer, long savedEnd) {
        long next = asked.fetchOffset;
        MemoryRecords records = (MemoryRecords) FetchResponse.recordsOrFail(answer);
        int bytes = 0;
        int epoch = RecordBatch.NO_PARTITION_LEADER_EPOCH;
        for (RecordBatch batch : records.batches()) {
            if (bytes > 0 && batch.partitionLeaderEpoch() != epoch) {
                // It begins the next answer, where the leader vouches for its epoch: see BatchEpochs.
                answer.setRecords(records.slice(0, bytes));
                return;
            }
            bytes += batch.sizeInBytes();
            epoch = batch.partitionLeaderEpoch();
            boolean holdsTrim = (next == answer.logStartOffset() || next == asked.logStartOffset)
                    && batch.baseOffset() < next
                    && next < batch.nextOffset();
            if (holdsTrim && savedEnd < next && asked.lastFetchedEpoch.isPresent()) {
                // The follower's unsaved records happen to end at the trim.
                answer.setRecords(MemoryRecords.EMPTY)
                        .divergingEpoch()
                        .setEpoch(asked.lastFetchedEpoch.get())
                        .setEndOffset(savedEnd);
                return;
            }
            // Kafka starts an empty copy anew at a batch that holds the trim.
            if (batch.baseOffset() != next && !holdsTrim) {
                refuse(answer);
                return;
            }
            next = batch.nextOffset();
        }
    }

    /** Kafka asks again, and the leader's scrubber looks where a follower is stuck. */
    private static void refuse(FetchResponseData.PartitionData answer) {
        answer.setRecords(MemoryRecords.EMPTY).setErrorCode(Errors.CORRUPT_MESSAGE.code());
    }
}
