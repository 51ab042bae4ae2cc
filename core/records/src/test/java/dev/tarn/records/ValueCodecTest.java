package dev.tarn.records;

import static dev.tarn.records.Fixtures.assertRefused;
import static dev.tarn.records.Fixtures.codec;
import static dev.tarn.records.Fixtures.encode;
import static dev.tarn.records.Fixtures.json;
import static dev.tarn.records.Fixtures.record;
import static dev.tarn.records.Fixtures.row;
import static dev.tarn.records.Fixtures.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.TarnException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.util.RandomData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueCodecTest {
    private static final String NESTED = row(
            "flag 'boolean'",
            "name ['null','string']",
            "mixed ['long','string','double','null']",
            "blob 'bytes'",
            "color {'type':'enum','name':'Color','symbols':['RED','BLUE']}",
            "vector {'type':'array','items':'float'}",
            "parts {'type':'map','values':{'type':'array','items':" + record("Part", "n 'int'", "x 'double'") + "}}");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'long' | -9223372036854775808
            'long' | 9007199254740993
            'double' | 0.30000000000000004
            'double' | -0.0
            'double' | 4.9E-324
            'double' | 'NaN'
            'float' | '-Infinity'
            'float' | 7.038531E-26
            'float' | 3.4028235E38
            'string' | 'é😀\\n'
            ['null','string'] | ''
            ['string','null'] | null
            ['null',{'type':'array','items':['null','int']}] | []
            ['null',{'type':'array','items':['null','int']}] | [null,1]
            ['float','long','string'] | 16777217
            ['double','string'] | '17'
            {'type':'map','values':'boolean'} | {'':true}
            'bytes' | '/wA='
            {'type':'fixed','name':'F','size':2} | '/wA='
            {'type':'bytes','logicalType':'decimal','precision':30,'scale':2} | '1234567890123456789012345678.90'
            {'type':'fixed','name':'F','size':9,'logicalType':'decimal','precision':20,'scale':3} | '-0.001'
            {'type':'string','logicalType':'uuid'} | '123e4567-e89b-12d3-a456-426614174000'
            {'type':'fixed','name':'F','size':16,'logicalType':'uuid'} | '123e4567-e89b-12d3-a456-426614174000'
            {'type':'int','logicalType':'date'} | '1969-12-31'
            {'type':'long','logicalType':'time-micros'} | '23:59:59.999999'
            {'type':'long','logicalType':'timestamp-millis'} | '1969-12-31T23:59:59.999Z'
            {'type':'long','logicalType':'timestamp-nanos'} | '1677-09-21T00:12:43.145224192Z'
            {'type':'long','logicalType':'local-timestamp-micros'} | '2024-02-29T00:00:00'
            """)
    void survivesARoundTrip(String type, String value) {
        DatasetCodec codec = codec(row("x " + type));
        byte[] bytes = encode(codec, "{'x':" + value + "}");
        codec.values().validate(ByteBuffer.wrap(bytes));
        assertThat(text(codec, bytes)).isEqualTo("{'x':" + value + "}");
        assertThat(codec.values().fromRecord(codec.values().toRecord(bytes))).isEqualTo(bytes);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'int' | 2147483648
            'int' | 1.5
            'int' | '1'
            'int' | null
            'long' | 9223372036854775808
            'long' | 1e999999999
            'float' | 1e39
            'float' | 16777217
            'double' | 9007199254740993
            'double' | 1e999
            'string' | 5
            'string' | '\\ud800'
            'boolean' | 1
            'bytes' | 'not base64!'
            {'type':'fixed','name':'F','size':2} | '/w=='
            {'type':'enum','name':'E','symbols':['A']} | 'B'
            {'type':'bytes','logicalType':'decimal','precision':4,'scale':2} | 1.001
            {'type':'bytes','logicalType':'decimal','precision':4,'scale':2} | 100
            {'type':'bytes','logicalType':'decimal','precision':4,'scale':2} | '1e-999999999'
            {'type':'string','logicalType':'uuid'} | '1-1-1-1-1'
            {'type':'int','logicalType':'time-millis'} | 86400000
            {'type':'long','logicalType':'timestamp-millis'} | '2024-01-01T00:00:00.0001Z'
            {'type':'long','logicalType':'timestamp-millis'} | '2024-01-01T00:00:00'
            {'type':'long','logicalType':'timestamp-nanos'} | '9999-01-01T00:00:00Z'
            {'type':'long','logicalType':'timestamp-micros'} | 1706659200000
            {'type':'long','logicalType':'timestamp-millis'} | 1706659200000000
            {'type':'int','logicalType':'date'} | 20240131
            ['int','string'] | true
            {'type':'array','items':'int'} | {}
            """)
    void refusesWhatWouldChange(String type, String value) {
        assertRefused(() -> encode(codec(row("x " + type)), "{'x':" + value + "}"), "Field 'x'");
    }

    @Test
    void takesACountInTheTypesOwnUnitOrAnyOffset() {
        DatasetCodec codec = codec(row("x {'type':'long','logicalType':'timestamp-millis'}"));
        for (String time : List.of(
                "1706659200000",
                "'2024-01-31 01:00:00+01'",
                "'2024-01-31T05:30:00+0530'",
                "'2024-01-31T05:30+05:30'")) {
            assertThat(text(codec, encode(codec, "{'x':" + time + "}"))).isEqualTo("{'x':'2024-01-31T00:00:00Z'}");
        }
    }

    @Test
    void aLongArrayOfFloatsSurvivesJson() {
        DatasetCodec codec = codec(row("v {'type':'array','items':'float'}"));
        float[] floats = new float[600];
        for (int i = 0; i < floats.length; i++) {
            floats[i] = i % 100 == 0 ? Float.NaN : (float) Math.pow(-1.2, i - 100);
        }
        byte[] value = codec.values().fromJava(Map.of("v", floats));
        byte[] json = codec.values().reader().toJson(value);
        assertThat(Json.parse(json).at("/v/0").textValue()).isEqualTo("NaN");
        assertThat(codec.values().fromJson(Json.parse(json))).isEqualTo(value);
    }

    @Test
    void aCharacterIsEscapedWhereverItStands() {
        DatasetCodec codec = codec(row("s 'string'"));
        for (char odd = 0; odd < 300; odd++) {
            for (int at = 0; at < 19; at++) {
                String text = "a".repeat(at) + odd + "b".repeat(18 - at);
                byte[] json = codec.values().reader().toJson(codec.values().fromJava(Map.of("s", text)));
                assertThat(Json.parse(json).get("s").textValue()).isEqualTo(text);
            }
        }
    }

    @Test
    void namesTheFieldAtFault() {
        DatasetCodec codec = codec(row("list {'type':'array','items':" + record("Item", "n 'int'") + "}"));
        assertRefused(() -> encode(codec, "{'list':[{'n':1},{'n':'a'}]}"), "'list[1].n' expects int, not \"a\"");
        assertRefused(() -> encode(codec, "{'list':[{'n':1,'m':2}]}"), "'list[0].m' is not in the schema");
        assertRefused(() -> encode(codec, "{}"), "'list' is missing");
        assertRefused(() -> encode(codec, "{'id':1,'list':[]}"), "'id' is a key column");
        assertThat(codec.values().fromJsonRow(json("{'id':1,'list':[]}"))).isEqualTo(encode(codec, "{'list':[]}"));
    }

    @Test
    void takesPlainJavaValues() {
        DatasetCodec codec = codec(row(
                "at {'type':'long','logicalType':'timestamp-micros'}",
                "price {'type':'bytes','logicalType':'decimal','precision':5,'scale':2}",
                "v {'type':'array','items':'float'}"));
        Map<String, ?> fields = Map.of("at", Instant.EPOCH, "price", new BigDecimal("1.5"), "v", new double[] {0.1});
        assertThat(text(codec, codec.values().fromJava(fields)))
                .isEqualTo("{'at':'1970-01-01T00:00:00Z','price':'1.50','v':[0.1]}");
        assertRefused(() -> codec.updates().fromJava(Map.of("v", List.of(Math.PI))), "'v[0]'");
    }

    @Test
    void agreesWithAvroOnRandomRecords() throws IOException {
        DatasetCodec codec = codec(NESTED);
        Schema schema = codec.schemas().value(1);
        for (Object random : new RandomData(schema, 200, 7)) {
            GenericRecord record = (GenericRecord) random;
            byte[] ours = codec.values().fromRecord(record);
            assertThat(ours).isEqualTo(byAvro(record, false));
            assertThat(codec.values().toRecord(ours)).isEqualTo(record);
            assertThat(codec.values()
                            .fromJson(Json.parse(codec.values().reader().toJson(ours))))
                    .isEqualTo(ours);
            assertThat(text(codec, byAvro(record, true))).isEqualTo(text(codec, ours));
        }
    }

    @Test
    void whatPassesValidationCanBeRead() {
        DatasetCodec codec = codec(NESTED);
        Random random = new Random(11);
        int refused = 0;
        for (Object record : new RandomData(codec.schemas().value(1), 3000, 11)) {
            byte[] bytes = codec.values().fromRecord((GenericRecord) record);
            bytes = Arrays.copyOf(bytes, bytes.length - random.nextInt(8) / 7);
            bytes[random.nextInt(random.nextBoolean() ? bytes.length : 8)] = (byte) random.nextInt();
            try {
                codec.values().validate(ByteBuffer.wrap(bytes));
            } catch (TarnException e) {
                refused++;
                continue;
            }
            assertThat(Json.parse(codec.values().reader().toJson(bytes))).hasSize(7);
            assertThat(codec.values().toRecord(bytes)).isNotNull();
        }
        assertThat(refused).isBetween(500, 2500);
    }

    @Test
    void aHugeLengthInATinyValueIsRefused() {
        byte[] bytes = {1, -2, -1, -1, -1, 7, 0};
        for (String type : List.of("'string'", "{'type':'array','items':'null'}", "{'type':'map','values':'int'}")) {
            assertRefused(() -> codec(row("x " + type)).values().validate(ByteBuffer.wrap(bytes)), "doesn't match");
        }
    }

    @Test
    void jsonThatIsAmbiguousOrTooDeepIsRefused() {
        assertRefused(() -> json("{'a':1,'a':2}"), "Duplicate field 'a'");
        assertRefused(() -> json("{} {}"), "Not valid JSON");
        assertRefused(() -> json(" "), "empty");
        assertRefused(() -> json("[".repeat(100_000)), "nesting");
    }

    @Test
    void opaqueValuesAreBase64() {
        DatasetCodec codec = codec(List.of());
        assertThat(encode(codec, "'/w=='")).containsExactly(-1);
        assertThat(text(codec, new byte[] {-1})).isEqualTo("'/w=='");
        assertRefused(() -> codec.updates().fromJson(json("{'a':1}")), "opaque bytes");
    }

    /** Avro's blocking encoder writes arrays in sized blocks, which Tarn reads and never writes. */
    private static byte[] byAvro(GenericRecord record, boolean blocks) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write(1);
        BinaryEncoder encoder = blocks
                ? new EncoderFactory().configureBlockSize(64).blockingBinaryEncoder(out, null)
                : EncoderFactory.get().binaryEncoder(out, null);
        new GenericDatumWriter<GenericRecord>(record.getSchema()).write(record, encoder);
        encoder.flush();
        return out.toByteArray();
    }
}
