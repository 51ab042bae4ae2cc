package dev.tarn.records;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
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

    /**
     * For a row whose format calls any item nullable, whether or not it has nulls. A nullable float takes a fifth byte,
     * and can't be scored in place. So a vector, a column that is a list of floats or doubles, takes nulls only if asked.
     */
    public static Schema withVectors(Schema row, Predicate<String> takesNulls) {
        return record(
                row.getFullName(),
                row.getFields().stream().map(Schema.Field::name).toList(),
                row.getFields().stream()
                        .map(column -> asVector(column.schema(), takesNulls.test(column.name())))
                        .toList());
    }

    private static Schema asVector(Schema column, boolean takesNulls) {
        Schema list = Types.nonNull(column);
        if (list.getType() != Schema.Type.ARRAY || !isVectorItem(Types.nonNull(list.getElementType()))) {
            return column;
        }
        Schema item = list.getElementType();
        Schema vector = Schema.createArray(takesNulls ? nullable(item) : Types.nonNull(item));
        return column.isNullable() ? nullable(vector) : vector;
    }

    static boolean isVectorItem(Schema item) {
        return item.getType() == Schema.Type.FLOAT || item.getType() == Schema.Type.DOUBLE;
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
