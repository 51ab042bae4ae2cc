package dev.tarn.e2e.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.client.WriteResult;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogShareIT {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final TestCluster cluster = TestCluster.sharedOneRegion();
    private int lastKey;

    @Test
    void aWriterPastItsQuotaIsRefusedAloneAndALoaderIsSlowed() {
        cluster.tarn("dataset", "create", "loud", "--bytes", "--partitions=1", "--home=east");
        cluster.tarn("dataset", "create", "quiet", "--bytes", "--partitions=1");
        cluster.tarn("dataset", "quota", "loud", "--write-bytes-per-second=1KB");
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            RawDataset loud = client.raw("loud");
            WriteResult refused = await().atMost(PATIENCE).until(() -> put(loud), result -> !result.saved());
            byte[] refusedKey = key(lastKey);
            assertThat(refused.outcome()).isEqualTo(WriteResult.Outcome.REFUSED);
            assertThat(refused.failure().code()).isEqualTo(ErrorCode.OVERLOADED);
            assertThat(refused.failure()).hasMessageContaining("loud may stream 1000 bytes a second");
            put(client.raw("quiet")).requireSaved();
            assertThat(cluster.local().node("east-log-1").metrics().orElseThrow())
                    .containsPattern("tarn_log_stream_refused_bytes_total\\{dataset=\"loud\".*user=");
            assertThat(cluster.run("cut", "loud").exitCode()).isZero();

            cluster.tarn("dataset", "quota", "loud", "--write-bytes-per-second=100KB");
            await().atMost(PATIENCE).until(() -> put(loud).saved());
            for (int i = 0; i < 7; i++) {
                loud.room().join();
                put(loud).requireSaved();
            }
            await().atMost(PATIENCE)
                    .until(() -> loud.getAsync(key(lastKey), ReadOptions.DEFAULT)
                                    .join()
                                    .value()
                            != null);
            assertThat(loud.getAsync(refusedKey, ReadOptions.DEFAULT).join().value())
                    .isNull();
        }
    }

    @Test
    void aHomeMustBeARegionOfTheLog() {
        assertThat(cluster.run("dataset", "create", "lost", "--bytes", "--home=north")
                        .stderr())
                .contains("[east]", "north");
    }

    @Test
    void aFinishedPushEndsInAnEmptySegment(@TempDir Path dir) throws IOException {
        Path rows = Files.write(
                dir.resolve("rows.jsonl"),
                IntStream.range(0, 300)
                        .mapToObj(id -> "{\"id\": %d, \"text\": \"%s\"}".formatted(id, "x".repeat(10_000)))
                        .toList());
        cluster.tarn("dataset", "create", "finished", "--key=id", "--partitions=1");
        cluster.tarn("push", "finished", rows.toString());
        String topic;
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            topic = "-batch-%016x"
                    .formatted(client.admin().describe("finished").join().getId());
        }
        try (Stream<Path> copies =
                Files.list(Path.of(cluster.config().node("east-log-1").dir(), "kafka"))) {
            Path copy = copies.filter(folder -> folder.toString().contains(topic))
                    .findAny()
                    .orElseThrow();
            await().atMost(PATIENCE)
                    .untilAsserted(() -> assertThat(copy.toFile().listFiles((_, name) -> name.endsWith(".log")))
                            .hasSize(2)
                            .anyMatch(segment -> segment.length() == 0));
        }
    }

    private WriteResult put(RawDataset dataset) {
        byte[] value = new byte[100_000];
        new Random().nextBytes(value);
        return dataset.writeAsync(List.of(Write.put(key(++lastKey), value))).join();
    }

    private static byte[] key(int number) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
    }
}
