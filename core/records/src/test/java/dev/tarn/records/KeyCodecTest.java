package dev.tarn.records;

import static dev.tarn.records.Fixtures.assertRefused;
import static dev.tarn.records.Fixtures.codec;
import static dev.tarn.records.Fixtures.json;
import static dev.tarn.records.Fixtures.record;
import static dev.tarn.records.Fixtures.row;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyCodecTest {
    @Test
    void anIntegerIsTheSameKeyFromEverySource() {
        KeyCodec keys = codec(row()).keys();
        long id = Long.MAX_VALUE - 1;
        GenericRecord row =
                new GenericRecordBuilder(Schemas.parse(row())).set("id", id).build();
        assertThat(List.of(
                        keys.fromRow(row),
                        keys.fromJava(id),
                        keys.fromText("" + id),
                        keys.fromJson(json("" + id)),
                        keys.fromJson(json("'" + id + "'")),
                        keys.fromJsonRow(json("{'id':" + id + "}"))))
                .allSatisfy(key -> assertThat(key).asString(UTF_8).isEqualTo("9223372036854775806"));
        assertThat(keys.toJson(keys.fromJava(id)).longValue()).isEqualTo(id);
    }

    @ParameterizedTest
    @ValueSource(strings = {"'007'", "'+7'", "'-0'", "' 7'", "7.5", "1e3", "null", "true", "9223372036854775808", "''"})
    void anIntegerColumnRefusesOtherSpellings(String key) {
        assertRefused(() -> codec(row()).keys().fromJson(json(key)), "'id' is a key column");
    }

    @Test
    void textKeepsItsZerosAndHasALimit() {
        KeyCodec keys = codec(record("Row", "id ['null','string']")).keys();
        assertThat(keys.fromText("007")).asString(UTF_8).isEqualTo("007");
        assertRefused(() -> keys.fromJsonRow(json("{}")), "can't be null");
        assertRefused(() -> keys.fromText("x".repeat(5000)), "limit");
    }

    @Test
    void compositeKeysNeverCollide() {
        KeyCodec keys = codec(List.of("a", "b"), record("Row", "b 'string'", "a 'string'"))
                .keys();
        List<String> parts = List.of("", ",", "\\", "\\,", ",\\", "x", "x,", "\\\\");
        Set<String> seen = new HashSet<>();
        for (String a : parts) {
            for (String b : parts) {
                byte[] key = keys.fromJava(List.of(a, b));
                assertThat(seen.add(new String(key, UTF_8))).isTrue();
                assertThat(keys.fromJson(keys.toJson(key))).isEqualTo(key);
                assertThat(keys.fromText(keys.toJson(key).toString())).isEqualTo(key);
                assertThat(keys.fromText(key)).isEqualTo(key);
            }
        }
        assertRefused(() -> keys.fromText("x"), "[a, b]");
    }

    @Test
    void aCompositeKeysTextNeverNamesAnotherKey() {
        KeyCodec keys = codec(List.of("a", "b"), record("Row", "a 'string'", "b 'string'"))
                .keys();
        assertThat(keys.fromText("HQ\\\\sam,mail")).isEqualTo(keys.fromJava(List.of("HQ\\sam", "mail")));
        assertThat(keys.fromText("[draft],[x]")).isEqualTo(keys.fromJava(List.of("[draft]", "[x]")));
        assertRefused(() -> keys.fromText("HQ\\sam,mail"), "backslash");
        assertRefused(() -> keys.fromText("HQ,mail\\"), "backslash");
        assertRefused(() -> keys.fromText("[1,2]"), "JSON array of strings");
    }

    @Test
    void logicalTypesHaveOneSpelling() {
        KeyCodec keys = codec(
                        List.of("at", "id"),
                        record(
                                "Row",
                                "at {'type':'long','logicalType':'timestamp-millis'}",
                                "id {'type':'string','logicalType':'uuid'}"))
                .keys();
        UUID id = new UUID(0xabc, 0xdef);
        assertThat(keys.fromJava(List.of(Instant.ofEpochSecond(1_700_000_000), id)))
                .isEqualTo(keys.fromText("1700000000000,00000000-0000-0ABC-0000-000000000DEF"))
                .isEqualTo(keys.fromJson(json("['2023-11-14T23:13:20+01:00','" + id + "']")));
    }

    @Test
    void opaqueKeysAreAnyBytes() {
        KeyCodec keys = codec(List.of()).keys();
        assertThat(keys.fromJson(keys.toJson(new byte[] {-1, 0}))).containsExactly(-1, 0);
        assertThat(keys.fromJson(json("'a,b'"))).isEqualTo(keys.fromText("a,b"));
    }
}
