package dev.tarn.input.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.input.kafka.Ingest.KeyFormat;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.push.SchemaPlan;
import dev.tarn.push.write.FlagCheck;
import dev.tarn.push.write.WriteRules;
import dev.tarn.push.write.WriteRules.Mode;
import dev.tarn.records.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sound messages that a feed could drop, empty or misplace. It has both --skip-bad and --ignore-unknown. */
class MisreadMessagesTest implements Screen.Schemas {
    private static final String ID = "{'name':'id','type':'string'},";
    private static final String N = "{'name':'n','type':['null','long'],'default':null}";
    private static final String AT = ",{'name':'at','type':{'type':'long','logicalType':'timestamp-millis'}}";

    private final List<ConsumerRecord<byte[], byte[]>> topic = new ArrayList<>();
    private Dataset dataset = dataset("", ID + N);

    private Mode mode = Mode.REPLACE;
    private List<Schema> avro = List.of();
    private KeyFormat keys;
    private Ingest.Tombstones tombstones;

    @Test
    void anOrderedDatasetTakesATombstoneOnlyAsTheUserSays() {
        dataset = dataset("at", ID + N + AT);
        send("a", null);

        assertThatThrownBy(this::feed)
                .hasMessageContainingAll("--tombstones=timestamp", "--delete-if", "--tombstones=skip");
        tombstones = Ingest.Tombstones.TIMESTAMP;
        assertThat(feed()).containsExactly("a");
        tombstones = Ingest.Tombstones.SKIP;
        assertThat(feed()).isEmpty();
    }

    @Test
    void plainAvroWithAnInsertedFieldIsNotTakenForDamage() {
        avro = List.of(record(ID + N));
        send(null, "\2a\1\2\4");
        assertThatThrownBy(this::feed).hasMessageContainingAll("another --avro", "--confirm=unreadable-avro");
        assertThat(feed(Confirmed.of(Check.UNREADABLE_AVRO))).isEmpty();
        avro = List.of(record(ID + N), record(ID + "{'name':'age','type':'int'}," + N));
        assertThat(feed()).containsExactly("a");
    }

    @Test
    void debeziumsMarkOfADeleteIsNotLeftOutUnasked() {
        send("a", "{'n':1,'__deleted':'true'}");

        assertThatThrownBy(this::feed).hasMessageContainingAll("--delete-if __deleted", "--confirm=delete-flag");
        assertThat(feed("delete-flag")).containsExactly("a");
    }

    @Test
    void aFieldThatItsProducerHasRenamedIsNotUnknown() {
        GenericRecord renamed = new GenericRecordBuilder(
                        record(ID + "{'name':'count','aliases':['n'],'type':'long'},{'name':'extra','type':'long'}"))
                .set("id", "a")
                .set("count", 7L)
                .set("extra", 1L)
                .build();

        KnownFields known = KnownFields.of(new Row.Avro(renamed), record(ID + N), _ -> false);

        assertThat(known.unknown()).containsExactly("extra");
        assertThat(((Row.Avro) known.row()).fields().get("n")).isEqualTo(7L);
    }

    @Test
    void aConfirmationCoversNoLaterRunOfBadMessages() {
        Confirmed kept = Confirmed.NONE;
        for (int incident = 0; incident < 2; incident++) {
            for (int i = 0; i < 50; i++) {
                send("a", i < 25 ? "junk" : "{'n':1}");
            }
            kept = kept.and(adviceAt(50L * incident, kept));
            assertThat(feed(kept)).hasSize(25 * (incident + 1));
        }
    }

