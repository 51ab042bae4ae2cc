package dev.tarn.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.get.View;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowOrderTest {
    /** Each case has its values in ascending order, which is never that of their text. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'long' | [-10, -9, 2, 10] | true
            'string' | ['', 'a', 'a b', 'a,b', '\\uff5e', '\\ud83d\\ude00'] | true
            'boolean' | [false, true] | true
            'bytes' | ['AQ==', 'gA==', '/w=='] | true
            'double' | ['-Infinity', -1.5, 2, 10] | false
            {'type': 'enum', 'name': 'E', 'symbols': ['LOW', 'HIGH']} | ['LOW', 'HIGH'] | true
            {'type': 'bytes', 'logicalType': 'decimal', 'precision': 9, 'scale': 2} | ['-3.00', '2.50', '10.00'] | true
            {'type': 'long', 'logicalType': 'timestamp-millis'} | ['2030-01-01T00:00:00Z', '2030-01-01T00:00:00.500Z'] | true
            {'type': 'long', 'logicalType': 'duration-millis'} | ['PT2S', 'PT10S', 'PT1M'] | true
            """)
    void aColumnIsOrderedByItsType(String type, String values, boolean mayBeKey) {
        List<JsonNode> ascending = Lists.newArrayList(json(values));
        List<Integer> indexes = IntStream.range(0, ascending.size()).boxed().toList();

        DatasetCodec ofField = codec("'long'", "['null', " + type + "]");
        List<JsonNode> withNull = Lists.newArrayList(json("[null, " + values.substring(1)));
        List<JsonNode> counts =
                Lists.transform(IntStream.range(0, withNull.size()).boxed().toList(), index -> json(index + ""));
        assertThat(sorted(ofField, "v", counts, withNull))
                .isSortedAccordingTo((one, other) -> Integer.compareUnsigned(one - 1, other - 1));
        assertThat(sorted(ofField, "-v", counts, withNull))
                .isEqualTo(Lists.reverse(
                        IntStream.range(0, withNull.size()).boxed().toList()));
        if (mayBeKey) {
            DatasetCodec ofKey = codec(type, "'long'");
            List<JsonNode> ties = Lists.transform(ascending, unused -> json("1"));
            assertThat(sorted(ofKey, "-v", ascending, ties)).isEqualTo(indexes);
            assertThat(sorted(ofKey, "-k", ascending, ties)).isEqualTo(Lists.reverse(indexes));
        }
    }

    private static List<Integer> sorted(DatasetCodec codec, String by, List<JsonNode> keys, List<JsonNode> values) {
        RowOrder order = new RowOrder(codec, View.Rows.of(null, by, View.Rows.ALL));
        return IntStream.range(0, keys.size())
                .map(index -> keys.size() - 1 - index)
                .mapToObj(index -> order.rank(
                        index,
                        codec.keys().fromJava(List.of(1, keys.get(index))),
                        codec.view(order.needed())
                                .apply(ByteBuffer.wrap(
                                        codec.values().fromJson(Json.parse("{\"v\":" + values.get(index) + "}"))))))
                .sorted(order)
                .map(row -> row.index)
                .toList();
    }

    private static DatasetCodec codec(String keyType, String fieldType) {
        String schema =
                "{'type': 'record', 'name': 'R', 'fields': [{'name': 'm', 'type': 'long'}, {'name': 'k', 'type': "
                        + keyType + "}, {'name': 'v', 'type': " + fieldType + "}]}";
        DatasetSpec.Builder spec =
                DatasetSpec.newBuilder().addKeyColumns("m").addKeyColumns("k").setPlacingColumns(1);
        return DatasetCodec.of(Dataset.newBuilder()
                .setSpec(spec)
                .addSchemas(json(schema).toString())
                .build());
    }

    private static JsonNode json(String text) {
        return Json.parse(text.replace('\'', '"'));
    }
}
