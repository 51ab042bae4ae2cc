package dev.tarn.records;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.protocol.Limits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Partial updates: new values for some top-level fields of a record. */
public final class UpdateCodec {
    /** Stands in place of the schema id at the start of an unfinished row. */
    public static final byte UNFINISHED = 0;

    private record Source(Schema type, Cursor bytes, int start) {}

    private final Schemas schemas;

    UpdateCodec(Schemas schemas) {
        this.schemas = schemas;
    }

    public FieldUpdates fromJson(JsonNode fields) {
        return fromJava(Maps.toMap(ValueCodec.fieldNames(fields), fields::get));
    }

    /** Values may be Avro's generic data, plain Java values or JSON nodes. */
    public FieldUpdates fromJava(Map<String, ?> fields) {
        requireSome(fields);
        int id = schemas.newestWith(fields.keySet());
        FieldUpdates.Builder builder = FieldUpdates.newBuilder().setSchemaId(id);
        for (Map.Entry<String, ?> field : fields.entrySet()) {
            Sink out = new Sink();
            Encoder.writeField(schemas.field(id, field.getKey()), field.getValue(), out);
            builder.putFields(field.getKey(), ByteString.copyFrom(out.toValue()));
        }
        FieldUpdates updates = builder.build();
        Limits.check("An update's size in bytes", updates.getSerializedSize(), Limits.VALUE_BYTES);
        return updates;
    }

    /** From text, as Redis gives it: a field whose JSON is a string takes the text itself, and any other its JSON. */
    public FieldUpdates fromText(Map<String, String> fields) {
        int id = schemas.newestWith(fields.keySet());
        Map<String, Object> values = new HashMap<>();
        fields.forEach((name, text) -> values.put(name, parse(schemas.field(id, name), text)));
        return fromJava(values);
    }

    private static Object parse(Schema.Field field, String text) {
        Kind kind = Kind.of(Types.nonNull(field.schema()));
        if (kind == Kind.STRING || kind == Kind.ENUM || kind == Kind.BYTES || kind == Kind.FIXED) {
            return text;
        }
        try {
            return Json.parse(text);
        } catch (Misfit notJson) {
            return text;
        }
    }

    /** Throws unless each field is in the schema that the update names, and has a value of its type. */
    public void validate(FieldUpdates updates) {
        schemas.value(updates.getSchemaId());
        requireSome(updates.getFieldsMap());
        updates.getFieldsMap()
                .forEach((name, bytes) -> Validator.checkToEnd(
                        schemas.field(updates.getSchemaId(), name).schema(), new Cursor(bytes.asReadOnlyByteBuffer())));
    }

    private static void requireSome(Map<String, ?> fields) {
        if (fields.isEmpty()) {
            throw new Misfit("An update must set at least one field");
        }
    }

    /**
     * Whether a base's value is no row, but the fields that a checkpoint found set on a key that still lacks a required
     * one. Such a key reads as absent.
     */
    public boolean isUnfinished(byte[] value, int start, int length) {
        return length > 0 && value[start] == UNFINISHED && !schemas.isBytes();
    }

    /**
     * Applies updates, oldest first, to a value or to nothing. The result has the highest schema among its inputs, so it
     * doesn't depend on which later schemas the caller knows. Fields that nothing gives take their defaults, or null.
     *
     * @return null, for an absent key, if there is no value and a required field is not set
     */
    public byte @Nullable [] merge(byte @Nullable [] value, List<FieldUpdates> updates) {
        if (updates.isEmpty()) {
            return value;
        }
        Map<String, Source> sources = new HashMap<>();
        int id = value == null ? 0 : addFields(new Cursor(value), sources);
        for (FieldUpdates update : updates) {
            id = Math.max(id, update.getSchemaId());
            update.getFieldsMap().forEach((name, bytes) -> {
                Schema type = schemas.field(update.getSchemaId(), name).schema();
                sources.put(name, new Source(type, new Cursor(bytes.asReadOnlyByteBuffer()), 0));
            });
        }
        Sink out = Sink.forValue(id);
        for (Schema.Field field : schemas.value(id).getFields()) {
            Source source = sources.get(field.name());
            if (source != null) {
                source.bytes().seek(source.start());
                Transcoder.copy(source.type(), field.schema(), source.bytes(), out);
            } else if (Types.isOptional(field)) {
                Encoder.writeDefault(field, out);
            } else {
                return null;
            }
        }
        return out.toBytes();
    }

    /** Returns the value's schema id. */
    private int addFields(Cursor value, Map<String, Source> sources) {
        int id = value.readSchemaId();
        Schema schema = schemas.value(id);
        int[] starts = value.locateFields(schema);
        for (Schema.Field field : schema.getFields()) {
            sources.put(field.name(), new Source(field.schema(), value, starts[field.pos()]));
        }
        return id;
    }
}
