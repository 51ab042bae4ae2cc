package dev.tarn.records;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.avro.Schema;

/** The encoded items of an array, back to back, for joining and shortening arrays without decoding them. */
record Items(Schema type, int count, ByteBuffer bytes) {
    /** From a field's value. Anything but an array has none. */
    static Items read(Schema field, Cursor in) {
        Schema array = field.isUnion() ? in.readChoice(field.getTypes()) : field;
        Sink out = new Sink();
        if (array.getType() != Schema.Type.ARRAY) {
            return new Items(array, 0, out.toBuffer());
        }
        int total = 0;
        for (int count = in.readBlock(); count > 0; count = in.readBlock()) {
            int start = in.position();
            in.skip(array.getElementType(), count);
            out.copy(in.buffer(), start, in.position());
            total += count;
        }
        return new Items(array.getElementType(), total, out.toBuffer());
    }

    /** As the value of a field that is an array, or nullable one. */
    static void write(Schema field, List<Items> runs, Sink out) {
        if (field.isUnion()) {
            out.writeLong(field.getIndexNamed(Schema.Type.ARRAY.getName()));
        }
        long total = runs.stream().mapToLong(Items::count).sum();
        if (total > 0) {
            out.writeLong(total);
            runs.forEach(run -> out.copy(run.bytes, 0, run.bytes.limit()));
        }
        out.writeLong(0);
    }

    Items last(int wanted) {
        if (wanted >= count) {
            return this;
        }
        Cursor in = new Cursor(bytes);
        in.skip(type, count - wanted);
        return new Items(type, wanted, bytes.slice(in.position(), bytes.limit() - in.position()));
    }
}
