package dev.tarn.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.state.StateRelay;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.SchemaBuilder.FieldAssembler;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client whose state still has a push's schema as one that isn't shown. */
class UnshownSchemasTest {
    private static final byte[] OLD_ROW = {1, 2};
    /** Schema 2, a = 1, and the second branch of b with 7. */
    private static final byte[] NEW_ROW = {2, 2, 2, 14};

    private static final String TIME = "2027-01-01T00:00:00+00:00";

    private final FakeCluster cluster = new FakeCluster();
    private RecordDataset rows;

    private static FieldAssembler<Schema> first() {
        return SchemaBuilder.record("Row").fields().requiredString("id").requiredLong("a");
    }

    @BeforeEach
    void start() {
        cluster.putDataset(
                1,
                DatasetSpec.newBuilder().setName("d").addKeyColumns("id"),
                first().endRecord().toString(),
                first().optionalLong("b").endRecord().toString());
        cluster.changeDataset("d", dataset -> dataset.addUnshownSchemas(2));
        rows = cluster.connect().records("d");
    }

    private CompletableFuture<GenericRecord> read(byte[] stored) {
        cluster.nodes("").forEach(node -> node.values = (key, version) -> stored);
        return rows.getAllAsync(List.of("k"), ReadOptions.DEFAULT)
                .thenApply(result -> result.values().get(0));
    }

    @Test
    void aValueThatNamesItKeepsItsColumn() {
        assertThat(cluster.await(read(OLD_ROW))).hasToString("{\"a\": 1}");
        assertThat(cluster.await(read(NEW_ROW))).hasToString("{\"a\": 1, \"b\": 7}");
    }

    @Test
    void anAnswerOfANewerVersionWaitsForThatVersionsColumns() {
        cluster.nodes("").forEach(node -> node.knownVersion = 2);
        CompletableFuture<GenericRecord> row = read(OLD_ROW);
        cluster.loop.runFor(100);
        cluster.changeDataset("d", dataset -> dataset.clearUnshownSchemas());
        cluster.activate(2);
        assertThat(cluster.await(row)).hasToString("{\"a\": 1, \"b\": null}");
    }

    private RecordDataset withoutSchema() {
        cluster.putDataset(2, DatasetSpec.newBuilder().setName("timed").addKeyColumns("at"), """
                {"type": "record", "name": "Row", "fields": [{"name": "a", "type": "long"},
                  {"name": "at", "type": {"type": "long", "logicalType": "timestamp-millis"}}]}""");
        cluster.changeDataset("timed", dataset -> dataset.addUnshownSchemas(1));
        return cluster.connect().records("timed");
    }

    @Test
    void aDeleteIsRefusedWhileTheKeysTypeIsUnknown() {
        WriteResult result = cluster.await(withoutSchema().writeAsync(List.of(RecordWrite.delete(TIME)), null));
        assertThat(result.outcome()).isEqualTo(WriteResult.Outcome.REFUSED);
        assertThat(result.toString()).contains("no schema yet");
    }

    @Test
    void aSchemaThatOurRegionLacksIsFetchedOverASlowLink() {
        StateRelay behind =
                new StateRelay(cluster.loop, cluster.connect().admin().state());
        cluster.nodes("").forEach(node -> {
            node.delayMs = node.region.equals("east") ? 0 : 1800;
            node.ownState = node.region.equals("east") ? behind : null;
            node.serving = !node.region.equals("east");
            node.values = (key, version) -> new byte[] {3, 2, 0};
        });
        cluster.loop.runFor(5_000);
        cluster.changeDataset(
                "d",
                dataset ->
                        dataset.addSchemas(first().optionalLong("c").endRecord().toString()));

        assertThat(cluster.await(rows.getAllAsync(List.of("k"), ReadOptions.DEFAULT))
                        .values()
                        .get(0))
                .hasToString("{\"a\": 1, \"c\": null}");
    }

    @Test
    void aKeyThatWasSpeltWithoutASchemaIsAskedForAgain() {
        RecordDataset timed = withoutSchema();
        cluster.nodes("").forEach(node -> node.values = (key, version) -> key.contains("+00:00") ? null : OLD_ROW);
        assertThat(cluster.await(timed.getAllAsync(List.of(TIME), ReadOptions.DEFAULT))
                        .values())
                .containsOnlyNulls();
        var asked = timed.getAllAsync(List.of(TIME), ReadOptions.DEFAULT);
        cluster.changeDataset("timed", dataset -> dataset.clearUnshownSchemas());
        assertThat(cluster.await(asked).values().get(0)).hasToString("{\"a\": 1}");
    }
}
