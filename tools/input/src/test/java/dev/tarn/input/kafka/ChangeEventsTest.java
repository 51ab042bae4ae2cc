package dev.tarn.input.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.input.kafka.Ingest.KeyFormat;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.FlagCheck;
import dev.tarn.push.write.OptionNeeded;
import dev.tarn.push.write.RowWrites;
import dev.tarn.push.write.WriteRules;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** DebeziumIT has the real connector's events. These are of other settings and databases. */
class ChangeEventsTest {
    private static final String VECTOR = "['null',{'type':'array','items':'float'}]";
    private static final String MICROS = "{'type':'long','logicalType':'time-micros'}";
    private static final String UPDATE = "{'op':'u','source':{'connector':'%s'},'before':%s,'after':{'id':1,'v':%s}}";

    private Dataset dataset = Dataset.getDefaultInstance();
    private KeyFormat keys = KeyFormat.JSON;
    private Confirmed confirmed = Confirmed.NONE;

    @Test
    void anUpdateFromPostgresNeedsItsFullOldRow() {
        create("'long'", VECTOR);
        for (String before : List.of("null", "{'id':1}")) {
            assertStops(message(UPDATE.formatted("postgresql", before, "[1]")), "REPLICA IDENTITY FULL");
            assertStops(message(UPDATE.formatted("", before, "null")), "REPLICA IDENTITY FULL");
        }
        assertSaves(UPDATE.formatted("postgresql", "{'id':1,'v':[1]}", "null"), "null");
        assertSaves(UPDATE.formatted("mysql", "null", "null"), "null");
    }

    @Test
    void aRowWithAChangedKeyStopsAtANullThatMayBeLarge() {
        create("'long'", VECTOR);
        var moved = message("{'op':'c','source':{'connector':'postgresql'},'after':{'id':1,'v':null}}");
        assertThat(decode(moved, true).key()).isNotEmpty();
        moved.headers().add("__debezium.oldkey", bytes("{'id':0}"));
        assertStops(moved, "--confirm=full-identity");
        confirmed = Confirmed.of(Check.FULL_IDENTITY);
        assertThat(decode(moved, true).key()).isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "io.debezium.time.Time, 34200000, time-micros, 09:30:00",
        "io.debezium.time.NanoTime, 34200000001000, time-micros, 09:30:00.000001",
        "io.debezium.time.MicroTime, -90000000, duration-millis, PT-90S",
        "io.debezium.time.MicroDuration, 90000000, duration-nanos, PT90S",
        "io.debezium.time.MicroTimestamp, 157766400000000, timestamp-millis, 1975-01-01T00:00:00Z",
        "io.debezium.time.Timestamp, 1000, local-timestamp-micros, 1970-01-01T00:00:01",
        "org.apache.kafka.connect.data.Timestamp, -1000, timestamp-nanos, 1969-12-31T23:59:59Z"
    })
    void aTimeHasTheUnitThatItsMessageNames(String name, long count, String type, String time) {
        String column = "{'type':'long','logicalType':'" + type + "'}";
        create("'long'", column);
        assertSaves(insert("'name':'" + name + "'", count), "'" + time + "'");
        create("'long'", "{'type':'array','items':" + column + "}");
        assertSaves(insert("'items':{'name':'" + name + "'}", List.of(count)), "['" + time + "']");
        create("'long'", "'long'");
        assertSaves(insert("'name':'" + name + "'", count), "" + count);
    }

    @Test
    void aCountWithoutAUnitAndADecimalInBase64StopTheFeed() {
        create("'long'", MICROS);
        assertStops(message("{'op':'c','after':{'id':1,'v':5}}"), "schemas.enable=true");
        assertStops(message(insert("'type':'int64'", 5)), "doesn't name the unit");
        assertThatThrownBy(() -> decode(message("{'id':1,'v':5,'__deleted':'false'}"), false))
                .hasMessageContaining("doesn't name the unit");
        create("'long'", "'string'");
        assertStops(message(insert("'name':'org.apache.kafka.connect.data.Decimal'", "'1234'")), "base64");
    }

    @Test
    void aDeleteFindsAKeyThatIsATime() {
        create(MICROS, "['null','long']");
        String key = "{'schema':{'fields':[{'field':'id','name':'io.debezium.time.Time'}]},'payload':{'id':34200000}}";
        var delete = new ConsumerRecord<>("t", 0, 0, bytes(key), bytes("{'op':'d'}"));
        assertThat(decode(delete, true).key())
                .isEqualTo(decode(message("{'id':'09:30:00','v':1}"), false).key());
    }

    @ParameterizedTest
    @CsvSource({"STRUCT, Struct{id=34200000}", "TEXT, 34200000", "LONG, abcd", "JSON, [34200000]"})
    void anyOtherFormOfSuchAKeyStopsTheFeed(KeyFormat format, String key) {
        create(MICROS, "['null','long']");
        keys = format;
        assertStops(new ConsumerRecord<>("t", 0, 0, bytes(key), bytes("{'op':'d'}")), "doesn't name the unit");
    }

    private static String insert(String described, Object cell) {
        return "{'schema':{'fields':[{'field':'after','fields':[{'field':'v',%s}]}]},'payload':{'op':'c','after':{'id':1,'v':%s}}}"
                .formatted(described, cell);
    }

    private void create(String key, String column) {
        dataset = Dataset.newBuilder()
                .setSpec(DatasetSpec.newBuilder().setName("test").addKeyColumns("id"))
                .addSchemas("{'type':'record','name':'R','fields':[{'name':'id','type':%s},{'name':'v','type':%s}]}"
                        .formatted(key, column)
                        .replace('\'', '"'))
                .build();
    }

    private void assertSaves(String event, String cell) {
        assertThat(decode(message(event), true).write().record())
                .isEqualTo(decode(message("{'id':1,'v':" + cell + "}"), false)
                        .write()
                        .record());
    }

    private void assertStops(ConsumerRecord<byte[], byte[]> event, String advice) {
        assertThatThrownBy(() -> decode(event, true))
                .isInstanceOf(OptionNeeded.class)
                .hasMessageContaining(advice);
    }

    private Change decode(ConsumerRecord<byte[], byte[]> message, boolean debezium) {
        return new MessageDecoder(
                        new RowWrites(dataset, WriteRules.WHOLE_ROWS),
                        new FlagCheck(dataset, WriteRules.WHOLE_ROWS, false),
                        List.of(),
                        null,
                        keys,
                        debezium ? new ChangeEvents(confirmed) : null,
                        (_, _) -> {})
                .decode(message)
                .getFirst();
    }

    private static ConsumerRecord<byte[], byte[]> message(String value) {
        return new ConsumerRecord<>("t", 0, 0, null, bytes(value));
    }

    private static byte[] bytes(String text) {
        return text.replace('\'', '"').getBytes(UTF_8);
    }
}
