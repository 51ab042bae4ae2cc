package dev.tarn.e2e.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import dev.tarn.e2e.support.Exports;
import dev.tarn.e2e.support.Signals;
import dev.tarn.e2e.support.Topics;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.Advice;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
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

/** A feed that can't prove where it stands stops. The cluster's own brokers stand in for the user's. */
@Tag("long")
class IngestPositionIT {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String SCHEMA = """
            {"type": "record", "name": "R", "fields": [{"name": "id", "type": "string"},
              {"name": "n", "type": ["null", "long"]}, {"name": "s", "type": ["null", "string"]}]}""";

    private final TestCluster cluster = TestCluster.shared();
    private final String brokers = cluster.config().nodes(Role.LOG).getFirst().address();
    private final Admin kafka = Admin.create(Map.of("bootstrap.servers", brokers));
    private String name;

    @TempDir
    Path dir;

    @AfterEach
    void close() {
        kafka.close();
    }

    @Test
    void aGroupFeedsOnlyOneDataset() throws Exception {
        create("position-shared");
        send(0, "{'n':1}");
        cluster.tarn(ingest("--merge", "--once"));
        createDataset("position-other");
        String[] other = ingest("--merge", "--once", "--from-beginning");
        other[1] = "position-other";
        assertStops(cluster.run(other), "belongs to the feed of position-shared");
    }

    @Test
    void aRestoredDatasetIsNotFedAgainUnasked() throws Exception {
        create("position-restored");
        send(0, "{'n':1}", "{'n':1}");
        cluster.tarn(ingest("--add", "n", "--once"));
        String backup = dir.resolve("restored.backup").toString();
        cluster.tarn("export", name, backup);
        cluster.tarn("dataset", "delete", name, "--confirm");
        createDataset(name);
        cluster.tarn("push", name, file("export.jsonl", "{\"id\":\"ann\",\"n\":2,\"s\":null}"), "--hold");
        String[] inDefaultGroup = {"ingest", name, "--brokers", brokers, "--topic", name, "--add", "n", "--once"};
        assertStops(cluster.run(inDefaultGroup), "may already hold its messages");
        cluster.tarn("activate", name);
        send(0, "{'n':1}");
        assertStops(Advice.run(cluster, ingest("--add", "n", "--once")), "nothing shows");
        cluster.tarn("push", name, backup);

        assertStops(cluster.run(inDefaultGroup), "may already hold its messages");
        assertStops(cluster.run(ingest("--add", "n", "--once")), "an earlier dataset");
        OffsetAndMetadata fed = committed();
        move(new OffsetAndMetadata(1));
        assertStops(cluster.run(ingest("--add", "n", "--once")), "from offset 1 to 2 are older than the export");
        move(fed);
        Advice.follow(cluster, ingest("--add", "n", "--once"));
        assertSum(3);
    }

    @Test
    void eventTimesDoNotLetAFeedStartOverAPushedBackup() throws Exception {
        create("position-timed");
        cluster.tarn(
                "push",
                name,
                file("night.jsonl", "{\"id\":\"ann\",\"n\":2,\"s\":null}"),
                "--as-of=2024-01-01T00:00:00Z");
        send(0, "{'n':1,'at':'2024-01-02T00:00:00Z'}");
        cluster.tarn(ingest("--add=n", "--at=at", "--once"));
        String backup = dir.resolve("timed.backup").toString();
        cluster.tarn("export", name, backup);
        createDataset("position-timed-copy");
        cluster.tarn("push", "position-timed-copy", backup);

        assertStops(
                cluster.run(
                        "ingest",
                        "position-timed-copy",
                        "--brokers",
                        brokers,
                        "--topic",
                        name,
                        "--add=n",
                        "--at=at",
                        "--once"),
                "may already hold its messages");
    }

