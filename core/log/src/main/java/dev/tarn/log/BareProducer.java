package dev.tarn.log;

import com.google.common.util.concurrent.Futures;
import dev.tarn.protocol.config.ClusterConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Kafka's ordinary blocking producer with a push's batch sizes, which benchmarks compare pushes with. */
public final class BareProducer implements AutoCloseable {
    private final Producer<byte[], byte[]> producer;
    private final String topic;

    public BareProducer(ClusterConfig cluster, Topic topic) {
        this.topic = new KafkaLayout(cluster).name(topic);
        producer = new KafkaClients(cluster).bareProducer();
    }

    /** Sends a value that many times, to each partition in turn, and waits until all are saved. */
    public void send(byte[] value, int partitions, long times) {
        List<Future<?>> sent = new ArrayList<>();
        for (long i = 0; i < times; i++) {
            sent.add(producer.send(new ProducerRecord<>(topic, (int) (i % partitions), null, value)));
        }
        sent.forEach(Futures::getUnchecked);
    }

    @Override
    public void close() {
        producer.close();
    }
}
