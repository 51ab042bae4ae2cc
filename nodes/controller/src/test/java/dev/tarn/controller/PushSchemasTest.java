package dev.tarn.controller;

import static dev.tarn.controller.FakeCluster.command;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.log.Topic;
import dev.tarn.proto.AbortPush;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Command;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Definition;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.SealPush;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.AbandonedSchemas;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.rules.PushSchemas;
import dev.tarn.protocol.rules.Ruling;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Schemas;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When reads show the columns that a push brings. */
class PushSchemasTest {
    private static final String NO_SCHEMA = "no-schema";

    private final FakeCluster cluster = new FakeCluster();

    private static Schema with(String column) {
        return SchemaBuilder.record("Row")
                .fields()
                .requiredLong("id")
                .optionalLong(column)
                .endRecord();
    }

    @BeforeEach
    void createDataset(TestInfo test) {
        cluster.run(command()
                .setCreateDataset(CreateDataset.newBuilder()
                        .setSpec(DatasetSpec.newBuilder().setPartitions(1).addKeyColumns("id"))));
        if (!test.getTags().contains(NO_SCHEMA)) {
            add("n", 0);
        }
    }

    private Schemas schemas() {
        return DatasetCodec.of(cluster.dataset()).schemas();
    }

    private List<String> shown() {
        return columns(cluster.dataset());
    }

    private List<String> previewed(long push) {
        return columns(PushSchemas.preview(cluster.dataset(), push));
    }

    private static List<String> columns(Dataset dataset) {
        return DatasetCodec.of(dataset).schemas().newestValue().getFields().stream()
                .map(Schema.Field::name)
                .toList();
    }

    private Command.Builder addition(String column, long push) {
        return command()
                .setAddSchema(schemas().evolve(with(column)))
                .setSchemaOfPush(push)
                .setExtendsShown(schemas().currentId());
    }

    private void add(String column, long push) {
        cluster.run(addition(column, push));
    }

    private void release(long push) {
        cluster.run(command().setReleasePush(push));
        cluster.loop.runFor(5_000);
    }

    private void begin(long push, String column) {
        cluster.run(command().setBeginPush(BeginPush.newBuilder().setPushId(push)));
        add(column, push);
    }

    private void load(long push, boolean hold) {
        cluster.run(seal(push, hold).setSeen(Lineage.position(cluster.state())));
        cluster.loop.runFor(5_000);
    }

    private static Command.Builder seal(long push, boolean hold) {
        SealPush.Builder seal = SealPush.newBuilder().setPushId(push).setHold(hold);
        seal.getManifestBuilder().addPartitions(PartitionManifest.newBuilder().setKeys(1));
        return command().setSealPush(seal);
    }

    @Test
    void aPushThatFailsShowsNothingAndItsRetryTakesTheSameSchema() {
        begin(1, "typo");
        assertThat(shown()).containsExactly("n");
        cluster.run(command().setAbortPush(AbortPush.newBuilder().setPushId(1)));
        begin(2, "new");
        cluster.run(command().setAbortPush(AbortPush.newBuilder().setPushId(2)));
        assertThat(shown()).containsExactly("n");

        begin(3, "new");
        load(3, false);
        assertThat(shown()).containsExactly("n", "new");
        assertThat(cluster.dataset().getSchemasCount()).isEqualTo(3);
    }

    @Test
    void aHeldPushShowsItsColumnsOnlyToThoseWhoReadIt() {
        begin(1, "new");
        load(1, true);
        assertThat(shown()).containsExactly("n");
        assertThat(previewed(1)).containsExactly("n", "new");
        release(1);
        assertThat(shown()).containsExactly("n", "new");
    }

    @Test
    void aHeldPushThatIsAbortedTakesItsColumnsAway() {
        begin(1, "new");
        load(1, true);
        cluster.run(command().setAbortPush(AbortPush.newBuilder().setPushId(1)));
        assertThat(shown()).containsExactly("n");
    }

    @Test
    void aPushKeepsTheColumnsThatWritersBringMeanwhile() {
        begin(1, "new");
        add("new", 0);
        assertThat(shown()).containsExactly("n", "new");
        load(1, false);
        assertThat(States.currentVersion(cluster.dataset()).getPushId()).isOne();

        begin(2, "pushed");
        add("written", 0);
        assertThat(shown()).containsExactly("n", "new", "written");
        load(2, false);
        assertThat(shown()).containsExactly("n", "new", "written", "pushed");
    }

