package dev.tarn.e2e.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.Exports;
import dev.tarn.e2e.support.Signals;
import dev.tarn.e2e.support.Topics;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.protocol.config.Role;
import dev.tarn.push.feed.FeedEpoch;
import dev.tarn.records.Json;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A feed goes on exactly where the rows end, or stops with advice that leads there. Each message adds 1 to its key. */
@Tag("long")
class ResumedFeedsIT {
    private static final String SCHEMA = """
        {"type": "record", "name": "R", "fields": [{"name": "id", "type": "long"}, {"name": "n", "type": "long", "default": 0}]}""";

    private final TestCluster cluster = TestCluster.sharedOneRegion();
    private final String brokers = cluster.config().nodes(Role.LOG).getFirst().address();
    private final Map<String, Object> settings = Topics.settings(brokers);
    private final Admin kafka = Admin.create(settings);
    private final Producer<String, String> producer =
            new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    private final TarnClient client = TarnClient.connect(cluster.config(), "east");
    private String name;
    private String topic;
    private String backup;

    @TempDir
    Path dir;

    @AfterEach
    void close() {
        producer.close();
        kafka.close();
        client.close();
    }

    @Test
    void anotherGroupGoesOnFromTheBackupWhetherItBeganBeforeTheRestoreOrAfter() throws Exception {
        createFed("heir", 2);
        send(0, 3);
        cluster.tarn(ingest());
        cluster.tarn("export", name, backup);
        send(0, 1);
        send(1, 2);

        create("heir-early");
        cluster.tarn(ingest());
        cluster.tarn("restore", name, backup, "--confirm");
        cluster.tarn(ingest());
        assertSums(4, 2);

        create("heir-late");
        cluster.tarn("restore", name, backup);
        assertThat(cluster.run(ingest("--id=event", "--from-beginning")).stderr())
                .contains("could count twice");
        cluster.tarn(ingest("--from-beginning"));
        assertSums(4, 2);
    }

    @Test
    void aBackupKnowsOfAMovedGroupAndNeedsNoMessageThatItHas() throws Exception {
        createFed("moved-on", 2);
        String[] ingest = ingest("--consumer-config", file("group", "group.id=moved-on"));
        send(0, 2);
        send(1, 2);
        cluster.tarn(ingest);
        send(0, 5);
        move(0, 7);
        cluster.tarn(ingest);
        kafka.deleteRecords(Map.of(new TopicPartition(topic, 1), RecordsToDelete.beforeOffset(2)))
                .all()
                .get();
        cluster.tarn("export", name, backup);
        send(0, 1);
        cluster.tarn("restore", name, backup, "--confirm");
        cluster.tarn(ingest);
        assertSums(3, 2);

        move(0, 8);
        cluster.tarn("restore", name, backup, "--confirm");
        assertThat(cluster.run(ingest).stderr()).contains("delete the group's offsets");
        kafka.deleteConsumerGroups(List.of(topic)).all().get();
        cluster.tarn(ingest);
        assertSums(3, 2);
    }

    @Test
    void offsetsThatStayInACommandLineBeginNoSecondReplay() throws Exception {
        createFed("two-replays", 1);
        send(0, 5);
        for (int offset : List.of(1, 4, 1)) {
            cluster.tarn(ingest("--replay-from=" + offset));
        }
        assertSums(5);
    }

    @Test
    void anEventWhoseCopiesLieOnBothSidesOfABackupCountsOnce() throws Exception {
        createFed("straddled", 1);
        String[] ingest = ingest("--id=event", "--replay-from=0");
        send(0, "{\"n\":1,\"event\":\"a\"}");
        cluster.tarn(ingest);
        cluster.tarn("export", name, backup);
        send(0, "{\"n\":1,\"event\":\"a\"}");
        send(0, "{\"n\":1,\"event\":\"b\"}");
        cluster.tarn(ingest);
        for (int restores = 0; restores < 2; restores++) {
            cluster.tarn("restore", name, backup, "--confirm");
            cluster.tarn(ingest);
            assertSums(2);
        }
    }

    @Test
    void feedsWhoseMarksAreLostStopUntilARestoreOrAReplay() throws Exception {
        createFed("marks-lost", 1);
        String[] write = write(1, file("hour.csv", "id,n\n1,1\n"));
        send(0, 2);
        cluster.tarn(ingest());
        cluster.tarn(write);
        cluster.tarn("export", name, backup);
        send(0, 1);

        loseMarks();
        assertThat(cluster.run(ingest()).stderr()).contains("tarn restore", "--replay-from");
        assertThat(cluster.run(write).stderr()).contains("tarn restore", "Nothing was saved");
        cluster.tarn("restore", name, backup, "--confirm");
        cluster.tarn(ingest());
        cluster.tarn(write);
        assertSums(3, 1);

        loseMarks();
        send(0, 1);
        cluster.tarn(ingest("--replay-from=3"));
        cluster.tarn(write(2, file("next.csv", "id,n\n1,10\n")));
        assertSums(4, 11);
    }

