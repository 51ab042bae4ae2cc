package dev.tarn.input.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tarn.input.kafka.Ingest.KeyFormat;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.Confirmed;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.FlagCheck;
import dev.tarn.push.write.OptionNeeded;
import dev.tarn.push.write.RowWrites;
import dev.tarn.push.write.WriteRules;
import dev.tarn.records.Row;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.avro.SchemaBuilder;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageDecoderTest {
    private static final String ROW = "{'id':'ann','n':1}";
    private static final Dataset DATASET = Dataset.newBuilder()
            .setSpec(DatasetSpec.newBuilder().setName("test").addKeyColumns("id"))
            .addSchemas(SchemaBuilder.record("R")
                    .fields()
                    .requiredString("id")
                    .requiredInt("n")
                    .endRecord()
                    .toString())
            .build();

    private final List<ConsumerRecord<byte[], byte[]>> neighbours = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(strings = {"ann", "'ann'", "{'id':'ann'}", "{'schema':{},'payload':{'id':'ann'}}"})
    void deletesTheRowThatPutsOfTheSameKeyWrite(String key) {
        MessageDecoder running = decoder(null);
        assertThat(rowKey(running, key, ROW)).isEqualTo("ann");
        assertThat(rowKey(running, key, null)).isEqualTo("ann");

        neighbours.add(message(key.replace("ann", "bob"), ROW.replace("ann", "bob")));
        assertThat(rowKey(decoder(null), key, null)).isEqualTo("ann");
    }

    @Test
    void keepsQuotesThatArePartOfTheKeys() {
        neighbours.add(message("'bob'", "{'id':'\\'bob\\'','n':1}"));
        assertThat(rowKey(decoder(null), "'ann'", null)).isEqualTo("\"ann\"");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'ann'", "{'id':'ann'}", "{'user':'ann'}", "\0\0\0\0\1\6ann"})
    void asksWhereNoMessageShowsWhatAKeyMeans(String key) {
        neighbours.add(message("bob", ROW.replace("ann", "bob")));
        assertThatThrownBy(() -> rowKey(decoder(null), key, null)).hasMessageContaining("--keys json");
        assertThatThrownBy(() -> rowKey(decoder(null), key, "{'n':1}")).hasMessageContaining("--keys json");
    }

    @Test
    void readsKeysAsItIsTold() {
        assertThat(rowKey(decoder(KeyFormat.JSON), "'ann'", null)).isEqualTo("ann");
        assertThat(rowKey(decoder(KeyFormat.TEXT), "'ann'", null)).isEqualTo("\"ann\"");
    }

    @Test
    void refusesADeleteThatWouldMissItsRow() {
        neighbours.add(message("user:ann", ROW));
        assertThatThrownBy(() -> rowKey(decoder(null), "user:ann", null))
                .hasMessageContainingAll("would miss its row", "user:ann");
    }

    @Test
    void aStrayMessageGetsNoDeleteSkipped() {
        MessageDecoder running = decoder(null);
        assertThatThrownBy(() -> rowKey(running, "test", "{'id':'probe','n':'x'}"))
                .hasMessageContaining("'n'");
        assertThat(rowKey(running, "ann", null)).isEqualTo("ann");
        rowKey(running, "test", ROW);
        assertThatThrownBy(() -> rowKey(running, "ann", null)).isInstanceOf(OptionNeeded.class);

        MessageDecoder told = decoder(KeyFormat.TEXT);
        rowKey(told, "test", ROW);
        assertThat(rowKey(told, "ann", null)).isEqualTo("ann");
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s", "{'schema':{},'payload':%s}"})
    void unwrapsChangeEventsAndDeletesByTheMessagesKey(String wrapping) {
        MessageDecoder unwrapping = decoder(null, true);
        String key = wrapping.formatted("{'id':'ann'}");
        Change plain = decoder(null).decode(message(key, ROW)).getFirst();
        for (String op : List.of("c", "u", "r")) {
            String event = wrapping.formatted("{'op':'" + op + "','before':{'id':'ann','n':9},'after':" + ROW + "}");
            assertThat(unwrapping.decode(message(key, event)).getFirst().write().record())
                    .isEqualTo(plain.write().record());
        }
        String delete = wrapping.formatted("{'op':'d','before':{'id':'','n':0},'after':null}");
        assertThat(unwrapping.decode(message(key, delete)).getFirst().write().record())
                .isEqualTo(Change.delete(plain.key()).write().record());
    }

    @Test
    void noOptionSkipsATruncationOrAPlaceholder() {
        for (String event : List.of("{'op':'t'}", "{'op':'u','after':{'id':'__debezium_unavailable_value','n':1}}")) {
            assertThatThrownBy(() -> rowKey(decoder(null, true), "ann", event)).isInstanceOf(OptionNeeded.class);
        }
        assertThatThrownBy(() -> rowKey(decoder(null, true), "ann", ROW)).hasMessageContaining("no change event");
    }

    @Test
    void eachFormOfThePlaceholderStopsTheFeed() {
        String text = "__debezium_unavailable_value";
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        byte[] point = HexFormat.of().parseHex("0101000020E6100000000000FC83D797C1000000FC83D797C1");
        List<Object> forms = List.of(
                text,
                List.of(text),
                Base64.getEncoder().encodeToString(bytes),
                HexFormat.of().formatHex(bytes),
                text.chars().boxed().toList(),
                List.of("b68a35a7-17ad-35b3-af2a-ae46edb4545a"),
                Map.of(text, text),
                "{\"%s\":\"%s\"}".formatted(text, text),
                Map.of("wkb", Base64.getEncoder().encodeToString(point), "srid", 4326));
        for (Object form : forms) {
            Map<String, Object> event = Map.of("op", "u", "after", Map.of("cell", form));
            assertThatThrownBy(() -> rowAfter(event)).as("%s", form).hasMessageContaining("placeholder");
        }
        Map<String, Object> sound = Map.of("op", "u", "after", Map.of("a", List.of(95, 95), "b", "about " + text));
        assertThat(rowAfter(sound)).isPresent();
    }

    private static Optional<Row> rowAfter(Map<String, Object> event) {
        return new ChangeEvents(Confirmed.NONE)
                .rowAfter(new Row.Json(new ObjectMapper().valueToTree(event)), new RecordHeaders(), null);
    }

    private MessageDecoder decoder(KeyFormat keys) {
        return decoder(keys, false);
    }

    private MessageDecoder decoder(KeyFormat keys, boolean debezium) {
        return new MessageDecoder(
                new RowWrites(DATASET, WriteRules.WHOLE_ROWS),
                new FlagCheck(DATASET, WriteRules.WHOLE_ROWS, false),
                List.of(),
                null,
                keys,
                debezium ? new ChangeEvents(Confirmed.NONE) : null,
                (_, action) -> neighbours.forEach(action));
    }

    private static String rowKey(MessageDecoder decoder, String key, String value) {
        return new String(decoder.decode(message(key, value)).getFirst().key(), UTF_8);
    }

    private static ConsumerRecord<byte[], byte[]> message(String key, String value) {
        return new ConsumerRecord<>("t", 0, 0, bytes(key), value == null ? null : bytes(value));
    }

    private static byte[] bytes(String text) {
        return text.replace('\'', '"').getBytes(UTF_8);
    }
}
