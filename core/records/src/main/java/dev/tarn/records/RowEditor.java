package dev.tarn.records;

import dev.tarn.proto.FieldTotal;
import dev.tarn.records.MixedRows.Cell;
import dev.tarn.records.MixedRows.Part;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Lays changes over a row, or over nothing, oldest first. Each field keeps the schema that wrote it, so nothing is lost
 * between schemas. The buffers are read between position and limit, and must not change until {@link #build}.
 */
public final class RowEditor {
    private final Schemas schemas;
    private final boolean hasBase;
    private final List<Integer> schemaIds;
    private final List<Cell> cells = new ArrayList<>();
    /** Where each field's cell is, under its name and its aliases. */
    private final Map<String, Integer> places = new HashMap<>();

    private int highestId;

    RowEditor(Schemas schemas, @Nullable ByteBuffer value, List<Integer> schemaIds) {
        this.schemas = schemas;
        this.schemaIds = schemaIds;
        hasBase = value != null;
        if (value != null) {
            Cursor in = new Cursor(value);
            highestId = in.readSchemaId();
            MixedRows.read(schemas, highestId, schemas.value(highestId).getFields(), in)
                    .forEach(this::put);
        } else if (outlivesItsStart()) {
            int first = schemaIds.get(0);
            schemas.value(first).getFields().stream()
                    .filter(Types::isOptional)
                    .forEach(field -> put(blank(first, field)));
        }
        schemaIds.forEach(id -> highestId = Math.max(highestId, id));
    }

    /** Replaces a field by a value in Avro's binary encoding. */
    public void set(int schemaId, String name, ByteBuffer value) {
        put(new Cell(new Part(schemaId, schemas.field(schemaId, name), value.slice())));
    }

    /** Adds to a field's value, or to its default. Null counts as 0. */
    public void add(FieldTotal total) {
        int schemaId = total.getSchemaId();
        Schema.Field field = schemas.field(schemaId, total.getName());
        Part old = valueOf(schemaId, field).last();
        put(new Cell(new Part(schemaId, field, Totals.addTo(old.field().schema(), old.open(), field, total))));
    }

    /** Appends arrays from {@link UpdateCodec#items} to one field's value, or to its default, and keeps the last items. */
    public void append(List<FieldPart> arrays, int keepLast) {
        List<Part> parts = new ArrayList<>();
        for (FieldPart items : arrays) {
            Schema.Field field = schemas.field(items.schemaId(), items.name());
            if (parts.isEmpty()) {
                parts.addAll(valueOf(items.schemaId(), field).parts());
            }
            parts.add(new Part(items.schemaId(), field, items.bytes().slice()));
        }
        put(new Cell(keepLast(schemas, parts, keepLast)));
    }

    /**
     * The row as a value. Its bytes depend on the inputs alone, and not on which later schemas the caller knows. A record
     * that the changes start has the defaults of their first schema, as if that had put it.
     *
     * @return null, for an absent key, if there was no row and a required field is not set
     */
    public byte @Nullable [] build() {
        if (highestId == 0 || (outlivesItsStart() && !fillRequired())) {
            return null;
        }
        return MixedRows.write(
                schemas, highestId, schemas.value(highestId).getFields(), cells, hasBase || outlivesItsStart());
    }

    /** Replaces each large value by a small one that isn't null. */
    RowEditor hollow() {
        cells.replaceAll(cell -> {
            Part last = cell.last();
            return cell.parts().size() == 1 && last.bytes().remaining() <= UpdateCodec.SMALL_FIELD_BYTES
                    ? cell
                    : new Cell(new Part(last.schemaId(), last.field(), ByteBuffer.wrap(standIn(last.field()))));
        });
        return this;
    }

    static byte[] standIn(Schema.Field field) {
        Sink out = new Sink();
        Schema type = field.schema();
        if (type.isUnion()) {
            int branch = type.getTypes().get(0).getType() == Schema.Type.NULL ? 1 : 0;
            out.writeLong(branch);
            type = type.getTypes().get(branch);
        }
        Defaults.writeSmallest(type, out);
        return out.toBytes();
    }

    /** Whether a field of that schema is set or has a default, and is not null. */
    boolean hasValue(int schemaId, Schema.Field field) {
        Integer place = placeOf(Names.all(schemas.value(schemaId), field));
        if (place == null && !Types.isOptional(field)) {
            return false;
        }
        Part part = valueOf(schemaId, field).last();
        Schema type = part.field().schema();
        return (type.isUnion() ? part.open().readChoice(type.getTypes()) : type).getType() != Schema.Type.NULL;
    }

    /** Whether the changes start a record, and then go on under a schema that may have other defaults. */
    private boolean outlivesItsStart() {
        return !hasBase && schemaIds.size() > 1;
    }

    /** A field that the first schema requires takes the first default that a later write has. False if one is left. */
    private boolean fillRequired() {
        int first = schemaIds.get(0);
        Schema start = schemas.value(first);
        for (Schema.Field field : start.getFields()) {
            for (int i = 1; placeOf(Names.all(start, field)) == null; i++) {
                if (i == schemaIds.size()) {
                    return false;
                }
                RecordResolution.Link link =
                        schemas.resolution(first, schemaIds.get(i)).from(field);
                if (link != null && Types.isOptional(link.to())) {
                    put(blank(schemaIds.get(i), link.to()));
                    break;
                }
            }
        }
        return true;
    }

    /** The last items of some arrays, in one part for each run of them that has one type. The last part stays. */
    static List<Part> keepLast(Schemas schemas, List<Part> arrays, int keepLast) {
        List<Part> kept = new ArrayList<>();
        List<Items> run = new ArrayList<>();
        Part owner = arrays.get(arrays.size() - 1);
        int room = Math.max(0, keepLast);
        for (int i = arrays.size() - 1; i >= 0 && room > 0; i--) {
            Part part = arrays.get(i);
            Items items = Items.read(part.field().schema(), part.open()).last(room);
            if (items.count() == 0) {
                continue;
            }
            if (!haveOneType(schemas, part, owner)) {
                kept.add(join(owner, run));
                run = new ArrayList<>();
                owner = part;
            }
            run.add(items);
            room -= items.count();
        }
        kept.add(join(owner, run));
        Collections.reverse(kept);
        return kept;
    }

    private static boolean haveOneType(Schemas schemas, Part part, Part other) {
        if (part.schemaId() == other.schemaId()) {
            return true;
        }
        RecordResolution.Link link =
                schemas.resolution(part.schemaId(), other.schemaId()).from(part.field());
        return link != null && link.how().isIdentity;
    }

    private static Part join(Part owner, List<Items> lastFirst) {
        Collections.reverse(lastFirst);
        Sink out = new Sink();
        Items.write(owner.field().schema(), lastFirst, out);
        return new Part(owner.schemaId(), owner.field(), out.toBuffer());
    }

    private Cell valueOf(int schemaId, Schema.Field field) {
        Integer place = placeOf(Names.all(schemas.value(schemaId), field));
        return place == null ? blank(schemaId, field) : cells.get(place);
    }

    private static Cell blank(int schemaId, Schema.Field field) {
        Sink fallback = new Sink();
        if (Types.isOptional(field)) {
            Defaults.write(field, fallback);
        } else {
            // Zeros are 0 or an empty array, whichever the field is.
            fallback.writeRaw(new byte[Double.BYTES]);
        }
        return new Cell(new Part(schemaId, field, fallback.toBuffer()));
    }

    private void put(Cell cell) {
        Part part = cell.last();
        cell.parts().forEach(each -> highestId = Math.max(highestId, each.schemaId()));
        List<String> names = Names.all(schemas.value(part.schemaId()), part.field());
        Integer place = placeOf(names);
        if (place == null) {
            place = cells.size();
            cells.add(cell);
        } else {
            cells.set(place, cell);
        }
        for (String name : names) {
            places.putIfAbsent(name, place);
        }
    }

    private @Nullable Integer placeOf(List<String> names) {
        for (String name : names) {
            Integer place = places.get(name);
            if (place != null) {
                return place;
            }
        }
        return null;
    }
}
