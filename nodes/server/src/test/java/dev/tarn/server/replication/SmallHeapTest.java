package dev.tarn.server.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.KeyShare;
import dev.tarn.server.rows.LayerComparison;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.RowCursor;
import dev.tarn.server.work.Resources.Sizes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SmallHeapTest {
    private static final Dataset DATASET = Dataset.newBuilder()
            .setSpec(DatasetSpec.newBuilder().addKeyColumns("id").setPartitions(1))
            .addSchemas("""
                    {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
                      {"name": "list", "type": {"type": "array", "items": "string"}, "default": []}]}""")
            .build();

    @Test
    void noCheckOrScanMergesARowThatTheHeapCantHold(@TempDir Path dir) throws IOException, InterruptedException {
        Process server = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx160m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        SmallHeapTest.class.getName(),
                        dir.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(server.getInputStream().readAllBytes(), UTF_8);
        assertThat(server.waitFor()).as(output).isZero();
    }

    public static void main(String[] args) {
        try (BareReplica replica = new BareReplica(Path.of(args[0]), DATASET, Sizes.DEFAULT)) {
            Layers version = replica.serve(Layers.Beneath.of(null, 0));
            for (int i = 0; i < 60; i++) {
                replica.write(replica.under(1).append("k", Map.of("list", List.of("x".repeat(1_000_000))), 100));
            }
            try (LayerComparison check = replica.writer.compare(version, version, KeyShare.ALL, Sizes.DEFAULT)) {
                while (!check.isDone()) {
                    check.step();
                }
                assertThat(check.differs()).isFalse();
            }
            try (RowCursor rows = replica.writer.snapshot(version)) {
                assertThatThrownBy(rows::next).hasMessageContaining("this server's heap");
            }
        }
    }
}
