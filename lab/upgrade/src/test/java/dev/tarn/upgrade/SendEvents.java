package dev.tarn.upgrade;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Sends pairs of events, for the keys 0 and 1, to the topic that {@code tarn ingest} reads. The cluster's own brokers stand
 * in for the user's. It sends one pair, and more until its input ends. Then it prints how many events it has sent.
 */
final class SendEvents {
    private SendEvents() {}

    static void main(String[] args) throws Exception {
        Map<String, Object> settings = Map.of("bootstrap.servers", args[0]);
        try (Admin admin = Admin.create(settings);
                Producer<String, String> producer =
                        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            if (!admin.listTopics().names().get().contains("events")) {
                admin.createTopics(List.of(new NewTopic("events", 2, (short) 3)))
                        .all()
                        .get();
            }
            int sent = 0;
            InputEnd end = new InputEnd();
            do {
                for (int key = 0; key < 2; key++, sent++) {
                    producer.send(new ProducerRecord<>("events", key, String.valueOf(key), "{\"n\":1}"))
                            .get();
                }
            } while (!end.comesWithin(100));
            System.out.println(sent);
        }
    }
}
