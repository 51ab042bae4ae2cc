package dev.tarn.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Suppliers;
import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Longs;
import dev.tarn.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/**
 * Key bytes, which don't depend on the schema's version. A column is its canonical text in UTF-8. A composite key is
 * those texts joined by commas, with a backslash before each comma and backslash inside them. Keys of a dataset of
 * bytes are taken as they are.
 */
public final class KeyCodec {
    private static final Schema STRING = Schema.create(Schema.Type.STRING);
    private static final Schema LONG = Schema.create(Schema.Type.LONG);

    private final List<String> columns;
    private final boolean countsDurations;
    private final boolean composite;
    /** Found late, so that making a codec parses nothing. */
    private final Supplier<List<Schema.Field>> fields;

    /** A column's value, and its type at its source if it has one. */
    private record Given(@Nullable Object value, @Nullable Schema source) {}

    /** @param columns the key's, or its leading ones for a prefix */
    KeyCodec(Schemas schemas, List<String> columns, boolean countsDurations) {
        this.countsDurations = countsDurations;
        this.columns = columns;
        composite = schemas.keyColumns().size() > 1;
        fields = Suppliers.memoize(() -> {
            // A dataset without a schema has no rows, so any text will do for a read. See DatasetCodec.requireKeyTypes.
            Schema row = schemas.currentId() == 0
                    ? AvroTypes.record(AvroTypes.ROW, columns, Collections.nCopies(columns.size(), STRING))
                    : schemas.newestRow();
            return columns.stream().map(row::getField).toList();
        });
    }

    public byte[] fromRow(GenericRecord row) {
        List<Given> parts = new ArrayList<>(columns.size());
        for (Schema.Field field : fields.get()) {
            Schema.Field column = Names.find(row.getSchema(), field.name());
            for (String alias : column == null ? field.aliases() : Set.<String>of()) {
                column = column == null ? row.getSchema().getField(alias) : column;
            }
            parts.add(column == null ? new Given(null, null) : new Given(row.get(column.pos()), column.schema()));
        }
        return encode(parts);
    }

    /** From a JSON object that has the key columns among its fields. */
    public byte[] fromJsonRow(JsonNode row) {
        List<Given> parts = new ArrayList<>(columns.size());
        for (Schema.Field field : fields.get()) {
            JsonNode part = row.get(field.name());
            for (var column : part == null ? row.properties() : Set.<Map.Entry<String, JsonNode>>of()) {
                if (column.getKey().equalsIgnoreCase(field.name())
                        || field.aliases().contains(column.getKey())) {
                    part = column.getValue();
                }
            }
            parts.add(new Given(part, null));
        }
        return encode(parts);
    }

    /** From a scalar, or an array for a composite key. For a dataset of bytes: text, or {@code {"base64": "..."}}. */
    public byte[] fromJson(JsonNode key) {
        if ((key.isInt() || key.isLong())
                && columns.size() == 1
                && Kind.of(type(0)).isInteger()) {
            return Long.toString(key.longValue()).getBytes(UTF_8);
        }
        return fromJava(key.isArray() ? ImmutableList.copyOf(key) : key);
    }

    /** From the command line or Redis. A composite key is a JSON array, or its parts joined by commas. */
    public byte[] fromText(String key) {
        if (columns.size() < 2) {
            return fromJava(key);
        }
        JsonNode array = asJsonArray(key);
        return array != null ? fromJson(array) : fromJava(split(key));
    }

    /** As {@link #fromText(String)}, from UTF-8. A dataset of bytes, and a lone column of them, take any as they are. */
    public byte[] fromText(byte[] key) {
        if (columns.isEmpty()
                || (columns.size() == 1 && Set.of(Kind.BYTES, Kind.FIXED).contains(Kind.of(type(0))))) {
            return fromJava(key);
        }
        if (!Utf8.isWellFormed(key)) {
            throw new Misfit("A key must be valid UTF-8");
        }
        return fromText(new String(key, UTF_8));
    }

