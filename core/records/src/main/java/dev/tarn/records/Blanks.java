package dev.tarn.records;

import com.google.common.collect.MapMaker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;

/**
 * Which fields of a record take bytes. The others are <em>blank</em>: nulls, and records of nothing else. Whoever passes
 * over those in one step does work in proportion to a value's bytes, however many items they stand for.
 *
 * @param solid the types of the fields that take bytes
 * @param items its fields, and all that lies within the blank ones
 */
record Blanks(List<Schema> solid, long items) {
    /** Not a {@link Memo}, whose function may not call it again. */
    private static final Map<Schema, Blanks> KNOWN = new MapMaker().weakKeys().makeMap();

    static Blanks of(Schema record) {
        Blanks known = KNOWN.get(record);
        if (known == null) {
            known = measure(record);
            KNOWN.put(record, known);
        }
        return known;
    }

    static boolean isBlank(Schema type) {
        return switch (type.getType()) {
            case NULL -> true;
            case FIXED -> type.getFixedSize() == 0;
            case RECORD -> of(type).solid.isEmpty();
            default -> false;
        };
    }

    /** The fields within a blank type, at any depth. */
    static long itemsIn(Schema blank) {
        return blank.getType() == Schema.Type.RECORD ? of(blank).items : 0;
    }

    private static Blanks measure(Schema record) {
        List<Schema> solid = new ArrayList<>();
        long items = record.getFields().size();
        for (Schema.Field field : record.getFields()) {
            if (isBlank(field.schema())) {
                items += itemsIn(field.schema());
            } else {
                solid.add(field.schema());
            }
        }
        return new Blanks(List.copyOf(solid), items);
    }
}
