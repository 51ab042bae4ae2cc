package dev.tarn.records;

import java.util.AbstractList;
import java.util.Objects;
import java.util.function.IntFunction;
import org.apache.avro.generic.IndexedRecord;
import org.jspecify.annotations.Nullable;

/**
 * A list of numbers, or of records of numbers, that still lies in its columns and has no null. If the dataset has the
 * same types, it is encoded without an object for each number. Otherwise it is a list like any other.
 */
public final class ColumnList extends AbstractList<@Nullable Object> {
    private final Object[] columns;
    private final int from;
    private final int to;
    private final IntFunction<@Nullable Object> boxed;

    /**
     * @param columns an array of int, long, float or double for each field of the source's records, or the only one
     * @param boxed gives the item at a position of the columns
     */
    public ColumnList(Object[] columns, int from, int to, IntFunction<@Nullable Object> boxed) {
        this.columns = columns;
        this.from = from;
        this.to = to;
        this.boxed = boxed;
    }

    /** Null unless the value is an array of int, long, float or double. */
    static @Nullable ColumnList ofArray(@Nullable Object value) {
        if (value instanceof float[] floats) {
            return new ColumnList(new Object[] {floats}, 0, floats.length, i -> floats[i]);
        } else if (value instanceof double[] doubles) {
            return new ColumnList(new Object[] {doubles}, 0, doubles.length, i -> doubles[i]);
        } else if (value instanceof int[] ints) {
            return new ColumnList(new Object[] {ints}, 0, ints.length, i -> ints[i]);
        }
        return value instanceof long[] longs
                ? new ColumnList(new Object[] {longs}, 0, longs.length, i -> longs[i])
                : null;
    }

    @Override
    public @Nullable Object get(int index) {
        return boxed.apply(from + Objects.checkIndex(index, size()));
    }

    @Override
    public int size() {
        return to - from;
    }

    /** Writes the items if none needs converting, and otherwise nothing. The list may not be empty. */
    boolean copyTo(Pairing item, Sink out) {
        Pairing.Layout layout = new Pairing.Layout(new int[1], new Pairing[] {item});
        int recordBranch = Branches.NONE;
        if (get(0) instanceof IndexedRecord first) {
            if (item.sharedKind != Kind.RECORD) {
                return false;
            }
            layout = item.layout(first.getSchema());
            recordBranch = item.valueBranch;
        }
        Object[] ordered = new Object[layout.fields().length];
        int[] branches = new int[ordered.length];
        for (int i = 0; i < ordered.length; i++) {
            int column = layout.columns()[i];
            if (column == Branches.NONE || layout.fields()[i].sharedKind != kindOf(columns[column])) {
                return false;
            }
            ordered[i] = columns[column];
            branches[i] = layout.fields()[i].valueBranch;
        }
        out.writeColumns(recordBranch, branches, ordered, from, to);
        return true;
    }

    private static Kind kindOf(Object column) {
        if (column instanceof float[]) {
            return Kind.FLOAT;
        } else if (column instanceof double[]) {
            return Kind.DOUBLE;
        }
        return column instanceof int[] ? Kind.INT : Kind.LONG;
    }
}
