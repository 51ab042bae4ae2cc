package dev.tarn.log;

import com.google.common.base.Throwables;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.internals.ProducerInterceptors;
import org.apache.kafka.clients.producer.internals.ProducerMetadata;
import org.apache.kafka.clients.producer.internals.Sender;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Makes Kafka producers that don't follow the wall clock. One that does sends nothing after a step back, until the clock has
 * caught up. Only a constructor that isn't public takes another, and an application's process is not Tarn's to patch.
 */
final class SteadyProducers {
    static final Field SENDER = field(KafkaProducer.class, "", "sender");

    private static final Field IO_THREAD = field(KafkaProducer.class, "", "ioThread");
    private static final Field CLIENT = field(Sender.class, "", "client");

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

    /** @param stamps whether the brokers read {@link AttemptStamps} */
    @SuppressWarnings("unchecked")
    static KafkaProducer<byte[], byte[]> create(Map<String, Object> settings, ProducerHooks hooks, boolean stamps) {
        Serializer<byte[]> keys = hooks.identities();
        Map<String, Object> all = new HashMap<>(settings);
        all.put(ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG, keys.getClass());
        all.put(ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
        ProducerConfig config = new ProducerConfig(all);
        Time time = new SteadyTime();
        ApiVersions versions = new ApiVersions();
        ProducerMetadata metadata = PacedProducerMetadata.of(config, keys);
        KafkaClient network = new TransferSelector(
                        config,
                        MemoryPool.NONE,
                        new Metrics(time),
                        time,
                        new LogContext(
                                "[Producer clientId=" + config.getString(ProducerConfig.CLIENT_ID_CONFIG) + "] "),
                        config.getInt(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG))
                .newClient(metadata, config.getInt(ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION), versions);
        AttemptHook hook = new AttemptHook(network, metadata, hooks.attempts(), hooks.shares(), stamps);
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
            KafkaProducer<byte[], byte[]> producer = (KafkaProducer<byte[], byte[]>) withTime.newInstance(
                    config, keys, new ByteArraySerializer(), metadata, hook.client(), null, versions, time);
            BusyQueues.install(producer, config, time);
            hook.serve(producer);
            return producer;
        } catch (ReflectiveOperationException e) {
            Utils.closeQuietly(network, "a producer's network client");
            if (e.getCause() != null) {
                Throwables.throwIfUnchecked(e.getCause());
            }
            throw wrongKafka(e);
        }
    }

    /** Closes the connections of a producer whose thread an Error has ended, and returns whether it was one. Kafka goes on taking records. */
    static boolean releaseIfDead(Producer<?, ?> producer) {
        if (!(producer instanceof KafkaProducer) || ((Thread) read(IO_THREAD, producer)).isAlive()) {
            return false;
        }
        Utils.closeQuietly((KafkaClient) read(CLIENT, read(SENDER, producer)), "a producer's network client");
        return true;
    }

    static Object read(Field field, Object owner) {
        try {
            return field.get(owner);
        } catch (IllegalAccessException e) {
            throw wrongKafka(e);
        }
    }

    static void write(Field field, Object owner, Object value) {
        try {
            field.set(owner, value);
        } catch (IllegalAccessException e) {
            throw wrongKafka(e);
        }
    }

    static Field field(Class<?> outer, String nested, String name) {
        try {
            Field field = Class.forName(outer.getName() + nested, false, outer.getClassLoader())
                    .getDeclaredField(name);
            field.setAccessible(true);
            return field;
        } catch (ReflectiveOperationException e) {
            throw wrongKafka(e);
        }
    }

    static IllegalStateException wrongKafka(ReflectiveOperationException cause) {
        return new IllegalStateException("This version of kafka-clients is not the one that Tarn needs", cause);
    }
}
