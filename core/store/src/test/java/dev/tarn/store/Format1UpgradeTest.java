package dev.tarn.store;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.proto.ComposedValue;
import dev.tarn.protocol.batch.Crc;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The schema of the set that starts a record gives its defaults, so an upgraded store must not lack that set. */
class Format1UpgradeTest {
    @TempDir
    Path dir;

    @ParameterizedTest
    @CsvSource({"true, true, 0", "true, false, 2", "false, true, 2"})
    void aStoreThatHasDroppedSetsIsFetchedAgainIfTheirSchemasMayHaveDiffered(
            boolean compacted, boolean severalSchemas, long position) throws IOException {
        if (compacted) {
            writeSegment(2, set(1, 2));
        } else {
            writeSegment(0, set(0, 1), set(1, 2));
        }
        try (StreamStore store = StreamStore.open(dir, 1 << 20, severalSchemas)) {
            assertThat(store.state().position()).isEqualTo(position);
        }
    }

    @Test
    void noSetTakesThePlaceOfOneBeforeAChangeOfSchema() throws IOException {
        writeSegment(0, set(0, 1), set(1, 2), set(2, 1), set(3, 1));
        try (StreamStore store = StreamStore.open(dir, 1 << 20, true)) {
            List<Long> shapes = store.readFeed(0, 1 << 20).entries(StoredWrites.FOLDED).stream()
                    .map(StoredWrites::number)
                    .toList();
            assertThat(shapes.get(2)).isEqualTo(shapes.get(3)).isNotEqualTo(shapes.get(0));
        }
    }

    private record Entry(long offset, byte[] bytes) {}

    private static Entry set(long offset, int schemaId) {
        ComposedValue.Builder composed = ComposedValue.newBuilder().setFormat(1);
        composed.addUpdatesBuilder()
                .setOffset(offset)
                .getUpdatesBuilder()
                .setSchemaId(schemaId)
                .putFields("n", ByteString.copyFrom(new byte[1]));
        byte[] value = composed.build().toByteArray();
        ByteBuffer entry = ByteBuffer.allocate(20 + value.length).order(LITTLE_ENDIAN);
        entry.putInt(0).putShort((short) 1).putInt(value.length).put((byte) 2).putLong(offset);
        entry.put((byte) 'k').put(value);
        return new Entry(
                offset,
                entry.putInt(0, Crc.of(entry.array(), 4, entry.capacity() - 4)).array());
    }

    /** Of one chunk, laid out as in docs/storage.md. */
    private void writeSegment(long completeAt, Entry... entries) throws IOException {
        int size = 60
                + Arrays.stream(entries).mapToInt(entry -> entry.bytes().length).sum();
        ByteBuffer frame = ByteBuffer.allocate(size).order(LITTLE_ENDIAN);
        frame.putInt(0).putInt(1).putInt(size).putInt(0).putLong(0).putLong(entries[entries.length - 1].offset() + 1);
        frame.putInt(1).putLong(0).putLong(0).putLong(completeAt);
        Arrays.stream(entries).forEach(entry -> frame.put(entry.bytes()));
        frame.putInt(12, Crc.of(frame.array(), 32, size - 32)).putInt(0, Crc.of(frame.array(), 4, 28));
        Files.write(new Segment.Name(0, 1).in(dir), frame.array());
    }
}
