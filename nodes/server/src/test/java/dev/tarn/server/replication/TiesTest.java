package dev.tarn.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.server.rows.Layers;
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
    private static final String TIES = ", \"tarn.ties\": \"made\"";

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(ints = {0, 100_000})
    void theRowThatWasMadeLastStays(int padding) {
        String text = "x".repeat(padding);
        try (BareReplica replica = replica(SCHEMA.formatted(TIES), SCHEMA.formatted(""))) {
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
    void aPutThatNamesARemovedFieldSettlesItsTiesByTheNewestSchema() {
        String earlier = SCHEMA.replace("]}", ", {\"name\": \"gone\", \"type\": \"long\", \"default\": 0}]}");
        Map<String, ?> first = Map.of("t", 5, "made", 1, "text", "", "gone", 1);
        Map<String, ?> second = Map.of("t", 5, "made", 2, "text", "", "gone", 1);
        try (BareReplica replica = replica(earlier.formatted(""), SCHEMA.formatted(TIES))) {
            Layers version = replica.serve(replica.push(Map.of("pushed", second)));
            BareReplica.Writes writes = replica.under(2);
            replica.write(writes.put("newest", row(5, 2, "")), writes.put("earlier", second));
            for (String key : List.of("pushed", "newest", "earlier")) {
                replica.write(writes.put(key, first));
                assertThat(replica.read(version, key).get("made")).as(key).isEqualTo(2L);
            }
        }
    }

    @Test
    void theSecondColumnIsFoundUnderAnEarlierName() {
        String renamed = SCHEMA.replace("\"made\"", "\"created\", \"aliases\": [\"made\"]");
        try (BareReplica replica =
                replica(SCHEMA.formatted(TIES), renamed.formatted(TIES.replace("made", "created")))) {
            Layers version = replica.serve(replica.push(Map.of("k", row(5, 2, ""))));
            replica.write(replica.under(2).put("k", row(5, 1, "")));
            assertThat(replica.read(version, "k").get("created")).isEqualTo(2L);
        }
    }

    private BareReplica replica(String... schemas) {
        Dataset dataset = Dataset.newBuilder()
                .setSpec(DatasetSpec.newBuilder()
                        .addKeyColumns("id")
                        .setPartitions(1)
                        .setOrderBy("t"))
                .addAllSchemas(List.of(schemas))
                .build();
        return new BareReplica(dir, dataset, Sizes.DEFAULT);
    }

    private static Map<String, ?> row(long t, long made, String text) {
        return Map.of("t", t, "made", made, "text", text);
    }
}
