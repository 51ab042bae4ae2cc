package dev.tarn.records;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.avro.Schema;

/** Puts stored keys and values together again as whole rows in Avro's binary encoding, as a push takes them. */
public final class AvroRows {
    private final DatasetCodec codec;
    private final int keyColumns;
    private final Schema schema;

    /** A dataset of records must have a schema. */
    public AvroRows(DatasetCodec codec) {
        this.codec = codec;
        keyColumns = codec.schemas().keyColumns().size();
        schema = codec.isBytes()
                ? Types.record("Row", null, () -> List.of(bytesField(Row.KEY), bytesField(Row.VALUE)))
                : Types.record(codec.schemas().newestRow().getFullName(), null, this::fields);
    }

    /** The key's columns come first. */
    public Schema schema() {
        return schema;
    }

    public byte[] encode(byte[] key, byte[] value) {
        Sink out = new Sink();
        if (codec.isBytes()) {
            out.writeBytes(key);
            out.writeBytes(value);
            return out.toBytes();
        }
        JsonNode parts = codec.keys().toJson(key);
        for (int i = 0; i < keyColumns; i++) {
            Scalars.write(schema.getFields().get(i).schema(), null, keyColumns == 1 ? parts : parts.get(i), out);
        }
        byte[] head = out.toBytes();
        ByteBuffer rest = codec.values().reader().toAvro(value);
        return ByteBuffer.allocate(head.length + rest.remaining())
                .put(head)
                .put(rest)
                .array();
    }

    private List<Schema.Field> fields() {
        List<Schema.Field> fields = new ArrayList<>();
        for (String name : codec.schemas().keyColumns()) {
            Schema type =
                    Types.nonNull(codec.schemas().newestRow().getField(name).schema());
            // A key may have 64 bits whatever its column's width.
            fields.add(new Schema.Field(name, Kind.of(type).isInteger() ? Schema.create(Schema.Type.LONG) : type));
        }
        codec.values()
                .reader()
                .schema()
                .getFields()
                .forEach(field -> fields.add(new Schema.Field(field, field.schema())));
        return fields;
    }

    private static Schema.Field bytesField(String name) {
        return new Schema.Field(name, Schema.create(Schema.Type.BYTES));
    }
}