    /** From a Java value, or a List or Object[] for a composite key. Any column also takes its text. */
    public byte[] fromJava(@Nullable Object key) {
        if (columns.isEmpty()) {
            return checked(opaque(key));
        }
        List<?> given = key instanceof List<?> list
                ? list
                : Arrays.asList(key instanceof Object[] array ? array : new Object[] {key});
        if (given.size() != columns.size()) {
            throw new Misfit("A key has one part for each of " + columns + ", and this one has " + given.size());
        }
        List<Given> parts = new ArrayList<>(given.size());
        given.forEach(part -> parts.add(
                part instanceof Typed typed ? new Given(typed.value(), typed.type()) : new Given(part, null)));
        return encode(parts);
    }

    /** The inverse of {@link #fromJson}. */
    public JsonNode toJson(byte[] key) {
        String text = new String(key, UTF_8);
        if (columns.isEmpty()) {
            return Utf8.isWellFormed(key)
                    ? TextNode.valueOf(text)
                    : JsonNodeFactory.instance
                            .objectNode()
                            .put("base64", Base64.getEncoder().encodeToString(key));
        }
        if (columns.size() == 1) {
            return partToJson(type(0), text);
        }
        ArrayNode array = JsonNodeFactory.instance.arrayNode();
        for (String part : split(text)) {
            array.add(partToJson(array.size() < columns.size() ? type(array.size()) : STRING, part));
        }
        return array;
    }

    /** A composite key's columns, as {@link RowOrder} compares them. */
    List<Object> toComparable(byte[] key) {
        List<Object> parts = new ArrayList<>(columns.size());
        for (String text : split(new String(key, UTF_8))) {
            Schema type = type(parts.size());
            Long count = Kind.of(type).isInteger() || Kind.of(type) == Kind.DURATION ? Longs.tryParse(text) : null;
            if (count != null) {
                parts.add(count);
            } else {
                Sink encoded = new Sink();
                Scalars.write(type, null, parse(Kind.of(type), text), encoded);
                parts.add(Objects.requireNonNull(RowOrder.read(type, new Cursor(encoded.toBytes()))));
            }
        }
        return parts;
    }

    /** A composite key's columns, as {@link #fromJava} takes them: a Long, a Boolean, or else the column's text. */
    public List<Object> toJava(byte[] key) {
        List<Object> parts = new ArrayList<>(columns.size());
        toJson(key).forEach(part -> parts.add(Objects.requireNonNull(Scalars.unwrap(part))));
        return parts;
    }

    /** False for a stored key that no read asks for, as release 0.1.0 spelled its durations otherwise. */
    public boolean isSpeltAsRead(byte[] key) {
        return Arrays.equals(key, fromJson(toJson(key)));
    }

    private Schema type(int column) {
        return Types.nonNull(fields.get().get(column).schema());
    }

    /** Null unless the text is a JSON array with a part for each column. Other text in brackets is joined by commas. */
    private @Nullable JsonNode asJsonArray(String key) {
        if (!key.startsWith("[") || !key.endsWith("]")) {
            return null;
        }
        boolean bracketsAreText = Kind.of(type(0)) == Kind.STRING && Kind.of(type(columns.size() - 1)) == Kind.STRING;
        if (!bracketsAreText) {
            return Json.parse(key);
        }
        JsonNode array;
        try {
            array = Json.parse(key);
        } catch (Misfit notJson) {
            return null;
        }
        if (array.size() != columns.size()) {
            return null;
        }
        if (!array.get(0).isTextual() && !array.get(columns.size() - 1).isTextual()) {
            throw new Misfit("The key " + Misfit.show(key) + " may be a JSON array, or have brackets in its text."
                    + " Write it as a JSON array of strings");
        }
        return array;
    }

    private static byte[] checked(byte[] key) {
        Limits.checkKey(key);
        return key;
    }

    private static byte[] opaque(@Nullable Object given) {
        Object key = Scalars.unwrap(given);
        if (key instanceof byte[] || key instanceof ByteBuffer) {
            return Scalars.binary(key);
        }
        if (key instanceof JsonNode node && node.size() == 1 && node.has("base64")) {
            return ValueCodec.fromBase64(node.get("base64"));
        }
        if (key instanceof CharSequence || (key != null && Numbers.isInteger(key))) {
            return Scalars.utf8(key.toString());
        }
        throw new Misfit("A key must be text or bytes, not " + Misfit.show(key));
    }

