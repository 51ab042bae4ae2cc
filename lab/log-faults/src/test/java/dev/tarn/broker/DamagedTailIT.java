package dev.tarn.broker;

import static dev.tarn.broker.LogCluster.eventually;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.broker.copy.BatchReader;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.Log;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(400)
@Tag("long")
class DamagedTailIT {
    /** The zeros begin at the unsaved batch, or so many bytes before it, in saved ones. */
    @ParameterizedTest
    @ValueSource(ints = {0, 25_000})
    void aDeposedLeaderWhoseUnsavedRecordsAreDamagedFollowsAgain(int before, @TempDir Path root) throws Exception {
        deposeDamagedLeader(root, before, false);
    }

    @Test
    void damageThatNoCopyCanPatchDoesNotEndIt(@TempDir Path root) throws Exception {
        deposeDamagedLeader(root, 25_000, true);
    }

    private static void deposeDamagedLeader(Path root, int before, boolean hidesOtherCopies) throws Exception {
        try (LogCluster cluster = new LogCluster(root, 3)) {
            cluster.start(0, 1, 2);
            cluster.awaitReady(0, 1, 2);
            Sample sample = new Sample(cluster, 0, 1, 2);
            Path file = sample.copy(0).segments().getLast().file();
            long savedBytes = Files.size(file);
            List<Path> full = List.of(root.resolve("log1.free"), root.resolve("log2.free"));
            try (Log log = new KafkaLog(cluster.config, "east")) {
                // Followers without room take no records, so the next stays unsaved.
                for (Path free : full) {
                    Files.writeString(free, String.valueOf(100 << 20));
                }
                Thread.sleep(500);
                log.append(sample.topic, 0, Sample.value(0));
                eventually("the leader has it", () -> Files.size(file) > savedBytes);
                cluster.signal("STOP", 0);
                try (FileChannel segment = FileChannel.open(file, WRITE)) {
                    segment.write(ByteBuffer.allocate(before + 64), savedBytes - before);
                }
                for (Path free : full) {
                    Files.delete(free);
                }
                eventually(
                        "the others save",
                        () -> log.append(sample.topic, 0, Sample.value(1)).get() > 0);
                if (hidesOtherCopies) {
                    // Kafka goes on with the files that it has open, but no repair can read them.
                    for (int other : new int[] {1, 2}) {
                        Files.move(sample.copy(other).segments().getLast().file(), root.resolve("hidden" + other));
                    }
                }
                cluster.signal("CONT", 0);
            }
            if (hidesOtherCopies) {
                eventually(
                        "it has ended or follows",
                        () -> !cluster.isAlive(0)
                                || cluster.describe(sample.topic)
                                                .getFirst()
                                                .isr()
                                                .size()
                                        == 3);
                assertThat(cluster.isAlive(0))
                        .as("the deposed leader still runs")
                        .isTrue();
            }

            await().atMost(Duration.ofSeconds(25))
                    .ignoreExceptions()
                    .untilAsserted(() -> assertThat(
                                    cluster.describe(sample.topic).getFirst().isr())
                            .as("the copies in sync after the truncation")
                            .hasSize(3));
            assertThat(cluster.output(0)).doesNotContain("The node starts again");
        }
    }

    /** Of two unsaved batches, which the followers then fetch together. */
    @Test
    void aFlippedEpochReachesNoFollowerAndCostsNoFailover(@TempDir Path root) throws Exception {
        try (LogCluster cluster = new LogCluster(root, 3)) {
            cluster.start(0, 1, 2);
            cluster.awaitReady(0, 1, 2);
            List<Path> full = List.of(root.resolve("log1.free"), root.resolve("log2.free"));
            for (int flipped = 0; flipped < 2; flipped++) {
                Sample sample = new Sample(cluster, 0, 1, 2);
                Path file = sample.copy(0).segments().getLast().file();
                try (Log log = new KafkaLog(cluster.config, "east");
                        Log other = new KafkaLog(cluster.config, "east")) {
                    List<Log> writers = List.of(log, other);
                    for (Log writer : writers) {
                        writer.append(sample.topic, 0, new byte[1]).get();
                    }
                    for (Path free : full) {
                        Files.writeString(free, String.valueOf(100 << 20));
                    }
                    Thread.sleep(300);
                    List<Long> starts = new ArrayList<>();
                    List<CompletableFuture<Long>> saves = new ArrayList<>();
                    for (Log writer : writers) {
                        starts.add(Files.size(file));
                        saves.add(writer.append(sample.topic, 0, new byte[1]));
                        eventually("the leader has it", () -> Files.size(file) > starts.getLast());
                    }
                    Sample.flip(file, starts.get(flipped) + 15, 6);
                    for (Path free : full) {
                        Files.delete(free);
                    }

                    for (CompletableFuture<Long> save : saves) {
                        assertThat(save).succeedsWithin(Duration.ofSeconds(20));
                    }
                    eventually("the copies are equal", () -> Arrays.equals(sample.bytes(0), sample.bytes(1)));
                    try (BatchReader batches =
                            sample.copy(1).segments().getLast().read()) {
                        for (RecordBatch batch = batches.next(); batch != null; batch = batches.next()) {
                            assertThat(batch.partitionLeaderEpoch())
                                    .as("the epoch at %d", batch.baseOffset())
                                    .isZero();
                        }
                        assertThat(batches.nextOffset()).isEqualTo(Sample.RECORDS + 4);
                    }
                }
            }
        }
    }
}
