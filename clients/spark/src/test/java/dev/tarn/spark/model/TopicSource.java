package dev.tarn.spark.model;

import com.google.common.base.Joiner;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** For {@code tarn ingest}. Its Kafka is the log node of another cluster, which no fault reaches. */
final class TopicSource implements Source, AutoCloseable {
    static final String TOPIC = "events";

    private final Site site;
    private final Random random;
    private final TestCluster kafka = TestCluster.createOneRegion(1);
    private final Map<String, Object> settings =
            Map.of("bootstrap.servers", kafka.config().nodes(Role.LOG).get(0).address());
    private final List<Long> ends = new ArrayList<>(List.of(0L, 0L));
    private String command =
            "ingest NAME --once --add n --topic " + TOPIC + " --brokers " + settings.get("bootstrap.servers");

    TopicSource(Site site, Random random) throws Exception {
        this.site = site;
        this.random = random;
        var unused = kafka.local().start(kafka.local().nodes(node -> node.role() == Role.LOG), FeedModelIT.PATIENCE);
        try (Admin admin = Admin.create(settings)) {
            admin.createTopics(List.of(new NewTopic(TOPIC, ends.size(), (short) 1)))
                    .all()
                    .get();
        }
    }

    void grow() throws Exception {
        ends.add(0L);
        try (Admin admin = Admin.create(settings)) {
            admin.createPartitions(Map.of(TOPIC, NewPartitions.increaseTo(ends.size())))
                    .all()
                    .get();
        }
        command += " --grown-at " + Joiner.on(',').join(ends);
    }

    @Override
    public void crash() throws Exception {
        produce(30_000);
        site.kill(command, 1);
    }

    @Override
    public boolean catchUp() throws Exception {
        produce(100);
        return Source.succeeded(site.run(command));
    }

    @Override
    public Runnable noteBackup() {
        return () -> {};
    }

    private void produce(int count) throws Exception {
        List<Future<?>> sent = new ArrayList<>();
        try (Producer<String, String> producer =
                new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            for (Site.Event event : site.draw(random, 0, count)) {
                int partition = (int) (event.key() % ends.size());
                ends.set(partition, ends.get(partition) + 1);
                sent.add(producer.send(new ProducerRecord<>(
                        TOPIC,
                        partition,
                        String.valueOf(event.key()),
                        event.amount() == 0 ? null : "{\"n\":" + event.amount() + "}")));
            }
        }
        for (Future<?> message : sent) {
            message.get();
        }
    }

    @Override
    public void close() {
        kafka.close();
    }
}
