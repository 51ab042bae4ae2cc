package dev.tarn.records;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import dev.tarn.protocol.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;

/**
 * Value bytes: a varint schema id, then the Avro binary of the row without its key columns. Values of a dataset of
 * bytes are taken as they are, and are base64 in JSON.
 */
public final class ValueCodec {
    private static final int MAX_PROJECTIONS = 256;

    private final Schemas schemas;
    private final ValueReader whole;
    private final PerSchema<Pairing> pairings;
    private final Memo<Schema, ValueReader> readers = Memo.byIdentity(this::newReader);
    private final Memo<Set<String>, ValueReader> projections = Memo.recent(MAX_PROJECTIONS, this::newProjectionReader);

    private final Map<Integer, List<String>> removed = new ConcurrentHashMap<>();

    ValueCodec(Schemas schemas) {
        this.schemas = schemas;
        pairings = new PerSchema<>(schemas.newestId(), id -> Pairing.ofValue(schemas.value(id), schemas.row(id)));
        whole = new ValueReader(schemas, this::allFields, schemas::newestValue, false);
    }

    /** The schema that a record value names. A reader that doesn't have it yet must wait for it. */
    public static int schemaId(ByteBuffer value) {
        return new Cursor(value).readSchemaId();
    }

    /** The fields that the value may hold and reads don't show, as the newest schema has removed them. One for each schema. */
    public List<String> removedFields(byte[] value) {
        Cursor in = new Cursor(value);
        int id = in.readSchemaId();
        return id == schemas.currentId() && !in.isMixed()
                ? List.of()
                : removed.computeIfAbsent(in.isMixed() ? -id : id, this::findRemoved);
    }

    /** The id of a mixed row is negated. Any earlier schema may have written a part of it. */
    private List<String> findRemoved(int id) {
        // Its own may be a failed push's, under which a client of release 0.2.0 wrote.
        return IntStream.concat(IntStream.of(Math.abs(id)), schemas.usableIds().filter(earlier -> earlier < -id))
                .mapToObj(earlier ->
                        Conversion.findRemoved(schemas.row(earlier), schemas.row(earlier), schemas.newestRow()))
                .flatMap(Optional::stream)
                .toList();
    }

    /** From a row or a value, under the schema that {@link Schemas#find} gives. Key columns are left out. */
    public byte[] fromRecord(GenericRecord record) {
        return encode(schemas.require(record.getSchema()), record, false);
    }

    /** From Java values by field name, without key columns. */
    public byte[] fromJava(Map<String, ?> fields) {
        return encodeValue(fields.keySet(), fields);
    }

    /** From an object without key columns. Omitted fields take their defaults, or null. */
    public byte[] fromJson(JsonNode value) {
        if (schemas.isBytes()) {
            byte[] bytes = fromBase64(value);
            Limits.checkValue(bytes);
            return bytes;
        }
        return encodeValue(fieldNames(value), value);
    }

    /** As {@link #fromRecord}, for a put, which must name the order column. A default there would make it late. */
    public byte[] putFromRecord(GenericRecord record) {
        schemas.requireOrder(Lists.transform(record.getSchema().getFields(), Schema.Field::name));
        return fromRecord(record);
    }

    public byte[] putFromJava(Map<String, ?> fields) {
        schemas.requireOrder(fields.keySet());
        return fromJava(fields);
    }

    public byte[] putFromJson(JsonNode value) {
        if (!schemas.isBytes()) {
            schemas.requireOrder(fieldNames(value));
        }
        return fromJson(value);
    }

    /** As {@link #fromJson}, from a row of a file: it also has the key columns, and may quote its integers. */
    public byte[] fromJsonRow(JsonNode row) {
        return schemas.encode(fieldNames(row), id -> encode(id, row, true));
    }

    /** Throws unless the bytes are a value of the schema that they name. Needs no more memory than their size. */
    public void validate(ByteBuffer value) {
        validate(value, Origin.NEW);
    }

    void validate(ByteBuffer value, Origin origin) {
        if (!schemas.isBytes()) {
            Validator.checkValue(schemas, value, origin);
        }
    }

    /** Under the newest schema. Logical types come as their plain Avro types. */
    public GenericRecord toRecord(byte[] value) {
        return whole.toRecord(value);
    }

    /** Under the caller's schema of the row or the value. Key columns are left out. */
    public GenericRecord toRecord(byte[] value, Schema reader) {
        return reader(reader).toRecord(value);
    }

    /** Under the newest schema. */
    public void writeJson(byte[] value, JsonGenerator json) throws IOException {
        whole.writeJson(value, json);
    }

    /** Reads whole values under the newest schema. */
    public ValueReader reader() {
        return whole;
    }

    /** Reads whole values under the caller's schema, which must be able to read the schema of each. */
    public ValueReader reader(Schema reader) {
        return readers.get(reader);
    }

    /** Reads the values that a {@code View.Fields} of these names returns. */
    public ValueReader reader(List<String> fields) {
        return projections.get(ImmutableSet.copyOf(fields));
    }

    static List<String> fieldNames(JsonNode object) {
        if (!object.isObject()) {
            throw new Misfit("Expected a JSON object of fields, not " + Misfit.show(object));
        }
        return ImmutableList.copyOf(object.fieldNames());
    }

    static byte[] fromBase64(JsonNode text) {
        try {
            return Scalars.binary(Objects.requireNonNullElse(Scalars.unwrap(text), text));
        } catch (IllegalArgumentException e) {
            throw new Misfit("Expected bytes as a base64 string, not " + Misfit.show(text));
        }
    }

    private ValueReader newReader(Schema reader) {
        SchemaRules.checkShape(reader);
        Schema value = FormerNames.addedTo(schemas.withoutKey(reader), schemas);
        return new ValueReader(schemas, this::allFields, () -> value, true);
    }

    private ValueReader newProjectionReader(Set<String> fields) {
        Projection projection = new Projection(schemas, fields);
        return new ValueReader(schemas, projection::fields, projection::schema, false);
    }

    private List<Schema.Field> allFields(int id) {
        return schemas.value(id).getFields();
    }

    private byte[] encodeValue(Collection<String> names, Object value) {
        return schemas.encode(names, id -> {
            names.forEach(name -> schemas.target(id, name));
            return encode(id, value, false);
        });
    }

    private byte[] encode(int id, Object row, boolean fromFile) {
        Sink out = Sink.forValue(id, false);
        new Encoder(out, fromFile).writeRecord(pairings.get(id), row);
        return out.toValue();
    }
}
