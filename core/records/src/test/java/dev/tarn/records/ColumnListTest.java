package dev.tarn.records;

import static dev.tarn.records.Fixtures.assertRefused;
import static dev.tarn.records.Fixtures.codec;
import static dev.tarn.records.Fixtures.record;
import static dev.tarn.records.Fixtures.row;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.io.BinaryData;
import org.junit.jupiter.api.Test;

class ColumnListTest {
    private static final Schema SOURCE =
            Schemas.parse(listOf(record("Item", "a 'long'", "b 'float'", "c 'int'", "d 'double'")));

    @Test
    void aNumberOfAnyLengthIsWrittenAsAvroDoesAndIsSkippedWhole() {
        for (int bits = 0; bits < Long.SIZE; bits++) {
            for (long value : new long[] {1L << bits, (1L << bits) - 1, -(1L << bits), ~(1L << bits)}) {
                byte[] expected = new byte[20];
                int length = BinaryData.encodeLong(value, expected, 0);
                Sink out = new Sink();
                out.writeLong(value);
                assertThat(out.toBytes()).isEqualTo(Arrays.copyOf(expected, length));
                Cursor in = new Cursor(expected);
                in.skipVarint();
                assertThat(in.position()).isEqualTo(length);
            }
        }
    }

    @Test
    void columnsGiveTheBytesOfPlainListsUnderAnyTarget() {
        List<String> targets = List.of(
                record("T", "a 'long'", "b 'float'", "c 'int'", "d 'double'"),
                "['null'," + record("T", "d ['double','null']", "C ['null','int']", "b ['float']", "a 'long'") + "]",
                record("T", "a 'long'", "b 'double'", "c 'long'", "d 'double'"),
                record("T", "a 'long'", "b 'float'", "c 'int'", "d 'double'", "e 'int', 'default': 7"));
        for (String target : targets) {
            ValueCodec values = codec(listOf(target)).values();
            for (int size : new int[] {0, 1, 5_000}) {
                ColumnList columns = columns(size);
                byte[] value = values.fromRecord(rowOf(columns));
                assertThat(value).isEqualTo(values.fromRecord(rowOf(new ArrayList<>(columns))));
                values.validate(ByteBuffer.wrap(value));
                assertRefused(() -> values.validate(ByteBuffer.wrap(value, 0, value.length - 1)), "ends early");
            }
        }
    }

    @Test
    void aColumnIsNeverNarrowedInSilence() {
        ValueCodec values = codec(listOf(record("T", "a 'int'", "b 'float'", "c 'int'", "d 'double'")))
                .values();
        assertRefused(() -> values.fromRecord(rowOf(columns(100))), "].a' expects int");
    }

    @Test
    void aJavaArrayIsAListOfItsNumbers() {
        for (String item : List.of("'float'", "['null','float']", "'double'")) {
            ValueCodec values = codec(listOf(item)).values();
            assertThat(values.fromJava(Map.of("v", new float[] {1.5f, -0f, Float.NaN})))
                    .isEqualTo(values.fromJava(Map.of("v", List.of(1.5f, -0f, Float.NaN))));
        }
    }

    private static String listOf(String item) {
        return row("v {'type':'array','items':" + item + "}");
    }

    private static ColumnList columns(int size) {
        Random random = new Random(size);
        long[] a = LongStream.generate(() -> random.nextLong() >> random.nextInt(64))
                .limit(size + 3)
                .toArray();
        int[] c = random.ints(a.length).toArray();
        double[] d = random.doubles(a.length).toArray();
        float[] b = new float[a.length];
        for (int i = 0; i < b.length; i++) {
            b[i] = random.nextFloat();
        }
        return new ColumnList(new Object[] {a, b, c, d}, 2, size + 2, i -> {
            GenericData.Record item =
                    new GenericData.Record(SOURCE.getField("v").schema().getElementType());
            item.put("a", a[i]);
            item.put("b", b[i]);
            item.put("c", c[i]);
            item.put("d", d[i]);
            return item;
        });
    }

    private static GenericData.Record rowOf(List<?> items) {
        GenericData.Record row = new GenericData.Record(SOURCE);
        row.put("v", items);
        return row;
    }
}
