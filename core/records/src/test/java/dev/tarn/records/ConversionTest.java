package dev.tarn.records;

import static dev.tarn.records.Fixtures.assertRefused;
import static dev.tarn.records.Fixtures.codec;
import static dev.tarn.records.Fixtures.encode;
import static dev.tarn.records.Fixtures.json;
import static dev.tarn.records.Fixtures.record;
import static dev.tarn.records.Fixtures.row;
import static dev.tarn.records.Fixtures.text;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.BinaryNode;
import com.google.common.base.Splitter;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.util.Utf8;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A source's key or value arrives with its meaning, or is refused. */
class ConversionTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            timestamp-nanos | '2026-05-06T07:00:00Z' | timestamp-micros | '2026-05-06T07:00:00Z'
            timestamp-millis | '1970-01-02T00:00:00Z' | timestamp-nanos | '1970-01-02T00:00:00Z'
            local-timestamp-micros | '1969-12-31T23:59:59.5' | local-timestamp-millis | '1969-12-31T23:59:59.5'
            time-micros | '01:02:03' | time-millis | '01:02:03'
            duration-nanos | 'PT1M30S' | duration-micros | 'PT1M30S'
            decimal(38,0) | '3' | long | 3
            decimal(9,2) | '3.00' | int | 3
            decimal(9,1) | '1.5' | decimal(5,2) | '1.50'
            long | 15 | decimal(5,2) | '15.00'
            double | 3.0 | long | 3
            int | 3 | long | 3
            string | '2026-05-06 07:00:00+02' | timestamp-micros | '2026-05-06T05:00:00Z'
            uuid | '123e4567-e89b-12d3-a456-426614174000' | string | '123e4567-e89b-12d3-a456-426614174000'
            bytes | 'dTE=' | string | 'u1'
            """)
    void aKeyAndAValueConvertAlike(String from, String given, String to, String expected) {
        DatasetCodec codec = codec(record("Row", "id " + type(to), "x " + type(to)));
        GenericRecord row = source(from, given);
        assertThat(codec.schemas().find(row.getSchema())).hasValue(1);
        assertThat(text(codec, codec.values().fromRecord(row))).isEqualTo("{'x':" + expected + "}");
        assertThat(codec.keys().fromRow(row)).isEqualTo(codec.keys().fromJson(json(expected)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            timestamp-nanos | '2026-05-06T07:00:00.000000001Z' | timestamp-micros | timestamp-nanos
            timestamp-millis | '9999-01-01T00:00:00Z' | timestamp-nanos | 9999-01-01
            local-timestamp-micros | '2026-05-06T07:00:00' | timestamp-micros | local-timestamp-micros
            timestamp-micros | '2026-05-06T07:00:00Z' | long | timestamp-micros
            long | 1778050800000000 | timestamp-micros | long
            date | '2026-05-06' | int | date
            int | 501 | string | int
            date | '2026-05-06' | string | date
            duration-micros | 'PT1S' | long | duration-micros
            decimal(9,2) | '12.50' | decimal(3,2) | 12.50
            decimal(9,2) | '1.50' | long | 1.50
            decimal(9,2) | '1.50' | bytes | decimal(9,2)
            bytes | 'AQ==' | decimal(9,2) | bytes
            string | 'AQ==' | bytes | string
            bytes | '/w==' | string | UTF-8
            double | 3.5 | long | 3.5
            double | 1.5839201746502392E18 | long | digits may be lost
            float | 1.6777218E7 | long | digits may be lost
            """)
    void aKeyAndAValueAreRefusedAlike(String from, String given, String to, String cause) {
        GenericRecord row = source(from, given);
        DatasetCodec asKey = codec(record("Row", "id " + type(to), "x " + type(from)));
        assertRefused(() -> new Row.Avro(row).key(asKey), "'id'", cause);
        DatasetCodec asValue = codec(List.of("k"), record("Row", "k 'long'", "id " + type(from), "x " + type(to)));
        assertRefused(() -> new Row.Avro(row).value(asValue), "'x'", cause);
        assertRefused(() -> asValue.updates().fromJava(new Row.Avro(row).columns()), "'x'", cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            long | 3.0 | 3
            long | +9007199254740993 | 9007199254740993
            long | 1e+05 | 100000
            double | inf | 'Infinity'
            float | nan | 'NaN'
            boolean | 1 | true
            string | null | 'null'
            timestamp-micros | 2026-03-04 05:06:07 UTC | '2026-03-04T05:06:07Z'
            timestamp-micros | 2026-03-04 05:06:07.000 -0800 | '2026-03-04T13:06:07Z'
            timestamp-millis | 1778050800000 | '2026-05-06T07:00:00Z'
            decimal(30,2) | 100000000000000000000.00 | '100000000000000000000.00'
            """)
    void textTakesItsColumnsType(String type, String cell, String expected) {
        DatasetCodec codec = codec(row("x " + type(type)));
        assertThat(text(codec, codec.values().fromJava(Map.of("x", Untyped.of(cell)))))
                .isEqualTo("{'x':" + expected + "}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            long | 1.5839201746502392e+18 | digits may be lost
            long | 1583920174650239232.0 | digits may be lost
            long | 1.583920174650239232e+18 | digits may be lost
            decimal(38,0) | 1.5839201746502392e+18 | digits may be lost
            timestamp-nanos | 1.7780508000001234e+18 | digits may be lost
            timestamp-micros | 1778050800000 | another unit
            timestamp-millis | 1778050800 | another unit
            timestamp-millis | 1778050800000000 | another unit
            timestamp-millis | 20260101120000 | without separators
            timestamp-micros | 20260101120000 | without separators
            timestamp-millis | 202601011200 | without separators
            """)
    void aNumberThatHasLostItsMeaningIsRefusedFromEverySource(String type, String number, String cause) {
        DatasetCodec codec = codec(record("Row", "id " + type(type), "x " + type(type)));
        assertRefused(() -> encode(codec, "{'x':" + number + "}"), "'x'", cause);
        assertRefused(() -> codec.values().fromJava(Map.of("x", Untyped.of(number))), "'x'", cause);
        assertRefused(() -> codec.keys().fromJson(json(number)), "'id'");
        assertRefused(() -> codec.keys().fromText(number), "'id'");
        assertRefused(() -> codec.keys().fromJava(Untyped.of(number)), "'id'");
        Number java = json(number).isIntegralNumber() ? (Number) Long.valueOf(number) : Double.valueOf(number);
        assertRefused(() -> codec.keys().fromJava(java), "'id'");
        assertRefused(() -> codec.updates().fromJava(Map.of("x", java)), "'x'", cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ['null','bytes','long'] | `` | ''
            ['null','double','long'] | `` | null
            ['string',{'type':'long','logicalType':'timestamp-millis'}] | 5 | '5'
            ['string','long'] | 5 | 5
            ['null','string','long'] | null | 'null'
            ['string','long'] | 1.50 | '1.50'
            ['string','long'] | True | 'True'
            ['string','long'] | [1] | '[1]'
            """)
    void aRedisArgumentIsKeptInAUnion(String union, String argument, String expected) {
        DatasetCodec codec = codec(row("x " + union));
        assertThat(text(codec, codec.values().fromJava(Map.of("x", Untyped.of(argument.getBytes(UTF_8))))))
                .isEqualTo("{'x':" + expected + "}");
    }

    @Test
    void aSpreadsheetsShortenedNumberIsRefused() {
        assertRefused(() -> codec(row("x 'long'")).values().fromJava(Map.of("x", Untyped.of("1.23457E+11"))), "digits");
    }

    @Test
    void aJavaTimeLosesNoPart() {
        DatasetCodec codec = codec(row("day " + type("date"), "wall " + type("local-timestamp-micros")));
        assertRefused(() -> codec.updates().fromJava(Map.of("day", LocalDateTime.parse("2026-01-01T12:00"))), "'day'");
        assertRefused(
                () -> codec.updates().fromJava(Map.of("wall", OffsetDateTime.parse("2026-01-01T12:00+02:00"))),
                "'wall'");
        assertThat(Times.toInstant(new Typed(
                        Schemas.parse(row("x " + type("timestamp-millis")))
                                .getField("x")
                                .schema(),
                        1000L)))
                .isEqualTo(Times.toInstant(Untyped.of("1970-01-01 00:00:01 UTC")))
                .isEqualTo(Instant.ofEpochSecond(1));
    }

    @Test
    void avrosOwnDurationIsStoredAsOne() {
        Schema input = Schemas.parse(row("x {'type':'fixed','name':'D','size':12,'logicalType':'duration'}"));
        DatasetCodec codec = codec(codec().schemas().evolve(input));
        GenericRecord row = new GenericData.Record(input);
        byte[] dayAndASecond = {0, 0, 0, 0, 1, 0, 0, 0, (byte) 0xe8, 3, 0, 0};
        row.put("x", new GenericData.Fixed(input.getField("x").schema(), dayAndASecond));
        assertThat(text(codec, codec.values().fromRecord(row))).isEqualTo("{'x':'PT24H1S'}");
        dayAndASecond[0] = 1;
        assertRefused(() -> codec.values().fromRecord(row), "months");
    }

    @Test
    void bytesAreNeverTakenForOtherText() {
        DatasetCodec codec = codec(record("Row", "id 'string'", "s 'string'", "b 'bytes'"));
        byte[] abcd = "abcd".getBytes(UTF_8);
        assertThat(codec.keys().fromJson(BinaryNode.valueOf(abcd))).isEqualTo(abcd);
        assertThat(text(codec, codec.values().fromJava(Map.of("s", BinaryNode.valueOf(abcd), "b", Untyped.of(abcd)))))
                .isEqualTo("{'s':'abcd','b':'YWJjZA=='}");
    }

    @Test
    void onlyAFileMayQuoteItsIntegers() {
        DatasetCodec codec = codec(row("n {'type':'array','items':'long'}"));
        assertThat(text(codec, codec.values().fromJsonRow(json("{'id':'1','n':['3']}"))))
                .isEqualTo("{'n':[3]}");
        assertRefused(() -> encode(codec, "{'n':['3']}"), "'n[0]'");
        assertRefused(() -> codec.values().fromJsonRow(json("{'id':'1','n':['03']}")), "'n[0]'");
    }

    @Test
    void letterCaseDoesNotCountAtAnyDepth() {
        DatasetCodec codec = codec(row("s ['null'," + record("S", "score ['null','int']") + "]"));
        String shouted = record("Row", "ID 'long'", "S " + record("X", "SCORE 'int'"));
        GenericRecord row = read(shouted, "{'ID':1,'S':{'SCORE':2}}");
        assertThat(codec.schemas().find(row.getSchema())).hasValue(1);
        for (Row given : List.of(new Row.Avro(row), new Row.Json(json("{'ID':1,'S':{'SCORE':2}}")))) {
            assertThat(given.key(codec)).asString(UTF_8).isEqualTo("1");
            assertThat(text(codec, given.value(codec))).isEqualTo("{'s':{'score':2}}");
        }
        assertThat(Schemas.parse(codec().schemas().evolve(row.getSchema())).getField("id"))
                .isNotNull();
        assertRefused(() -> encode(codec, "{'s':{'score':1,'SCORE':2}}"), "twice");
        assertRefused(
                () -> codec.schemas().checkNext(row("s ['null'," + record("S", "SCORE ['null','int']") + "]")),
                "'s.SCORE'",
                "alias");
    }

    @Test
    @SuppressWarnings({"unchecked", "UndefinedEquals"})
    void aMapThatWasReadTakesStringKeys() {
        DatasetCodec codec = codec(row("m {'type':'map','values':'long'}"));
        GenericRecord row = codec.values().toRecord(encode(codec, "{'m':{'a':1,'b':1,'c':1}}"));
        Map<CharSequence, Long> map = (Map<CharSequence, Long>) row.get("m");
        map.merge("a", 1L, Long::sum);
        map.remove("b");
        assertThat(map.get(new Utf8("c"))).isEqualTo(1);
        assertThat(text(codec, codec.values().fromRecord(row))).isEqualTo("{'m':{'a':2,'c':1}}");

        Map<CharSequence, Long> copy = new HashMap<>(map);
        copy.put("a", 3L);
        assertRefused(() -> codec.values().fromJava(Map.of("m", copy)), "'m'", "\"a\" twice");
        assertRefused(() -> codec.values().fromJava(Map.of("m", Map.of(ByteBuffer.allocate(1), 1L))), "keys are text");
    }

    /** A row whose key and whose field x both have the value. */
    private static GenericRecord source(String type, String value) {
        return read(record("Source", "id " + type(type), "x " + type(type)), "{'id':" + value + ",'x':" + value + "}");
    }

    private static GenericRecord read(String schema, String row) {
        Schema parsed = Schemas.parse(schema);
        Sink out = new Sink();
        new Encoder(out).writeRecord(Pairing.ofValue(parsed, parsed), json(row));
        return Decoder.readRecord(parsed, new Cursor(out.toBytes()));
    }

    private static String type(String name) {
        if (name.startsWith("decimal")) {
            List<String> digits = Splitter.onPattern("[(,)]").splitToList(name);
            return "{'type':'bytes','logicalType':'decimal','precision':" + digits.get(1) + ",'scale':" + digits.get(2)
                    + "}";
        }
        String plain = switch (name) {
            case "date", "time-millis" -> "int";
            case "uuid" -> "string";
            default -> name.contains("-") ? "long" : name;
        };
        return plain.equals(name) ? "'" + name + "'" : "{'type':'" + plain + "','logicalType':'" + name + "'}";
    }
}
