package dev.tarn.records;

import dev.tarn.protocol.TarnException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;

/** Counts, for each top-level field of the newest schema, the values in which it isn't null. Not thread-safe. */
public final class FilledCells {
    private final Schemas schemas;
    /** By the id of the values' own schema, and then by the field's position there. */
    private final Map<Integer, long[]> bySchema = new HashMap<>();

    public FilledCells(Schemas schemas) {
        this.schemas = schemas;
    }

    /** Counts a value as so many rows. Returns false if it is of none of these schemas, as a program's own bytes may be. */
    public boolean add(byte[] value, int rows) {
        try {
            count(new Cursor(value), rows);
            return true;
        } catch (TarnException unknown) {
            return false;
        }
    }

    private void count(Cursor in, int rows) {
        int id = in.readSchemaId();
        List<Schema.Field> fields = schemas.value(id).getFields();
        long[] counts = bySchema.computeIfAbsent(id, unused -> new long[fields.size()]);
        for (int i = 0; i < counts.length; i++) {
            Schema declared = fields.get(i).schema();
            Schema type = declared.isUnion() ? in.readChoice(declared.getTypes()) : declared;
            if (type.getType() != Schema.Type.NULL) {
                counts[i] += rows;
                in.skip(type);
            }
        }
    }

    /** By the position of each field in the newest schema. */
    public long[] counts() {
        long[] all = new long[schemas.newestValue().getFields().size()];
        bySchema.forEach((id, counts) -> {
            long[] moved = inNewest(schemas, id, counts);
            for (int i = 0; i < all.length; i++) {
                all[i] += moved[i];
            }
        });
        return all;
    }

    /** Moves a number for each field of one schema to that field's position in the newest, through renames. New fields get 0. */
    public static long[] inNewest(Schemas schemas, int id, long[] numbers) {
        List<Schema.Field> fields = schemas.value(id).getFields();
        long[] moved = new long[schemas.newestValue().getFields().size()];
        for (int i = 0; i < Math.min(numbers.length, fields.size()); i++) {
            RecordResolution.Link link =
                    schemas.resolution(id, schemas.currentId()).from(fields.get(i));
            if (link != null) {
                moved[link.to().pos()] = numbers[i];
            }
        }
        return moved;
    }
}
