package dev.tarn.e2e.support;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.serialization.StringDeserializer;

/** For the tests' own clients of Kafka. A change to a topic returns once every broker knows of it. */
public final class Topics {
    private Topics() {}

    /** One request at a time: if a new topic refused a first batch and took the second, the first would never be saved. */
    public static Map<String, Object> settings(String brokers) {
        return Map.of("bootstrap.servers", brokers, "max.in.flight.requests.per.connection", 1);
    }

    public static void create(Admin kafka, NewTopic topic) throws Exception {
        kafka.createTopics(List.of(topic)).all().get();
        awaitPartitions(kafka, topic.name(), topic.numPartitions());
    }

    public static void grow(Admin kafka, String topic, int partitions) throws Exception {
        kafka.createPartitions(Map.of(topic, NewPartitions.increaseTo(partitions)))
                .all()
                .get();
        awaitPartitions(kafka, topic, partitions);
    }

    public static void delete(Admin kafka, String topic) throws Exception {
        kafka.deleteTopics(List.of(topic)).all().get();
        awaitPartitions(kafka, topic, 0);
    }

    /** The quorum answers before the brokers have heard, and any of them may get the next question. */
    private static void awaitPartitions(Admin kafka, String topic, int partitions) throws Exception {
        for (Node broker : kafka.describeCluster().nodes().get()) {
            await().atMost(Duration.ofMinutes(2))
                    .pollDelay(Duration.ZERO)
                    .until(() -> partitionsAt(broker, topic) == partitions);
        }
    }

    /** Only a new client is sure to ask the broker that it was given. */
    private static int partitionsAt(Node broker, String topic) {
        Map<String, Object> settings =
                Map.of("bootstrap.servers", broker.host() + ":" + broker.port(), "allow.auto.create.topics", false);
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            return consumer.partitionsFor(topic).size();
        }
    }
}
