package dev.tarn.push;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.records.AvroTypes;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.junit.jupiter.api.Test;

class PushColumnsTest {
    private static final Schema LONG = Schema.create(Schema.Type.LONG);

    private Dataset dataset = Dataset.newBuilder()
            .setSpec(DatasetSpec.newBuilder().setName("d").addKeyColumns("id"))
            .addVersions(Version.getDefaultInstance())
            .build();

    @Test
    void refusesALostOrMisspeltColumnUntilItIsConfirmedOnce() {
        push(row("id", "score", "n"), false);
        push(row("ID", "N", "Score"), false);
        assertThatThrownBy(() -> push(row("id", "n"), false))
                .hasMessageContainingAll("night lacks column 'score'", "--confirm");
        assertThatThrownBy(() -> push(row("id", "scores", "n"), false))
                .hasMessageContainingAll("'score'", "new column 'scores'");

        push(row("id", "n"), true);
        push(row("id", "n"), false);
        push(row("id", "score", "n"), false);
        assertThatThrownBy(() -> push(row("id", "n"), false)).hasMessageContaining("'score'");
    }

    @Test
    void aRefusalNamesAllThatItsConfirmationWouldLetGo() {
        push(row("id", "score", "n"), false);
        Map<Schema, String> parts = Map.of(row("id", "n"), "first", row("id", "score"), "second");
        assertThatThrownBy(() -> new PushColumns(dataset, dataset, paths -> {}).check(parts, Confirmed.NONE))
                .hasMessageContainingAll("'score'", "'n'", "--confirm=missing-column@");
    }

    @Test
    void aColumnThatSomeRowsOfAnEarlierReleasesPushFilledIsServed() {
        register(row("id", "n", "score"));
        serve(Manifest.newBuilder()
                .setSchemaId(1)
                .addLackedColumns("score")
                .addAllFilledPercents(List.of(100, 99))
                .build());
        PushColumns columns = new PushColumns(dataset, dataset, paths -> {});
        columns.check(Map.of(row("id", "n"), "night"), Confirmed.NONE);
        assertThatThrownBy(() -> columns.checkTogether(Confirmed.NONE)).hasMessageContaining("lacks column 'score'");
    }

    @Test
    void looksInsideListsOfRecords() {
        push(withItems("a", "b"), false);
        assertThatThrownBy(() -> push(withItems("a"), false)).hasMessageContaining("'items.b'");
    }

    @Test
    void aColumnThatNoPushHasHadIsNotMissed() {
        register(row("id", "n", "views"));
        assertThatThrownBy(() -> push(row("id", "m"), false)).hasMessageContainingAll("'n'", "'m'");
        push(row("id", "n"), false);
        register(row("id", "n", "views", "clicks"));
        push(row("id", "n"), false);
        assertThat(dataset.getPushes(0).getManifest().getLackedColumnsList()).containsExactly("clicks", "views");
    }

    @Test
    void allColumnsAreServedByAStreamOrByAPushOfTheFirstRelease() {
        register(row("id", "n", "m"));
        dataset = dataset.toBuilder().setStreamed(true).build();
        assertThatThrownBy(() -> push(row("id", "n"), false)).hasMessageContaining("'m'");
        serve(Manifest.getDefaultInstance());
        assertThatThrownBy(() -> push(row("id", "n"), false)).hasMessageContaining("'m'");
    }

    @Test
    void aLackOutlastsACheckpoint() {
        push(row("id", "n", "live"), false);
        push(row("id", "n"), true);
        dataset = dataset.toBuilder()
                .addPushes(Push.newBuilder().setId(2).setOver(1))
                .addVersions(Version.newBuilder().setPushId(2))
                .build();
        assertThatThrownBy(() -> push(row("id", "live"), false)).hasMessageContaining("column 'n'");
        push(row("id", "n"), false);
    }

    @Test
    void aLackOutlastsARename() {
        push(withItems("a", "b"), false);
        push(withItems("a"), true);
        Schema renamed = AvroTypes.record(
                "Row", List.of("id", "things"), List.of(LONG, Schema.createArray(record("Item", "a", "c"))));
        renamed.getField("things").addAlias("items");
        renamed.getField("things").schema().getElementType().getField("c").addAlias("b");
        register(renamed);
        pushJson(List.of("things.c"), List.of());
    }

    @Test
    void aNightWithOnlyEmptyListsChangesNothingOfWhatIsServed() {
        push(withItems("a", "b"), false);
        push(withItems("a"), true);
        pushJson(List.of(), List.of("items.a", "items.b"));
        assertThatThrownBy(() -> pushJson(List.of("items.a"), List.of())).hasMessageContaining("'items.a'");
        pushJson(List.of("items.b"), List.of());
    }

    private void pushJson(List<String> inNoRow, List<String> withinNulls) {
        PushColumns columns = new PushColumns(dataset, dataset, paths -> {});
        columns.checkJson(inNoRow, withinNulls, Confirmed.NONE);
        serve(columns.describe(Manifest.getDefaultInstance(), List.of()));
    }

    private void push(Schema input, boolean confirmed) {
        Map<Schema, String> inputs = Map.of(input, "night");
        Dataset planned = new SchemaPlan(dataset, inputs).dataset();
        PushColumns columns = new PushColumns(dataset, planned, paths -> {});
        columns.check(inputs, confirmed ? Confirmed.of(Check.MISSING_COLUMN, Check.STREAMED_COLUMN) : Confirmed.NONE);
        dataset = planned;
        serve(columns.describe(Manifest.getDefaultInstance(), List.of()));
    }

    private void serve(Manifest manifest) {
        dataset = dataset.toBuilder()
                .clearPushes()
                .addPushes(Push.newBuilder().setId(1).setManifest(manifest))
                .addVersions(Version.newBuilder().setPushId(1))
                .build();
    }

    private void register(Schema schema) {
        dataset = dataset.toBuilder().addSchemas(schema.toString()).build();
    }

    private static Schema withItems(String... fields) {
        Schema item = record("Item", fields);
        return AvroTypes.record("Row", List.of("id", "items"), List.of(LONG, Schema.createArray(item)));
    }

    private static Schema row(String... columns) {
        return record("Row", columns);
    }

    private static Schema record(String name, String... fields) {
        return AvroTypes.record(name, List.of(fields), Collections.nCopies(fields.length, AvroTypes.nullable(LONG)));
    }
}
