package dev.tarn.input.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.Confirmed;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.FlagCheck;
import dev.tarn.push.write.WriteRules;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScreenTest implements Screen.Schemas {
    private static final Dataset OLD = Dataset.newBuilder()
            .setSpec(DatasetSpec.newBuilder().setName("test").addKeyColumns("id"))
            .addSchemas(fields().endRecord().toString())
            .build();
    private static final Dataset NEW = OLD.toBuilder()
            .addSchemas(fields().optionalString("city").endRecord().toString())
            .build();

    private static final Ingest.Options SKIP_BAD = new Ingest.Options(
            "t",
            Map.of(),
            List.of(),
            null,
            null,
            null,
            new WriteRules(WriteRules.Mode.REPLACE, List.of(), List.of(), 0, null, null, null),
            List.of(),
            null,
            true,
            false,
            false,
            false,
            Confirmed.NONE,
            false);

    private final Screen screen = new Screen(SKIP_BAD, OLD, this, (_, _) -> {}, IncidentsTest.of(Confirmed.NONE));
    private int catchUps;

    @Test
    void skipsNoMessageByASchemaThatMayBeOld() {
        assertThat(screen.decode(message(0, "{'id':'ann','n':1,'city':'Oslo'}")))
                .hasSize(1);
        assertThat(screen.counts(0)).isEqualTo(new Ingest.Counts(1, 0, 0));
    }

    @Test
    void catchesUpOnceForAllMessagesThatHadArrived() {
        for (int offset = 0; offset < 15; offset++) {
            assertThat(screen.decode(message(offset, "{'id':'ann','n':'x','city':null}")))
                    .isEmpty();
        }
        assertThat(catchUps).isEqualTo(2);
    }

    @Test
    void skipsNothingWhileTheDatasetHasNoSchema() {
        Screen early = screenOf();
        assertThatThrownBy(() -> early.decode(message(0, "{'id':'ann','n':1}"))).hasMessageContaining("no schema yet");
        assertThatThrownBy(() -> early.decode(new ConsumerRecord<>("t", 0, 1, "ann".getBytes(UTF_8), null)))
                .hasMessageContaining("no schema yet");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {"'null'|zip", "'null'|ZIP", "'null','string'|zip"})
    void keepsARemovedNestedFieldAndSkipsNoneThatASchemaHad(String otherBranches, String zip) {
        String row = "{'type':'record','name':'R','fields':[{'name':'id','type':'string'},{'name':'home','type':" + "["
                + otherBranches + ",{'type':'record','name':'H','fields':[{'name':'city','type':'string'}%s]}]}%s]}";
        String optional = ",{'name':'%s','type':['null','int'],'default':null}";
        Screen later = screenOf(
                row.formatted(optional.formatted("zip"), optional.formatted("old")),
                row.formatted(optional.formatted("floor"), optional.formatted("added")));

        assertThat(later.decode(message(0, "{'id':'ann','home':{'city':'Oslo','" + zip + "':1}}")))
                .hasSize(1);
        for (String rest : List.of(
                "'home':{'city':'Oslo','old':1}",
                "'added':1,'home':{'city':'Oslo','old':1}",
                "'home':{'city':'Oslo','zip':1,'junk':1}",
                "'home':null,'old':1,'junk':1")) {
            assertThatThrownBy(() -> later.decode(message(1, "{'id':'ann'," + rest + "}")))
                    .hasMessageContaining("--ignore-unknown");
        }
        for (String rest : List.of(
                "'added':1,'home':{'city':'Oslo','zip':1}",
                "'added':1,'home':null,'old':1",
                "'home':{'city':'Oslo','zip':1,'floor':1}")) {
            assertThatThrownBy(() -> later.decode(message(2, "{'id':'ann'," + rest + "}")))
                    .hasMessageContaining("was removed");
        }
    }

    @Test
    void skipsNoneWithARemovedFieldAndALaterSymbolOrType() {
        String row = "{'type':'record','name':'R','fields':[{'name':'id','type':'string'},"
                + "{'name':'plan','type':{'type':'enum','name':'P','symbols':[%s],'default':'FREE'},'default':'FREE'},"
                + "{'name':'home','default':null,'type':['null','string',{'type':'record','name':'H','fields':["
                + "{'name':'floor','type':%s,'default':null}]}]}%s]}";
        Screen later = screenOf(
                row.formatted("'FREE'", "'null'", ",{'name':'fax','type':['null','int'],'default':null}"),
                row.formatted("'FREE','PRO'", "['null','int']", ""));

        assertThatThrownBy(() -> later.decode(message(0, "{'id':'ann','plan':'GOLD'}")))
                .hasMessageContaining("If that name is new");
        for (String rest : List.of("'plan':'PRO'", "'home':{'floor':1}")) {
            assertThatThrownBy(() -> later.decode(message(1, "{'id':'ann','fax':1," + rest + "}")))
                    .hasMessageContaining("tarn dataset schema");
        }
    }

    @ParameterizedTest
    @CsvSource({"'null',true", "'null',false", "'string',true", "'string',false"})
    void skipsNothingWhileAColumnsTypeTakesNoAmountsOrItems(String type, boolean adds) {
        List<String> column = List.of("n");
        WriteRules rules = adds
                ? merging(column, null)
                : WriteRules.of(false, false, false, List.of(), column, 5, null, null, null);
        Screen stuck = screenOf(rules, null, row("{'name':'n','type':'" + type + "'}"));

        assertThatThrownBy(() -> stuck.decode(message(0, "{'id':'ann','n':1}"))).hasMessageContaining("Field 'n'");
    }

    @ParameterizedTest
    @CsvSource({"true,event", "false,event", "true,typo"})
    void skipsNothingWhileNoSchemaHasTheAvroSchemasColumns(boolean merge, String id) {
        Schema avro = fields().requiredString("city").requiredString("event").endRecord();
        WriteRules rules = WriteRules.of(merge, false, false, List.of(), List.of(), 0, null, id, null);
        ConsumerRecord<byte[], byte[]> sound = new ConsumerRecord<>("t", 0, 0, null, new byte[] {2, 'k', 2, 0, 2, 'e'});
        String withEvent = fields().optionalString("city")
                .optionalString("event")
                .endRecord()
                .toString();
        Screen stuck = screenOf(rules, avro, id.equals("event") ? OLD.getSchemas(0) : withEvent);

        assertThatThrownBy(() -> stuck.decode(sound)).hasMessageContaining("The Avro schema");
        assertThatThrownBy(() -> stuck.decode(binary(9))).hasMessageContaining("--confirm=unreadable-avro");
        if (id.equals("event")) {
            Screen mended = screenOf(rules, avro, NEW.getSchemas(1));
            assertThat(mended.decode(sound)).hasSize(1);
            assertThatThrownBy(() -> mended.decode(binary(9))).hasMessageContaining("--confirm=unreadable-avro");
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "'likes':1,'home':{'city':'Oslo'}|likes",
                "'home':{'city':'Oslo','zip':1}|home.zip",
                "'home':{'city':'Oslo'},'past':[{'city':'Bergen','zip':1}]|past.zip"
            })
    void skipsNoMessageForANewField(String fields, String unknown) {
        String schema = row(
                "{'name':'home','type':['null','string',{'type':'record','name':'H','fields':["
                        + "{'name':'city','type':'string'}]}]},{'name':'past','type':{'type':'array','items':'H'},'default':[]}");
        var message = message(0, "{'id':'ann'," + fields + "}");
        for (boolean merge : List.of(false, true)) {
            WriteRules rules = WriteRules.of(merge, !merge, false, List.of(), List.of(), 0, null, null, null);
            assertThatThrownBy(() -> screenOf(rules, null, schema).decode(message))
                    .hasMessageContainingAll("[" + unknown + "]", "--ignore-unknown", "tarn dataset schema")
                    .hasMessageNotContaining("--skip-bad");
            Screen ignoring = screenOf(rules, null, true, schema);
            String known = "{'id':'ann'," + fields.replaceAll("'likes':1,|,'zip':1", "") + "}";
            assertThat(ignoring.decode(message))
                    .usingRecursiveComparison()
                    .isEqualTo(ignoring.decode(message(1, known)));
            assertThat(ignoring.decode(message(2, "{'id':'ann','likes':1,'home':7}")))
                    .isEmpty();
            assertThat(ignoring.counts(0).skipped()).isEqualTo(1);
        }
    }

    @Test
    void skipsNoAvroValueForFieldsAfterThoseOfItsSchema() {
        Schema avro = fields().endRecord();
        var longer = new ConsumerRecord<byte[], byte[]>("t", 0, 0, null, new byte[] {2, 'k', 2, 4});
        assertThatThrownBy(() ->
                        screenOf(SKIP_BAD.rules(), avro, OLD.getSchemas(0)).decode(longer))
                .hasMessageContainingAll("left over", "--avro");
        assertThatThrownBy(() -> screenOf(SKIP_BAD.rules(), avro, true, OLD.getSchemas(0))
                        .decode(longer))
                .as("its start may be misread")
                .hasMessageContaining("left over");
    }

    @Test
    void skipsNoAvroValueOfAnEarlierSchemaAndReadsItOnceThatIsGiven() {
        Schema older = fields().endRecord();
        Schema newer = fields().optionalString("city").endRecord();
        String[] both = NEW.getSchemasList().toArray(String[]::new);
        var early = binary(2, 'k', 2);
        var late = binary(2, 'k', 2, 2, 2, 'x');
        assertThatThrownBy(() -> screenOf(SKIP_BAD.rules(), newer, true, both).decode(early))
                .hasMessageContainingAll("ends before", "another --avro");
        assertThatThrownBy(() -> screenOf(SKIP_BAD.rules(), newer, both).decode(binary(2, 'k', 2, 2, 4, 'x')))
                .as("cut within a field, or of a schema with other fields")
                .hasMessageContaining("--confirm=unreadable-avro");

        Screen mixed = screenOfAll(SKIP_BAD.rules(), List.of(older, newer), false, both);
        assertThat(List.of(mixed.decode(early), mixed.decode(late)))
                .allMatch(changes -> changes.size() == 1)
                .usingRecursiveComparison()
                .isEqualTo(List.of(
                        screenOf(SKIP_BAD.rules(), older, both).decode(early),
                        screenOf(SKIP_BAD.rules(), newer, both).decode(late)));
    }

    @Test
    void stopsAtAnAvroValueThatTwoSchemasReadDifferently() {
        Schema other = SchemaBuilder.record("R")
                .fields()
                .requiredString("id")
                .requiredInt("m")
                .endRecord();
        Screen screen = screenOfAll(SKIP_BAD.rules(), List.of(fields().endRecord(), other), true, OLD.getSchemas(0));
        assertThatThrownBy(() -> screen.decode(binary(2, 'k', 2))).hasMessageContaining("fits two");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "{'type':'enum','name':'P','symbols':['FREE','PAID']}",
                "['null','int']",
                "['null',{'type':'map','values':'int'}]"
            })
    void skipsAnAvroValueWithANewSymbolOrBranchOnlyWithBothOptions(String type) {
        String schema = row("{'name':'plan','type':" + type + "}");
        Schema avro = new Schema.Parser().parse(schema.replace('\'', '"'));
        var third = binary(2, 'k', 4);
        assertThatThrownBy(() -> screenOf(SKIP_BAD.rules(), avro, schema).decode(third))
                .hasMessageContainingAll("enum symbol", "--avro", "both --ignore-unknown and --skip-bad");
        assertThat(screenOf(SKIP_BAD.rules(), avro, true, schema).decode(third)).isEmpty();
    }

    private static ConsumerRecord<byte[], byte[]> binary(int... bytes) {
        return new ConsumerRecord<>("t", 0, 0, null, Bytes.toArray(Ints.asList(bytes)));
    }

    @Test
    void stopsAtATombstoneAmongOrderedRowsThatAreMerged() {
        Dataset ordered = OLD.toBuilder()
                .setSpec(OLD.getSpec().toBuilder().setOrderBy("n"))
                .build();
        WriteRules merge = WriteRules.of(true, false, false, List.of(), List.of(), 0, null, null, null);
        var merging = new Ingest.Options(
                "t",
                Map.of(),
                List.of(),
                null,
                null,
                null,
                merge,
                List.of(),
                null,
                true,
                true,
                false,
                false,
                Confirmed.NONE,
                false);
        var tombstone = new ConsumerRecord<byte[], byte[]>("t", 0, 0, "ann".getBytes(UTF_8), null);
        assertThatThrownBy(() -> new Screen(merging, ordered, this, (_, _) -> {}, IncidentsTest.of(Confirmed.NONE))
                        .decode(tombstone))
                .hasMessageContaining("--tombstones=timestamp");
    }

    @Test
    void skipsAnIdWithHalfASurrogatePair() {
        Screen ids = screenOf(merging(List.of("n"), "event"), null, OLD.getSchemas(0));
        assertThat(ids.decode(message(0, "{'id':'ann','n':1,'event':'x\\ud83d'}")))
                .isEmpty();
    }

    @Test
    void goesOnAddingToARemovedColumn() {
        String amount = "{'name':'%s','type':['null','long'],'default':null}";
        Screen later = screenOf(
                merging(List.of("views", "CLICKS"), null),
                null,
                row(amount.formatted("views") + "," + amount.formatted("clicks")),
                row(amount.formatted("views")));

        assertThat(later.decode(message(0, "{'id':'ann','views':1,'Clicks':1}")))
                .extracting(Change::kind)
                .containsExactly(Change.Kind.ADD);
    }

    private static WriteRules merging(List<String> add, @Nullable String id) {
        return WriteRules.of(false, false, false, add, List.of(), 0, null, id, null);
    }

    private static String row(String fields) {
        return "{'type':'record','name':'R','fields':[{'name':'id','type':'string'}," + fields + "]}";
    }

    private static Screen screenOf(String... schemas) {
        return screenOf(SKIP_BAD.rules(), null, schemas);
    }

    private static Screen screenOf(WriteRules rules, @Nullable Schema avro, String... schemas) {
        return screenOf(rules, avro, false, schemas);
    }

    private static Screen screenOf(WriteRules rules, @Nullable Schema avro, boolean ignoreUnknown, String... schemas) {
        return screenOfAll(rules, avro == null ? List.of() : List.of(avro), ignoreUnknown, schemas);
    }

    private static Screen screenOfAll(WriteRules rules, List<Schema> avro, boolean ignoreUnknown, String... schemas) {
        Dataset.Builder builder = OLD.toBuilder().clearSchemas();
        List.of(schemas).forEach(schema -> builder.addSchemas(schema.replace('\'', '"')));
        Dataset dataset = builder.build();
        return new Screen(
                new Ingest.Options(
                        "t",
                        Map.of(),
                        avro,
                        null,
                        null,
                        null,
                        rules,
                        List.of(),
                        null,
                        true,
                        ignoreUnknown,
                        false,
                        false,
                        Confirmed.NONE,
                        false),
                dataset,
                new Screen.Schemas() {
                    @Override
                    public Dataset dataset() {
                        return dataset;
                    }

                    @Override
                    public FlagCheck flag() {
                        return new FlagCheck(dataset(), WriteRules.WHOLE_ROWS, false);
                    }

                    @Override
                    public void adopt(Schema producers) {
                        throw new AssertionError("Only a registry brings schemas");
                    }

                    @Override
                    public long catchUp(int partition) {
                        return 10;
                    }
                },
                (_, _) -> {},
                IncidentsTest.of(Confirmed.NONE));
    }

    @Override
    public Dataset dataset() {
        return catchUps == 0 ? OLD : NEW;
    }

    @Override
    public FlagCheck flag() {
        return new FlagCheck(dataset(), WriteRules.WHOLE_ROWS, false);
    }

    @Override
    public void adopt(Schema producers) {
        throw new AssertionError("Only a registry brings schemas");
    }

    @Override
    public long catchUp(int partition) {
        return 10L * ++catchUps;
    }

    private static SchemaBuilder.FieldAssembler<Schema> fields() {
        return SchemaBuilder.record("R").fields().requiredString("id").requiredInt("n");
    }

    private static ConsumerRecord<byte[], byte[]> message(long offset, String value) {
        return new ConsumerRecord<>(
                "t", 0, offset, null, value.replace('\'', '"').getBytes(UTF_8));
    }
}
