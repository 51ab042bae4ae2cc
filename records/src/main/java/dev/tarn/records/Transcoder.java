package dev.tarn.records;

import org.apache.avro.Schema;

/** Rewrites a value from the schema that wrote it to one that can read it, as {@link SchemaRules} decides. */
final class Transcoder {
    private Transcoder() {}

    /** A cursor on the value under the reader's schema. */
    static Cursor resolve(Schema writer, Schema reader, Cursor in) {
        if (isSame(writer, reader)) {
            return in;
        }
        Sink out = new Sink();
        copy(writer, reader, in, out);
        return new Cursor(out.toBytes());
    }

    static void copy(Schema writer, Schema reader, Cursor in, Sink out) {
        if (isSame(writer, reader)) {
            copyAsIs(writer, in, out);
            return;
        }
        Schema from = writer.isUnion() ? in.readChoice(writer.getTypes()) : writer;
        Schema to = reader;
        if (reader.isUnion()) {
            int branch = SchemaRules.branchFor(from, reader);
            out.writeLong(branch);
            to = reader.getTypes().get(branch);
        }
        switch (to.getType()) {
            case RECORD -> copyRecord(from, to, in, out);
            case ARRAY -> copyItems(from.getElementType(), to.getElementType(), false, in, out);
            case MAP -> copyItems(from.getValueType(), to.getValueType(), true, in, out);
            case ENUM -> {
                String symbol = in.readChoice(from.getEnumSymbols());
                out.writeLong(to.getEnumOrdinal(to.hasEnumSymbol(symbol) ? symbol : to.getEnumDefault()));
            }
            case FLOAT -> out.writeFloat((float) readNumber(from, in));
            case DOUBLE -> out.writeDouble(readNumber(from, in));
            default -> copyAsIs(from, in, out);
        }
    }

    /** Schema.equals walks both schemas, which costs more than it would save. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean isSame(Schema writer, Schema reader) {
        return writer == reader;
    }

    private static void copyAsIs(Schema schema, Cursor in, Sink out) {
        int start = in.position();
        in.skip(schema);
        out.copy(in.buffer(), start, in.position());
    }

    private static double readNumber(Schema schema, Cursor in) {
        return switch (schema.getType()) {
            case FLOAT -> in.readFloat();
            case DOUBLE -> in.readDouble();
            default -> (double) in.readLong();
        };
    }

    private static void copyRecord(Schema from, Schema to, Cursor in, Sink out) {
        int[] starts = in.locateFields(from);
        for (Schema.Field field : to.getFields()) {
            Schema.Field written = from.getField(field.name());
            if (written == null) {
                Encoder.writeDefault(field, out);
            } else {
                in.seek(starts[written.pos()]);
                copy(written.schema(), field.schema(), in, out);
            }
        }
        in.seek(starts[starts.length - 1]);
    }

    private static void copyItems(Schema from, Schema to, boolean keyed, Cursor in, Sink out) {
        for (int count = in.readBlock(); count > 0; count = in.readBlock()) {
            out.writeLong(count);
            for (int i = 0; i < count; i++) {
                if (keyed) {
                    out.writeBytes(in.read(in.readLong()));
                }
                copy(from, to, in, out);
            }
        }
        out.writeLong(0);
    }
}
