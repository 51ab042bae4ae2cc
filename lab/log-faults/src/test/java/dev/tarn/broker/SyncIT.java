package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.broker.kafka.SyncedReplication;
import dev.tarn.log.KafkaClients;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.Log;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.storage.internals.checkpoint.OffsetCheckpointFile;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogManager;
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

    /** As in a log that is growing from one region to three. */
    @Test
    void aPartitionWithoutFollowersIsSyncedWithEachAppend(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root)
            throws Exception {
        try (LogCluster cluster = new LogCluster(root, 4);
                Log log = new KafkaLog(cluster.config, "east");
                Admin admin = new KafkaClients(cluster.config).admin()) {
            cluster.start(0, 1, 2, 3);
            cluster.awaitReady(0, 1, 2, 3);
            Sample alone = new Sample(cluster, 0);
            Sample shrunk = new Sample(cluster, 0, 3);
            List<Integer> first =
                    List.of(KafkaLayout.brokerId(cluster.config.nodes().getFirst()));
            admin.alterPartitionReassignments(
                            Map.of(shrunk.partition, Optional.of(new NewPartitionReassignment(first))))
                    .all()
                    .get();
            LogCluster.eventually("the follower is gone", () -> shrunk.bytes(3).length == 0);
            long end = log.append(shrunk.topic, 0, Sample.value(0)).get() + 1;

            // Kafka notes how far it has synced each log when it deletes one.
            admin.createTopics(List.of(new NewTopic("passing", Map.of(0, first))))
                    .all()
                    .get();
            Path dir = cluster.files(0).dir();
            LogCluster.eventually("it has a folder", () -> Files.exists(dir.resolve("passing-0")));
            admin.deleteTopics(List.of("passing")).all().get();
            OffsetCheckpointFile synced = new OffsetCheckpointFile(
                    dir.resolve(LogManager.RECOVERY_POINT_CHECKPOINT_FILE).toFile(), new LogDirFailureChannel(1));
            await().atMost(Duration.ofSeconds(30))
                    .untilAsserted(() -> assertThat(synced.read())
                            .containsEntry(alone.partition, (long) Sample.RECORDS)
                            .containsEntry(shrunk.partition, end));
        }
    }
}
