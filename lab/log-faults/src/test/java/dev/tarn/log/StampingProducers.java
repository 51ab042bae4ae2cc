package dev.tarn.log;

import java.util.Map;
import org.apache.kafka.clients.producer.Producer;

/** Lets the log nodes' tests stamp their batches as Tarn's writers do, under a client id of their choice. */
public final class StampingProducers {
    private StampingProducers() {}

    public static Producer<byte[], byte[]> create(String address, String clientId) {
        return SteadyProducers.create(
                Map.of("bootstrap.servers", address, "client.id", clientId), new ProducerHooks(), true);
    }
}
