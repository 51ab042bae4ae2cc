package dev.tarn.records;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Rows whose fields were written under different schemas, as partial updates make them. No one schema need hold such a
 * row: the highest may lack a field or a symbol that a later one brings back.
 *
 * <p>A row is sent as a plain value of its highest schema, the <em>body</em>. Where that loses something, the schema id
 * is padded with a zero byte and a trailer follows, both of which a reader that knows only plain values passes over:
 *
 * <pre>
 * bytes  a bit for each field of the schema: set if the body holds only a stand-in for it
 * then, to the end, for each part that the body can't hold:
 * long   its schema's id, negated if the part continues the array of the part before
 * long   its field's position in that schema
 * ...    its value
 * </pre>
 */
final class MixedRows {
    /** A field's value under the schema that wrote it. */
    record Part(int schemaId, Schema.Field field, ByteBuffer bytes) {
        Cursor open() {
            return new Cursor(bytes);
        }
    }

    /** A field's value: one part, or for an array that was appended to under several schemas, one for each run. */
    record Cell(List<Part> parts) {
        Cell(Part only) {
            this(List.of(only));
        }

        Part last() {
            return parts.get(parts.size() - 1);
        }
    }

    private MixedRows() {}

    /** The cells of a plain or mixed value, from just after its schema id. The body holds the given fields. */
    static List<Cell> read(Schemas schemas, int id, List<Schema.Field> body, Cursor in) {
        boolean mixed = in.isMixed();
        List<Part> parts = new ArrayList<>(body.size());
        for (Schema.Field field : in.enter(body)) {
            parts.add(new Part(id, field, in.slice(field.schema())));
        }
        BitSet standIns = mixed && !in.isAtEnd() ? BitSet.valueOf(in.read(in.readLong())) : new BitSet();
        List<Cell> cells = new ArrayList<>(parts.size());
        parts.stream().filter(part -> !standIns.get(part.field.pos())).forEach(part -> cells.add(new Cell(part)));
        List<Part> run = null;
        while (mixed && !in.isAtEnd()) {
            long mark = in.readLong();
            if (mark == 0 || mark < -id || mark > id || (mark < 0 && run == null)) {
                throw Cursor.malformed("a part names schema " + mark);
            }
            int partId = (int) Math.abs(mark);
            Schema.Field field = in.readChoice(schemas.value(partId).getFields());
            if (mark > 0 || run == null) {
                run = new ArrayList<>(1);
                cells.add(new Cell(run));
            }
            run.add(new Part(partId, field, in.slice(field.schema())));
        }
        return cells;
    }

    /**
     * The inverse of {@link #read}. No cell may have a higher schema than {@code id}.
     *
     * @param keepsUnset whether a field without a cell takes each reader's own default, rather than this schema's
     * @return null if a required field has no cell
     */
    static byte @Nullable [] write(
            Schemas schemas, int id, List<Schema.Field> body, List<Cell> cells, boolean keepsUnset) {
        IntFunction<RecordResolution> plans = writer -> schemas.resolution(writer, id);
        @Nullable Cell[] placed = place(cells, plans, schemas.value(id));
        Sink fields = new Sink();
        BitSet standIns = new BitSet();
        BitSet whole = new BitSet();
        for (Schema.Field field : body) {
            Cell cell = placed[field.pos()];
            if (cell == null && !Types.isOptional(field)) {
                return null;
            }
            copy(cell, field, plans, fields);
            whole.set(field.pos(), cell != null && fitsAsItIs(cell, plans));
            standIns.set(field.pos(), cell == null ? keepsUnset : !whole.get(field.pos()));
        }
        List<Cell> extras = cells.stream()
                .filter(cell -> {
                    RecordResolution.Link link = link(cell.last(), plans);
                    return link == null || !whole.get(link.to().pos());
                })
                .toList();
        boolean mixed = !standIns.isEmpty() || !extras.isEmpty();
        Sink out = Sink.forValue(id, mixed);
        out.writeRaw(fields);
        if (mixed) {
            out.writeBytes(standIns.toByteArray());
            extras.forEach(cell -> writeExtra(cell, out));
        }
        return out.toBytes();
    }

    /** Writes the cells as a record of the reader's. The plans lead to it from each schema id. */
    static void resolve(List<Cell> cells, IntFunction<RecordResolution> plans, Schema reader, Sink out) {
        @Nullable Cell[] placed = place(cells, plans, reader);
        reader.getFields().forEach(field -> copy(placed[field.pos()], field, plans, out));
    }

    /** The cell of each of the reader's fields, by position. */
    static @Nullable Cell[] place(List<Cell> cells, IntFunction<RecordResolution> plans, Schema reader) {
        @Nullable Cell[] placed = new Cell[reader.getFields().size()];
        for (Cell cell : cells) {
            RecordResolution.Link link = link(cell.last(), plans);
            if (link != null) {
                placed[link.to().pos()] = cell;
            }
        }
        return placed;
    }

    /** Writes a cell as a field of the reader's, or without one that field's default. */
    static void copy(@Nullable Cell cell, Schema.Field field, IntFunction<RecordResolution> plans, Sink out) {
        if (cell == null) {
            Defaults.write(field, out);
        } else if (cell.parts.size() == 1 || Types.isUntyped(field.schema())) {
            copy(cell.last(), field, plans, out);
        } else {
            List<Items> runs = new ArrayList<>();
            for (Part part : cell.parts) {
                Sink run = new Sink();
                copy(part, field, plans, run);
                runs.add(Items.read(field.schema(), new Cursor(run.toBytes())));
            }
            Items.write(field.schema(), runs, out);
        }
    }

    private static void copy(Part part, Schema.Field field, IntFunction<RecordResolution> plans, Sink out) {
        RecordResolution.Link link = link(part, plans);
        if (link == null) {
            Defaults.write(field, out);
        } else if (link.how().isIdentity) {
            out.copy(part.bytes, 0, part.bytes.limit());
        } else {
            link.how().copy(part.open(), out);
        }
    }

    private static boolean fitsAsItIs(Cell cell, IntFunction<RecordResolution> plans) {
        return cell.parts.stream().allMatch(part -> {
            RecordResolution.Link link = link(part, plans);
            return link != null && link.how().isIdentity;
        });
    }

    private static RecordResolution.@Nullable Link link(Part part, IntFunction<RecordResolution> plans) {
        return plans.apply(part.schemaId).from(part.field);
    }

    private static void writeExtra(Cell cell, Sink out) {
        for (int i = 0; i < cell.parts.size(); i++) {
            Part part = cell.parts.get(i);
            out.writeLong(i == 0 ? part.schemaId : -part.schemaId);
            out.writeLong(part.field.pos());
            out.copy(part.bytes, 0, part.bytes.limit());
        }
    }
}