    @Test
    void heldPushesKeepEachOthersColumns() {
        begin(1, "a");
        load(1, true);
        begin(2, "b");
        load(2, true);
        assertThat(previewed(2)).containsExactly("n", "b");
        release(1);
        assertThat(shown()).containsExactly("n", "a");
        assertThat(previewed(2)).containsExactly("n", "a", "b");
        release(2);
        assertThat(shown()).containsExactly("n", "a", "b");
    }

    @Test
    void aSchemaThatWasDerivedBeforeAPushWasServedHidesNoneOfItsColumns() {
        begin(1, "a");
        cluster.run(command().setBeginPush(BeginPush.newBuilder().setPushId(2)));
        Command.Builder writers = addition("written", 0);
        Command.Builder pushers = addition("b", 2);
        load(1, false);

        assertThatThrownBy(() -> cluster.run(writers)).hasMessageContaining("try again");
        cluster.run(pushers);
        load(2, false);
        assertThat(shown()).containsExactly("n", "a", "b");
    }

    @Test
    void aPushKeepsItsNewColumnsAndBringsBackNoneThatWasRemovedMeanwhile() {
        String row = """
                {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "long"}, %s
                  {"name": "jobs", "default": null, "type": ["null", {"type": "array", "items":
                    {"type": "record", "name": "Job", "fields": [%s]}}]}]}""";
        String field = "{\"name\": \"%s\", \"type\": [\"null\", \"long\"], \"default\": null}";
        String both = field.formatted("gone") + "," + field.formatted("kept");
        cluster.run(command().setAddSchema(row.formatted(field.formatted("n") + ",", both)));
        begin(1, "new");
        load(1, true);
        cluster.run(command().setAddSchema(row.formatted("", field.formatted("kept"))));
        cluster.loop.runFor(1_000);
        release(1);
        assertThat(States.currentVersion(cluster.dataset()).getPushId()).isOne();
        assertThat(shown()).containsExactly("jobs", "new");
        assertThat(schemas().newestValue().toString()).contains("kept").doesNotContain("gone");
    }

    @Test
    void aPushKeepsItsNewColumnWithinAFieldThatIsRemovedAndComesBack() {
        String row = """
                {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "long"},
                  {"name": "job", "default": null, "type": ["null", {"type": "record", "name": "Job", "fields": [%s]}]}]}""";
        String field = "{\"name\": \"%s\", \"type\": [\"null\", \"long\"], \"default\": null}";
        String first = row.formatted(field.formatted("kept"));
        cluster.run(command().setAddSchema(first));
        cluster.run(command().setBeginPush(BeginPush.newBuilder().setPushId(1)));
        cluster.run(command()
                .setAddSchema(row.formatted(field.formatted("kept") + "," + field.formatted("pushed")))
                .setSchemaOfPush(1));
        load(1, true);
        cluster.run(command().setAddSchema(with("other").toString()));
        cluster.loop.runFor(1_000);
        assertThat(previewed(1)).containsExactly("other");
        cluster.run(command().setAddSchema(schemas().asNewest(first)));
        cluster.loop.runFor(1_000);
        release(1);
        assertThat(States.currentVersion(cluster.dataset()).getPushId()).isOne();
        assertThat(shown()).containsExactly("job");
        assertThat(schemas().newestValue().toString()).contains("kept", "pushed");
    }

    private void beginRequiring(long push, String column) {
        Schema row = SchemaBuilder.record("Row")
                .fields()
                .requiredLong("id")
                .requiredLong(column)
                .endRecord();
        cluster.run(command().setBeginPush(BeginPush.newBuilder().setPushId(push)));
        cluster.run(command().setAddSchema(schemas().evolve(row)).setSchemaOfPush(push));
    }

    @Test
    @Tag(NO_SCHEMA)
    void aFirstPushThatFailsLeavesNoColumnAndBindsNoLaterSchema() {
        beginRequiring(1, "junk");
        cluster.run(command().setAbortPush(AbortPush.newBuilder().setPushId(1)));
        assertThat(schemas().currentId()).isZero();

        beginRequiring(2, "n");
        load(2, false);
        Schema wider = SchemaBuilder.record("Row")
                .fields()
                .requiredLong("id")
                .requiredLong("n")
                .requiredLong("later")
                .endRecord();
        cluster.run(command().setAddSchema(schemas().evolve(wider)));
        assertThat(shown()).containsExactly("n", "later");
    }

    @Test
    @Tag(NO_SCHEMA)
    void aFirstPushThatFailsLeavesNoColumnInAStreamedDatasetEither() {
        cluster.run(command().setOpenStream(Nothing.getDefaultInstance()));
        cluster.run(command().setBeginPush(cluster.atCut().setPushId(1)));
        add("junk", 1);
        cluster.run(command().setAbortPush(AbortPush.newBuilder().setPushId(1)));
        assertThat(schemas().currentId()).as("the schema that reads show").isZero();
    }

