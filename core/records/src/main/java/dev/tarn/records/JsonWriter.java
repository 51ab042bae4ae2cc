package dev.tarn.records;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.UTF8JsonGenerator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import org.apache.avro.Schema;

/** Streams Avro's binary encoding out as plain JSON, with no objects in between. */
final class JsonWriter {
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final int FLOATS_AT_ONCE = 256;

    private JsonWriter() {}

    static void write(Schema schema, Cursor in, JsonGenerator json) throws IOException {
        switch (Kind.of(schema)) {
            case NULL -> json.writeNull();
            case BOOLEAN -> json.writeBoolean(in.readBoolean());
            case INT -> json.writeNumber((int) in.readLong());
            case LONG -> json.writeNumber(in.readLong());
            case FLOAT -> json.writeNumber(in.readFloat());
            case DOUBLE -> json.writeNumber(in.readDouble());
            case STRING -> writeString(in, json);
            case UNION -> write(in.readChoice(schema.getTypes()), in, json);
            case RECORD -> writeRecord(schema, in, json);
            case ARRAY -> writeArray(schema.getElementType(), in, json);
            case MAP -> writeMap(schema.getValueType(), in, json);
            case BYTES, FIXED -> writeBase64(in.readBytes(schema), json);
            default -> json.writeString(Scalars.readText(schema, in));
        }
    }

    private static void writeString(Cursor in, JsonGenerator json) throws IOException {
        if (!(json instanceof UTF8JsonGenerator)) {
            json.writeString(in.readString());
            return;
        }
        ByteBuffer buffer = in.buffer();
        int start = in.advance(in.readLong());
        int length = in.position() - start;
        if (mayNeedEscapes(buffer, start, in.position())) {
            json.writeUTF8String(buffer.array(), buffer.arrayOffset() + start, length);
        } else {
            json.writeRawUTF8String(buffer.array(), buffer.arrayOffset() + start, length);
        }
    }

    /** Looks at eight bytes a step, where Jackson looks at one. */
    private static boolean mayNeedEscapes(ByteBuffer text, int start, int end) {
        if (end - start < Long.BYTES) {
            return true;
        }
        long found = escapes(text.getLong(end - Long.BYTES));
        for (int at = start; at < end - Long.BYTES && found == 0; at += Long.BYTES) {
            found = escapes(text.getLong(at));
        }
        return found != 0;
    }

    /** Not 0 if a byte is a control character, a quote or a backslash. */
    private static long escapes(long bytes) {
        return below(bytes, ' ') | below(bytes ^ (LOW_BITS * '"'), 1) | below(bytes ^ (LOW_BITS * '\\'), 1);
    }

    private static long below(long bytes, int limit) {
        return (bytes - LOW_BITS * limit) & ~bytes & HIGH_BITS;
    }

    /** The JDK's encoder is vectorized, and Jackson's is not. */
    static void writeBase64(byte[] bytes, JsonGenerator json) throws IOException {
        if (json instanceof UTF8JsonGenerator) {
            byte[] text = Base64.getEncoder().encode(bytes);
            json.writeRawUTF8String(text, 0, text.length);
        } else {
            json.writeString(Base64.getEncoder().encodeToString(bytes));
        }
    }

    private static void writeRecord(Schema schema, Cursor in, JsonGenerator json) throws IOException {
        json.writeStartObject();
        for (Schema.Field field : in.enter(schema.getFields())) {
            json.writeFieldName(field.name());
            write(field.schema(), in, json);
        }
        json.writeEndObject();
    }

    private static void writeArray(Schema item, Cursor in, JsonGenerator json) throws IOException {
        json.writeStartArray();
        for (int count = in.readBlock(); count > 0; count = in.readBlock()) {
            if (item.getType() == Schema.Type.FLOAT) {
                writeFloats(count, in, json);
            } else {
                for (int i = 0; i < count; i++) {
                    write(item, in, json);
                }
            }
        }
        json.writeEndArray();
    }

    /** Jackson would make a string of each float, and embeddings are most of the work in a large answer. */
    private static void writeFloats(int count, Cursor in, JsonGenerator json) throws IOException {
        for (int left = count; left > 0; left -= FLOATS_AT_ONCE) {
            int now = Math.min(left, FLOATS_AT_ONCE);
            StringBuilder text = new StringBuilder(now * 12);
            for (int i = 0; i < now; i++) {
                float value = in.readFloat();
                if (Float.isFinite(value)) {
                    text.append(value).append(',');
                } else {
                    text.append('"').append(value).append("\",");
                }
            }
            Json.writeRaw(text.substring(0, text.length() - 1).getBytes(StandardCharsets.ISO_8859_1), json);
        }
    }

    private static void writeMap(Schema item, Cursor in, JsonGenerator json) throws IOException {
        json.writeStartObject();
        for (int count = in.readBlock(); count > 0; count = in.readBlock()) {
            for (int i = 0; i < count; i++) {
                json.writeFieldName(in.readString());
                write(item, in, json);
            }
        }
        json.writeEndObject();
    }
}
