package dev.tarn.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Longs;
import dev.tarn.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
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

    private final List<String> columns;
    private final List<Schema> types;

    KeyCodec(Schemas schemas) {
        columns = schemas.keyColumns();
        // A dataset without a schema has no rows, so any text will do.
        types = columns.stream()
                .map(column -> schemas.newestId() == 0
                        ? STRING
                        : Types.nonNull(
                                schemas.row(schemas.newestId()).getField(column).schema()))
                .toList();
    }

    public byte[] fromRow(GenericRecord row) {
        return fromColumns(column -> row.hasField(column) ? row.get(column) : null);
    }

    /** From a JSON object that has the key columns among its fields. */
    public byte[] fromJsonRow(JsonNode row) {
        return fromColumns(row::get);
    }

    /** From a scalar, or an array for a composite key. For a dataset of bytes: text, or {@code {"base64": "..."}}. */
    public byte[] fromJson(JsonNode key) {
        return fromJava(key.isArray() ? ImmutableList.copyOf(key) : key);
    }

    /** From the command line or Redis. A composite key is a JSON array, or its parts joined by commas. */
    public byte[] fromText(String key) {
        if (columns.size() < 2) {
            return fromJava(key);
        }
        return key.startsWith("[") && key.endsWith("]") ? fromJson(Json.parse(key)) : fromJava(split(key));
    }

    /** As {@link #fromText(String)}, from UTF-8. A dataset of bytes takes any bytes. */
    public byte[] fromText(byte[] key) {
        if (!columns.isEmpty() && !Utf8.isWellFormed(key)) {
            throw new Misfit("A key must be valid UTF-8");
        }
        return columns.isEmpty() ? fromJava(key) : fromText(new String(key, UTF_8));
    }

    /** From a Java value, or a List or Object[] for a composite key. Any column also takes its text. */
    public byte[] fromJava(@Nullable Object key) {
        byte[] bytes = columns.isEmpty() ? opaque(key) : Scalars.utf8(join(parts(key)));
        Limits.checkKey(bytes);
        return bytes;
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
            return partToJson(types.get(0), text);
        }
        ArrayNode array = JsonNodeFactory.instance.arrayNode();
        for (String part : split(text)) {
            array.add(partToJson(array.size() < types.size() ? types.get(array.size()) : STRING, part));
        }
        return array;
    }

    private byte[] fromColumns(Function<String, @Nullable Object> row) {
        List<@Nullable Object> parts = new ArrayList<>(columns.size());
        for (String column : columns) {
            parts.add(row.apply(column));
        }
        return fromJava(parts);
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

    private List<String> parts(@Nullable Object key) {
        List<?> given = key instanceof List<?> list
                ? list
                : Arrays.asList(key instanceof Object[] array ? array : new Object[] {key});
        if (given.size() != columns.size()) {
            throw new Misfit("A key has one part for each of " + columns + ", unlike " + Misfit.show(key));
        }
        List<String> parts = new ArrayList<>(given.size());
        for (int i = 0; i < given.size(); i++) {
            try {
                parts.add(canonical(types.get(i), Scalars.unwrap(given.get(i))));
            } catch (Misfit e) {
                throw e.in(columns.get(i));
            }
        }
        return parts;
    }

    private static String canonical(Schema type, @Nullable Object part) {
        if (part == null) {
            throw new Misfit("is a key column, and can't be null or missing");
        }
        Kind kind = Kind.of(type);
        if (kind.isInteger()) {
            return integer(part);
        }
        if (kind == Kind.STRING && Numbers.isInteger(part)) {
            return part.toString();
        }
        Object value = part instanceof CharSequence text ? parse(kind, text) : part;
        Sink encoded = new Sink();
        Scalars.write(type, value, encoded);
        return Scalars.readText(type, new Cursor(encoded.toBytes()));
    }

    /** Takes 64 bits whatever the column's width, so that a key that is too large for it reads as absent. */
    private static String integer(Object part) {
        String text = part.toString();
        Long number = part instanceof CharSequence || Numbers.isInteger(part) ? Longs.tryParse(text) : null;
        if (number == null || !number.toString().equals(text)) {
            throw new Misfit("is a key column of 64-bit integers without leading zeros, unlike " + Misfit.show(part));
        }
        return text;
    }

    /** Text stands for the booleans and counts that JSON would give without quotes. */
    private static Object parse(Kind kind, CharSequence part) {
        if (kind == Kind.BOOLEAN && ("true".contentEquals(part) || "false".contentEquals(part))) {
            return Boolean.valueOf(part.toString());
        }
        Long units = kind == Kind.TIMESTAMP || kind == Kind.LOCAL_TIMESTAMP ? Longs.tryParse(part.toString()) : null;
        return units == null ? part : units;
    }

    private static JsonNode partToJson(Schema type, String part) {
        if (Kind.of(type) == Kind.BOOLEAN) {
            return JsonNodeFactory.instance.booleanNode(Boolean.parseBoolean(part));
        }
        Long number = Kind.of(type).isInteger() ? Longs.tryParse(part) : null;
        return number == null ? TextNode.valueOf(part) : LongNode.valueOf(number);
    }

    private static String join(List<String> parts) {
        return parts.size() == 1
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
            } else {
                part.append(next == '\\' && i + 1 < key.length() ? key.charAt(++i) : next);
            }
        }
        parts.add(part.toString());
        return parts;
    }
}
