package dev.tarn.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.records.StreamRecords;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.Layers.Beneath;
import dev.tarn.server.work.Resources.Sizes;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A checkpoint needs no write after its cut, since the log may lose those once the stream below has been trimmed. */
class CheckpointLossTest {
    private static final Dataset DATASET = Dataset.newBuilder()
            .setSpec(DatasetSpec.newBuilder().addKeyColumns("id").setPartitions(1))
            .addSchemas("""
                    {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
                      {"name": "n", "type": "long"}, {"name": "text", "type": "string", "default": ""}]}""")
            .build();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void eachKeyReadsAsSomeOfItsWritesFromTheCutOn(int survivors, @TempDir Path dir) {
        try (BareReplica old = new BareReplica(dir.resolve("old"), DATASET, Sizes.DEFAULT);
                BareReplica rebuilt = new BareReplica(dir.resolve("rebuilt"), DATASET, Sizes.DEFAULT)) {
            BareReplica.Writes writes = old.under(1);
            Layers version = old.serve(old.push(Map.of("pushed", n(0), "deleted", n(0), "set", n(0))));
            old.write(
                    writes.put("streamed", n(1)),
                    writes.put("pushed", n(1)),
                    writes.delete("deleted"),
                    writes.set("set", n(1)),
                    writes.put("sum", n(1)));
            for (int i = 0; i < 10; i++) {
                old.write(writes.put("garbage", Map.of("n", i, "text", "x".repeat(100_000))));
            }
            long cut = old.position();
            old.write(
                    writes.add("sum", n(10)),
                    writes.put("streamed", n(2)),
                    writes.put("pushed", n(2)),
                    writes.put("deleted", n(2)),
                    writes.set("set", n(2)),
                    writes.put("sum", n(100)),
                    writes.add("sum", n(1_000)));
            old.compact();
            Beneath checkpoint = old.checkpoint(version, cut);

            rebuilt.writer.trim(cut);
            Layers after = rebuilt.serve(checkpoint);
            old.log.stream().skip(cut).limit(survivors).forEach(record -> rebuilt.take(List.of(record)));
            while (rebuilt.position() <= old.position()) {
                rebuilt.write(StreamRecords.HEARTBEAT.toBuilder());
            }

            assertThat(read(rebuilt, after, "streamed")).isIn(1L, 2L);
            assertThat(read(rebuilt, after, "pushed")).isIn(1L, 2L);
            assertThat(read(rebuilt, after, "deleted")).isIn(null, 2L);
            assertThat(read(rebuilt, after, "set")).isIn(1L, 2L);
            Long sum = read(rebuilt, after, "sum");
            assertThat(sum).isIn(1L, 11L, 100L, 1_100L);
            rebuilt.write(writes.add("sum", n(5)));
            assertThat(read(rebuilt, after, "sum")).isEqualTo(sum + 5);
        }
    }

    private static Map<String, ?> n(long n) {
        return Map.of("n", n);
    }

    private static @Nullable Long read(BareReplica replica, Layers version, String key) {
        GenericRecord row = replica.read(version, key);
        return row == null ? null : (Long) row.get("n");
    }
}
