package dev.tarn.log;

import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * Has a producer look for new leaders while its appends are stalled. By itself it looks only when a request times out,
 * and may then ask another broker of the same lost region, which costs a timeout more. For one thread.
 */
final class StallWatch {
    private static final long REPEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** One open append stands for all. One that ends is replaced, so the watch comes to rest on a stalled one. */
    private record Sample(String topic, Future<?> result) {}

    private final long patienceNanos;
    private @Nullable Sample sample;
    private long dueNanos;

    StallWatch(TrafficClass lane) {
        // A push's blocks take over a second whenever it fills a leader's window.
        patienceNanos = TimeUnit.SECONDS.toNanos(lane == TrafficClass.BULK ? 3 : 1);
    }

    void sent(String topic, Future<?> result) {
        if (sample == null || sample.result.isDone()) {
            sample = new Sample(topic, result);
            dueNanos = System.nanoTime() + patienceNanos;
        }
    }

    void check(Producer<byte[], byte[]> producer) {
        if (sample == null || sample.result.isDone() || System.nanoTime() - dueNanos < 0) {
            return;
        }
        dueNanos = System.nanoTime() + REPEAT_NANOS;
        try {
            // The only way to ask for a refresh: a record for a partition that the producer doesn't know is refused,
            // and
            // makes it fetch its metadata.
            producer.send(new ProducerRecord<>(sample.topic, Integer.MAX_VALUE, null, null));
        } catch (KafkaException | IllegalStateException broken) {
            // The next append finds that out, and replaces the producer.
        }
    }
}
