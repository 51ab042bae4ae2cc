package dev.tarn.records;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.OptionalLong;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * A column by which writes are ordered: a number or a time. Its values become longs that compare as they do. Null, NaN
 * and a missing field have no order. What a value gives depends on its own schema alone.
 */
public final class OrderColumn {
    /** This property of the column's field names a second column, which decides between puts of equal order. */
    public static final String TIES = "tarn.ties";

    private final Schemas schemas;
    private final String name;

    OrderColumn(Schemas schemas, String name) {
        this.schemas = schemas;
        this.name = name;
    }

    /** Refuses a value's schema in which the column is missing, or can't be ordered. */
    static void check(Schema value, String name) {
        checkType(value, name);
        Object second = value.getField(name).getObjectProp(TIES);
        if (second != null) {
            checkType(value, second.toString());
        }
    }

    private static void checkType(Schema value, String name) {
        Schema.Field field = value.getField(name);
        if (field == null) {
            throw new Misfit("orders the dataset's writes, so the schema needs it, outside the key").in(name);
        }
        Kind kind = Kind.of(Types.nonNull(field.schema()));
        if (!kind.isTemporal() && (!kind.isNumber() || kind == Kind.DECIMAL)) {
            throw new Misfit("orders the dataset's writes, so it must be a number or a time, not "
                            + Types.describe(field.schema()))
                    .in(name);
        }
    }

    /** Of a whole value, as a put or a push wrote it. */
    public OptionalLong ofValue(ByteBuffer value) {
        Cursor in = new Cursor(value);
        Schema record = schemas.value(in.readSchemaId());
        Schema.Field field = record.getField(name);
        if (field == null) {
            return OptionalLong.empty();
        }
        in.skipFields(record, field.pos());
        return read(field.schema(), in);
    }

    /** Whether the schema has a second column for ties. */
    public boolean breaksTies(int schemaId) {
        return second(schemaId) != null;
    }

    /** Whether the newest schema settles ties otherwise than the earlier one of this whole value. */
    boolean hasOutdatedTies(ByteBuffer value) {
        int own = ValueCodec.schemaId(value);
        return own < schemas.currentId() && !Objects.equals(second(own), second(schemas.currentId()));
    }

    /** Whether two whole values have one order, and the first is lower in the schema's second column, which both must have. */
    public boolean losesTie(int schemaId, ByteBuffer value, ByteBuffer other) {
        OptionalLong own = ofSecond(schemaId, value);
        OptionalLong others = ofSecond(schemaId, other);
        return own.isPresent()
                && others.isPresent()
                && own.getAsLong() < others.getAsLong()
                && ofValue(value).equals(ofValue(other));
    }

    /** The value's own schema may have that column under another name. */
    private OptionalLong ofSecond(int schemaId, ByteBuffer value) {
        Schema naming = schemas.value(schemaId);
        String second = second(schemaId);
        Schema.Field named = second == null ? null : naming.getField(second);
        Schema.Field own =
                named == null ? null : Names.counterpart(naming, named, schemas.value(ValueCodec.schemaId(value)));
        return own == null ? OptionalLong.empty() : new OrderColumn(schemas, own.name()).ofValue(value);
    }

    private @Nullable String second(int schemaId) {
        Schema.Field field = schemas.value(schemaId).getField(name);
        return field == null ? null : field.getProp(TIES);
    }

    /** Of the column's own bytes in a {@code set}. */
    public OptionalLong ofField(int schemaId, ByteBuffer bytes) {
        return read(schemas.field(schemaId, name).schema(), new Cursor(bytes));
    }

    /** Of a JSON or Java value, such as a delete gives. */
    public long of(@Nullable Object value) {
        return order(value, false);
    }

    /** Of a cell of a loader's row, whose integers may be in quotes. */
    public long ofCell(Object cell) {
        return order(cell, true);
    }

    private long order(@Nullable Object value, boolean fromFile) {
        Schema.Field field = schemas.field(schemas.currentId(), name);
        Sink out = new Sink();
        new Encoder(out, fromFile).writeField(name, field.schema(), value);
        return read(field.schema(), new Cursor(out.toBytes()))
                .orElseThrow(
                        () -> new Misfit("orders the dataset's writes, and can't be " + Misfit.show(value)).in(name));
    }

    private static OptionalLong read(Schema field, Cursor in) {
        Schema type = field.isUnion() ? in.readChoice(field.getTypes()) : field;
        return switch (type.getType()) {
            case INT, LONG -> OptionalLong.of(in.readLong());
            case FLOAT -> sortable(in.readFloat());
            case DOUBLE -> sortable(in.readDouble());
            default -> OptionalLong.empty();
        };
    }

    private static OptionalLong sortable(double number) {
        // Adding 0 makes -0.0 into 0.0. The bits of a negative number grow as it falls.
        long bits = Double.doubleToLongBits(number + 0.0);
        return Double.isNaN(number) ? OptionalLong.empty() : OptionalLong.of(bits < 0 ? bits ^ Long.MAX_VALUE : bits);
    }
}
