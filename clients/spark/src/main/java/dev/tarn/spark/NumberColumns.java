package dev.tarn.spark;

import org.apache.spark.sql.catalyst.expressions.SpecializedGetters;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/** Takes Spark's arrays of numbers, or of structs of numbers, apart into the columns of a ColumnList. */
final class NumberColumns {
    private NumberColumns() {}

    /** Null for an array of anything else, or one that has a null. */
    static Object @Nullable [] of(ArrayData array, DataType item) {
        int size = array.numElements();
        Object[] columns = new Object[item instanceof StructType struct ? struct.size() : 1];
        for (int i = 0; i < columns.length; i++) {
            Object column = newColumn(item instanceof StructType struct ? struct.fields()[i].dataType() : item, size);
            if (column == null) {
                return null;
            }
            columns[i] = column;
        }
        boolean isStruct = item instanceof StructType;
        for (int row = 0; row < size; row++) {
            if (array.isNullAt(row)) {
                return null;
            }
            SpecializedGetters cells = isStruct ? array.getStruct(row, columns.length) : array;
            for (int i = 0; i < columns.length; i++) {
                if (isStruct && cells.isNullAt(i)) {
                    return null;
                }
                copy(cells, isStruct ? i : row, columns[i], row);
            }
        }
        return columns;
    }

    private static @Nullable Object newColumn(DataType type, int size) {
        if (type.equals(DataTypes.FloatType)) {
            return new float[size];
        } else if (type.equals(DataTypes.DoubleType)) {
            return new double[size];
        } else if (type.equals(DataTypes.LongType)) {
            return new long[size];
        }
        return type.equals(DataTypes.IntegerType) ? new int[size] : null;
    }

    private static void copy(SpecializedGetters cells, int cell, Object column, int row) {
        if (column instanceof float[] floats) {
            floats[row] = cells.getFloat(cell);
        } else if (column instanceof double[] doubles) {
            doubles[row] = cells.getDouble(cell);
        } else if (column instanceof long[] longs) {
            longs[row] = cells.getLong(cell);
        } else {
            ((int[]) column)[row] = cells.getInt(cell);
        }
    }
}