    @Test
    void stopsWhenItsTopicIsMadeAgain() throws Exception {
        create("position-remade");
        send(0, "{'n':1}");
        Path log = dir.resolve("ingest.log");
        Process feed = cluster.command(ingest("--add", "n"))
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            await().atMost(PATIENCE)
                    .until(() -> committed() != null && committed().offset() == 1);
            Signals.send("STOP", feed);
            Topics.delete(kafka, name);
            createTopic();
            send(0, "{'n':1}", "{'n':1}");
            Signals.send("CONT", feed);
            assertThat(feed.waitFor(PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
        } finally {
            feed.destroyForcibly().waitFor();
        }
        assertThat(feed.exitValue()).isEqualTo(1);
        assertThat(log).content().contains("was deleted");
        assertSum(1);
    }

    @Test
    void stopsWhereTheTopicHasLostWhatItRead() throws Exception {
        create("position-truncated");
        send(0, "{'n':1}");
        cluster.tarn(ingest("--add", "n", "--once"));
        OffsetAndMetadata read = committed();
        assertThat(read.leaderEpoch()).isPresent();

        // A new epoch begins at offset 1, and the group stands as if it had read a second message of the old one.
        var log = cluster.local().nodes().stream()
                .filter(node -> node.config().role() == Role.LOG)
                .toList();
        cluster.local().kill(log);
        cluster.local().up();
        send(0, "{'n':1}", "{'n':1}");
        move(new OffsetAndMetadata(2, read.leaderEpoch(), read.metadata()));
        assertStops(cluster.run(ingest("--add", "n", "--once")), "has lost messages", "from 1 on");
    }

    @Test
    void stopsWhereMessagesHaveExpiredWhateverItsSettingsAndInANewPartitionToo() throws Exception {
        create("position-expired");
        send(0, "{'n':1}");
        cluster.tarn(ingest("--add", "n", "--once"));
        send(0, "{'n':1}", "{'n':1}");
        expire(0, 2);
        assertStops(cluster.run(ingest("--add", "n", "--once")), name + "-0 from offset 1 on have expired");

        move(new OffsetAndMetadata(2));
        Topics.grow(kafka, name, 2);
        send(1, "{'n':1}", "{'n':1}");
        expire(1, 1);
        assertStops(cluster.run(ingest("--add", "n", "--once")), name + "-1 from offset 0 on have expired");
    }

    @Test
    void messagesThatTheGroupIsMovedBackToCountAgain() throws Exception {
        create("position-rewound");
        send(0, "{'n':1}", "{'n':10}");
        cluster.tarn(ingest("--add", "n", "--once"));
        cluster.tarn(
                "push", name, file("night.jsonl", "{\"id\":\"ann\",\"n\":1,\"s\":null}"), "--as-of", cluster.cut(name));
        move(new OffsetAndMetadata(1));
        cluster.tarn(ingest("--add", "n", "--once"));
        assertSum(11);
    }

    @Test
    void additionsWithIdsCountOnceInAReplayAndATombstoneStopsThem() throws Exception {
        create("position-ids");
        send(0, "{'n':1,'event':'a'}", "{'n':1,'event':'a'}", "{'n':1,'event':'b'}");
        cluster.tarn(ingest("--add", "n", "--id", "event", "--once"));
        move(new OffsetAndMetadata(0));
        send(0, "{'n':1,'event':'c'}", null);
        assertStops(cluster.run(ingest("--add", "n", "--id", "event", "--once")), "offset 4", "tombstones", "{0=4}");
        assertSum(3);
    }

    @Test
    void stopsWhenItsTopicGainsPartitionsAndThenReadsTheOldMessagesFirst() throws Exception {
        create("position-grown");
        send(0, "{'n':1}");
        cluster.tarn(ingest("--merge", "--once"));
        send(0, "{'n':2}");
        Topics.grow(kafka, name, 2);
        send(1, "{'n':3}");
        assertStops(cluster.run(ingest("--merge", "--once")), "grown to 2", "--grown-at");
        assertStops(cluster.run(ingest("--merge", "--once", "--grown-at", "3,0")), "ends at 2");
        assertSum(1);
        cluster.tarn(ingest("--merge", "--once", "--grown-at", "2,0"));
        assertSum(3);
        send(1, "{'n':4}");
        cluster.tarn(ingest("--merge", "--once"));
        assertSum(4);
    }

    @Test
    void aPushBetweenAFeedsStartAndItsFirstWriteIsSeen() throws Exception {
        create("position-late-push");
        send(0, "{'n':1,'likes':1}");
        assertStops(cluster.run(ingest("--add", "n", "--once")), "--ignore-unknown");
        cluster.tarn("push", name, file("export.jsonl", "{\"id\":\"ann\",\"n\":1,\"s\":null}"));
        assertStops(cluster.run(ingest("--add", "n", "--once", "--ignore-unknown")), "may already hold its messages");
        assertSum(1);
    }

    @Test
    void aTopicThatCompressesWellNeedsNoLargeHeap() throws Exception {
        create("position-packed");
        try (Producer<String, String> producer = producer()) {
            String row = "{\"n\":7,\"s\":\"" + "0,".repeat(50_000) + "\"}";
            for (int i = 0; i < 3_000; i++) {
                producer.send(new ProducerRecord<>(name, "ann", row));
            }
        }
        ProcessBuilder feed = cluster.command(ingest("--once", "--json"));
        feed.environment().put("TARN_JAVA_OPTS", "-Xmx200m");
        CommandResult result = CommandRunner.run(feed, "");
        assertThat(result.exitCode()).as(result.toString()).isZero();
        assertThat(result.json().get("messages").asInt()).isEqualTo(3_000);
    }

    private void assertSum(int sum) throws IOException {
        assertThat(Exports.rows(cluster, name)).containsExactly("{'id':'ann','n':" + sum + ",'s':null}");
    }

    private static void assertStops(CommandResult result, String... words) {
        assertThat(result.exitCode()).as(result.toString()).isEqualTo(1);
        assertThat(result.stderr()).contains(words);
    }

    private OffsetAndMetadata committed() throws Exception {
        return kafka.listConsumerGroupOffsets(name)
                .partitionsToOffsetAndMetadata()
                .get()
                .get(new TopicPartition(name, 0));
    }

    /** Kafka takes this only once the last member has left the group. */
    private void move(OffsetAndMetadata offset) {
        await().atMost(PATIENCE).ignoreExceptions().until(() -> {
            kafka.alterConsumerGroupOffsets(name, Map.of(new TopicPartition(name, 0), offset))
                    .all()
                    .get();
            return true;
        });
    }

    private void expire(int partition, long below) throws Exception {
        kafka.deleteRecords(Map.of(new TopicPartition(name, partition), RecordsToDelete.beforeOffset(below)))
                .all()
                .get();
    }

    private String[] ingest(String... options) throws IOException {
        String settings = file("consumer.properties", "auto.offset.reset=earliest\ngroup.id=" + name);
        String[] command = {"ingest", name, "--brokers", brokers, "--topic", name, "--consumer-config", settings};
        return ObjectArrays.concat(command, options, String.class);
    }

    private void send(int partition, String... values) throws Exception {
        try (Producer<String, String> producer = producer()) {
            for (String value : values) {
                String json = Optional.ofNullable(value)
                        .map(text -> text.replace('\'', '"'))
                        .orElse(null);
                producer.send(new ProducerRecord<>(name, partition, "ann", json))
                        .get();
            }
        }
    }

    private Producer<String, String> producer() {
        return new KafkaProducer<>(
                Map.of(
                        "bootstrap.servers",
                        brokers,
                        "compression.type",
                        "zstd",
                        "max.in.flight.requests.per.connection",
                        1),
                new StringSerializer(),
                new StringSerializer());
    }

    private String file(String file, String text) throws IOException {
        return Files.writeString(dir.resolve(file), text).toString();
    }

    private void create(String both) throws Exception {
        name = both;
        createDataset(name);
        createTopic();
    }

    private void createDataset(String dataset) {
        cluster.tarn("dataset", "create", dataset, "--key", "id", "--partitions", "1", "--schema", SCHEMA);
    }

    private void createTopic() throws Exception {
        Topics.create(kafka, new NewTopic(name, 1, (short) 3));
    }
}
