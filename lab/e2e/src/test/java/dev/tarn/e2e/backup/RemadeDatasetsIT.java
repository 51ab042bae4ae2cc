package dev.tarn.e2e.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.e2e.support.FedDataset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that stay in a service or a scheduler meet a backup that was loaded without their marks. */
@Tag("long")
class RemadeDatasetsIT extends FedDataset {
    @ParameterizedTest
    @ValueSource(strings = {"push", "restore"})
    void anOldReplayDoesNotBeginAnew(String load) throws Exception {
        create("old-replay-" + load, "");
        createTopic(1);
        Path backup = dir.resolve("all.backup");
        send(0, 1, "{'n':1}");
        tarn(ingest("--add n"));
        tarn("export NAME " + backup);
        send(0, 1, "{'n':10}");
        tarn("push NAME --as-of " + cluster.cut(name) + " " + file("batch.csv", "id,n,at\n1,11,\n"));
        send(0, 1, "{'n':100}");
        String service = ingest("--add n --replay-from 2");
        tarn(service);
        if (load.equals("push")) {
            Files.delete(backup);
            tarn("export NAME " + backup);
            deleteGroups();
        }
        tarn("dataset delete NAME --confirm");
        tarn("dataset restore " + backup);
        tarn(load + " NAME " + backup);

        assertThat(refusal(service)).contains("Leave the option out", "--confirm=earlier-dataset");
        tarn(ingest(load.equals("push") ? "--add n --replay-from 3" : "--add n"));
        assertThat(rows()).containsExactly("1=111");
    }

    @Test
    void aReplayFromAfterTheBackupSkipsNoMessageOnceItsGroupIsGone() throws Exception {
        create("forgotten-replay", "");
        createTopic(1);
        Path backup = dir.resolve("all.backup");
        send(0, 1, "{'n':1}");
        tarn(ingest("--add n " + ownGroup()));
        tarn("export NAME " + backup);
        send(0, 1, "{'n':10}");
        tarn("push NAME --as-of " + cluster.cut(name) + " " + file("batch.csv", "id,n,at\n1,11,\n"));
        send(0, 1, "{'n':100}");
        String service = ingest("--add n --replay-from 2 " + ownGroup());
        tarn(service);
        kafka.deleteConsumerGroups(List.of(name)).all().get();
        tarn("dataset delete NAME --confirm");
        tarn("dataset restore " + backup);
        tarn("restore NAME " + backup);

        assertThat(refusal(service + " --confirm=earlier-dataset@00000000")).contains("Leave the option out");
        assertThat(refusal(service)).contains("Leave the option out");
        assertThat(rows()).containsExactly("1=1");
        tarn(ingest("--add n --replay-from 1 " + ownGroup()));
        assertThat(rows()).containsExactly("1=111");
    }

    @Test
    void offsetsThatAreSetByHandCountNoRestoredMessageAgain() throws Exception {
        create("fast-producer", "");
        createTopic(1);
        Path export = dir.resolve("all.avro");
        producer.send(
                new ProducerRecord<>(topic, 0, Instant.now().plusSeconds(1_800).toEpochMilli(), "1", "{\"n\":1}"));
        tarn(ingest("--add n"));
        tarn("export NAME " + export);
        create("fast-producer-anew", "");
        tarn("push NAME " + export);
        send(0, 1, "{'n':10}");

        moveOwnGroup(0);
        assertThat(refusal(ingest("--add n " + ownGroup()))).contains("from offset 0 to 1");
        moveOwnGroup(1);
        tarn(ingest("--add n " + ownGroup()));
        assertThat(rows()).containsExactly("1=11");
    }

    private void moveOwnGroup(long offset) throws Exception {
        kafka.alterConsumerGroupOffsets(name, Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(offset)))
                .all()
                .get();
    }

    private String ownGroup() throws IOException {
        return "--consumer-config " + file("consumer.properties", "group.id=" + name);
    }

    @Test
    void aRerunIsNotSkippedAfterARestoreThatLeftTheFeeds() throws Exception {
        create("feeds-left", "");
        Path backup = dir.resolve("all.backup");
        tarn(adding(1, 100));
        tarn("export NAME " + backup);
        String write = adding(2, 5);
        tarn(write);
        tarn("restore NAME --confirm --leave-feeds " + backup);

        assertThat(refusal(write)).contains("--feed hourly-backfill --run 2");
        Path second = dir.resolve("second.backup");
        tarn("export NAME " + second);
        tarn("restore NAME --confirm " + second);
        assertThat(refusal(write)).contains("--feed hourly-backfill --run 2");

        tarn(write.replace("hourly", "hourly-backfill"));
        tarn(write.replace("hourly", "hourly-backfill"));
        assertThat(rows()).containsExactly("1=105");
    }

    @Test
    void aFeedThatTheDatasetHasAlreadyLearnsOfAPushedBackupsInput() throws Exception {
        create("same-feed", "");
        Path backup = dir.resolve("all.backup");
        String write = adding(2, 5);
        tarn(write);
        tarn("export NAME " + backup);
        create("same-feed-anew", "");
        tarn(adding(1, 100));
        tarn("restore NAME --confirm --leave-feeds " + backup);

        assertThat(refusal(write)).contains("could count twice");
        assertThat(rows()).containsExactly("1=5");
    }

    private String adding(int run, int amount) throws IOException {
        return "write NAME --add n --feed hourly --run " + run + " "
                + file(amount + ".csv", "id,n\n1," + amount + "\n");
    }

    private void deleteGroups() throws Exception {
        kafka.deleteConsumerGroups(kafka.listGroups().all().get().stream()
                        .map(GroupListing::groupId)
                        .filter(group -> group.contains(name))
                        .toList())
                .all()
                .get();
    }
}
