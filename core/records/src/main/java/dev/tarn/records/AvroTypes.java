package dev.tarn.records;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.avro.Schema;

/** Builds the Avro types that stand for other formats' columns. */
public final class AvroTypes {
    public static final String ROW = "Row";

    private AvroTypes() {}

    /** The name of a record within a field. A column's own name may not be one that Avro allows. */
    public static String nested(String parent, int field) {
        return parent + "_" + field;
    }

    public static Schema nullable(Schema type) {
        return type.isNullable() ? type : Schema.createUnion(Schema.create(Schema.Type.NULL), type);
    }

    public static Schema record(String name, List<String> fields, List<Schema> types) {
        checkDistinct(fields);
        return Types.record(
                name,
                null,
                () -> IntStream.range(0, fields.size())
                        .mapToObj(i -> new Schema.Field(
                                fields.get(i),
                                types.get(i),
                                null,
                                startsWithNull(types.get(i)) ? Schema.Field.NULL_DEFAULT_VALUE : null))
                        .toList());
    }

    public static void checkDistinct(List<String> columns) {
        Set<String> seen = new HashSet<>();
        for (String column : columns) {
            if (!seen.add(column)) {
                throw new TarnException(ErrorCode.INVALID, "two columns are named '" + column + "'");
            }
        }
    }

    private static boolean startsWithNull(Schema type) {
        return type.isUnion() && type.getTypes().get(0).getType() == Schema.Type.NULL;
    }
}
