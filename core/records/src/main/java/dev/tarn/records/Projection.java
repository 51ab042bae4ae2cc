package dev.tarn.records;

import dev.tarn.records.MixedRows.Cell;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.avro.Schema;

/**
 * Copies the named fields of a value, and stops after the last. The result's body depends only on the names and the
 * value's own schema, so a client reads it whichever later schemas the server knew. A field that the value has under
 * another name goes in the trailer of a {@linkplain MixedRows mixed row}.
 */
final class Projection implements ViewFunction {
    /** The named fields of one schema, in its order. */
    private record Layout(List<Schema.Field> fields, boolean hasRenamed) {
        int first() {
            return fields.isEmpty() ? 0 : fields.get(0).pos();
        }
    }

    /** A field as the newest schema that has it defines it, and the name that was asked for, which may be an earlier one. */
    private record Asked(String name, int schemaId, Schema.Field field) {}

    private final Schemas schemas;
    /** By the field's own name. */
    private final Map<String, Asked> asked = new HashMap<>();

    private final Set<Integer> askedIds = new HashSet<>();
    private final PerSchema<Layout> layouts;

    Projection(Schemas schemas, Collection<String> names) {
        this.schemas = schemas;
        schemas.newestValue();
        for (String name : Set.copyOf(names)) {
            int id = schemas.newestShowing(name);
            Schema.Field field = schemas.shownField(id, name);
            if (asked.put(field.name(), new Asked(name, id, field)) != null) {
                throw Misfit.givenTwice(name);
            }
            askedIds.add(id);
        }
        layouts = new PerSchema<>(schemas.newestId(), this::layout);
    }

    /** The fields in the body of a result of that schema. */
    List<Schema.Field> fields(int id) {
        return layouts.get(id).fields;
    }

    /** Of the records that results are read as. Removed fields come last. */
    Schema schema() {
        Schema newest = schemas.newestValue();
        Schema record = Types.record(
                newest.getFullName(),
                newest.getDoc(),
                () -> asked.values().stream()
                        .sorted(Comparator.<Asked>comparingInt(one -> -one.schemaId)
                                .thenComparingInt(one -> one.field.pos()))
                        .map(Projection::asAsked)
                        .toList());
        return askedIds.size() > 1 ? SchemaMerger.withDistinctNames(record) : record;
    }

    private static Schema.Field asAsked(Asked one) {
        return one.name.equals(one.field.name())
                ? new Schema.Field(one.field, one.field.schema())
                : SchemaMerger.renamed(one.field, one.name, one.field.schema());
    }

    @Override
    public byte[] apply(ByteBuffer value) {
        Cursor in = new Cursor(value);
        int id = in.readSchemaId();
        return needsWhole(id, in) ? projectCells(id, in) : project(id, 0, in);
    }

    @Override
    public Span span(ByteBuffer value) {
        Cursor in = new Cursor(value);
        int id = in.readSchemaId();
        int idBytes = in.position();
        if (needsWhole(id, in)) {
            return new Span(idBytes, idBytes, value.remaining());
        }
        int first = layouts.get(id).first();
        in.skipFields(schemas.value(id), first);
        int start = in.position();
        project(id, first, in);
        return new Span(idBytes, start, in.position());
    }

    @Override
    public byte[] applyToExcerpt(ByteBuffer excerpt) {
        Cursor in = new Cursor(excerpt);
        int id = in.readSchemaId();
        return needsWhole(id, in)
                ? projectCells(id, in)
                : project(id, layouts.get(id).first(), in);
    }

    private boolean needsWhole(int id, Cursor in) {
        return in.isMixed() || layouts.get(id).hasRenamed;
    }

    private Layout layout(int id) {
        List<Schema.Field> fields = new ArrayList<>();
        boolean hasRenamed = false;
        for (Asked one : asked.values()) {
            Schema.Field field = schemas.value(id).getField(one.name);
            if (field != null) {
                fields.add(field);
            } else {
                hasRenamed |= schemas.resolution(id, one.schemaId).to(one.field) != null;
            }
        }
        fields.sort(Comparator.comparingInt(Schema.Field::pos));
        return new Layout(fields, hasRenamed);
    }

    private byte[] project(int id, int firstField, Cursor in) {
        Sink out = Sink.forValue(id, false);
        List<Schema.Field> all = schemas.value(id).getFields();
        int at = firstField;
        for (Schema.Field wanted : fields(id)) {
            for (; at < wanted.pos(); at++) {
                in.skip(all.get(at).schema());
            }
            out.copy(in, wanted.schema());
            at++;
        }
        return out.toBytes();
    }

    private byte[] projectCells(int id, Cursor in) {
        List<Cell> wanted = MixedRows.read(schemas, id, schemas.value(id).getFields(), in).stream()
                .filter(cell -> askedIds.stream().anyMatch(askedId -> {
                    RecordResolution.Link link = schemas.resolution(cell.last().schemaId(), askedId)
                            .from(cell.last().field());
                    return link != null && asked.containsKey(link.to().name());
                }))
                .toList();
        return Objects.requireNonNull(MixedRows.write(schemas, id, fields(id), wanted, true));
    }
}