    private byte[] encode(List<Given> given) {
        List<String> parts = new ArrayList<>(given.size());
        for (int i = 0; i < given.size(); i++) {
            try {
                parts.add(canonical(type(i), given.get(i)));
            } catch (Misfit e) {
                throw e.in(columns.get(i));
            }
        }
        return checked(Scalars.utf8(join(parts)));
    }

    private String canonical(Schema type, Given given) {
        Object typed = given.value instanceof Untyped text ? text.asKey(type) : given.value;
        Object part = Scalars.unwrap(typed);
        if (part == null) {
            throw new Misfit("is a key column, and can't be null or missing");
        }
        Schema source = Encoder.branchOf(given.source, typed);
        if (source != null) {
            Conversion.checkKey(source, type);
        }
        Kind kind = Kind.of(type);
        if (kind.isInteger() && (source == null || !Kind.of(source).isNumber())) {
            return integer(part);
        }
        if (kind == Kind.STRING && Numbers.isInteger(part)) {
            return part.toString();
        }
        // Takes 64 bits whatever the column's width, so that a key that is too large for it reads as absent.
        Schema target = kind.isInteger() ? LONG : type;
        Sink encoded = new Sink();
        if (part instanceof CharSequence text) {
            Scalars.write(target, null, parse(kind, text), encoded);
        } else {
            Scalars.write(target, source, typed, encoded);
        }
        return Scalars.readText(isCount(kind) ? LONG : target, new Cursor(encoded.toBytes()));
    }

    /** Whether a column of this kind is spelled as a plain integer. */
    private boolean isCount(Kind kind) {
        return kind.isInteger() || (kind == Kind.DURATION && countsDurations);
    }

    private static String integer(Object part) {
        boolean isText = part instanceof CharSequence || Scalars.isBinary(part);
        String text = isText ? Scalars.text(part).toString() : Numbers.isInteger(part) ? part.toString() : "";
        if (Numbers.parseExactly(text) == null) {
            throw new Misfit("is a key column of 64-bit integers without leading zeros, unlike " + Misfit.show(part));
        }
        return text;
    }

    /** Text stands for the booleans and counts that JSON would give without quotes. */
    private static Object parse(Kind kind, CharSequence part) {
        if (kind == Kind.BOOLEAN && ("true".contentEquals(part) || "false".contentEquals(part))) {
            return Boolean.valueOf(part.toString());
        }
        Long units = kind == Kind.TIMESTAMP || kind == Kind.LOCAL_TIMESTAMP || kind == Kind.DURATION
                ? Longs.tryParse(part.toString())
                : null;
        return units == null ? part : units;
    }

    private JsonNode partToJson(Schema type, String part) {
        if (Kind.of(type) == Kind.BOOLEAN) {
            return JsonNodeFactory.instance.booleanNode(Boolean.parseBoolean(part));
        }
        // Any dataset may hold durations that release 0.1.0 spelled as counts.
        Long number = Kind.of(type).isInteger() || Kind.of(type) == Kind.DURATION ? Longs.tryParse(part) : null;
        return number == null ? TextNode.valueOf(part) : LongNode.valueOf(number);
    }

    private String join(List<String> parts) {
        return !composite
                ? parts.get(0)
                : parts.stream()
                        .map(part -> part.replace("\\", "\\\\").replace(",", "\\,"))
                        .collect(joining(","));
    }

    private static List<String> split(String key) {
        List<String> parts = new ArrayList<>();
        StringBuilder part = new StringBuilder();
        for (int i = 0; i < key.length(); i++) {
            char next = key.charAt(i);
            if (next == ',') {
                parts.add(part.toString());
                part.setLength(0);
            } else if (next != '\\') {
                part.append(next);
            } else if (key.startsWith("\\", i + 1) || key.startsWith(",", i + 1)) {
                part.append(key.charAt(++i));
            } else {
                throw new Misfit(
                        "The key " + Misfit.show(key) + " has a backslash that escapes nothing. Write \\\\ for a"
                                + " backslash and \\, for a comma, or give the key as a JSON array");
            }
        }
        parts.add(part.toString());
        return parts;
    }
}
