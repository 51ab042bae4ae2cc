package dev.tarn.log;

import com.google.common.base.Throwables;
import java.lang.reflect.Constructor;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.internals.ProducerInterceptors;
import org.apache.kafka.clients.producer.internals.ProducerMetadata;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;

/**
 * Makes Kafka producers that don't follow the wall clock. One that does sends nothing after a step back, until the clock has
 * caught up. Only a constructor that isn't public takes another, and an application's process is not Tarn's to patch.
 */
final class SteadyProducers {
    private SteadyProducers() {}

    /** The wall time of its start, plus the monotonic clock. */
    private static final class SteadyTime implements Time {
        private final long startMs = System.currentTimeMillis();
        private final long startNanos = System.nanoTime();

        @Override
        public long milliseconds() {
            return startMs + TimeUnit.NANOSECONDS.toMillis(nanoseconds() - startNanos);
        }

        @Override
        public long nanoseconds() {
            return System.nanoTime();
        }

        @Override
        public void sleep(long ms) {
            Utils.sleep(ms);
        }
    }

    @SuppressWarnings("unchecked")
    static KafkaProducer<byte[], byte[]> create(Map<String, Object> settings, Serializer<byte[]> keys) {
        Map<String, Object> all = new HashMap<>(settings);
        all.put(ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG, keys.getClass());
        all.put(ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
        ProducerConfig config = new ProducerConfig(all);
        try {
            Constructor<?> withTime = KafkaProducer.class.getDeclaredConstructor(
                    ProducerConfig.class,
                    Serializer.class,
                    Serializer.class,
                    ProducerMetadata.class,
                    KafkaClient.class,
                    ProducerInterceptors.class,
                    ApiVersions.class,
                    Time.class);
            withTime.setAccessible(true);
            return (KafkaProducer<byte[], byte[]>) withTime.newInstance(
                    config,
                    keys,
                    new ByteArraySerializer(),
                    PacedProducerMetadata.of(config, keys),
                    null,
                    null,
                    new ApiVersions(),
                    new SteadyTime());
        } catch (ReflectiveOperationException e) {
            if (e.getCause() != null) {
                Throwables.throwIfUnchecked(e.getCause());
            }
            throw new IllegalStateException("This version of kafka-clients is not the one that Tarn needs", e);
        }
    }
}
