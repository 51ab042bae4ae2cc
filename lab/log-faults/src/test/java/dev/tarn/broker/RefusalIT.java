package dev.tarn.broker;

import static dev.tarn.broker.LogCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.broker.copy.Inventory;
import dev.tarn.broker.copy.KafkaSegment;
import dev.tarn.broker.kafka.GuardedBroker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Fails if a new Kafka truncates by a way that {@link GuardedBroker} doesn't see. */
@Timeout(300)
@Tag("long")
class RefusalIT {
    private static final int[] ALL = {0, 1, 2, 3, 4, 5};

    @Test
    void followersKeepWhatTheirLeaderHasLostUntilAnOperatorGivesItUp(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
        try (LogCluster cluster = new LogCluster(root, ALL.length)) {
            cluster.start(ALL);
            cluster.awaitReady(ALL);
            Sample sample = new Sample(cluster, 3, 4, 5);
            byte[] saved = sample.bytes(3);
            for (int node = 5; node > 3; node--) {
                cluster.stopCleanly(node);
                cluster.awaitInSync(sample.topic, node - 3);
            }
            cluster.stopCleanly(3);
            byte[] lost = Files.readAllBytes(sample.segment(3, 2));
            Files.delete(sample.segment(3, 2));
            // So that nothing speaks against the disk.
            cluster.editStamp(
                    3,
                    stamp -> stamp.setInventory(Inventory.parse(stamp.getInventory())
                            .with(sample.partition, Optional.empty())
                            .toMessage()));
            cluster.startWithoutOtherHolders(3);
            cluster.awaitReady(3);

            // A refusal must outlast a crash.
            for (int start = 0; start < 2; start++) {
                cluster.kill(4, 5);
                cluster.start(4, 5);
                for (int node : new int[] {4, 5}) {
                    eventually("it refuses", () -> cluster.health(node).containsRefusing(sample.partition.toString()));
                    assertThat(sample.bytes(node)).isEqualTo(saved);
                    assertThat(cluster.ready(node)).isFalse();
                }
            }

            cluster.override(4);
            cluster.awaitReady(4);
            assertThat(cluster.health(4).getRefusingMap()).isEmpty();
            assertThat(sample.bytes(4)).isEqualTo(sample.bytes(3));
            assertThat(sample.bytes(5)).isEqualTo(saved);
            try (Stream<Path> kept = Files.list(cluster.dir(4).resolve("kept"))) {
                assertThat(KafkaSegment.list(kept.findFirst().orElseThrow())
                                .getLast()
                                .file())
                        .hasBinaryContent(lost);
            }
        }
    }
}
