package dev.tarn.server.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.KeyShare;
import dev.tarn.server.rows.LargeMerges;
import dev.tarn.server.rows.LayerComparison;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.RowCursor;
import dev.tarn.server.work.Resources.Sizes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;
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

    private static void scanAnUpdatedPushedRowOnManyThreads(Path dir) {
        try (BareReplica replica = new BareReplica(dir, DATASET, Sizes.DEFAULT);
                ExecutorService threads = Executors.newFixedThreadPool(16)) {
            Layers version = replica.serve(replica.push(Map.of("k", Map.of("list", List.of("x".repeat(8_000_000))))));
            replica.write(replica.under(1).append("k", Map.of("list", List.of("y")), 100));
            Supplier<Integer> size = () -> LargeMerges.inTurn(
                    LargeMerges.MOST_BYTES,
                    turn -> replica.reader(version)
                            .read("k".getBytes(UTF_8), turn)
                            .value()
                            .length);
            List<CompletableFuture<Integer>> sizes = Stream.generate(() -> CompletableFuture.supplyAsync(size, threads))
                    .limit(32)
                    .toList();
            sizes.forEach(read -> assertThat(read.join()).isGreaterThan(8_000_000));
        }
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
        scanAnUpdatedPushedRowOnManyThreads(Path.of(args[0], "pushed"));
    }
}
