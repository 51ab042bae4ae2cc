package dev.tarn.records;

import com.google.common.base.Ascii;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Input that doesn't fit a schema. The path to the field is gathered as the exception travels outward. */
final class Misfit extends TarnException {
    private static final long serialVersionUID = 1;

    private String path = "";

    Misfit(String problem) {
        super(ErrorCode.INVALID, problem);
    }

    static Misfit expected(Schema schema, @Nullable Object value) {
        return new Misfit("expects " + Types.describe(schema) + ", not " + show(value));
    }

    static Misfit unknownField(Schema record, String name) {
        var known = record.getFields().stream().map(Schema.Field::name).toList();
        return new Misfit("is not in the schema, which has " + Ascii.truncate(known.toString(), 300, "...]")).in(name);
    }

    static String show(@Nullable Object value) {
        String text = Ascii.truncate(String.valueOf(value), 60, "...");
        return value instanceof CharSequence ? '"' + text + '"' : text;
    }

    /** Puts a field's name, or an index in brackets, in front of the path. */
    Misfit in(String step) {
        path = Ascii.truncate(step, 100, "...") + (path.isEmpty() || path.startsWith("[") ? "" : ".") + path;
        return this;
    }

    @Override
    public String getMessage() {
        return path.isEmpty() ? super.getMessage() : "Field '" + path + "' " + super.getMessage();
    }
}
