package dev.tarn.e2e.manual;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands of the pages on benchmarks and testing, with two processes in place of two machines. */
@Tag("long")
class ManyMachinesIT {
    private final TestCluster cluster = TestCluster.shared();

    @TempDir
    Path dir;

    @Test
    void twoGeneratorsAddUp() throws IOException {
        String workload = Files.writeString(dir.resolve("w.toml"), """
                keys = 1000
                partitions = 2
                value_bytes = 100
                batch_keys = 10
                reads_per_second = 20
                read_steps = [{ at_second = 0, times = 5 }, { at_second = 2, times = 0 }]
                warmup_seconds = 2
                seconds = 4
                """).toString();
        cluster.tarn("bench", "push", workload, "--dataset", "shared-load");
        String start = soon();
        List<JsonNode> own = onBoth(i ->
                cluster.tarn("bench", "join", workload, "--dataset", "shared-load", "--start", start, "--out", out(i)));
        JsonNode merged = cluster.tarn("bench", "merge", out(0), out(1));
        assertThat(reads(merged))
                .isEqualTo(reads(own.get(0)) + reads(own.get(1)))
                .isBetween(280L, 520L);
        assertThat(merged.at("/windows/0/failed_reads").asLong()).isZero();
        cluster.tarn("dataset", "delete", "shared-load", "--confirm");
    }

    @Test
    void twoRecordersAreJudgedTogether() {
        cluster.tarn("history", "create", "shared-history", "--partitions", "2");
        String start = soon();
        onBoth(i -> cluster.tarn(
                "history",
                "record",
                "shared-history",
                "--recorder=" + i,
                "--of=2",
                "--start=" + start,
                "--seconds=20",
                "--rate=40",
                "--out=" + out(i)));
        JsonNode checked = cluster.tarn("history", "check", out(0), out(1));
        assertThat(checked.get("promises").findValuesAsText("status"))
                .hasSize(8)
                .containsOnly("KEPT");
        cluster.tarn("dataset", "delete", "shared-history", "--confirm");
    }

    private static List<JsonNode> onBoth(IntFunction<JsonNode> command) {
        List<CompletableFuture<JsonNode>> running = IntStream.range(0, 2)
                .mapToObj(i -> CompletableFuture.supplyAsync(() -> command.apply(i), task -> new Thread(task).start()))
                .toList();
        return running.stream().map(CompletableFuture::join).toList();
    }

    /** Late enough for two JVMs to start on a busy machine. */
    private static String soon() {
        return Instant.now().plusSeconds(25).toString();
    }

    private String out(int machine) {
        return dir.resolve("out-" + machine).toString();
    }

    private static long reads(JsonNode report) {
        return report.at("/windows/0/reads").asLong();
    }
}
