package dev.tarn.broker.copy;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tarn.proto.CopyPart;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.OptionalInt;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/** The place in a segment where the batch that begins with {@code offset} should be, and isn't. */
public record Damage(KafkaSegment segment, long position, long offset) {
    /**
     * Writes another copy's batches over it. Those that both copies know to be saved are the same, byte for byte.
     *
     * @param savedEnd as far as this copy knows its records to be saved
     * @param openSize where Kafka takes the segment to end, if it has it open. It would never read what lies beyond.
     *     Otherwise good records must follow the patch: a copy whose end is lost would look whole, though it lacks what it
     *     acknowledged last
     * @return whether anything changed
     */
    public boolean patch(CopyPart part, long savedEnd, OptionalInt openSize) throws IOException {
        long limit = KafkaSegment.list(segment.dir()).stream()
                .mapToLong(KafkaSegment::base)
                .filter(base -> base > segment.base())
                .reduce(Math.min(savedEnd, part.getSavedEnd()), Math::min);
        ByteBuffer good = part.getBatches().asReadOnlyByteBuffer();
        long end = offset;
        int bytes = 0;
        for (RecordBatch batch : MemoryRecords.readableRecords(good.duplicate()).batches()) {
            if (batch.baseOffset() != end
                    || batch.nextOffset() > limit
                    || !batch.isValid()
                    || position + bytes + batch.sizeInBytes() > openSize.orElse(Integer.MAX_VALUE)) {
                break;
            }
            end = batch.nextOffset();
            bytes += batch.sizeInBytes();
        }
        if (bytes == 0 || (openSize.isEmpty() && !continuesAt(position + bytes, end))) {
            return false;
        }
        good = good.slice(good.position(), bytes);
        try (FileChannel file = FileChannel.open(segment.file(), READ, WRITE)) {
            ByteBuffer present = ByteBuffer.allocate(bytes);
            Utils.readFully(file, present, position);
            if (present.flip().equals(good)) {
                return false;
            }
            Utils.writeFully(file.position(position), good);
            file.force(false);
        }
        return true;
    }

    private boolean continuesAt(long after, long nextOffset) throws IOException {
        try (BatchReader rest = new BatchReader(segment, after, nextOffset, Long.MAX_VALUE)) {
            return rest.atEnd() || rest.next() != null;
        }
    }

    @Override
    public String toString() {
        return "offset " + offset + " is missing or wrong in " + segment.file().getFileName();
    }
}
