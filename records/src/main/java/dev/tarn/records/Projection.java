package dev.tarn.records;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.avro.Schema;

/** Copies the named fields of a value, and stops after the last. */
final class Projection implements ViewFunction {
    private final Schemas schemas;
    private final Set<String> names;
    private final Map<Integer, Schema> projected = new ConcurrentHashMap<>();

    Projection(Schemas schemas, Collection<String> names) {
        this.schemas = schemas;
        this.names = Set.copyOf(names);
        schemas.newestValue();
        names.forEach(name -> schemas.field(schemas.newestId(), name));
    }

    /** Of the result, for a value of the given schema. */
    Schema schema(int id) {
        return projected.computeIfAbsent(id, unused -> Types.select(schemas.value(id), names::contains));
    }

    @Override
    public byte[] apply(ByteBuffer value) {
        Cursor in = new Cursor(value);
        return project(in.readSchemaId(), 0, in);
    }

    @Override
    public Span span(ByteBuffer value) {
        Cursor in = new Cursor(value);
        int id = in.readSchemaId();
        int idBytes = in.position();
        in.skipFields(schemas.value(id), firstField(id));
        int start = in.position();
        project(id, firstField(id), in);
        return new Span(idBytes, start, in.position());
    }

    @Override
    public byte[] applyToExcerpt(ByteBuffer excerpt) {
        Cursor in = new Cursor(excerpt);
        int id = in.readSchemaId();
        return project(id, firstField(id), in);
    }

    /** The place of the first named field among those of a value. */
    private int firstField(int id) {
        List<Schema.Field> wanted = schema(id).getFields();
        return wanted.isEmpty()
                ? 0
                : schemas.value(id).getField(wanted.get(0).name()).pos();
    }

    private byte[] project(int id, int firstField, Cursor in) {
        Sink out = Sink.forValue(id);
        List<Schema.Field> fields = schemas.value(id).getFields();
        for (int i = firstField, left = schema(id).getFields().size(); left > 0; i++) {
            int start = in.position();
            in.skip(fields.get(i).schema());
            if (names.contains(fields.get(i).name())) {
                out.copy(in.buffer(), start, in.position());
                left--;
            }
        }
        return out.toBytes();
    }
}
