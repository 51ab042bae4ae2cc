package dev.tarn.records;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tarn.protocol.get.View;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The order of a list's rows. Columns compare by their types: numbers and times by size, text by code points, and enums as their symbols
 * are declared. Null and NaN come last in both directions, and ties go by the keys, ascending. It is for one request.
 */
public final class RowOrder implements Comparator<RowOrder.Ranked> {
    private static final Set<Kind> UNORDERED = Set.of(Kind.ARRAY, Kind.MAP, Kind.RECORD, Kind.UNION);

    private final KeyCodec keys;
    private final int firstColumn;
    private final boolean descending;
    private final View needed;

    /** The key column that orders the rows, or -1. */
    private final int keyColumn;

    /** Set if a field does. */
    private final @Nullable ValueReader field;

    /** A row, with what it is ordered by. */
    public static final class Ranked {
        /** The caller's number for it. */
        public final int index;

        private final byte[] key;
        private @Nullable Object rank;

        /** Parsed only for a tie. */
        private @Nullable List<Object> columns;

        private Ranked(int index, byte[] key) {
            this.index = index;
            this.key = key;
        }
    }

    /** Throws INVALID if the dataset has no such column, or its type has no order. */
    public RowOrder(DatasetCodec codec, View.Rows rows) {
        keys = codec.keys();
        firstColumn = codec.placement().columns();
        String name = rows.orderBy();
        keyColumn = name == null ? -1 : codec.schemas().keyColumns().indexOf(name);
        field = name == null || keyColumn >= 0 ? null : codec.values().reader(List.of(name));
        View.Score score = rows.isRanked() && rows.each() instanceof View.Score each ? each : null;
        descending = score != null || rows.descending();
        needed = score != null ? score : new View.Fields(name == null || field == null ? List.of() : List.of(name));
        if (field != null) {
            Schema.Field column = field.schema().getFields().get(0);
            if (UNORDERED.contains(Kind.of(Types.nonNull(column.schema())))) {
                throw Misfit.unsuited(
                        column, "a list is ordered by a number, a time, text, bytes, a boolean or an enum");
            }
        }
    }

    /** What {@link #rank} needs of each row. */
    public View needed() {
        return needed;
    }

    /** Null for a row that has no place, since it has no score. */
    public @Nullable Ranked rank(int index, byte[] key, byte[] viewed) {
        Ranked row = byKey(index, key);
        if (needed instanceof View.Score) {
            row.rank =
                    viewed.length == 0 ? null : number(ByteBuffer.wrap(viewed).getFloat());
            return row.rank == null ? null : row;
        }
        if (field != null) {
            List<ValueReader.Cell> cells = field.cells(viewed);
            row.rank = cells.isEmpty()
                    ? null
                    : read(cells.get(0).type(), new Cursor(cells.get(0).avro()));
        } else if (keyColumn >= 0) {
            row.rank = columns(row).get(keyColumn);
        }
        return row;
    }

    /** For rows that only their keys order. */
    public Ranked byKey(int index, byte[] key) {
        return new Ranked(index, key);
    }

    @Override
    public int compare(Ranked one, Ranked other) {
        int order = one.rank == null || other.rank == null
                ? Boolean.compare(one.rank == null, other.rank == null)
                : descending ? compareCells(other.rank, one.rank) : compareCells(one.rank, other.rank);
        for (int column = firstColumn; order == 0 && column < columns(one).size(); column++) {
            order = compareCells(columns(one).get(column), columns(other).get(column));
        }
        return order;
    }

    private List<Object> columns(Ranked row) {
        if (row.columns == null) {
            row.columns = keys.toComparable(row.key);
        }
        return row.columns;
    }

    @SuppressWarnings("unchecked")
    private static int compareCells(Object one, Object other) {
        return one instanceof ByteString bytes
                ? ByteString.unsignedLexicographicalComparator().compare(bytes, (ByteString) other)
                : ((Comparable<Object>) one).compareTo(other);
    }

    /** A value of a type that has an order, in the form that is compared. Null for NaN. */
    static @Nullable Object read(Schema type, Cursor in) {
        return switch (Kind.of(type)) {
            case BOOLEAN -> in.readBoolean();
            case FLOAT -> number(in.readFloat());
            case DOUBLE -> number(in.readDouble());
            case DECIMAL -> Scalars.toDecimal(type, in.readBytes(type));
            case STRING, BYTES, FIXED, UUID -> UnsafeByteOperations.unsafeWrap(in.readBytes(type));
            default -> in.readLong();
        };
    }

    /** Adding 0 makes the two zeros one. */
    private static @Nullable Double number(double value) {
        return Double.isNaN(value) ? null : value + 0.0;
    }
}
