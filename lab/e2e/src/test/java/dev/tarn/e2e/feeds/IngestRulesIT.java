package dev.tarn.e2e.feeds;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import dev.tarn.e2e.support.Exports;
import dev.tarn.e2e.support.Topics;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.Advice;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tombstones and partial rows. The cluster's own brokers stand in for the user's. */
@Tag("long")
class IngestRulesIT {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String SCHEMA = """
            {"type": "record", "name": "R", "fields": [{"name": "id", "type": "string"},
              {"name": "n", "type": ["null", "long"]}, {"name": "m", "type": ["null", "long"]}]}""";

    private final TestCluster cluster = TestCluster.sharedOneRegion();
    private final String brokers = cluster.config().nodes(Role.LOG).getFirst().address();
    private final Map<String, Object> settings = Topics.settings(brokers);
    private final Producer<byte[], byte[]> producer =
            new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    private String name;

    @TempDir
    Path dir;

    @AfterEach
    void closeProducer() {
        producer.close();
    }

    @Test
    void aRunThatStartsWithATombstoneInJsonDeletesItsRow() throws Exception {
        create("ingest-json-keys", Map.of());
        send("'ann'", "{'id':'ann','n':1,'m':1}");
        send("'bob'", "{'id':'bob','n':2,'m':2}");
        cluster.tarn(ingest());
        send("'ann'", null);
        cluster.tarn(ingest());
        assertRows("{'id':'bob','n':2,'m':2}");
    }

    @Test
    void partialRowsAreMergedOrReplaceAsTold() throws Exception {
        create("ingest-partial", Map.of());
        send("a", "{'n':1,'m':1}");
        send("b", "{'n':1,'m':1}");
        cluster.tarn(ingest());
        send("a", "{'n':2}");
        send("b", null);
        send("b", "{'m':3}");
        send("c", "{'n':4}");
        send("c", "{'m':5}");
        assertFails(cluster.run(ingest("--skip-bad")), "offset 2", "lacks [m]", "--merge", "--replace");
        cluster.tarn(ingest("--merge"));
        send("c", "{'m':6}");
        assertRows("{'id':'a','n':2,'m':1}", "{'id':'b','n':null,'m':3}", "{'id':'c','n':4,'m':5}");
        cluster.tarn(ingest("--replace"));
        assertRows("{'id':'a','n':2,'m':1}", "{'id':'b','n':null,'m':3}", "{'id':'c','n':null,'m':6}");
    }

    @Test
    void stopsWhereCompactionMayHaveDroppedATombstone() throws Exception {
        create(
                "ingest-compacted",
                Map.of(
                        "cleanup.policy", "compact",
                        "delete.retention.ms", "1",
                        "segment.ms", "100",
                        "min.cleanable.dirty.ratio", "0"));
        send("a", "{'n':1,'m':1}");
        cluster.tarn(ingest());
        send("a", null);
        await().atMost(PATIENCE).pollInterval(Duration.ofSeconds(1)).until(() -> {
            send("b", "{'n':2,'m':2}");
            return firstKey().equals("b");
        });

        assertFails(cluster.run(ingest()), "Deletes may have been missed", "delete.retention.ms", "--confirm");
        assertRows("{'id':'a','n':1,'m':1}");
        Advice.follow(cluster, ingest());
        cluster.tarn(ingest());
        assertRows("{'id':'a','n':1,'m':1}", "{'id':'b','n':2,'m':2}");
    }

    private String firstKey() {
        try (Consumer<String, String> consumer =
                new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(new TopicPartition(name, 0)));
            consumer.seekToBeginning(consumer.assignment());
            var messages = consumer.poll(Duration.ofSeconds(10)).iterator();
            return messages.hasNext() ? messages.next().key() : "";
        }
    }

    private void assertRows(String... rows) {
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThat(Exports.rows(cluster, name)).containsExactly(rows));
    }

    private static void assertFails(CommandResult result, String... words) {
        assertThat(result.exitCode()).as(result.toString()).isEqualTo(1);
        assertThat(result.stderr()).contains(words);
    }

    private String[] ingest(String... options) {
        return ObjectArrays.concat(
                new String[] {"ingest", name, "--brokers", brokers, "--topic", name, "--once"}, options, String.class);
    }

    private void send(String key, String value) throws Exception {
        producer.send(new ProducerRecord<>(name, bytes(key), value == null ? null : bytes(value)))
                .get();
    }

    private static byte[] bytes(String text) {
        return text.replace('\'', '"').getBytes(UTF_8);
    }

    private void create(String dataset, Map<String, String> topicSettings) throws Exception {
        name = dataset;
        Path schema = Files.writeString(dir.resolve("schema.avsc"), SCHEMA);
        cluster.tarn("dataset", "create", name, "--key", "id", "--partitions", "2", "--schema", schema.toString());
        try (Admin admin = Admin.create(settings)) {
            Topics.create(admin, new NewTopic(name, 1, (short) 1).configs(topicSettings));
        }
    }
}