    @Test
    void aFieldCanTakeTheNameOfAFailedPushsColumn() {
        begin(1, "m");
        cluster.run(command().setAbortPush(AbortPush.newBuilder().setPushId(1)));
        Schema renamed = with("m");
        renamed.getField("m").addAlias("n");
        assertThatCode(() -> cluster.run(command().setAddSchema(renamed.toString())))
                .as("the rename")
                .doesNotThrowAnyException();
        assertThat(DatasetCodec.of(cluster.dataset()).updates().column(3, "m"))
                .as("the name under which its updates are filed")
                .isEqualTo("n");
    }

    @Test
    void aFailedPushsColumnCanComeBackWithAnotherType() {
        Schema text = SchemaBuilder.record("Row")
                .fields()
                .requiredLong("id")
                .optionalString("m")
                .endRecord();
        begin(1, "m");
        cluster.run(command().setBeginPush(BeginPush.newBuilder().setPushId(2)));
        Runnable retype =
                () -> cluster.run(command().setAddSchema(schemas().evolve(text)).setSchemaOfPush(2));
        assertThatThrownBy(retype::run).as("while that push runs").hasMessageContaining("'m'");
        Definition saved = States.definition(cluster.dataset());

        cluster.run(command().setAbortPush(AbortPush.newBuilder().setPushId(1)));
        retype.run();
        load(2, false);
        assertThat(schemas().fieldType("m")).contains(text.getField("m").schema());
        assertThat(AbandonedSchemas.continues(cluster.dataset().getSchemasList(), saved.getSchemasList()))
                .as("whether an earlier backup still fits")
                .isTrue();
    }

    @Test
    @Tag(NO_SCHEMA)
    void openingTheStreamShowsNoFailedPushsSchema() {
        begin(1, "junk");
        cluster.run(command().setAbortPush(AbortPush.newBuilder().setPushId(1)));
        cluster.run(command().setOpenStream(Nothing.getDefaultInstance()));
        assertThat(schemas().currentId()).isZero();
    }

    @Test
    @Tag(NO_SCHEMA)
    void ofTwoFirstPushesOneWhoseRowsCantBeReadBesideTheOthersIsAborted() {
        beginRequiring(1, "a");
        beginRequiring(2, "b");
        load(1, false);
        load(2, false);
        assertThat(States.push(cluster.dataset(), 2).orElseThrow().getStage()).isEqualTo(Push.Stage.ABORTED);
        assertThat(shown()).containsExactly("a");
    }

    @ParameterizedTest
    @CsvSource({"CITY,long,ABORTED", "city,double,ABORTED", "town,long,SEALED"})
    @Tag(NO_SCHEMA)
    void aFirstPushJoinsASchemaOnlyIfItsValuesReadAsTheyWere(String name, String type, Push.Stage stage) {
        begin(1, "city");
        load(1, true);
        cluster.run(command()
                .setAddSchema(with(name).toString().replace("\"null\",\"long\"", "\"null\",\"" + type + "\"")));
        cluster.loop.runFor(1_000);
        assertThat(States.push(cluster.dataset(), 1).orElseThrow().getStage()).isEqualTo(stage);
    }

    @Test
    @Tag(NO_SCHEMA)
    void aRestoreDoesNotShowAFailedFirstPushsSchema() {
        cluster.run(command().setAddSchema(with("junk").toString()).setRestoredAsShown(false));
        cluster.run(command().setAddSchema(with("n").toString()).setRestoredAsShown(true));
        assertThat(cluster.dataset().getUnshownSchemasList()).containsExactly(1);
    }

    @Test
    void inAnOldLogAnEarlierReleasesRetryShowsTheColumnsThatItTookForShown() {
        begin(1, "new");
        cluster.run(command().setAbortPush(AbortPush.newBuilder().setPushId(1)));
        cluster.run(command().setBeginPush(BeginPush.newBuilder().setPushId(2)));
        Command seal = seal(2, false)
                .setSeen(Lineage.position(cluster.state()).toBuilder().clearKnownFormat())
                .build();
        cluster.join(cluster.admin.append(
                Topic.CONTROL,
                0,
                new Ruling(cluster.state())
                        .add(ControlFold.record(seal))
                        .record()
                        .toByteArray()));
        cluster.loop.runFor(5_000);
        assertThat(shown()).containsExactly("n", "new");
    }
}
