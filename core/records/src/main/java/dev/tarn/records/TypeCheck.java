package dev.tarn.records;

import com.google.common.collect.MapMaker;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;

/** The check that bytes are a value of one type. It is compiled once, and never consults the schema again. */
final class TypeCheck {
    /** Not a {@link Memo}, whose function may not call it again. */
    private static final Map<Schema, TypeCheck> KNOWN =
            new MapMaker().weakKeys().makeMap();

    private enum Step {
        /** So many bytes of any content. */
        WIDTH,
        ANY_LONG,
        BOUNDED,
        BOOLEAN,
        STRING,
        BYTES,
        ENUM,
        UNION,
        RECORD,
        ARRAY,
        MAP,
        /** A decimal of a fixed size past the limit. */
        OVERSIZED
    }

    private final Step step;
    /** The least value of a number. */
    private final long min;
    /** The greatest value of a number, the most bytes, or the count of choices. */
    private final long max;
    /** What a record counts for, as {@link Blanks#items} has it. */
    private final long items;

    private final TypeCheck[] parts;

    private TypeCheck(Step step, long min, long max, long items, List<Schema> parts) {
        this.step = step;
        this.min = min;
        this.max = max;
        this.items = items;
        this.parts = new TypeCheck[parts.size()];
        for (int i = 0; i < this.parts.length; i++) {
            this.parts[i] = of(parts.get(i));
        }
    }

    static TypeCheck of(Schema type) {
        TypeCheck known = KNOWN.get(type);
        if (known == null) {
            known = compile(type);
            KNOWN.put(type, known);
        }
        return known;
    }

    private static TypeCheck compile(Schema type) {
        Kind kind = Kind.of(type);
        if (kind == Kind.TIME) {
            return bounded(0, Times.unitsPerDay(type) - 1);
        }
        long maxBytes = kind == Kind.DECIMAL ? SchemaParser.MAX_DECIMAL_DIGITS : Long.MAX_VALUE;
        return switch (type.getType()) {
            case NULL -> leaf(Step.WIDTH, 0);
            case FLOAT -> leaf(Step.WIDTH, Float.BYTES);
            case DOUBLE -> leaf(Step.WIDTH, Double.BYTES);
            case FIXED -> leaf(type.getFixedSize() > maxBytes ? Step.OVERSIZED : Step.WIDTH, type.getFixedSize());
            case BOOLEAN -> leaf(Step.BOOLEAN, 0);
            case INT -> bounded(Integer.MIN_VALUE, Integer.MAX_VALUE);
            case LONG -> leaf(Step.ANY_LONG, 0);
            case STRING -> leaf(Step.STRING, 0);
            case BYTES -> leaf(Step.BYTES, maxBytes);
            case ENUM -> leaf(Step.ENUM, type.getEnumSymbols().size());
            case UNION -> new TypeCheck(Step.UNION, 0, 0, 0, type.getTypes());
            case ARRAY -> new TypeCheck(Step.ARRAY, 0, 0, 0, Types.children(type));
            case MAP -> new TypeCheck(Step.MAP, 0, 0, 0, Types.children(type));
            case RECORD -> {
                Blanks fields = Blanks.of(type);
                yield new TypeCheck(Step.RECORD, 0, 0, fields.items(), fields.solid());
            }
        };
    }

    private static TypeCheck leaf(Step step, long max) {
        return new TypeCheck(step, 0, max, 0, List.of());
    }

    private static TypeCheck bounded(long min, long max) {
        return new TypeCheck(Step.BOUNDED, min, max, 0, List.of());
    }

    /** Small enough to be inlined in the loops over fields and items, so that a number costs no call. */
    void run(Cursor in) {
        TypeCheck branch = step == Step.UNION ? parts[in.readChoice(parts.length)] : this;
        if (branch.step == Step.WIDTH) {
            in.advance(branch.max);
        } else if (branch.step == Step.ANY_LONG) {
            in.skipVarint();
        } else {
            branch.runOther(in);
        }
    }

    private void runOther(Cursor in) {
        switch (step) {
            case RECORD -> {
                in.spend(items);
                for (TypeCheck field : parts) {
                    field.run(in);
                }
            }
            case BOUNDED -> {
                long value = in.readLong();
                Cursor.require(value >= min && value <= max, "a number is out of range");
            }
            case BYTES -> {
                long length = in.readLong();
                in.advance(length);
                Cursor.require(length <= max, "a decimal is too long");
            }
            case OVERSIZED -> throw Cursor.malformed("a decimal is too long");
            case BOOLEAN -> in.readBoolean();
            case STRING -> checkString(in);
            case ENUM -> in.readChoice((int) max);
            case ARRAY, MAP -> parts[0].runOnItems(in, step == Step.MAP);
            case WIDTH, ANY_LONG, UNION -> run(in);
        }
    }

    private void runOnItems(Cursor in, boolean keyed) {
        boolean takesAnyBytes = step == Step.WIDTH || (step == Step.RECORD && parts.length == 0);
        for (int count = in.readBlock(); count > 0; count = in.readBlock()) {
            if (takesAnyBytes && !keyed) {
                in.spend(count * items);
                in.advance(count * max);
                continue;
            }
            for (int i = 0; i < count; i++) {
                if (keyed) {
                    checkString(in);
                }
                run(in);
            }
        }
    }

    private static void checkString(Cursor in) {
        Cursor.require(in.skipUtf8(), "a string is not UTF-8");
    }
}
