package dev.tarn.input.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.sun.net.httpserver.HttpServer;
import dev.tarn.input.kafka.Ingest.KeyFormat;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.Confirmed;
import dev.tarn.push.SchemaPlan;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.FlagCheck;
import dev.tarn.push.write.WriteRules;
import dev.tarn.records.DatasetCodec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.avro.Schema;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegistryTest implements Screen.Schemas {
    private static final String ROW = "{'type':'record','name':'R','fields':[{'name':'id','type':'long'}%s]}";
    private static final String N = ",{'name':'n','type':'int'}";
    private static final String VISITS = ",{'name':'visits','type':['null',{'type':'array','items':"
            + "{'type':'record','name':'V','fields':[{'name':'page','type':'int'}%s]}}]}";
    private static final Map<String, String> ENTRIES = Map.of(
            "/schemas/ids/1",
            entry(ROW.formatted(N), ""),
            "/schemas/ids/2",
            entry(
                    ROW.formatted(N + ",{'name':'tier','type':'Tier'}"),
                    ",'references':[{'name':'Tier','subject':'a/b','version':4}]"),
            "/subjects/a%2Fb/versions/4",
            entry("{'type':'enum','name':'Tier','symbols':['LOW','HIGH']}", ""),
            "/schemas/ids/3",
            entry(ROW.formatted(",{'name':'n','type':'boolean'}"), ""),
            "/schemas/ids/4",
            entry("syntax = proto3;", ",'schemaType':'PROTOBUF'"),
            "/schemas/ids/5",
            entry("'long'", ""),
            "/schemas/ids/7",
            entry(ROW.formatted(VISITS.formatted("")), ""),
            "/schemas/ids/8",
            entry(ROW.formatted(VISITS.formatted(N)), ""),
            "/schemas/ids/10",
            entry(ROW.formatted(",{'name':'n','type':['null','long']}"), ""),
            "/schemas/ids/6",
            entry(ROW.formatted(""), ""));

    private final AtomicInteger failuresLeft = new AtomicInteger();
    private final Map<String, String> byQuery = new ConcurrentHashMap<>();
    private final List<ConsumerRecord<byte[], byte[]>> neighbours = new ArrayList<>();
    private HttpServer server;
    private boolean debezium;
    private Confirmed confirmed = Confirmed.NONE;
    private Map<String, String> settings = Map.of("basic.auth.user.info", "a:b");
    private Dataset dataset = Dataset.newBuilder()
            .setSpec(DatasetSpec.newBuilder().setName("test").addKeyColumns("id"))
            .build();

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            String entry = byQuery.getOrDefault(
                    exchange.getRequestURI().toString(),
                    ENTRIES.get(exchange.getRequestURI().getRawPath()));
            boolean known = "Basic YTpi".equals(exchange.getRequestHeaders().getFirst("Authorization"));
            exchange.sendResponseHeaders(
                    failuresLeft.getAndDecrement() > 0 ? 503 : !known ? 401 : entry == null ? 404 : 200, 0);
            exchange.getResponseBody().write(String.valueOf(entry).getBytes(UTF_8));
            exchange.close();
        });
        server.start();
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @Test
    void theDatasetFollowsTheProducersSchemasThroughAnOutage() {
        Screen screen = screen(null, false);
        assertThat(keyOf(screen, null, framed(1, 14, 2))).isEqualTo("7");
        failuresLeft.set(1);

        assertThat(keyOf(screen, null, framed(2, 16, 2, 2))).isEqualTo("8");

        assertThat(dataset.getSchemasList()).hasSize(2).last().asString().contains("tier", "HIGH");
        assertThat(screen.decode(message(null, framed(1, 18, 2)))).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "domainRules, TRANSFORM, WRITEREAD, false, true",
        "encodingRules, TRANSFORM, WRITEREAD, false, true",
        "domainRules, TRANSFORM, READ, false, true",
        "domainRules, TRANSFORM, WRITEREAD, true, false",
        "domainRules, TRANSFORM, WRITE, false, false",
        "domainRules, CONDITION, WRITEREAD, false, false"
    })
    void aSchemaWhoseReadersMustTransformItsValuesStopsTheFeed(
            String list, String kind, String mode, boolean disabled, boolean stops) {
        byQuery.put(
                "/schemas/ids/1?subject=t-value",
                entry(
                        ROW.formatted(N),
                        ",'ruleSet':{'%s':[{'name':'hide','kind':'%s','mode':'%s','disabled':%s}]}"
                                .formatted(list, kind, mode, disabled)));
        if (stops) {
            assertThatThrownBy(() -> keyOf(screen(null, true), null, framed(1, 14, 2)))
                    .hasMessageContainingAll("'hide'", "--confirm=registry-rules");
            confirmed = Confirmed.parse("registry-rules");
        }
        assertThat(keyOf(screen(null, true), null, framed(1, 14, 2))).isEqualTo("7");
    }

    @Test
    void newFieldsAreLeftOutIfAsked() {
        Screen screen = screen(null, true);
        assertThat(keyOf(screen, null, framed(1, 14, 2))).isEqualTo("7");
        assertThat(keyOf(screen, null, framed(2, 16, 2, 2))).isEqualTo("8");
        assertThat(dataset.getSchemasList()).hasSize(1);
    }

    @Test
    void soAreThoseWithinAList() {
        Screen screen = screen(null, true);
        var plain = screen.decode(message(null, framed(7, 14, 2, 2, 6, 0))).getFirst();

        var wider = screen.decode(message(null, framed(8, 14, 2, 2, 6, 18, 0))).getFirst();

        assertThat(wider).usingRecursiveComparison().isEqualTo(plain);
    }

    @Test
    void aSoundMessageOfAWiderSchemaOrOfJsonIsNotSkipped() {
        Screen screen = screen(null, false);
        assertThat(keyOf(screen, null, framed(1, 14, 2))).isEqualTo("7");
        assertThat(keyOf(screen, null, framed(10, 14, 2, 2))).isEqualTo("7");

        for (byte[] wide : List.of(framed(10, 14, 0), framed(10, 14, 2, 0x80, 0x80, 0x80, 0x80, 0x80, 1))) {
            assertThatThrownBy(() -> screen.decode(message(null, wide)))
                    .hasMessageContainingAll("'n' expects int", "own Avro schema");
            assertThat(screen(null, true).decode(message(null, wide))).isEmpty();
        }
        assertThatThrownBy(() -> screen.decode(message(null, "{}".getBytes(UTF_8))))
                .hasMessageContaining("JSON");
    }

    @Test
    void onlyADamagedMessageIsSkippedAndItLeavesNoSchema() {
        Screen screen = screen(null, false);
        failuresLeft.set(100);
        assertThatThrownBy(() -> keyOf(screen, null, framed(1, 14, 2))).hasMessageContaining("doesn't answer");
        failuresLeft.set(0);
        assertThat(keyOf(screen, null, framed(1, 14, 2))).isEqualTo("7");

        assertThatThrownBy(() -> screen.decode(message(null, framed(2, 14))))
                .as("under a schema that has read no message")
                .hasMessageContaining("producers' registry");
        neighbours.add(message(null, framed(2, 16, 2, 2)));
        assertThat(screen.decode(message(null, framed(2, 14)))).isEmpty();
        assertThat(screen.decode(message(null, "junk".getBytes(UTF_8)))).isEmpty();
        assertThat(dataset.getSchemasList()).hasSize(1);
        assertThatThrownBy(() -> keyOf(screen, null, framed(3, 14, 1))).hasMessageContainingAll("offset 0", "'n'");
        assertThatThrownBy(() -> keyOf(screen, null, framed(4, 14))).hasMessageContaining("PROTOBUF");
        assertThatThrownBy(() -> keyOf(screen, null, framed(9, 14))).hasMessageContaining("status 404");
        ConsumerRecord<byte[], byte[]> byHeader = message(null, new byte[] {14, 2});
        byHeader.headers().add("__value_schema_id", new byte[17]);
        assertThatThrownBy(() -> screen.decode(byHeader)).hasMessageContaining("status 404");
        settings = Map.of();
        assertThatThrownBy(() -> keyOf(screen(null, false), null, framed(1, 14, 2)))
                .hasMessageContaining("basic.auth.user.info");
    }

    @Test
    void aTombstonesBinaryKeyIsLearnedOrNamedAndNeverSkipped() {
        assertThat(keyOf(screen(null, false), null, framed(1, 14, 2))).isEqualTo("7");
        for (byte[] key : List.of(Longs.toByteArray(-7), Ints.toByteArray(-7), framed(5, 13), framed(6, 13))) {
            Screen learning = screen(null, false);
            assertThatThrownBy(() -> keyOf(learning, key, null)).hasMessageContaining("--keys long");
            assertThat(keyOf(learning, key, framed(1, 13, 2))).isEqualTo("-7");
            assertThat(keyOf(learning, key, null)).isEqualTo("-7");
            assertThat(keyOf(screen(key[0] == 0 ? KeyFormat.AVRO : KeyFormat.LONG, false), key, null))
                    .isEqualTo("-7");
        }
    }

    @Test
    void readsKeysAndValuesWhoseSchemasAreNamedInHeaders() {
        byQuery.put("/schemas/guids/" + new UUID(1, 2), entry("'long'", ""));
        byQuery.put("/schemas/guids/" + new UUID(1, 3), entry(ROW.formatted(N), ""));
        // The key 24 is the byte of the digit 0.
        for (var message : List.of(message(new byte[] {48}, new byte[] {48, 2}), message(new byte[] {48}, null))) {
            message.headers().add("__key_schema_id", guid(2)).add("__value_schema_id", guid(3));
            for (KeyFormat keys : new KeyFormat[] {null, KeyFormat.TEXT, KeyFormat.AVRO}) {
                assertThat(screen(keys, false).decode(message).getFirst().key())
                        .asString()
                        .isEqualTo("24");
            }
        }
    }

    private static byte[] guid(long low) {
        return Bytes.concat(new byte[] {1}, Longs.toByteArray(1), Longs.toByteArray(low));
    }

    @Test
    void aKeyOfTheSchemaBytesHasNoLength() {
        byQuery.put("/schemas/ids/5?subject=t-key", entry("'bytes'", ""));
        dataset = dataset.toBuilder()
                .addSchemas(ROW.formatted(N).replace("long", "bytes").replace('\'', '"'))
                .build();
        assertThat(screen(KeyFormat.AVRO, false)
                        .decode(message(framed(5, 2, 7), null))
                        .getFirst()
                        .key())
                .isEqualTo(DatasetCodec.of(dataset).keys().fromJava(new byte[] {2, 7}));
    }

    @Test
    void takesTheSchemaOfTheTopicsContextAndItsDeletedReferences() {
        byQuery.put(
                "/schemas/ids/1?subject=t-value",
                entry(
                        ROW.formatted(N + ",{'name':'tier','type':'Tier'}"),
                        ",'subject':':.east:t-value','references':[{'name':'Tier','subject':'tier','version':1}]"));
        byQuery.put("/subjects/:.east:tier/versions/1?deleted=true", ENTRIES.get("/subjects/a%2Fb/versions/4"));
        assertThat(keyOf(screen(null, false), null, framed(1, 14, 2, 2))).isEqualTo("7");
    }

    @Test
    void anEnvelopeOrAMessageThatIsNotWrittenLeavesNoSchema() {
        String record = "{'type':'record','name':'E','fields':[%s]}";
        byQuery.put(
                "/schemas/ids/20?subject=t-value",
                entry(
                        record.formatted(
                                "{'name':'after','type':" + ROW.formatted(N) + "},{'name':'op','type':'string'}"),
                        ""));
        byQuery.put("/schemas/ids/21?subject=t-value", entry(record.formatted("{'name':'m','type':'int'}" + N), ""));
        assertThat(keyOf(screen(null, false), null, framed(1, 14, 2))).isEqualTo("7");

        Screen screen = screen(null, false);
        assertThatThrownBy(() -> keyOf(screen, Longs.toByteArray(7), framed(21, 2, 2)))
                .hasMessageContaining("--keys");
        assertThat(screen.decode(message(null, framed(21, 2, 2)))).isEmpty();
        assertThat(dataset.getSchemasList()).hasSize(1);
        assertThatThrownBy(() -> keyOf(screen, new byte[] {'7'}, framed(20, 14, 2, 2, 'u')))
                .hasMessageContaining("envelope");
        assertThat(dataset.getSchemasList()).hasSize(1);
        assertThat(keyOf(screen, new byte[] {'7'}, framed(21, 2, 2))).isEqualTo("7");
        assertThat(dataset.getSchemasList()).hasSize(2);
    }

    @Test
    void aChangeEventGivesTheDatasetTheSchemaOfItsRow() {
        String envelope =
                "{'type':'record','name':'E','fields':[{'name':'after','type':['null',%s]},{'name':'op','type':'string'}]}"
                        .formatted(ROW.formatted(N));
        byQuery.put("/schemas/ids/20?subject=t-value", entry(envelope, ""));
        debezium = true;
        Screen screen = screen(null, false);
        byte[] key = {'7'};

        assertThat(screen.decode(message(key, framed(20, 2, 14, 2, 2, 'c')))
                        .getFirst()
                        .write()
                        .record()
                        .hasPut())
                .isTrue();
        assertThat(dataset.getSchemasList()).singleElement().asString().doesNotContain("after");
        assertThat(screen.decode(message(key, framed(20, 0, 2, 'd')))
                        .getFirst()
                        .write()
                        .record())
                .isEqualTo(Change.delete(key).write().record());
    }

    private Screen screen(KeyFormat keys, boolean ignoreUnknown) {
        SchemaRegistry registry =
                new SchemaRegistry("http://127.0.0.1:" + server.getAddress().getPort(), settings, confirmed);
        Ingest.Options options = new Ingest.Options(
                "t",
                settings,
                List.of(),
                registry,
                keys,
                null,
                new WriteRules(WriteRules.Mode.REPLACE, List.of(), List.of(), 0, null, null, null),
                List.of(),
                null,
                true,
                ignoreUnknown,
                false,
                false,
                Confirmed.NONE,
                debezium);
        return new Screen(
                options, dataset, this, (_, action) -> neighbours.forEach(action), IncidentsTest.of(Confirmed.NONE));
    }

    @Override
    public Dataset dataset() {
        return dataset;
    }

    @Override
    public long catchUp(int partition) {
        return 10;
    }

    @Override
    public FlagCheck flag() {
        return new FlagCheck(dataset(), WriteRules.WHOLE_ROWS, false);
    }

    @Override
    public void adopt(Schema producers) {
        dataset =
                new SchemaPlan(dataset, Map.of(MessageKeys.withKeyColumns(producers, dataset), "The schema")).dataset();
    }

    private static String keyOf(Screen screen, byte[] key, byte[] value) {
        return new String(screen.decode(message(key, value)).getFirst().key(), UTF_8);
    }

    private static ConsumerRecord<byte[], byte[]> message(byte[] key, byte[] value) {
        return new ConsumerRecord<>("t", 0, 0, key, value);
    }

    private static byte[] framed(int id, int... avro) {
        return Bytes.concat(new byte[1], Ints.toByteArray(id), Bytes.toArray(Ints.asList(avro)));
    }

    private static String entry(String schema, String more) {
        return "{\"schema\":" + new TextNode(schema.replace('\'', '"')) + more.replace('\'', '"') + "}";
    }
}
