package dev.tarn.broker.kafka;

import com.google.common.collect.Iterables;
import java.io.IOException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Kafka's checksum leaves out a batch's epoch. A reader compares it with the batches beside it, but can't for one that comes alone
 * or begins an epoch. So those are compared with the log's list of epochs.
 */
final class BatchEpochs {
    private BatchEpochs() {}

    /** Throws what makes a reader turn to another copy. */
    static void check(UnifiedLog log, long offset, Records fetched) {
        RecordBatch first = Iterables.getFirst(fetched.batches(), null);
        if (first == null) {
            return;
        }
        require(log, offset, first);
        long end = log.highWatermark();
        long next = log.leaderEpochCache()
                .endOffsetFor(first.partitionLeaderEpoch(), end)
                .getValue();
        if (next > offset && next < end) {
            try {
                Iterables.limit(
                                log.read(next, 1, FetchIsolation.LOG_END, true)
                                        .records
                                        .batches(),
                                1)
                        .forEach(batch -> require(log, next, batch));
            } catch (IOException failure) {
                throw new KafkaStorageException(failure);
            }
        }
    }

    private static void require(UnifiedLog log, long offset, RecordBatch batch) {
        int epoch = batch.partitionLeaderEpoch();
        if (log.leaderEpochCache().epochForOffset(offset).orElse(epoch) != epoch) {
            throw new CorruptRecordException(
                    "The epoch at offset " + offset + " of " + log.topicPartition() + " is damaged");
        }
    }
}
