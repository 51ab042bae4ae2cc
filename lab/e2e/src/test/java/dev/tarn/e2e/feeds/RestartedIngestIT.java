package dev.tarn.e2e.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.FedDataset;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A new process of {@code tarn ingest} knows what the last one had in its memory. */
@Tag("long")
class RestartedIngestIT extends FedDataset {
    @Test
    void keysThatNamedNoRowStopATombstoneThoughTheirMessagesAreGone() throws Exception {
        create("foreign-keys", "");
        createTopic(1);
        send(0, 7, "{'id':1,'n':1}");
        tarn(ingest("--replace"));
        expire(1);
        send(0, 7, null);

        assertThat(refusal(ingest("--replace"))).contains("not the key columns");
    }

    @Test
    void soDoThoseOfAnotherPartitionThatNoProcessHasRead() throws Exception {
        create("foreign-elsewhere", "");
        createTopic(2);
        send(0, 7, "{'id':1,'n':1}");
        send(1, 8, null);

        assertThat(refusal(ingest("--replace --replay-from 1,0"))).contains("not the key columns");
    }

    @Test
    void aRestoreNeedsNoMessageThatAKilledProcessHasSaved() throws Exception {
        create("killed-quiet", "");
        createTopic(1);
        Process service =
                cluster.command(words(ingest("--add n").replace("--once", ""))).start();
        try {
            for (int sum = 1; sum <= 3; sum++) {
                send(0, 1, "{'n':1}");
                awaitCommit(sum);
            }
        } finally {
            service.destroyForcibly().waitFor();
        }
        tarn(ingest("--add n"));
        expire(3);
        tarn("export NAME " + dir.resolve("all.backup"));
        tarn("restore NAME --confirm " + dir.resolve("all.backup"));

        send(0, 1, "{'n':1}");
        tarn(ingest("--add n"));
        assertThat(rows()).containsExactly("1=4");
    }

    private void awaitCommit(long offset) {
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            String group = "tarn-" + name + "-"
                    + Long.toHexString(client.admin().describe(name).join().getId());
            await().atMost(Duration.ofMinutes(2))
                    .until(() ->
                            kafka
                                    .listConsumerGroupOffsets(group)
                                    .partitionsToOffsetAndMetadata()
                                    .get()
                                    .values()
                                    .stream()
                                    .anyMatch(commit -> commit.offset() == offset));
        }
    }

    private void expire(long below) throws Exception {
        kafka.deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(below)))
                .all()
                .get();
    }
}
