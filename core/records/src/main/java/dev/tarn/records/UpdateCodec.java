package dev.tarn.records;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.tarn.proto.FieldTotal;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.protocol.Limits;
import dev.tarn.records.MixedRows.Part;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Partial updates of a record's top-level fields: new values, amounts to add, and items to append. */
public final class UpdateCodec {
    /** Stands in place of the schema id at the start of an unfinished row. */
    public static final byte UNFINISHED = 0;

    /** No null is larger, nor any number or time by which writes are ordered. */
    public static final int SMALL_FIELD_BYTES = 32;

    private static final int SMALL_ROW_BYTES = 256;

    private final Schemas schemas;

    private interface FieldEncoder {
        byte[] encode(Schema.Field field, @Nullable Object value);
    }

    UpdateCodec(Schemas schemas) {
        this.schemas = schemas;
    }

    public FieldUpdates fromJson(JsonNode fields) {
        return fromJava(toMap(fields));
    }

    /** Values may be Avro's generic data, plain Java values, JSON nodes, {@link Typed} cells or {@link Untyped} text. */
    public FieldUpdates fromJava(Map<String, ?> fields) {
        return encode(fields, (field, value) -> encodeValue(field, value, false));
    }

    /** Sets a row's own columns, other than the key's. */
    FieldUpdates fromRow(Map<String, ?> columns) {
        return encode(withoutKey(columns), (field, value) -> encodeValue(field, value, true));
    }

    /** The numbers to add to some fields. */
    public FieldUpdates amounts(Map<String, ?> fields) {
        return encode(fields, (field, value) -> Amounts.encode(field, value, false));
    }

    /** The same from a loader's row, whose integers may be in quotes. */
    public FieldUpdates rowAmounts(Map<String, ?> columns) {
        return encode(columns, (field, value) -> Amounts.encode(field, value, true));
    }

    public FieldUpdates amounts(JsonNode fields) {
        return amounts(toMap(fields));
    }

    /** The items to append to some fields, as a list for each. */
    public FieldUpdates items(Map<String, ?> fields) {
        return encodeItems(fields, false);
    }

    /** The same from a loader's row, whose integers may be in quotes. */
    public FieldUpdates rowItems(Map<String, ?> columns) {
        return encodeItems(columns, true);
    }

    private FieldUpdates encodeItems(Map<String, ?> fields, boolean fromFile) {
        FieldUpdates items = encode(fields, (field, value) -> {
            requireArray(field);
            return encodeValue(field, value, fromFile);
        });
        validateItems(items);
        return items;
    }

    public FieldUpdates items(JsonNode fields) {
        return items(toMap(fields));
    }

    /** Throws unless each field is in the schema that the update names, and has a value of its type. */
    public void validate(FieldUpdates updates) {
        validate(updates, Origin.NEW);
    }

    void validate(FieldUpdates updates, Origin origin) {
        forEach(updates, (field, bytes) -> Validator.check(field.schema(), bytes, origin));
    }

    public void validateAmounts(FieldUpdates amounts) {
        forEach(amounts, Amounts::validate);
    }

    public void validateItems(FieldUpdates items) {
        forEach(items, (field, bytes) -> {
            requireArray(field);
            Validator.check(field.schema(), bytes, Origin.NEW);
            Schema type = field.schema();
            if (type.isUnion() && new Cursor(bytes).readChoice(type.getTypes()).isNullable()) {
                throw new Misfit("takes a list of items to append, not null").in(field.name());
            }
        });
    }

    /**
     * Appends to one field, oldest first, as the fewest parts that hold their last items. That is one part, unless the
     * items' type differs between their schemas.
     */
    public List<FieldPart> concat(List<FieldPart> appends, int keepLast) {
        List<Part> parts = new ArrayList<>();
        appends.forEach(part ->
                parts.add(new Part(part.schemaId(), field(part), part.bytes().slice())));
        return RowEditor.keepLast(schemas, parts, keepLast).stream()
                .map(part -> new FieldPart(part.schemaId(), part.field().name(), part.bytes()))
                .toList();
    }

    /** Whether a set gives each of its fields what a record that it started would have there anyway. */
    public boolean setsDefaults(FieldUpdates set) {
        return set.getFieldsMap().entrySet().stream().allMatch(update -> {
            Schema.Field field = schemas.field(set.getSchemaId(), update.getKey());
            if (!Types.isOptional(field)) {
                return false;
            }
            Sink fallback = new Sink();
            Defaults.write(field, fallback);
            return fallback.toBuffer().equals(update.getValue().asReadOnlyByteBuffer());
        });
    }

    /** A value of the field that takes as few bytes as its type allows, or nearly. */
    public byte[] smallest(int schemaId, String name) {
        Sink out = new Sink();
        Defaults.writeSmallest(schemas.field(schemaId, name).schema(), out);
        return out.toBytes();
    }

    /** A small value of the field that isn't null. */
    public byte[] standIn(int schemaId, String name) {
        return RowEditor.standIn(schemas.field(schemaId, name));
    }

    /** A small value that has the same null fields and the same order as this one. */
    public byte[] hollow(byte[] value) {
        if (schemas.isBytes()) {
            return new byte[0];
        }
        return value.length <= SMALL_ROW_BYTES || isUnfinished(value, 0, value.length)
                ? value
                : requireNonNull(
                        edit(ByteBuffer.wrap(value), List.of()).hollow().build());
    }

    /** The number of items in an append. */
    public int count(FieldPart items) {
        return Items.read(field(items).schema(), new Cursor(items.bytes())).count();
    }

