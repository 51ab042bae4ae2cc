package dev.tarn.records;

import com.google.common.base.Utf8;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.avro.Schema;

/**
 * Reads Avro's binary encoding in place. Unlike Avro's decoder it works on a direct buffer without a copy, tells its
 * position, and checks each length against the bytes that are there before anything is allocated.
 */
final class Cursor {
    private static final int FREE_ITEMS = 1 << 14;
    private static final int ITEMS_PER_BYTE = 16;
    /** What release 0.1.0 accepted in a value of any size. All that it saved must still be read. */
    private static final long STORED_ITEMS = 1 << 26;

    private final ByteBuffer buffer;
    private int position;
    private long itemsLeft;
    private boolean mixed;

    Cursor(ByteBuffer value) {
        this(value.slice(), STORED_ITEMS);
    }

    Cursor(byte[] value) {
        this(ByteBuffer.wrap(value), STORED_ITEMS);
    }

    private Cursor(ByteBuffer value, long freeItems) {
        buffer = value.order(ByteOrder.LITTLE_ENDIAN);
        itemsLeft = freeItems + (long) ITEMS_PER_BYTE * buffer.limit();
    }

    /** Begins again on another value in the same array. Positions then count from the array's start. */
    void restart(int start, int length) {
        buffer.limit(start + length);
        position = start;
        itemsLeft = STORED_ITEMS + (long) ITEMS_PER_BYTE * length;
    }

    /** For checking a value in one pass, before it is stored. */
    static Cursor ofNewInput(ByteBuffer value) {
        return new Cursor(value.slice(), FREE_ITEMS);
    }

    /**
     * How many fields and elements a new value of some size may have. Nulls and empty records take no bytes, so a few bytes
     * could otherwise stand for any amount of work.
     */
    static long itemLimit(int bytes) {
        return FREE_ITEMS + (long) ITEMS_PER_BYTE * bytes;
    }

    static TarnException malformed(String cause) {
        return new TarnException(ErrorCode.CORRUPT, "A value doesn't match its schema: " + cause);
    }

