package dev.tarn.records;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.IndexedRecord;
import org.jspecify.annotations.Nullable;

/** Input that doesn't fit a schema. The path to the field is gathered as the exception travels outward. */
final class Misfit extends TarnException {
    private static final long serialVersionUID = 1;

    private static final int MAX_SHOWN_CHARS = 300;

    /** A name in the input, and the full name of the record or enum that lacks it. */
    record Unknown(String type, String name) implements Serializable {}

    private String path = "";
    /** If those may be the fault. */
    private ImmutableSet<Unknown> unknownNames = ImmutableSet.of();

    private boolean schemaAtFault;

    Misfit(String problem) {
        super(ErrorCode.INVALID, problem);
    }

    static Misfit expected(Schema schema, @Nullable Object value) {
        if (Types.isUntyped(schema)) {
            return untyped();
        }
        String advice = switch (Kind.of(Types.nonNull(schema))) {
            case DATE -> ". Write dates in ISO-8601, as 2030-01-31";
            case TIMESTAMP, LOCAL_TIMESTAMP -> ". Write times in ISO-8601, as 2030-01-31T02:00:00";
            default -> "";
        };
        return new Misfit("expects " + Types.describe(schema) + ", not " + show(value) + advice);
    }

    static Misfit nullInVector(Schema item) {
        String type = Types.describe(item);
        return new Misfit("expects " + type + ", not null. Write NaN for a missing number. A list takes nulls only if"
                + " it was first loaded with --null-items (nullItems in Spark), or declared with the items [\"null\", \""
                + type + "\"]");
    }

    static Misfit untyped() {
        return new Misfit("has only been null so far, and has no type. Push or write a file that has values for it, or"
                        + " register its type with `tarn dataset schema`")
                .ofSchema();
    }

    /** The field's type rules an operation out, whatever the value. */
    static Misfit unsuited(Schema.Field field, String rule) {
        Misfit misfit = Types.isUntyped(field.schema())
                ? untyped()
                : new Misfit("is " + Types.describe(field.schema()) + "; " + rule).ofSchema();
        return misfit.in(field.name());
    }

    static Misfit unknownField(Schema record, String name) {
        Misfit unknown = new Misfit("is not in the schema, which has "
                + showNames(record.getFields().stream().map(Schema.Field::name)));
        return unknown.lacking(Set.of(new Unknown(record.getFullName(), name))).in(name);
    }

    static Misfit inNoOneSchema(String path) {
        return new Misfit("is not in any schema that has all the rest of the row, since a field was removed. Leave that"
                        + " field out, or bring it back with `tarn dataset schema`")
                .in(path)
                .ofSchema();
    }

    static Misfit removed(String path) {
        return new Misfit(
                        "was removed from the dataset's schema, so reads would not show it. Leave it out, bring it back"
                                + " with `tarn dataset schema`, or add " + Check.REMOVED_COLUMN.flagOrSparkOption()
                                + " to the push")
                .in(path);
    }

    static Misfit givenTwice(String name) {
        return new Misfit("is given twice, under two spellings").in(name);
    }

    /** Takes little time however large the value is, since a union may refuse it many times over. */
    static String show(@Nullable Object value) {
        if (value instanceof byte[] || value instanceof ByteBuffer || value instanceof GenericFixed) {
            return "bytes";
        } else if (value instanceof Collection<?> items) {
            return "a list of " + items.size();
        } else if (value instanceof JsonNode node && node.isArray()) {
            return "a list of " + node.size();
        } else if (value instanceof Map
                || value instanceof IndexedRecord
                || (value instanceof JsonNode node && node.isObject())) {
            return "an object";
        }
        String text = Ascii.truncate(String.valueOf(value), 60, "...");
        return value instanceof CharSequence ? '"' + text + '"' : text;
    }

    static String showNames(Stream<String> names) {
        return Ascii.truncate(names.limit(MAX_SHOWN_CHARS).toList().toString(), MAX_SHOWN_CHARS, "...]");
    }

    /** The input may well be sound: it is the dataset that lacks a schema for it. */
    Misfit ofSchema() {
        schemaAtFault = true;
        return this;
    }

    boolean isOfSchema() {
        return schemaAtFault;
    }

    Misfit lacking(Set<Unknown> names) {
        unknownNames = ImmutableSet.copyOf(names);
        return this;
    }

    Set<Unknown> unknownNames() {
        return unknownNames;
    }

    String path() {
        return path;
    }

    /** Puts a field's name, or an index in brackets, in front of the path. */
    Misfit in(String step) {
        path = Ascii.truncate(step, 100, "...") + (path.isEmpty() || path.startsWith("[") ? "" : ".") + path;
        return this;
    }

    /** The path says where the fault is. A stack trace would cost more than trying a union's branch does. */
    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }

    @Override
    public String getMessage() {
        return path.isEmpty() ? super.getMessage() : "Field '" + path + "' " + super.getMessage();
    }
}
