package dev.tarn.broker.copy;

import dev.tarn.log.KafkaLayout;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Reads a segment's batches in order, up to the first that is wrong. Kafka's checksum leaves out a batch's offset,
 * length and epoch, so those are checked against its neighbours.
 */
public final class BatchReader implements Closeable {
    static final long ANY_OFFSET = -1;

    private static final int READ_BYTES = 128 << 10;

    private final KafkaSegment segment;
    private final FileChannel file;
    private final long size;
    private final long checksumsFrom;
    private ByteBuffer ahead = ByteBuffer.allocate(0);
    private long position;
    private long nextOffset;
    private int epoch = RecordBatch.NO_PARTITION_LEADER_EPOCH;
    private long lastPosition;
    private long lastBaseOffset;
    private boolean epochFell;

    /** Below {@code checksumsFrom} records are trimmed, and may be in the middle of being erased. */
    public BatchReader(KafkaSegment segment, long position, long offset, long checksumsFrom) throws IOException {
        this.segment = segment;
        this.position = position;
        this.checksumsFrom = checksumsFrom;
        nextOffset = offset;
        file = FileChannel.open(segment.file());
        size = file.size();
    }

    /** Null at the end of the file, and at damage. */
    public @Nullable MutableRecordBatch next() throws IOException {
        if (!fill(DefaultRecordBatch.RECORD_BATCH_OVERHEAD)) {
            return null;
        }
        long length = (long) Records.LOG_OVERHEAD + ahead.getInt(ahead.position() + Records.SIZE_OFFSET);
        if (length < DefaultRecordBatch.RECORD_BATCH_OVERHEAD
                || length > KafkaLayout.MAX_BATCH_BYTES
                || ahead.get(ahead.position() + Records.MAGIC_OFFSET) != RecordBatch.MAGIC_VALUE_V2
                || !fill((int) length)) {
            return null;
        }
        MutableRecordBatch batch = MemoryRecords.readableRecords(ahead.slice(ahead.position(), (int) length))
                .batches()
                .iterator()
                .next();
        if ((nextOffset != ANY_OFFSET && batch.baseOffset() != nextOffset)
                || (batch.lastOffset() >= checksumsFrom && !batch.isValid())) {
            return null;
        }
        epochFell = batch.partitionLeaderEpoch() < epoch;
        if (epochFell) {
            return null;
        }
        ahead.position(ahead.position() + (int) length);
        lastPosition = position;
        lastBaseOffset = batch.baseOffset();
        position += length;
        nextOffset = batch.nextOffset();
        epoch = batch.partitionLeaderEpoch();
        return batch;
    }

    /** As {@link #next}, whatever the batch's offset and epoch. */
    @Nullable
    public RecordBatch nextAtAnyOffset() throws IOException {
        long expected = nextOffset;
        nextOffset = ANY_OFFSET;
        epoch = RecordBatch.NO_PARTITION_LEADER_EPOCH;
        RecordBatch batch = next();
        if (batch == null) {
            nextOffset = expected;
        }
        return batch;
    }

    /** Reads as far as it can. */
    public BatchReader skipRest() throws IOException {
        RecordBatch batch = next();
        while (batch != null) {
            batch = next();
        }
        return this;
    }

    /** Of the byte after the last good batch. */
    public long position() {
        return position;
    }

    public long nextOffset() {
        return nextOffset;
    }

    public boolean atEnd() {
        return position == size;
    }

    /** For a reader at its end: whether the first batch of the next segment has an epoch that may follow. */
    boolean isFollowedBy(KafkaSegment next) throws IOException {
        RecordBatch first = next.batchAt(next.base());
        epochFell = first != null && first.partitionLeaderEpoch() < epoch;
        return !epochFell;
    }

    /** Where the wrong bytes may begin, once {@link #next} has stopped. If an epoch fell, either batch may be wrong. */
    public Damage damage() {
        return epochFell
                ? new Damage(segment, lastPosition, lastBaseOffset)
                : new Damage(segment, position, nextOffset);
    }

    /** Into a new buffer, so that batches which were handed out stay as they are. */
    private boolean fill(int bytes) throws IOException {
        if (ahead.remaining() < bytes && position + bytes <= size) {
            int had = ahead.remaining();
            ahead = ByteBuffer.allocate((int) Math.min(size - position, Math.max(bytes, READ_BYTES)))
                    .put(ahead);
            Utils.readFully(file, ahead, position + had);
            ahead.flip();
        }
        return ahead.remaining() >= bytes;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
