package dev.tarn.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.CloseableIterator;

/**
 * Where a cursor stands, and the rules by which fetched bytes become its next records. Kafka's checksum leaves out a
 * batch's offset and epoch, so those must continue what came before. One thread owns it.
 *
 * <p>Every offset becomes a record. Those that Tarn can't have written are empty: a transaction's marker, and a batch that
 * unpacks to more than Tarn's largest.
 */
final class ReadPosition {
    private static final int MAX_RECORDS = 1 << 18;
    private static final ByteBuffer EMPTY = ByteBuffer.allocate(0);

    enum Fault {
        NONE,
        /** The bytes are wrong. */
        DAMAGE,
        /** They are a sound batch, but not the next. */
        GAP
    }

    /** The fault is only told when there are no records, since the next fetch will meet it first. */
    record Decoded(List<LogRecord> records, long unpackedBytes, Fault fault) {}

    private long offset;
    private int lastEpoch;
    /** A batch must begin exactly here. That is unknown when a cursor opens. */
    private boolean atBoundary;

    private Uuid topicId = Uuid.ZERO_UUID;
    private final Set<Integer> brokersWithGap = new HashSet<>();
    private long complainedAt = -1;

    private final boolean recycles;

    ReadPosition(long offset, int lastEpoch) {
        this(offset, lastEpoch, false);
    }

    /** @param recycles whether its records are {@linkplain LogRecord#recyclable recyclable} */
    ReadPosition(long offset, int lastEpoch, boolean recycles) {
        this.recycles = recycles;
        this.offset = offset;
        this.lastEpoch = lastEpoch;
    }

    long offset() {
        return offset;
    }

    int lastEpoch() {
        return lastEpoch;
    }

    /** False if someone has deleted the topic and made it again. */
    boolean belongsTo(Uuid current) {
        if (topicId.equals(Uuid.ZERO_UUID)) {
            topicId = current;
        }
        return topicId.equals(current);
    }

    /** Notes that a broker's copy doesn't continue from here, and returns how many don't. */
    int gapIn(int brokerId) {
        brokersWithGap.add(brokerId);
        return brokersWithGap.size();
    }

    /** True once for each offset. */
    boolean isFirstComplaint() {
        boolean first = complainedAt != offset;
        complainedAt = offset;
        return first;
    }

    /** Moves past what it returns. It starts on no compressed batch once it has unpacked {@code room} bytes. */
    Decoded advance(MemoryRecords fetched, long room) {
        List<RecordBatch> batches = new ArrayList<>();
        Fault fault = check(fetched, batches);
        List<LogRecord> records = new ArrayList<>();
        long unpacked = 0;
        for (RecordBatch batch : batches) {
            if (records.size() >= MAX_RECORDS || (batch.isCompressed() && unpacked >= room)) {
                return new Decoded(records, unpacked, Fault.NONE);
            }
            brokersWithGap.clear();

            long size = batch.isCompressed() ? unpackedSize(batch) : 0;
            unpacked += size;
            if (batch.isControlBatch() || size > KafkaLayout.MAX_BATCH_BYTES) {
                while (offset < batch.nextOffset() && records.size() < MAX_RECORDS) {
                    add(records, batch, batch.maxTimestamp(), EMPTY);
                }
            } else {
                unpack(batch, records);
            }
        }
        return new Decoded(records, unpacked, records.isEmpty() ? fault : Fault.NONE);
    }

    /** Collects the batches that can be trusted. */
    private Fault check(MemoryRecords fetched, List<RecordBatch> sound) {
        long next = offset;
        int epoch = lastEpoch;
        // The last batch has something that only the next can confirm: a new epoch, or its place in the log.
        boolean unconfirmed = false;
        Fault fault = Fault.NONE;
        try {
            for (RecordBatch batch : fetched.batches()) {
                fault = check(batch, next, epoch, sound.isEmpty() && !atBoundary);
                if (fault != Fault.NONE) {
                    break;
                }
                unconfirmed = batch.partitionLeaderEpoch() != epoch || (sound.isEmpty() && !atBoundary);
                sound.add(batch);
                next = batch.nextOffset();
                epoch = batch.partitionLeaderEpoch();
            }
        } catch (KafkaException unframed) {
            fault = Fault.DAMAGE;
        }
        if (unconfirmed && (fault == Fault.GAP || sound.size() > 1)) {
            sound.remove(sound.size() - 1);
        }
        // A broker sends at least one whole batch, or nothing.
        return fault == Fault.NONE && sound.isEmpty() && fetched.sizeInBytes() > 0 ? Fault.DAMAGE : fault;
    }

    private static Fault check(RecordBatch batch, long next, int epoch, boolean mayBeginEarlier) {
        if (batch.magic() != RecordBatch.MAGIC_VALUE_V2 || !batch.isValid()) {
            return Fault.DAMAGE;
        }
        boolean placed =
                mayBeginEarlier ? batch.baseOffset() <= next && next < batch.nextOffset() : batch.baseOffset() == next;
        boolean full =
                Integer.valueOf((int) (batch.nextOffset() - batch.baseOffset())).equals(batch.countOrNull());
        return placed && full && batch.partitionLeaderEpoch() >= epoch ? Fault.NONE : Fault.GAP;
    }

    /** Stops counting just past the limit. */
    private static long unpackedSize(RecordBatch batch) {
        long size = 0;
        try (CloseableIterator<Record> records = iterate(batch)) {
            while (size <= KafkaLayout.MAX_BATCH_BYTES && records.hasNext()) {
                size += records.next().sizeInBytes();
            }
        } catch (InvalidRecordException tooLarge) {
            return KafkaLayout.MAX_BATCH_BYTES + 1L;
        }
        return size;
    }

    private void unpack(RecordBatch batch, List<LogRecord> records) {
        try (CloseableIterator<Record> all = iterate(batch)) {
            for (long at = batch.baseOffset(); all.hasNext() && records.size() < MAX_RECORDS; at++) {
                Record record = all.next();
                if (at == offset) {
                    ByteBuffer value = record.value();
                    add(records, batch, record.timestamp(), value == null ? EMPTY : value);
                }
            }
        }
    }

    private static CloseableIterator<Record> iterate(RecordBatch batch) {
        return batch.streamingIterator(BufferSupplier.NO_CACHING, KafkaLayout.MAX_BATCH_BYTES);
    }

    private void add(List<LogRecord> records, RecordBatch batch, long timeMs, ByteBuffer value) {
        lastEpoch = batch.partitionLeaderEpoch();
        records.add(
                recycles
                        ? LogRecord.recyclable(offset, lastEpoch, timeMs, value)
                        : new LogRecord(offset, lastEpoch, timeMs, Utils.toArray(value)));
        offset++;
        atBoundary = offset == batch.nextOffset();
    }
}
