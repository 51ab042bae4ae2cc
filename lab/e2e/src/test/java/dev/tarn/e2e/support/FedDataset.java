package dev.tarn.e2e.support;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Futures;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** A dataset with the columns id, n and at, and a topic of the same name in the cluster's own log. */
public abstract class FedDataset {
    private static final String SCHEMA = """
            {"type": "record", "name": "R", "fields": [{"name": "id", "type": "long"},
              {"name": "n", "type": ["null", "long"]},
              {"name": "at", "type": ["null", {"type": "long", "logicalType": "timestamp-millis"}]}]}""";

    public final TestCluster cluster = TestCluster.sharedOneRegion();
    private final String brokers = cluster.config().nodes(Role.LOG).getFirst().address();
    private final Map<String, Object> settings = Topics.settings(brokers);
    public final Admin kafka = Admin.create(settings);
    public final Producer<String, String> producer =
            new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());

    private final Queue<Future<?>> sent = new ConcurrentLinkedQueue<>();

    public String name;
    public String topic;

    @TempDir
    public Path dir;

    @AfterEach
    public void close() {
        producer.close();
        kafka.close();
    }

    public void create(String dataset, String options) throws IOException {
        name = dataset;
        tarn("dataset create NAME --key id --partitions 2 --schema " + file("schema", SCHEMA) + " " + options);
    }

    public void createTopic(int partitions) throws Exception {
        topic = name;
        Topics.create(kafka, new NewTopic(topic, partitions, (short) 1));
    }

    public void send(int partition, long key, String value) {
        sent.add(producer.send(new ProducerRecord<>(
                topic, partition, String.valueOf(key), value == null ? null : value.replace('\'', '"'))));
    }

    public void sendWithoutKey(int partition, String value) {
        sent.add(producer.send(new ProducerRecord<>(topic, partition, null, value.replace('\'', '"'))));
    }

    /** The command that reads what has been sent. */
    public String ingest(String options) {
        producer.flush();
        sent.forEach(Futures::getUnchecked);
        return "ingest NAME --once --brokers " + brokers + " --topic " + topic + " " + options;
    }

    public JsonNode tarn(String command) {
        return cluster.tarn(words(command));
    }

    public String refusal(String command) {
        var result = cluster.run(words(command));
        assertThat(result.exitCode()).as("the exit status of %s", command).isOne();
        return result.stderr();
    }

    public String[] words(String command) {
        return command.replace("NAME", name).split(" +");
    }

    public String file(String file, String text) throws IOException {
        return Files.writeString(dir.resolve(file), text).toString();
    }

    /** Each row as ID=N. */
    public List<String> rows() throws IOException {
        return Exports.rows(cluster, name).stream()
                .map(row -> row.replaceAll("\\{'id':(\\d+),'n':(\\w+),.*", "$1=$2"))
                .toList();
    }
}
