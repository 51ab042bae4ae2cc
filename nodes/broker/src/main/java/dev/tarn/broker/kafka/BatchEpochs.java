package dev.tarn.broker.kafka;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.Optional;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.record.internal.FileLogInputStream.FileChannelRecordBatch;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Kafka's checksum leaves out a batch's epoch. Whoever fetches compares it with the batches beside it, but can't for one that comes first
 * or begins an epoch. So those are compared with the log's list of epochs, which is in memory and was checked at the start.
 * A wrong one is put right in the file, since no other copy may have that batch yet.
 */
record BatchEpochs(UnifiedLog log, BrokerRules rules) {
    private static final int EPOCH_POSITION = Records.LOG_OVERHEAD;

    /** Call it before the records are sent from their file. For other damage, it throws what makes a reader turn to another copy. */
    void mend(long offset, Records fetched) {
        RecordBatch first = Iterables.getFirst(fetched.batches(), null);
        if (first == null) {
            return;
        }
        int epoch = listedEpoch(offset, first);
        long end = log.logEndOffset();
        long next = log.leaderEpochCache().endOffsetFor(epoch, end).getValue();
        try {
            if (epoch != first.partitionLeaderEpoch()) {
                mendAt(offset);
            }
            if (next > offset && next < end) {
                mendAt(next);
            }
        } catch (IOException failure) {
            throw new CorruptRecordException("Can't check the epochs of " + log.topicPartition(), failure);
        }
    }

    private int listedEpoch(long offset, RecordBatch batch) {
        return log.leaderEpochCache().epochForOffset(offset).orElse(batch.partitionLeaderEpoch());
    }

    private void mendAt(long offset) throws IOException {
        if (findWrong(offset).isEmpty()) {
            return;
        }
        // Again under Kafka's lock, so that no truncation puts another batch in its place.
        synchronized (Fields.get(log, "lock")) {
            Wrong wrong = findWrong(offset).orElse(null);
            if (wrong == null) {
                return;
            }
            if (wrong.batch.baseOffset() > offset || !wrong.batch.isValid()) {
                throw new CorruptRecordException(
                        "The batch at offset " + offset + " of " + log.topicPartition() + " is damaged");
            }
            try (RandomAccessFile file = new RandomAccessFile(wrong.file, "rwd")) {
                file.seek((long) wrong.batch.position() + EPOCH_POSITION);
                file.write(Ints.toByteArray(wrong.rightEpoch));
            }
            rules.noteRepair(log.topicPartition(), wrong.file.getName() + " had a wrong epoch at offset " + offset);
        }
    }

    private record Wrong(File file, FileChannelRecordBatch batch, int rightEpoch) {}

    private Optional<Wrong> findWrong(long offset) throws IOException {
        if (!(log.read(offset, 1, FetchIsolation.LOG_END, true).records instanceof FileRecords records)) {
            return Optional.empty();
        }
        return Optional.ofNullable(Iterables.getFirst(records.batches(), null))
                .map(batch -> new Wrong(records.file(), batch, listedEpoch(offset, batch)))
                .filter(found -> found.rightEpoch != found.batch.partitionLeaderEpoch());
    }
}
