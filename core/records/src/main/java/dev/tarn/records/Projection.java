package dev.tarn.records;

import dev.tarn.records.MixedRows.Cell;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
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

    private final Schemas schemas;
    private final int shownId;
    /** By each field's name in the shown schema, the one that was asked for, which may be an earlier one. */
    private final Map<String, String> names = new HashMap<>();

    private final PerSchema<Layout> layouts;

    Projection(Schemas schemas, Collection<String> names) {
        this.schemas = schemas;
        shownId = schemas.newestShowing(names);
        schemas.value(shownId);
        for (String name : Set.copyOf(names)) {
            if (this.names.put(schemas.shownField(shownId, name).name(), name) != null) {
                throw Misfit.givenTwice(name);
            }
        }
        layouts = new PerSchema<>(schemas.newestId(), this::layout);
    }

    /** The fields in the body of a result of that schema. */
    List<Schema.Field> fields(int id) {
        return layouts.get(id).fields;
    }

    /** Of the records that results are read as. */
    Schema schema() {
        Schema shown = schemas.value(shownId);
        return Types.record(
                shown.getFullName(),
                shown.getDoc(),
                () -> shown.getFields().stream()
                        .filter(field -> names.containsKey(field.name()))
                        .map(this::asAsked)
                        .toList());
    }

    private Schema.Field asAsked(Schema.Field field) {
        String name = Objects.requireNonNull(names.get(field.name()));
        return name.equals(field.name())
                ? new Schema.Field(field, field.schema())
                : SchemaMerger.renamed(field, name, field.schema());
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
        for (String name : names.values()) {
            Schema.Field field = schemas.value(id).getField(name);
            if (field != null) {
                fields.add(field);
            } else {
                hasRenamed |= toShown(id).to(schemas.shownField(shownId, name)) != null;
            }
        }
        fields.sort(Comparator.comparingInt(Schema.Field::pos));
        return new Layout(fields, hasRenamed);
    }

    private RecordResolution toShown(int id) {
        return schemas.resolution(id, shownId);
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
                .filter(cell -> {
                    RecordResolution.Link link =
                            toShown(cell.last().schemaId()).from(cell.last().field());
                    return link != null && names.containsKey(link.to().name());
                })
                .toList();
        return Objects.requireNonNull(MixedRows.write(schemas, id, fields(id), wanted, true));
    }
}
