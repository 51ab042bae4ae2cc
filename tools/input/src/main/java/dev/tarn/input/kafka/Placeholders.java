package dev.tarn.input.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import dev.tarn.records.Typed;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/** What Debezium sends for a large value of PostgreSQL that an update didn't touch. Each type of column has its own form. */
final class Placeholders {
    private static final String TEXT = "__debezium_unavailable_value";
    private static final List<String> NUMBERS =
            TEXT.chars().mapToObj(Integer::toString).toList();

    /** For bytes, and the two points that stand for a geometry and a geography. */
    private static final List<byte[]> BYTES = List.of(
            TEXT.getBytes(UTF_8),
            HexFormat.of().parseHex("0101000020E6100000000000FC83D797C1000000FC83D797C1"),
            HexFormat.of().parseHex("0101000020E61000000C21E7FDFF7F66401842CEFBFF7F5640"));

    private static final Set<String> TEXTS = ImmutableSet.<String>builder()
            .add(TEXT, UUID.nameUUIDFromBytes(TEXT.getBytes(UTF_8)).toString())
            .add("{\"" + TEXT + "\":\"" + TEXT + "\"}")
            .addAll(Iterables.transform(BYTES, Base64.getEncoder()::encodeToString))
            .addAll(Iterables.transform(BYTES, HexFormat.of()::formatHex))
            .build();

    private Placeholders() {}

    /** @param cell of JSON or of Avro */
    static boolean isOne(@Nullable Object cell) {
        return switch (cell) {
            case JsonNode json when json.isContainerNode() -> isOneAmong(json);
            case JsonNode json -> json.isTextual() && TEXTS.contains(json.textValue());
            case Typed(Schema _, Object value) -> isOne(value);
            case CharSequence text -> TEXTS.contains(text.toString());
            case ByteBuffer bytes -> BYTES.stream().map(ByteBuffer::wrap).anyMatch(bytes::equals);
            case List<?> items -> isOneAmong(items);
            case Map<?, ?> map -> isOneAmong(map.values());
            case GenericRecord shape -> shape.hasField("wkb") && isOne(shape.get("wkb"));
            case null, default -> false;
        };
    }

    private static boolean isOneAmong(Iterable<?> items) {
        return Iterables.any(items, Placeholders::isOne)
                || Iterables.elementsEqual(Iterables.transform(items, String::valueOf), NUMBERS);
    }
}
