package dev.tarn.records;

import com.google.common.base.Utf8;
import dev.tarn.records.MixedRows.Cell;
import dev.tarn.records.MixedRows.Part;
import java.nio.ByteBuffer;
import org.apache.avro.Schema;

/** Checks that bytes are a value of a schema, so that every later reader can decode them. */
final class Validator {
    private final Cursor in;

    private Validator(Cursor in) {
        this.in = in;
    }

    static void check(Schema schema, ByteBuffer bytes, Origin origin) {
        Cursor in = origin.open(bytes);
        new Validator(in).check(schema);
        in.expectEnd();
    }

    /** With its schema id. It may be a mixed row that was read, and is now put as it is. */
    static void checkValue(Schemas schemas, ByteBuffer value, Origin origin) {
        Cursor in = origin.open(value);
        Schema schema = schemas.value(in.readSchemaId());
        new Validator(in).check(schema);
        if (!in.isMixed()) {
            in.expectEnd();
            return;
        }
        Cursor again = origin.open(value);
        int id = again.readSchemaId();
        boolean[] given = new boolean[schema.getFields().size()];
        for (Cell cell : MixedRows.read(schemas, id, schema.getFields(), again)) {
            RecordResolution.Link link = schemas.resolution(cell.last().schemaId(), id)
                    .from(cell.last().field());
            if (link != null) {
                given[link.to().pos()] = true;
            }
            cell.parts().forEach(part -> checkPart(schemas, part, cell, origin));
        }
        require(
                schema.getFields().stream().allMatch(field -> given[field.pos()] || Types.isOptional(field)),
                "it lacks a required field");
    }

    private static void checkPart(Schemas schemas, Part part, Cell cell, Origin origin) {
        check(part.field().schema(), part.bytes(), origin);
        RecordResolution.Link link =
                schemas.resolution(part.schemaId(), cell.last().schemaId()).from(part.field());
        require(
                cell.parts().size() == 1
                        || (Types.nonNull(part.field().schema()).getType() == Schema.Type.ARRAY
                                && link != null
                                && link.to().pos() == cell.last().field().pos()),
                "it joins parts that are not of one array");
    }

    private void check(Schema schema) {
        switch (Kind.of(schema)) {
            case BOOLEAN -> in.readBoolean();
            case INT, LONG, DATE, TIME, TIMESTAMP, LOCAL_TIMESTAMP, DURATION -> checkInteger(schema);
            case ENUM -> in.readChoice(schema.getEnumSymbols());
            case UNION -> check(in.readChoice(schema.getTypes()));
            case RECORD -> checkFields(Blanks.of(schema));
            case ARRAY -> checkItems(schema.getElementType(), false);
            case MAP -> checkItems(schema.getValueType(), true);
            case DECIMAL ->
                require(in.readBytes(schema).length <= SchemaParser.MAX_DECIMAL_DIGITS, "a decimal is too long");
            default -> {
                if (schema.getType() == Schema.Type.STRING) {
                    checkString();
                } else {
                    in.skip(schema);
                }
            }
        }
    }

    private void checkFields(Blanks record) {
        in.spend(record.items());
        record.solid().forEach(this::check);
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
        boolean blank = !keyed && Blanks.isBlank(item);
        for (int count = in.readBlock(); count > 0; count = in.readBlock()) {
            if (blank) {
                in.spend(count * Blanks.itemsIn(item));
                continue;
            }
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
