package dev.tarn.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.TarnException;
import java.util.Arrays;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Short ways to write schemas and JSON. Single quotes stand for double ones. */
final class Fixtures {
    private Fixtures() {}

    /** Each field is its name, a space, its type, and perhaps {@code , 'default': ...}. */
    static String record(String name, String... fields) {
        return Arrays.stream(fields)
                .map(field -> field.split(" ", 2))
                .map(field -> "{'name':'" + field[0] + "','type':" + field[1] + "}")
                .collect(joining(",", "{'type':'record','name':'" + name + "','fields':[", "]}"))
                .replace('\'', '"');
    }

    static String row(String... fields) {
        return record("Row", ObjectArrays.concat("id 'long'", fields));
    }

    static DatasetCodec codec(String... schemas) {
        return codec(List.of("id"), schemas);
    }

    static DatasetCodec codec(List<String> key, String... schemas) {
        return DatasetCodec.of(Dataset.newBuilder()
                .setSpec(DatasetSpec.newBuilder().setName("d").addAllKeyColumns(key))
                .addAllSchemas(List.of(schemas))
                .build());
    }

    static JsonNode json(String text) {
        return Json.parse(text.replace('\'', '"'));
    }

    static byte[] encode(DatasetCodec codec, String value) {
        return codec.values().fromJson(json(value));
    }

    static String text(ValueReader reader, byte[] value) {
        return new String(reader.toJson(value), UTF_8).replace('"', '\'');
    }

    static String text(DatasetCodec codec, byte[] value) {
        return text(codec.values().reader(), value);
    }

    static void assertRefused(ThrowingCallable action, String... messageParts) {
        assertThatThrownBy(action).isInstanceOf(TarnException.class).hasMessageContainingAll(messageParts);
    }
}