    @Test
    void aLongRunOfBadMessagesStopsTheFeedAtItsFirst() {
        for (int i = 0; i < 19; i++) {
            send("a", "junk");
        }
        send("b", "{'n':1}");
        assertThat(feed()).containsExactly("b");
        for (int i = 0; i < 20; i++) {
            send("a", "{'n':[1]}");
            send("c", null);
        }
        assertThat(feed(adviceAt(20, Confirmed.NONE))).hasSize(21);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'before':null,'after':{'id':'a','n':2},'op':'u'}",
                "{'before':null,'after':null,'op':'d'}",
                "{'schema':{},'payload':{'id':'a','n':2}}",
                "{'id':'event-1','data':{'n':2}}"
            })
    void anEnvelopeIsNoRow(String value) {
        send("a", value);
        for (Mode each : List.of(Mode.WHOLE, Mode.REPLACE, Mode.MERGE)) {
            mode = each;
            assertThatThrownBy(this::feed).hasMessageContaining("envelope");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'type':'update','row':{'id':'a','n':2}}",
                "{'specversion':'1.0','id':'e','type':'update','data':{'n':2}}"
            })
    void norIsOneWithAFieldThatHasAColumnsName(String value) {
        dataset = dataset("", ID + N + ",{'name':'type','type':'string'}");
        anEnvelopeIsNoRow(value);
    }

    @Test
    void aValueWithOnlyUnknownFieldsEmptiesNoRowUnasked() {
        send("a", "{'count':2}");
        assertThatThrownBy(this::feed).hasMessageContainingAll("[count]", "--confirm=empty-rows");
        assertThat(feed("empty-rows")).containsExactly("a");
        mode = Mode.MERGE;
        assertThat(feed()).isEmpty();
    }

    @Test
    void aGivenSchemaIsRegisteredOnlyWithAMessageThatIsWritten() {
        avro = List.of(record(N + ",{'name':'m','type':'int'}"));
        send("'a'", "\0\2");
        assertThatThrownBy(this::feed).hasMessageContaining("--keys");
        assertThat(dataset.getSchemasList()).hasSize(1);
        keys = KeyFormat.JSON;
        assertThat(feed()).containsExactly("a");
        assertThat(dataset.getSchemasList()).hasSize(2);
    }

    @Test
    void aKeyThatIsAStructNamesItsRowOnceThatIsSaidOrShown() {
        send("Struct{id=a,b}", null);
        assertThatThrownBy(this::feed).hasMessageContaining("--keys struct");
        keys = KeyFormat.STRUCT;
        assertThat(feed()).containsExactly("a,b");
        keys = null;
        send("Struct{id=c}", "{'id':'c','n':1}");
        assertThat(feed()).containsExactly("a,b", "c");
        send("Struct{id=a,tenant=b}", null);
        assertThatThrownBy(this::feed).hasMessageContaining("not just [id]");
    }

    @Test
    void aKeyInPlainAvroIsNotTakenForText() {
        avro = List.of(record(N));
        String key = "k".repeat(36);
        send("H" + key, null);
        assertThatThrownBy(this::feed).hasMessageContaining("--keys avro");
        keys = KeyFormat.AVRO;
        assertThat(feed()).containsExactly(key);

        keys = null;
        List.of("ann", "bob", "cy").forEach(text -> send(text, null));
        assertThat(feed()).as("among keys of text").containsExactly("H" + key, "ann", "bob", "cy");
        topic.getFirst().headers().add("__key_schema_id", new byte[17]);
        assertThatThrownBy(this::feed).hasMessageContaining("--schema-registry");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
    'long','logicalType':'timestamp-%s'                      | millis | micros
    'bytes','logicalType':'decimal','precision':9,'scale':%s | 2      | 4
    """)
    void twoSchemasThatDifferOnlyInAUnitOrScaleReadAValueDifferently(String type, String old, String now) {
        avro = Stream.of(old, now)
                .map(unit -> record(ID + "{'name':'x','type':['null',{'type':" + type.formatted(unit) + "}]}"))
                .toList();
        dataset = dataset.toBuilder().setSchemas(0, avro.getLast().toString()).build();
        send(null, "\2a\0");
        assertThat(feed()).containsExactly("a");

        send(null, type.contains("long") ? "\2b\2\2" : "\2b\2\2\7");
        assertThatThrownBy(this::feed).hasMessageContaining("fits two");
    }

    @Test
    void theKeyOfAColumnOfBytesIsRawOrBase64OnceThatIsSaidOrShown() {
        dataset = dataset("", "{'name':'id','type':'bytes'}," + N);
        send("dXNl", null);
        assertThatThrownBy(this::feed).hasMessageContaining("--keys bytes");
        keys = KeyFormat.TEXT;
        List<String> decoded = feed();
        keys = KeyFormat.BYTES;
        List<String> raw = feed();
        assertThat(raw).isNotEqualTo(decoded);

        keys = null;
        send("dXNl", "{'id':'ZFhObA==','n':1}");
        assertThat(feed()).hasSize(2).hasSameElementsAs(raw);
        topic.removeLast();
        send("dXNl", "{'id':'dXNl','n':1}");
        assertThat(feed()).hasSize(2).hasSameElementsAs(decoded);
    }

    private void send(String key, String value) {
        topic.add(new ConsumerRecord<>("t", 0, topic.size(), bytes(key), bytes(value)));
    }

    private static byte[] bytes(String text) {
        return text == null ? null : text.replace('\'', '"').getBytes(UTF_8);
    }

    private List<String> feed() {
        return feed(Confirmed.NONE);
    }

    private List<String> feed(String confirmed) {
        return feed(Confirmed.parse(confirmed));
    }

    private Confirmed adviceAt(long offset, Confirmed given) {
        return IncidentsTest.advisedBy(assertThatThrownBy(() -> feed(given))
                .hasMessageContainingAll("offset " + offset + ":", "--confirm=bad-run@")
                .actual()
                .getMessage());
    }

    /** The keys that a new run writes. */
    private List<String> feed(Confirmed confirmed) {
        WriteRules rules = new WriteRules(mode, List.of(), List.of(), 0, null, null, null);
        Ingest.Options options = new Ingest.Options(
                "t",
                Map.of(),
                avro,
                null,
                keys,
                tombstones,
                rules,
                List.of(),
                null,
                true,
                true,
                false,
                false,
                confirmed,
                false);

        Screen screen = new Screen(
                options,
                dataset,
                this,
                (_, action) -> topic.forEach(action),
                new Incidents(options.confirmed(), List::of, () -> List.of((long) topic.size())));
        return topic.stream()
                .flatMap(message -> screen.decode(message).stream())
                .map(change -> new String(change.key(), UTF_8))
                .toList();
    }

    private static Schema record(String fields) {
        return new Schema.Parser().parse(("{'type':'record','name':'R','fields':[" + fields + "]}").replace('\'', '"'));
    }

    private static Dataset dataset(String orderBy, String fields) {
        return Dataset.newBuilder()
                .setSpec(DatasetSpec.newBuilder()
                        .setName("test")
                        .addKeyColumns("id")
                        .setOrderBy(orderBy))
                .addSchemas(record(fields).toString())
                .build();
    }

    @Override
    public Dataset dataset() {
        return dataset;
    }

    @Override
    public long catchUp(int partition) {
        return topic.size();
    }

    @Override
    public List<Schema> unregistered() {
        return avro;
    }

    @Override
    public void adopt(Schema producers) {
        dataset = new SchemaPlan(dataset, Map.of(MessageKeys.withKeyColumns(producers, dataset), "It")).dataset();
    }

    @Override
    public FlagCheck flag() {
        return new FlagCheck(dataset, WriteRules.WHOLE_ROWS, false);
    }
}