    /** The same for all the names of a field that was renamed. It depends on no later schema. */
    public String column(int schemaId, String name) {
        return schemas.firstName(schemaId, name);
    }

    /** The {@link #column} of the field that a reader means by this name, even if that was removed since. */
    public Optional<String> shownColumn(String name) {
        int id = schemas.newestShowing(name);
        return Optional.ofNullable(Names.find(schemas.value(id), name)).map(field -> column(id, field.name()));
    }

    /** The total of one amount from {@link #amounts}. */
    public FieldTotal total(FieldPart amount) {
        return Amounts.toTotal(field(amount), amount.bytes())
                .setSchemaId(amount.schemaId())
                .setName(amount.name())
                .build();
    }

    /** The inverse of {@link #fromJson}, {@link #items} or {@link #amounts}. */
    public void writeJson(FieldUpdates updates, boolean areAmounts, JsonGenerator json) throws IOException {
        json.writeStartObject();
        for (Map.Entry<String, ByteString> update : updates.getFieldsMap().entrySet()) {
            Schema.Field field = schemas.field(updates.getSchemaId(), update.getKey());
            ByteBuffer bytes = ByteBuffer.wrap(update.getValue().toByteArray());
            json.writeFieldName(update.getKey());
            if (!areAmounts) {
                JsonWriter.write(field.schema(), new Cursor(bytes), json);
            } else if (Amounts.isWhole(field)) {
                json.writeNumber(bytes.getLong());
            } else {
                json.writeNumber(bytes.getDouble());
            }
        }
        json.writeEndObject();
    }

    /**
     * Starts to change a value, or with null an absent key.
     *
     * @param schemaIds of the writes that make the changes, each once, by first use
     */
    public RowEditor edit(@Nullable ByteBuffer value, List<Integer> schemaIds) {
        return new RowEditor(schemas, value, schemaIds);
    }

    /** Applies sets, oldest first, to a value or to nothing. See {@link RowEditor#build}. */
    public byte @Nullable [] merge(byte @Nullable [] value, List<FieldUpdates> updates) {
        if (updates.isEmpty()) {
            return value;
        }
        RowEditor row = edit(
                value == null ? null : ByteBuffer.wrap(value),
                updates.stream().map(FieldUpdates::getSchemaId).distinct().toList());
        for (FieldUpdates update : updates) {
            update.getFieldsMap()
                    .forEach((name, bytes) -> row.set(update.getSchemaId(), name, bytes.asReadOnlyByteBuffer()));
        }
        return row.build();
    }

    /**
     * Whether a base's value is no row, but the fields that a checkpoint found set on a key that still lacks a required
     * one. Such a key reads as absent.
     */
    public boolean isUnfinished(byte[] value, int start, int length) {
        return length > 0 && value[start] == UNFINISHED && !schemas.isBytes();
    }

    private FieldUpdates encode(Map<String, ?> fields, FieldEncoder encoder) {
        requireSome(fields);
        return schemas.encode(fields.keySet(), id -> encode(id, fields, encoder));
    }

    private FieldUpdates encode(int id, Map<String, ?> fields, FieldEncoder encoder) {
        FieldUpdates.Builder builder = FieldUpdates.newBuilder().setSchemaId(id);
        long bytes = 0;
        for (Map.Entry<String, ?> column : fields.entrySet()) {
            Schema.Field field = schemas.target(id, column.getKey());
            if (builder.containsFields(field.name())) {
                throw Misfit.givenTwice(field.name());
            }
            byte[] value = encoder.encode(field, column.getValue());
            bytes += value.length;
            Limits.check("An update's size in bytes", bytes, Limits.VALUE_BYTES);
            builder.putFields(field.name(), ByteString.copyFrom(value));
        }
        FieldUpdates updates = builder.build();
        Limits.check("An update's size in bytes", updates.getSerializedSize(), Limits.VALUE_BYTES);
        return updates;
    }

    private static byte[] encodeValue(Schema.Field field, @Nullable Object value, boolean fromFile) {
        Sink out = new Sink();
        new Encoder(out, fromFile).writeField(field.name(), field.schema(), value);
        return out.toValue();
    }

    private Map<String, ?> withoutKey(Map<String, ?> columns) {
        Schema row = schemas.newestRow();
        return Maps.filterKeys(columns, name -> {
            Schema.Field field = Names.find(row, name);
            return field == null || !schemas.keyColumns().contains(field.name());
        });
    }

    private void forEach(FieldUpdates updates, BiConsumer<Schema.Field, ByteBuffer> check) {
        schemas.value(updates.getSchemaId());
        requireSome(updates.getFieldsMap());
        updates.getFieldsMap()
                .forEach((name, bytes) ->
                        check.accept(schemas.field(updates.getSchemaId(), name), bytes.asReadOnlyByteBuffer()));
    }

    private Schema.Field field(FieldPart part) {
        return schemas.field(part.schemaId(), part.name());
    }

    private static Map<String, JsonNode> toMap(JsonNode fields) {
        return Maps.toMap(ValueCodec.fieldNames(fields), fields::get);
    }

    private static void requireArray(Schema.Field field) {
        if (Types.nonNull(field.schema()).getType() != Schema.Type.ARRAY) {
            throw Misfit.unsuited(field, "only an array can be appended to");
        }
    }

    private static void requireSome(Map<String, ?> fields) {
        if (fields.isEmpty()) {
            throw new Misfit("An update must set at least one field");
        }
    }
}
