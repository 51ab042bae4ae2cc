package dev.tarn.records;

import com.google.common.base.Utf8;
import dev.tarn.protocol.Limits;
import org.apache.avro.Schema;

/** Checks that bytes are a value of a schema, so that every later reader can decode them. */
final class Validator {
    private final Cursor in;
    /** Nulls and empty records take no bytes, so the value's size alone doesn't bound the work. */
    private long stepsLeft = 4L * Limits.VALUE_BYTES;

    private Validator(Cursor in) {
        this.in = in;
    }

    static void checkToEnd(Schema schema, Cursor in) {
        new Validator(in).check(schema);
        in.expectEnd();
    }

    private void check(Schema schema) {
        require(--stepsLeft >= 0, "it has too many items");
        switch (Kind.of(schema)) {
            case BOOLEAN -> in.readBoolean();
            case INT, LONG, DATE, TIME, TIMESTAMP, LOCAL_TIMESTAMP -> checkInteger(schema);
            case ENUM -> in.readChoice(schema.getEnumSymbols());
            case UNION -> check(in.readChoice(schema.getTypes()));
            case RECORD -> schema.getFields().forEach(field -> check(field.schema()));
            case ARRAY -> checkItems(schema.getElementType(), false);
            case MAP -> checkItems(schema.getValueType(), true);
            case DECIMAL ->
                require(in.readBytes(schema).length <= SchemaRules.MAX_DECIMAL_DIGITS, "a decimal is too long");
            default -> {
                if (schema.getType() == Schema.Type.STRING) {
                    checkString();
                } else {
                    in.skip(schema);
                }
            }
        }
    }

    private void checkInteger(Schema schema) {
        long value = in.readLong();
        boolean fits = schema.getType() == Schema.Type.LONG || value == (int) value;
        require(fits && Times.isValid(schema, value), "a number is out of range");
    }

    private void checkString() {
        require(Utf8.isWellFormed(in.read(in.readLong())), "a string is not UTF-8");
    }

    private void checkItems(Schema item, boolean keyed) {
        for (int count = in.readBlock(); count > 0; count = in.readBlock()) {
            for (int i = 0; i < count; i++) {
                if (keyed) {
                    checkString();
                }
                check(item);
            }
        }
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw Cursor.malformed(otherwise);
        }
    }
}
