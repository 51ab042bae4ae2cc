package dev.tarn.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.known.KnownBug;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.server.delta.Layers;
import dev.tarn.server.work.Resources.Sizes;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Puts of equal order, under a schema that names a second column for them. */
class TiesTest {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
              {"name": "t", "type": "long"%s}, {"name": "made", "type": ["null", "long"], "default": null},
              {"name": "text", "type": "string"}]}""";

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(ints = {0, 100_000})
    void theRowThatWasMadeLastStays(int padding) {
        Dataset dataset = Dataset.newBuilder()
                .setSpec(DatasetSpec.newBuilder()
                        .addKeyColumns("id")
                        .setPartitions(1)
                        .setOrderBy("t"))
                .addSchemas(SCHEMA.formatted(", \"tarn.ties\": \"made\""))
                .addSchemas(SCHEMA.formatted(""))
                .build();
        String text = "x".repeat(padding);
        try (BareReplica replica = new BareReplica(dir, dataset, Sizes.DEFAULT)) {
            BareReplica.Writes writes = replica.under(1);
            Layers version = replica.serve(replica.push(Map.of("pushed", row(5, 2, text))));
            replica.write(
                    writes.put("corrected", row(5, 0, text)),
                    writes.put("corrected", row(5, 2, text)),
                    writes.put("newer", row(5, 2, text)),
                    writes.put("moved", row(4, 2, text)),
                    writes.set("moved", Map.of("t", 5)),
                    replica.under(2).put("old", row(5, 2, text)),
                    writes.put("deleted", row(5, 2, text)),
                    writes.delete("deleted").setOrder(5));
            Layers checkpointed = replica.serve(replica.checkpoint(version, replica.position()));
            replica.write(writes.put("at once", row(5, 2, text)), writes.put("at once", row(5, 1, text)));
            for (String key : List.of("pushed", "corrected", "moved", "old", "deleted")) {
                replica.write(writes.put(key, row(5, 1, text)));
            }
            replica.write(writes.put("newer", row(6, 1, text)));

            for (Layers either : List.of(version, checkpointed)) {
                assertThat(Stream.of("pushed", "corrected", "at once", "newer", "moved", "old", "deleted")
                                .map(key -> replica.read(either, key).get("made")))
                        .containsExactly(2L, 2L, 2L, 1L, 1L, 2L, 1L);
            }
        }
    }

    @Test
    @KnownBug(value = "W60", failsWith = "the row after a late put under an earlier schema")
    void aPutUnderASchemaFromBeforeThePropertyLosesItsTieToo() {
        Dataset dataset = Dataset.newBuilder()
                .setSpec(DatasetSpec.newBuilder()
                        .addKeyColumns("id")
                        .setPartitions(1)
                        .setOrderBy("t"))
                .addSchemas(SCHEMA.formatted(""))
                .addSchemas(SCHEMA.formatted(", \"tarn.ties\": \"made\""))
                .build();
        try (BareReplica replica = new BareReplica(dir, dataset, Sizes.DEFAULT)) {
            Layers version = replica.serve(replica.push(Map.of("other", row(1, 1, ""))));
            replica.write(
                    replica.under(2).put("k", row(5, 2, "")), replica.under(1).put("k", row(5, 1, "")));
            assertThat(replica.read(version, "k").get("made"))
                    .as("the row after a late put under an earlier schema")
                    .isEqualTo(2L);
        }
    }

    private static Map<String, ?> row(long t, long made, String text) {
        return Map.of("t", t, "made", made, "text", text);
    }
}