    static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw malformed(otherwise);
        }
    }

    /** Little-endian, for absolute reads. */
    ByteBuffer buffer() {
        return buffer;
    }

    int position() {
        return position;
    }

    void seek(int to) {
        position = to;
    }

    boolean isAtEnd() {
        return position == buffer.limit();
    }

    /** The bytes that are left, little-endian. */
    ByteBuffer rest() {
        return buffer.slice(position, buffer.limit() - position).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Passes over a value, and returns its bytes. */
    ByteBuffer slice(Schema type) {
        int start = position;
        skip(type);
        return buffer.slice(start, position - start);
    }

    void expectEnd() {
        if (!isAtEnd()) {
            throw malformed("it has bytes after its end");
        }
    }

    /** Passes over some bytes, and returns where they start. */
    int advance(long length) {
        if (length < 0 || length > buffer.limit() - position) {
            throw malformed("it ends early");
        }
        int start = position;
        position += (int) length;
        return start;
    }

    int readSchemaId() {
        long id = readVarint();
        if (id < 1 || id > Integer.MAX_VALUE) {
            throw malformed("its schema id is " + id);
        }
        mixed = buffer.get(position - 1) == 0;
        return (int) id;
    }

    /** Whether the schema id that was read is that of a {@linkplain MixedRows mixed row}. */
    boolean isMixed() {
        return mixed;
    }

    /** Counts the fields of a record that is about to be read. */
    List<Schema.Field> enter(List<Schema.Field> fields) {
        spend(fields.size());
        return fields;
    }

    /** Counts items that are about to be read. Skipping counts none, as its work follows the bytes. */
    void spend(long items) {
        itemsLeft -= items;
        if (items < 0 || itemsLeft < 0) {
            throw malformed("it has too many items for its size");
        }
    }

    long readLong() {
        long zigzag = readVarint();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    private long readVarint() {
        byte first = buffer.get(advance(1));
        return first >= 0 ? first : readLongVarint(first);
    }

    private long readLongVarint(byte first) {
        long value = first & 0x7f;
        for (int shift = 7; shift < Long.SIZE; shift += 7) {
            byte next = buffer.get(advance(1));
            value |= (long) (next & 0x7f) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw malformed("a number is too long");
    }

    /** Finds a number's last byte among eight at once. A loop would mispredict whenever the length changes. */
    void skipVarint() {
        long ends = buffer.limit() - position < Long.BYTES ? 0 : ~buffer.getLong(position) & Sink.CONTINUATION_BITS;
        if (ends == 0) {
            readVarint();
        } else {
            position += (Long.numberOfTrailingZeros(ends) >>> 3) + 1;
        }
    }

    /** A union's branch or an enum's symbol. */
    <T> T readChoice(List<T> choices) {
        return choices.get(readChoice(choices.size()));
    }

    int readChoice(int choices) {
        long index = readLong();
        if (index < 0 || index >= choices) {
            throw malformed("it picks " + index + " of " + choices + " choices");
        }
        return (int) index;
    }

    boolean readBoolean() {
        byte value = buffer.get(advance(1));
        if (value != 0 && value != 1) {
            throw malformed("a boolean is " + value);
        }
        return value == 1;
    }

    float readFloat() {
        return buffer.getFloat(advance(Float.BYTES));
    }

    double readDouble() {
        return buffer.getDouble(advance(Double.BYTES));
    }

    /** The content of a string, bytes or fixed. */
    byte[] readBytes(Schema schema) {
        return read(schema.getType() == Schema.Type.FIXED ? schema.getFixedSize() : readLong());
    }

    byte[] read(long length) {
        int start = advance(length);
        byte[] bytes = new byte[(int) length];
        buffer.get(start, bytes);
        return bytes;
    }

    /** Passes over a string, and returns whether it is UTF-8. */
    boolean skipUtf8() {
        long length = readLong();
        return buffer.hasArray()
                ? Utf8.isWellFormed(buffer.array(), buffer.arrayOffset() + advance(length), (int) length)
                : Utf8.isWellFormed(read(length));
    }

    String readString() {
        return new String(read(readLong()), StandardCharsets.UTF_8);
    }

    /** The number of items in the next block of an array or map; 0 at its end. */
    int readBlock() {
        int count = readCount();
        spend(count);
        return count;
    }

    private int readCount() {
        long count = readLong();
        if (count < 0) {
            count = -count;
            readLong();
        }
        if (count < 0 || count > Integer.MAX_VALUE) {
            throw malformed("it has too many items for its size");
        }
        return (int) count;
    }

    void skip(Schema schema) {
        switch (schema.getType()) {
            case NULL, BOOLEAN, FLOAT, DOUBLE, FIXED -> advance(fixedSize(schema));
            case INT, LONG, ENUM -> skipVarint();
            case STRING, BYTES -> advance(readLong());
            case UNION -> skip(readChoice(schema.getTypes()));
            case ARRAY -> skipArray(schema.getElementType());
            case MAP -> skipMap(schema.getValueType());
            case RECORD -> skipAll(Blanks.of(schema).solid());
        }
    }

    /** Passes over the first fields of a record. */
    void skipFields(Schema record, int count) {
        List<Schema.Field> fields = record.getFields();
        for (int i = 0; i < count; i++) {
            skip(fields.get(i).schema());
        }
    }

    /** Passes over some values of one type. */
    void skip(Schema item, int count) {
        int size = fixedSize(item);
        if (size >= 0) {
            advance((long) count * size);
        } else if (Types.isRecord(item)) {
            List<Schema> solid = Blanks.of(item).solid();
            for (int i = 0; i < count && !solid.isEmpty(); i++) {
                skipAll(solid);
            }
        } else {
            for (int i = 0; i < count; i++) {
                skip(item);
            }
        }
    }

    private void skipAll(List<Schema> types) {
        for (int i = 0; i < types.size(); i++) {
            skip(types.get(i));
        }
    }

    private void skipArray(Schema item) {
        for (int count = readCount(); count > 0; count = readCount()) {
            skip(item, count);
        }
    }

    private void skipMap(Schema item) {
        for (int count = readCount(); count > 0; count = readCount()) {
            for (int i = 0; i < count; i++) {
                advance(readLong());
                skip(item);
            }
        }
    }

    private static int fixedSize(Schema schema) {
        return switch (schema.getType()) {
            case NULL -> 0;
            case BOOLEAN -> 1;
            case FLOAT -> Float.BYTES;
            case DOUBLE -> Double.BYTES;
            case FIXED -> schema.getFixedSize();
            default -> -1;
        };
    }
}
