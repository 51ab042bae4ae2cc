package dev.tarn.broker.copy;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Overwrites trimmed records with zeros. Kafka deletes only whole segments, so it would keep those at the head of the
 * first one for as long as the rest is needed. Each batch keeps its size and offsets, so the indexes still hold.
 */
public final class TrimEraser {
    private TrimEraser() {}

    /**
     * A crash can leave a batch half erased, so this runs again before Kafka next reads the segment.
     *
     * @param pace is told of the bytes before they are written
     */
    public static void erase(KafkaSegment segment, long start, IntConsumer pace) throws IOException {
        if (start <= segment.base()) {
            return;
        }
        try (BatchReader reader = new BatchReader(segment, 0, segment.base(), Long.MAX_VALUE);
                FileChannel file = FileChannel.open(segment.file(), WRITE);
                OutputStream out = new BufferedOutputStream(Channels.newOutputStream(file), 1 << 20)) {
            long written = 0;
            for (RecordBatch batch = reader.next();
                    batch != null && batch.lastOffset() < start;
                    batch = reader.next()) {
                if (batch.isValid() && (batch.isControlBatch() || Objects.equals(batch.countOrNull(), 0))) {
                    continue;
                }
                long position = reader.position() - batch.sizeInBytes();
                if (position != written) {
                    out.flush();
                    file.position(position);
                }
                pace.accept(batch.sizeInBytes());
                out.write(blank(batch));
                written = reader.position();
            }
            out.flush();
            file.force(false);
        }
    }

    private static byte[] blank(RecordBatch batch) {
        ByteBuffer blank = ByteBuffer.allocate(batch.sizeInBytes());
        DefaultRecordBatch.writeHeader(
                blank,
                batch.baseOffset(),
                (int) (batch.lastOffset() - batch.baseOffset()),
                batch.sizeInBytes(),
                batch.magic(),
                CompressionType.NONE,
                batch.timestampType(),
                RecordBatch.NO_TIMESTAMP,
                batch.maxTimestamp(),
                batch.producerId(),
                batch.producerEpoch(),
                batch.baseSequence(),
                batch.isTransactional(),
                false,
                false,
                batch.partitionLeaderEpoch(),
                0);
        return blank.array();
    }
}
