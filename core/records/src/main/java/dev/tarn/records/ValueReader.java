package dev.tarn.records;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Suppliers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;

/** Reads values that any registered schema wrote, under one schema. Thread-safe. */
public final class ValueReader {
    /** How to read the values of one schema, whose bodies hold the given fields. */
    private record Plan(List<Schema.Field> body, RecordResolution resolution, boolean isIdentity) {}

    private final Object identity = new Object();
    private final Schemas schemas;
    private final Supplier<Schema> reader;
    private final PerSchema<Plan> plans;
    private final Supplier<Boolean> hasLists =
            Suppliers.memoize(() -> Types.all(schema()).stream().anyMatch(type -> type.getType() == Schema.Type.ARRAY));

    /**
     * @param reader comes late, because a dataset may have no schema
     * @param isCallers whether the reader's schema is one that nothing has checked against the dataset's
     */
    ValueReader(Schemas schemas, IntFunction<List<Schema.Field>> bodies, Supplier<Schema> reader, boolean isCallers) {
        this.schemas = schemas;
        this.reader = Suppliers.memoize(reader::get);
        plans = new PerSchema<>(schemas.newestId(), id -> plan(id, bodies.apply(id), isCallers));
    }

    /** Of the records that it gives. */
    public Schema schema() {
        return reader.get();
    }

    /** Stands for this reader in a cache that must not keep it alive. */
    public Object identity() {
        return identity;
    }

    public boolean hasLists() {
        return !schemas.isBytes() && hasLists.get();
    }

    public GenericRecord toRecord(byte[] value) {
        return Decoder.readRecord(schema(), open(value));
    }

    /** Avro's binary encoding of the value under {@link #schema}, little-endian. It may share the value's bytes. */
    public ByteBuffer toAvro(byte[] value) {
        return open(value).rest();
    }

    /**
     * A vector field's elements, which may share the value's bytes. A double takes the nearest float, a null element is
     * NaN, and a null vector is empty.
     */
    public FloatBuffer toFloats(byte[] value, String name) {
        Schema.Field field = vectorField(name);
        Cursor in = open(value);
        in.skipFields(schema(), field.pos());
        return FloatVectors.read(field.schema(), in);
    }

    /** Refuses a field that is missing, or is no array of float or double. */
    public Schema.Field vectorField(String name) {
        Schema.Field field = schema().getField(name);
        if (field == null) {
            throw Misfit.unknownField(schema(), name);
        }
        FloatVectors.check(field);
        return field;
    }

    public void writeJson(byte[] value, JsonGenerator json) throws IOException {
        if (schemas.isBytes()) {
            JsonWriter.writeBase64(value, json);
        } else {
            JsonWriter.write(schema(), open(value), json);
        }
    }

    /** As UTF-8. */
    public byte[] toJson(byte[] value) {
        return Json.write(json -> writeJson(value, json), 2 * value.length);
    }

    /** A field's value that is not null, under its union's branch. */
    public record Cell(Schema.Field field, Schema type, ByteBuffer avro) implements Json.Content {
        /** Of a string, bytes or a fixed. */
        public byte[] bytes() {
            return new Cursor(avro).readBytes(type);
        }

        @Override
        public void writeTo(JsonGenerator json) throws IOException {
            JsonWriter.write(type, new Cursor(avro), json);
        }
    }

    /** The fields that are not null, in the order of {@link #schema}. */
    public List<Cell> cells(byte[] value) {
        Cursor in = open(value);
        List<Cell> cells = new ArrayList<>();
        for (Schema.Field field : schema().getFields()) {
            Schema type =
                    field.schema().isUnion() ? in.readChoice(field.schema().getTypes()) : field.schema();
            if (type.getType() != Schema.Type.NULL) {
                cells.add(new Cell(field, type, in.slice(type)));
            }
        }
        return cells;
    }

    /** A cursor on the value under the reader's schema. */
    private Cursor open(byte[] value) {
        Schema target = schema();
        Cursor in = new Cursor(value);
        int id = in.readSchemaId();
        Plan plan = plans.get(id);
        if (plan.isIdentity && !in.isMixed()) {
            return in;
        }
        Sink out = new Sink();
        if (in.isMixed()) {
            MixedRows.resolve(
                    MixedRows.read(schemas, id, plan.body, in), writer -> plans.get(writer).resolution, target, out);
        } else {
            plan.resolution.copy(plan.body, in, out);
        }
        return new Cursor(out.toBytes());
    }

    private Plan plan(int id, List<Schema.Field> body, boolean isCallers) {
        RecordResolution resolution = Resolution.ofRecords(schemas.value(id), schema());
        if (isCallers) {
            resolution.check("schema " + id, "the reader's schema");
        }
        boolean identity = body.size() == schema().getFields().size();
        for (int i = 0; identity && i < body.size(); i++) {
            RecordResolution.Link link = resolution.from(body.get(i));
            identity = link != null && link.to().pos() == i && link.how().isIdentity;
        }
        return new Plan(body, resolution, identity);
    }
}
