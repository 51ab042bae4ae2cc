package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.log.KafkaLayout;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.Topic;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a cut can learn of partitions that have lost their majority. */
@Timeout(300)
@Tag("long")
class StalledEndsIT {
    private static final Topic STREAM = Topic.stream(1);
    private static final Topic BATCH = Topic.batch(1, 2);
    private static final int PARTITIONS = 6;

    @Test
    void theLastCopyProvesItsEndOnlyByCurrentMetadata(@TempDir Path root) throws Exception {
        try (LogCluster cluster = new LogCluster(root, 6);
                KafkaLogAdmin admin = new KafkaLogAdmin(cluster.config);
                KafkaLog log = new KafkaLog(cluster.config, "east")) {
            cluster.start(0, 1, 2, 3, 4, 5);
            cluster.awaitReady(0, 1, 2, 3, 4, 5);
            LogCluster.create(admin, STREAM, PARTITIONS);
            cluster.awaitInSync(STREAM, 3);
            for (int partition = 0; partition < PARTITIONS; partition++) {
                log.append(STREAM, partition, new byte[1]).get();
                log.append(STREAM, partition, new byte[1]).get();
            }
            int stalled = find(cluster, held -> has(cluster, held, 4));
            cluster.kill(2, 5);
            cluster.awaitInSync(STREAM, 2);
            cluster.kill(4);
            LogCluster.eventually("one copy is left", () -> copiesInSync(cluster, stalled) == 1);
            LogCluster.create(admin, BATCH, 1);

            assertThat(admin.currentEnds(STREAM, List.of(stalled), BATCH).get()).containsExactly(2L);
            assertThat(admin.offsetsAt(STREAM, List.of(0L, 0L, 0L, 0L, 0L, 0L), 0)
                            .get())
                    .containsOnly(0L);
            // No metadata lists this one, so none is known to be current.
            assertThatThrownBy(() -> admin.currentEnds(STREAM, List.of(stalled), Topic.batch(1, 3))
                            .get())
                    .hasMessageContaining("No current leader");
        }
    }

    private static int copiesInSync(LogCluster cluster, int partition) throws Exception {
        return cluster.describe(STREAM).get(partition).isr().size();
    }

    private static int find(LogCluster cluster, Predicate<TopicPartitionInfo> wanted) throws Exception {
        return cluster.describe(STREAM).stream()
                .filter(wanted)
                .findFirst()
                .orElseThrow()
                .partition();
    }

    private static boolean has(LogCluster cluster, TopicPartitionInfo partition, int node) {
        int id = KafkaLayout.brokerId(cluster.config.nodes().get(node));
        return partition.replicas().stream().anyMatch(replica -> replica.id() == id);
    }
}