    @Test
    void anInputOfABackupThatIsLoadedWithoutItsMarksDoesNotCountAgain() throws Exception {
        String schema = SCHEMA.replace("[{", "[{\"name\": \"part\", \"type\": \"long\"}, {");
        backup = dir.resolve("placed.backup").toString();
        name = "placed";
        cluster.tarn("dataset", "create", name, "--key=part,id", "--partitions=2", "--schema", schema);
        String input = file("hour.csv", "part,id,n\n0,0,1\n");
        cluster.tarn(write(1, input));
        cluster.tarn("export", name, backup);

        name = "placed-anew";
        cluster.tarn(
                "dataset", "create", name, "--key=part,id", "--place-by=part", "--partitions=2", "--schema", schema);
        assertThat(cluster.run("restore", name, backup).stderr()).contains("--place-by");
        cluster.tarn("push", name, backup);
        assertThat(cluster.run(write(1, input)).stderr()).contains("could count twice");
        cluster.tarn(write(2, file("next.csv", "part,id,n\n0,0,10\n")));
        assertSums(11);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "0,00002\n"})
    void aFileThatChangesWhileItIsSentIsFinishedByARerun(String otherLine) throws Exception {
        create("changed" + otherLine.length());
        int rows = 100_000;
        // Each line ends where a reader's buffer may.
        String text = "id,n\n0,00000001\n" + "0,00001\n".repeat(rows - 1);
        String[] write = write(1, file("hour.csv", text));
        cluster.tarn("dataset", "quota", name, "--write-bytes-per-second=100000");
        Process first = cluster.command(write)
                .redirectOutput(Redirect.DISCARD)
                .redirectError(dir.resolve("said").toFile())
                .start();
        try {
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> client.records(name).get(0L).value() != null);
            Signals.send("STOP", first);
            cluster.tarn("dataset", "quota", name, "--write-bytes-per-second=0");
            file("hour.csv", otherLine.repeat(rows));
            Signals.send("CONT", first);
            assertThat(first.waitFor()).isNotZero();
        } finally {
            first.destroyForcibly();
        }
        file("hour.csv", text);
        cluster.tarn(write);
        assertSums(rows);
    }

    /** As the controllers do when a loss passes a push's cut. */
    private void loseMarks() {
        for (int index = 0; index < 2; index++) {
            Dataset dataset = client.admin().describe(name).join();
            FeedEpoch.replace(
                    client.admin(),
                    dataset,
                    index,
                    dataset.getFeeds(index).toBuilder()
                            .setTrust(Feed.Trust.LOST)
                            .build());
        }
    }

    private void assertSums(Integer... sums) throws IOException {
        assertThat(Exports.rows(cluster, name))
                .map(row -> Json.parse(row.replace('\'', '"')).get("n").asInt())
                .containsExactly(sums);
    }

    private String[] ingest(String... options) {
        String[] command = {"ingest", name, "--brokers", brokers, "--topic", topic, "--add=n", "--once"};
        return ObjectArrays.concat(command, options, String.class);
    }

    private String[] write(int run, String file) {
        return new String[] {"write", name, file, "--add=n", "--feed=hourly", "--run=" + run};
    }

    private void move(int partition, long offset) throws Exception {
        kafka.alterConsumerGroupOffsets(
                        topic, Map.of(new TopicPartition(topic, partition), new OffsetAndMetadata(offset)))
                .all()
                .get();
    }

    private void send(int key, int messages) throws Exception {
        for (int i = 0; i < messages; i++) {
            send(key, "{\"n\":1}");
        }
    }

    private void send(int key, String value) throws Exception {
        producer.send(new ProducerRecord<>(topic, key, String.valueOf(key), value))
                .get();
    }

    private String file(String file, String text) throws IOException {
        return Files.writeString(dir.resolve(file), text).toString();
    }

    private void createFed(String dataset, int partitions) throws Exception {
        create(dataset);
        topic = dataset;
        backup = dir.resolve("all.backup").toString();
        Topics.create(kafka, new NewTopic(topic, partitions, (short) 1));
    }

    private void create(String dataset) {
        name = dataset;
        cluster.tarn("dataset", "create", name, "--key=id", "--partitions=2", "--schema", SCHEMA);
    }
}
