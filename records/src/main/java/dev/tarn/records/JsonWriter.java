package dev.tarn.records;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.UTF8JsonGenerator;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.avro.Schema;

/** Streams Avro's binary encoding out as plain JSON, with no objects in between. */
final class JsonWriter {
    private JsonWriter() {}

    static void write(Schema schema, Cursor in, JsonGenerator json) throws IOException {
        switch (Kind.of(schema)) {
            case NULL -> json.writeNull();
            case BOOLEAN -> json.writeBoolean(in.readBoolean());
            case INT, LONG -> json.writeNumber(in.readLong());
            case FLOAT -> json.writeNumber(in.readFloat());
            case DOUBLE -> json.writeNumber(in.readDouble());
            case STRING -> writeString(in, json);
            case UNION -> write(in.readChoice(schema.getTypes()), in, json);
            case RECORD -> writeRecord(schema, in, json);
            case ARRAY -> writeArray(schema.getElementType(), in, json);
            case MAP -> writeMap(schema.getValueType(), in, json);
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
        json.writeUTF8String(buffer.array(), buffer.arrayOffset() + start, in.position() - start);
    }

    private static void writeRecord(Schema schema, Cursor in, JsonGenerator json) throws IOException {
        json.writeStartObject();
        for (Schema.Field field : schema.getFields()) {
            json.writeFieldName(field.name());
            write(field.schema(), in, json);
        }
        json.writeEndObject();
    }

    private static void writeArray(Schema item, Cursor in, JsonGenerator json) throws IOException {
        json.writeStartArray();
        for (int count = in.readBlock(); count > 0; count = in.readBlock()) {
            for (int i = 0; i < count; i++) {
                write(item, in, json);
            }
        }
        json.writeEndArray();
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
