package dev.tarn.records;

import dev.tarn.records.MixedRows.Cell;
import dev.tarn.records.MixedRows.Part;
import java.nio.ByteBuffer;
import org.apache.avro.Schema;

/** Checks that bytes are a value of a schema, so that every later reader can decode them. */
final class Validator {
    private Validator() {}

    static void check(Schema schema, ByteBuffer bytes, Origin origin) {
        Cursor in = origin.open(bytes);
        TypeCheck.of(schema).run(in);
        in.expectEnd();
    }

    /** With its schema id. It may be a mixed row that was read, and is now put as it is. */
    static void checkValue(Schemas schemas, ByteBuffer value, Origin origin) {
        Cursor in = origin.open(value);
        Schema schema = schemas.value(in.readSchemaId());
        TypeCheck.of(schema).run(in);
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
        Cursor.require(
                schema.getFields().stream().allMatch(field -> given[field.pos()] || Types.isOptional(field)),
                "it lacks a required field");
    }

    private static void checkPart(Schemas schemas, Part part, Cell cell, Origin origin) {
        check(part.field().schema(), part.bytes(), origin);
        RecordResolution.Link link =
                schemas.resolution(part.schemaId(), cell.last().schemaId()).from(part.field());
        Cursor.require(
                cell.parts().size() == 1
                        || (Types.nonNull(part.field().schema()).getType() == Schema.Type.ARRAY
                                && link != null
                                && link.to().pos() == cell.last().field().pos()),
                "it joins parts that are not of one array");
    }
}
