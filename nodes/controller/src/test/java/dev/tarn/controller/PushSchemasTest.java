package dev.tarn.controller;

import static dev.tarn.controller.FakeCluster.command;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.known.KnownBug;
import dev.tarn.proto.AbortPush;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.SealPush;
import dev.tarn.protocol.control.States;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Schemas;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When reads show the columns that a push brings. */
class PushSchemasTest {
    private final FakeCluster cluster = new FakeCluster();

    private static Schema with(String column) {
        return SchemaBuilder.record("Row")
                .fields()
                .requiredLong("id")
                .optionalLong(column)
                .endRecord();
    }

    @BeforeEach
    void createDataset() {
        cluster.run(command()
                .setCreateDataset(CreateDataset.newBuilder()
                        .setSchema(with("n").toString())
                        .setSpec(DatasetSpec.newBuilder().setPartitions(1).addKeyColumns("id"))));
    }

    private Schemas schemas() {
        return DatasetCodec.of(cluster.dataset()).schemas();
    }

    private List<String> shown() {
        return schemas().newestValue().getFields().stream()
                .map(Schema.Field::name)
                .toList();
    }

    private void add(String column, long push) {
        cluster.run(command().setAddSchema(schemas().evolve(with(column))).setSchemaOfPush(push));
    }

    private void begin(long push, String column) {
        cluster.run(command().setBeginPush(BeginPush.newBuilder().setPushId(push)));
        add(column, push);
    }

    private void load(long push, boolean hold) {
        SealPush.Builder seal = SealPush.newBuilder().setPushId(push).setHold(hold);
        seal.getManifestBuilder().addPartitions(PartitionManifest.newBuilder().setKeys(1));
        cluster.run(command().setSealPush(seal));
        cluster.loop.runFor(5_000);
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
    void aHeldPushShowsItsColumnsOnceItIsLoaded() {
        begin(1, "new");
        load(1, true);
        assertThat(shown()).containsExactly("n", "new");
    }

    @Test
    @KnownBug(value = "W30", failsWith = "the columns after the abort")
    void aHeldPushThatIsAbortedTakesItsColumnsAway() {
        begin(1, "new");
        load(1, true);
        cluster.run(command().setAbortPush(AbortPush.newBuilder().setPushId(1)));
        assertThat(shown()).as("the columns after the abort").containsExactly("n");
    }

    @Test
    void aWriterMayBringTheSameColumnMeanwhileButAnotherEndsThePush() {
        begin(1, "new");
        add("new", 0);
        assertThat(shown()).containsExactly("n", "new");
        load(1, false);
        assertThat(States.currentVersion(cluster.dataset()).getPushId()).isOne();

        begin(2, "pushed");
        add("written", 0);
        assertThat(shown()).containsExactly("n", "new", "written");
        assertThat(States.push(cluster.dataset(), 2).orElseThrow().getStage()).isEqualTo(Push.Stage.ABORTED);
    }
}
