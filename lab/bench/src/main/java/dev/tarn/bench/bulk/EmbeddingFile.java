package dev.tarn.bench.bulk;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Writes a Parquet file of ids and lists of 3,750 floats, nullable as Spark and pyarrow declare them. The Parquet library only
 * reads. A map here is a Thrift struct by the field numbers of parquet.thrift.
 */
final class EmbeddingFile {
    static final int ROW_BYTES = 15_000;
    static final int ROWS = 2048;

    private static final int FLOATS = ROW_BYTES / Float.BYTES;
    private static final int ROWS_PER_PAGE = 64;
    private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

    private static final int INT64 = 2;
    private static final int FLOAT = 4;
    private static final int REQUIRED = 0;
    private static final int OPTIONAL = 1;
    private static final int REPEATED = 2;
    private static final int LIST = 3;
    private static final int PLAIN = 0;
    private static final int RLE = 3;
    private static final int ITEM_PRESENT = 3;

    private static final List<?> SCHEMA = List.of(
            Map.of(4, "schema", 5, 2),
            Map.of(1, INT64, 3, REQUIRED, 4, "id"),
            Map.of(3, OPTIONAL, 4, "embedding", 5, 1, 6, LIST, 10, Map.of(LIST, Map.of())),
            Map.of(3, REPEATED, 4, "list", 5, 1),
            Map.of(1, FLOAT, 3, OPTIONAL, 4, "element"));

    private final ByteArrayOutputStream out = new ByteArrayOutputStream();

    private EmbeddingFile() {}

    static void write(Path file, long firstId) throws IOException {
        Files.write(file, new EmbeddingFile().content(firstId));
    }

    private byte[] content(long firstId) {
        out.writeBytes(MAGIC);
        List<Object> columns = new ArrayList<>();
        ByteBuffer ids = buffer(ROWS * Long.BYTES);
        for (int row = 0; row < ROWS; row++) {
            ids.putLong(firstId + row);
        }
        page(ROWS, ids);
        columns.add(column(INT64, List.of("id"), ROWS, MAGIC.length));
        int start = out.size();
        SplittableRandom random = new SplittableRandom();
        byte[] levels = new EmbeddingFile().levels();
        for (int row = 0; row < ROWS; row += ROWS_PER_PAGE) {
            ByteBuffer floats =
                    buffer(levels.length + ROWS_PER_PAGE * ROW_BYTES).put(levels);
            while (floats.hasRemaining()) {
                floats.putFloat(random.nextFloat());
            }
            page(ROWS_PER_PAGE * FLOATS, floats);
        }
        columns.add(column(FLOAT, List.of("embedding", "list", "element"), (long) ROWS * FLOATS, start));
        int end = out.size();
        Object rowGroup = Map.of(1, columns, 2, (long) end - MAGIC.length, 3, (long) ROWS);
        thrift(Map.of(1, 1, 2, SCHEMA, 3, (long) ROWS, 4, List.of(rowGroup)));
        length(out.size() - end);
        out.writeBytes(MAGIC);
        return out.toByteArray();
    }

    /** A page's repetition levels and then its definition levels, as runs. */
    private byte[] levels() {
        EmbeddingFile repetitions = new EmbeddingFile();
        for (int row = 0; row < ROWS_PER_PAGE; row++) {
            repetitions.run(1, 0);
            repetitions.run(FLOATS - 1, 1);
        }
        EmbeddingFile definitions = new EmbeddingFile();
        definitions.run(ROWS_PER_PAGE * FLOATS, ITEM_PRESENT);
        for (EmbeddingFile runs : List.of(repetitions, definitions)) {
            length(runs.out.size());
            out.writeBytes(runs.out.toByteArray());
        }
        return out.toByteArray();
    }

    private void run(int count, int level) {
        varint(2L * count);
        out.write(level);
    }

    private void page(int values, ByteBuffer body) {
        thrift(Map.of(1, 0, 2, body.limit(), 3, body.limit(), 5, Map.of(1, values, 2, PLAIN, 3, RLE, 4, RLE)));
        out.write(body.array(), body.arrayOffset(), body.limit());
    }

    private Object column(int type, List<String> path, long values, long start) {
        long bytes = out.size() - start;
        return Map.of(
                2,
                start,
                3,
                Map.of(1, type, 2, List.of(PLAIN, RLE), 3, path, 4, 0, 5, values, 6, bytes, 7, bytes, 9, start));
    }

    /** In the compact protocol, for short lists and numbers that aren't negative. */
    private void thrift(Object value) {
        switch (value) {
            case Number number -> varint(2 * number.longValue());
            case String text -> {
                varint(text.length());
                out.writeBytes(text.getBytes(US_ASCII));
            }
            case List<?> items -> {
                out.write((items.size() << 4) | thriftType(items.getFirst()));
                items.forEach(this::thrift);
            }
            default -> {
                int last = 0;
                for (var field : new TreeMap<Object, Object>((Map<?, ?>) value).entrySet()) {
                    int number = (Integer) field.getKey();
                    out.write(((number - last) << 4) | thriftType(field.getValue()));
                    thrift(field.getValue());
                    last = number;
                }
                out.write(0);
            }
        }
    }

    private static int thriftType(Object value) {
        return switch (value) {
            case Integer _ -> 5;
            case Long _ -> 6;
            case String _ -> 8;
            case List<?> _ -> 9;
            default -> 12;
        };
    }

    private void varint(long value) {
        long rest = value;
        for (; rest >= 0x80; rest >>>= 7) {
            out.write((int) rest | 0x80);
        }
        out.write((int) rest);
    }

    private void length(int bytes) {
        out.writeBytes(buffer(Integer.BYTES).putInt(bytes).array());
    }

    private static ByteBuffer buffer(int bytes) {
        return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
