package dev.tarn.input;

import static dev.tarn.input.Loaded.keyedBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.Row;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The file has three blocks of four rows. No checksum covers a block's count and size. */
class AvroBlocksTest {
    private static final Schema ROW = SchemaBuilder.record("R")
            .fields()
            .requiredLong("id")
            .requiredString("v")
            .endRecord();

    @TempDir
    Path dir;

    private final List<Integer> blockStarts = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(strings = {"null", "deflate", "snappy", "bzip2", "xz", "zstandard"})
    void noticesAnyFlippedBitInABlocksCountOrSize(String codec) throws IOException {
        byte[] whole = write(codec);
        assertThat(load(whole).rows()).hasSize(12).containsEntry("11", "{'v':'v11'}");
        for (int start : blockStarts) {
            for (int bit = 0; bit < 16; bit++) {
                byte[] flipped = whole.clone();
                flipped[start + bit / 8] ^= (byte) (1 << bit % 8);
                assertThatThrownBy(() -> load(flipped), "bit %d at %d", bit, start)
                        .isInstanceOf(TarnException.class)
                        .hasMessageContainingAll("rows.avro", "damaged");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"deflate", "snappy", "bzip2", "xz", "zstandard"})
    void losesNoBlockWhoseContentIsDamaged(String codec) throws IOException {
        byte[] whole = write(codec);
        for (int at = blockStarts.get(1) + 2; at < blockStarts.get(2); at++) {
            byte[] flipped = whole.clone();
            flipped[at] ^= 0x40;
            AtomicInteger rows = new AtomicInteger();
            Receiver<Row> count = (row, place) -> rows.incrementAndGet();
            try (InputFiles files = InputFiles.find(List.of(Files.write(dir.resolve("rows.avro"), flipped)))) {
                new Input(files, keyedBy("id")).read(List.of(count), bytes -> {});
                assertThat(rows).as("byte %d", at).hasValue(12);
            } catch (TarnException refused) {
                assertThat(refused).hasMessageContaining("rows.avro");
            }
        }
    }

    @Test
    void noticesACutAnywhereWithinABlock() throws IOException {
        byte[] whole = write("null");
        for (int length = blockStarts.getLast() + 1; length < whole.length; length++) {
            byte[] cut = Arrays.copyOf(whole, length);
            assertThatThrownBy(() -> load(cut)).hasMessageContainingAll("rows.avro", "cut short");
        }
    }

    @Test
    void readsPastEmptyBlocks() throws IOException {
        byte[] whole = write("null");
        byte[] marker = Arrays.copyOfRange(whole, whole.length - DataFileConstants.SYNC_SIZE, whole.length);
        byte[] empty = Bytes.concat(new byte[] {0, 0}, marker);
        for (int at : List.of(blockStarts.get(0), blockStarts.get(1), whole.length)) {
            byte[] padded =
                    Bytes.concat(Arrays.copyOf(whole, at), empty, empty, Arrays.copyOfRange(whole, at, whole.length));
            assertThat(load(padded).rows()).hasSize(12);
        }
    }

    private Loaded load(byte[] content) throws IOException {
        return Loaded.from(keyedBy("id"), Files.write(dir.resolve("rows.avro"), content));
    }

    private byte[] write(String codec) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataFileWriter<GenericRecord> out = new DataFileWriter<>(new GenericDatumWriter<>(ROW))) {
            out.setCodec(CodecFactory.fromString(codec)).create(ROW, bytes);
            for (long id = 0; id < 12; id++) {
                if (id % 4 == 0) {
                    blockStarts.add((int) out.sync());
                }
                out.append(new GenericRecordBuilder(ROW)
                        .set("id", id)
                        .set("v", "v" + id)
                        .build());
            }
        }
        return bytes.toByteArray();
    }
}
