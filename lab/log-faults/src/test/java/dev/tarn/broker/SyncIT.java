package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.KafkaLog;
import dev.tarn.log.Log;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Fails if a new Kafka acknowledges by a way that {@link SyncedReplication} doesn't see. */
@Timeout(200)
class SyncIT {
    @Test
    void aRecordIsNotSavedWhileItsLeaderOrItsOnlyFollowerCantSyncIt(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
        try (LogCluster cluster = new LogCluster(root, 3);
                Log log = new KafkaLog(cluster.config, "east")) {
            cluster.start(0, 1, 2);
            cluster.awaitReady(0, 1, 2);
            Sample sample = new Sample(cluster, 0, 1, 2);
            cluster.stopCleanly(2);
            cluster.awaitInSync(sample.topic, 2);
            for (int stalled = 0; stalled < 2; stalled++) {
                log.append(sample.topic, 0, Sample.value(0)).get();
                int before = sample.bytes(1).length;
                Path stall = Files.createFile(root.resolve("log" + stalled + ".stalled"));
                CompletableFuture<Long> append = log.append(sample.topic, 0, Sample.value(1));
                LogCluster.eventually("the follower has it in memory", () -> sample.bytes(1).length > before);
                Thread.sleep(1_000);
                assertThat(append).as("with log%d stalled", stalled).isNotDone();
                Files.delete(stall);
                assertThat(append).succeedsWithin(Duration.ofSeconds(20));
            }
        }
    }
}
