package dev.tarn.records;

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
    private final List<Cell> cells = new ArrayList<>();
    /** Where each field's cell is, under its name and its aliases. */
    private final Map<String, Integer> places = new HashMap<>();

    private int highestId;

    RowEditor(Schemas schemas, @Nullable ByteBuffer value) {
        this.schemas = schemas;
        hasBase = value != null;
        if (value != null) {
            Cursor in = new Cursor(value);
            highestId = in.readSchemaId();
            MixedRows.read(schemas, highestId, schemas.value(highestId).getFields(), in)
                    .forEach(this::put);
        }
    }

    /** Replaces a field by a value in Avro's binary encoding. */
    public void set(int schemaId, String name, ByteBuffer value) {
        put(new Cell(new Part(schemaId, schemas.field(schemaId, name), value.slice())));
    }

    /** Adds an amount from {@link UpdateCodec#amounts} to a field's value, or to its default. Null counts as 0. */
    public void add(int schemaId, String name, ByteBuffer amount) {
        Schema.Field field = schemas.field(schemaId, name);
        Part old = valueOf(schemaId, field).last();
        put(new Cell(new Part(schemaId, field, Amounts.addTo(old.field().schema(), old.open(), field, amount))));
    }

    /** Appends items from {@link UpdateCodec#items} to a field's value, or to its default, and keeps the last. */
    public void append(int schemaId, String name, ByteBuffer items, int keepLast) {
        Schema.Field field = schemas.field(schemaId, name);
        List<Part> parts = new ArrayList<>(valueOf(schemaId, field).parts());
        parts.add(new Part(schemaId, field, items.slice()));
        put(new Cell(keepLast(schemas, parts, keepLast)));
    }

    /**
     * The row as a value. Its bytes depend on the inputs alone, and not on which later schemas the caller knows. Fields
     * that nothing gives take their defaults, or null.
     *
     * @return null, for an absent key, if there was no row and a required field is not set
     */
    public byte @Nullable [] build() {
        return highestId == 0
                ? null
                : MixedRows.write(schemas, highestId, schemas.value(highestId).getFields(), cells, hasBase);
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
        if (place != null) {
            return cells.get(place);
        }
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
        highestId = Math.max(highestId, part.schemaId());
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
