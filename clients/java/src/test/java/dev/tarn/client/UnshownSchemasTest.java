package dev.tarn.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.DatasetSpec;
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
}
