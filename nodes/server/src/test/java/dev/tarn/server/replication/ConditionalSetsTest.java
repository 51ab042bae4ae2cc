package dev.tarn.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.Layers.Beneath;
import dev.tarn.server.work.Resources.Sizes;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whether a key is present for a set is decided in the log's order, and for each version. */
class ConditionalSetsTest {
    private static final Dataset DATASET = Dataset.newBuilder()
            .setSpec(DatasetSpec.newBuilder().addKeyColumns("id").setPartitions(1))
            .addSchemas("""
                    {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
                      {"name": "needed", "type": "long"}, {"name": "tag", "type": ["null", "string"], "default": null},
                      {"name": "plan", "type": ["string", "null"], "default": "free"}]}""")
            .build();
    private static final Beneath NOTHING = Beneath.of(null, 0);

    private BareReplica replica;
    private BareReplica.Writes writes;

    @BeforeEach
    void open(@TempDir Path dir) {
        replica = new BareReplica(dir, DATASET, Sizes.DEFAULT);
        writes = replica.under(1);
    }

    @AfterEach
    void close() {
        replica.close();
    }

    @Test
    void itChangesAPushedRowAndStartsNoOther() {
        Map<String, ?> row = Map.of("needed", 1, "plan", "paid");
        Layers with = replica.serve(replica.push(Map.of("k", row, "deleted", row)));
        Layers without = replica.serve(NOTHING);
        replica.write(writes.clear("k", "plan"), writes.delete("deleted"), writes.clear("deleted", "plan"));
        replica.write(writes.set("k", Map.of("needed", 2)), writes.set("deleted", Map.of("needed", 2)));

        assertThat(replica.read(with, "k").get("plan")).isNull();
        assertThat(replica.read(with, "deleted").get("plan")).hasToString("free");
        assertThat(replica.read(without, "k").get("plan")).hasToString("free");
    }

    @Test
    void itChangesAnUnfinishedRow() {
        Layers version = replica.serve(NOTHING);
        replica.write(writes.set("k", Map.of("tag", "withdrawn")));
        replica.write(writes.clear("k", "tag"), writes.set("k", Map.of("needed", 2)));

        assertThat(replica.read(version, "k").get("tag")).isNull();
    }

    @Test
    void compactionKeepsTheSetThatItFoundAndDropsThoseThatMakeNoDifference() {
        replica.write(writes.set("k", Map.of("needed", 0, "tag", "first")), writes.clear("k", "plan"));
        for (int n = 0; n < 10; n++) {
            replica.write(writes.set("k", Map.of("needed", n, "tag", "x".repeat(100_000))), writes.clear("k", "tag"));
        }
        replica.compact();

        assertThat(replica.stream.diskBytes()).isLessThan(500_000);
        assertThat(replica.read(replica.serve(NOTHING), "k"))
                .hasToString("{\"needed\": 9, \"tag\": null, \"plan\": null}");
    }
}
