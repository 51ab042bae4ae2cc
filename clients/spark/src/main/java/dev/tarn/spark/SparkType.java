package dev.tarn.spark;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.AvroTypes;
import dev.tarn.records.ColumnList;
import dev.tarn.records.MapEntries;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.util.Utf8;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.SpecializedGetters;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.catalyst.util.MapData;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;

/**
 * A Spark type as the Avro type that it would have after a trip through Parquet, so that a dataset takes both.
 *
 * @param toAvro converts one of Spark's internal values, other than null
 */
record SparkType(DataType type, Schema schema, UnaryOperator<Object> toAvro) {
    private static final Map<DataType, Schema> SAME_VALUE = Map.ofEntries(
            Map.entry(DataTypes.NullType, Schema.create(Schema.Type.NULL)),
            Map.entry(DataTypes.BooleanType, Schema.create(Schema.Type.BOOLEAN)),
            Map.entry(DataTypes.ByteType, Schema.create(Schema.Type.INT)),
            Map.entry(DataTypes.ShortType, Schema.create(Schema.Type.INT)),
            Map.entry(DataTypes.IntegerType, Schema.create(Schema.Type.INT)),
            Map.entry(DataTypes.LongType, Schema.create(Schema.Type.LONG)),
            Map.entry(DataTypes.FloatType, Schema.create(Schema.Type.FLOAT)),
            Map.entry(DataTypes.DoubleType, Schema.create(Schema.Type.DOUBLE)),
            Map.entry(DataTypes.DateType, logical(LogicalTypes.date(), Schema.Type.INT)),
            Map.entry(DataTypes.TimestampType, logical(LogicalTypes.timestampMicros(), Schema.Type.LONG)),
            Map.entry(DataTypes.TimestampNTZType, logical(LogicalTypes.localTimestampMicros(), Schema.Type.LONG)));

    static SparkType row(StructType type) {
        return struct(type, AvroTypes.ROW);
    }

    /** What the rows add to a dataset. See {@link AvroTypes#withVectors}. */
    static Schema columns(StructType type, boolean nullItems) {
        return AvroTypes.withVectors(row(type).schema, column -> nullItems);
    }

    private static SparkType of(DataType type, String name, String column) {
        Schema same = SAME_VALUE.get(type);
        if (same != null) {
            return new SparkType(type, same, value -> value);
        } else if (type instanceof StringType) {
            return new SparkType(
                    type, Schema.create(Schema.Type.STRING), text -> new Utf8(((UTF8String) text).getBytes()));
        } else if (type.equals(DataTypes.BinaryType)) {
            return new SparkType(type, Schema.create(Schema.Type.BYTES), bytes -> ByteBuffer.wrap((byte[]) bytes));
        } else if (type instanceof DecimalType decimal) {
            Schema schema = logical(LogicalTypes.decimal(decimal.precision(), decimal.scale()), Schema.Type.BYTES);
            return new SparkType(type, schema, number -> ((Decimal) number).toJavaBigDecimal());
        } else if (type instanceof StructType struct) {
            return struct(struct, name);
        } else if (type instanceof ArrayType array) {
            return array(array, of(array.elementType(), name, column));
        } else if (type instanceof MapType map && hasPlainText(map.keyType())) {
            return map(map, of(map.valueType(), name, column));
        }
        throw new TarnException(
                ErrorCode.INVALID,
                "Field '" + column + "' has the type " + type.simpleString() + ", which Tarn can't store; cast it");
    }

    private static SparkType struct(StructType type, String name) {
        List<SparkType> fields = new ArrayList<>();
        for (StructField field : type.fields()) {
            fields.add(of(field.dataType(), AvroTypes.nested(name, fields.size()), field.name()));
        }
        Schema schema = AvroTypes.record(
                name,
                List.of(type.fieldNames()),
                fields.stream().map(SparkType::nullableSchema).toList());
        return new SparkType(type, schema, row -> {
            GenericData.Record record = new GenericData.Record(schema);
            for (int i = 0; i < fields.size(); i++) {
                record.put(i, fields.get(i).read((InternalRow) row, i));
            }
            return record;
        });
    }

    private static SparkType array(ArrayType type, SparkType element) {
        return new SparkType(type, Schema.createArray(element.nullableSchema()), value -> {
            ArrayData array = (ArrayData) value;
            Object[] columns = NumberColumns.of(array, type.elementType());
            if (columns != null) {
                return new ColumnList(columns, 0, array.numElements(), i -> element.read(array, i));
            }
            List<@Nullable Object> list = new ArrayList<>(array.numElements());
            for (int i = 0; i < array.numElements(); i++) {
                list.add(element.read(array, i));
            }
            return list;
        });
    }

    private static SparkType map(MapType type, SparkType values) {
        return new SparkType(type, Schema.createMap(values.nullableSchema()), value -> {
            MapData data = (MapData) value;
            MapEntries map = new MapEntries();
            for (int i = 0; i < data.numElements(); i++) {
                Object key = data.keyArray().get(i, type.keyType());
                map.put(
                        key instanceof UTF8String text ? new Utf8(text.getBytes()) : key,
                        values.read(data.valueArray(), i));
            }
            return map;
        });
    }

    private static boolean hasPlainText(DataType key) {
        Schema same = SAME_VALUE.get(key);
        return key instanceof StringType
                || (same != null
                        && same.getLogicalType() == null
                        && List.of(Schema.Type.BOOLEAN, Schema.Type.INT, Schema.Type.LONG)
                                .contains(same.getType()));
    }

    /** Whether Spark takes a value for nullable changes with the query plan, and the dataset's schema shouldn't. */
    private Schema nullableSchema() {
        return AvroTypes.nullable(schema);
    }

    private @Nullable Object read(SpecializedGetters from, int index) {
        return from.isNullAt(index) ? null : toAvro.apply(from.get(index, type));
    }

    private static Schema logical(LogicalType logical, Schema.Type type) {
        return logical.addToSchema(Schema.create(type));
    }
}
