package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class ReadPositionTest {
    private static final long ROOM = KafkaLayout.MAX_BATCH_BYTES;

    @Test
    void noFlippedBitGivesAWrongRecordOrEpoch() {
        byte[] good = join(batch(0, 4), batch(3, 4), batch(6, 4), batch(9, 4));
        // The last batch of a log has none after it to confirm its epoch.
        for (int bit = 0; bit < 8 * good.length * 3 / 4; bit++) {
            byte[] bad = good.clone();
            bad[bit / 8] ^= (byte) (1 << (bit % 8));
            ReadPosition position = new ReadPosition(1, 4);
            List<LogRecord> read = position.advance(records(bad), ROOM).records();
            assertThat(read)
                    .as("bit %d", bit)
                    .allMatch(record -> record.value()[0] == record.offset() && record.epoch() == 4);
        }
    }

    @Test
    void recordsThatAreMissingAreAGap() {
        ReadPosition position = new ReadPosition(0, LogRecord.NO_EPOCH);
        assertThat(position.advance(records(join(batch(0, 4))), ROOM).records()).hasSize(3);
        assertThat(position.advance(records(join(batch(4, 4))), ROOM).fault()).isEqualTo(ReadPosition.Fault.GAP);
        assertThat(position.advance(records(join(batch(2, 4))), ROOM).fault()).isEqualTo(ReadPosition.Fault.GAP);
        assertThat(position.advance(records(join(batch(3, 3))), ROOM).fault()).isEqualTo(ReadPosition.Fault.GAP);
        assertThat(position.offset()).isEqualTo(3);
    }

    @Test
    void oneRecordThatUnpacksToTooMuchIsEmpty() {
        byte[] fetched = join(packed(0, 4 * KafkaLayout.MAX_BATCH_BYTES), packed(1, 100));
        ReadPosition position = new ReadPosition(0, 4);
        assertThat(position.advance(records(fetched), Long.MAX_VALUE).records())
                .extracting(record -> record.value().length)
                .containsExactly(0, 100);
    }

    @Test
    void manyCompressedBatchesAreUnpackedAFewAtATime() {
        List<MemoryRecords> batches = new ArrayList<>();
        for (int i = 0; i < 5; i++) {
            batches.add(packed(i, 10 << 20));
        }
        ReadPosition position = new ReadPosition(0, 4);
        assertThat(position.advance(records(join(batches.toArray(MemoryRecords[]::new))), ROOM)
                        .records())
                .hasSize(2);
    }

    private static MemoryRecords batch(long offset, int epoch) {
        SimpleRecord[] three = LongStream.range(offset, offset + 3)
                .mapToObj(at -> new SimpleRecord(1, new byte[] {(byte) at}))
                .toArray(SimpleRecord[]::new);
        return MemoryRecords.withRecords(offset, Compression.NONE, epoch, three);
    }

    private static MemoryRecords packed(long offset, int bytes) {
        return MemoryRecords.withRecords(offset, Compression.gzip().build(), 4, new SimpleRecord(1, new byte[bytes]));
    }

    private static byte[] join(MemoryRecords... batches) {
        ByteBuffer all = ByteBuffer.allocate(
                List.of(batches).stream().mapToInt(MemoryRecords::sizeInBytes).sum());
        List.of(batches).forEach(batch -> all.put(batch.buffer()));
        return all.array();
    }

    private static MemoryRecords records(byte[] bytes) {
        return MemoryRecords.readableRecords(ByteBuffer.wrap(bytes));
    }
}
