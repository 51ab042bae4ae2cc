package dev.tarn.log;

import com.google.common.primitives.Longs;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.LogNodes;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.rules.ControlFold;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Makes every Kafka client that talks to the log. Making one looks up host names, so it may block. */
public final class KafkaClients {

    private static final int ADMIN_TIMEOUT_MS = 15_000;
    private static final long BULK_SILENCE_MS = 3_000;
    private static final int MIN_BUFFER_BYTES = KafkaLayout.MAX_BATCH_BYTES + (1 << 20);
    static final long PRODUCER_BUFFER_BYTES = shareOfHeap(12, MIN_BUFFER_BYTES, 256 << 20);
    private static final AtomicInteger MADE = new AtomicInteger();

    private final ClusterConfig cluster;
    private final LogNodes logNodes;
    private final Bootstraps bootstraps;

    public KafkaClients(ClusterConfig cluster) {
        this.cluster = cluster;
        logNodes = new LogNodes(cluster);
        bootstraps = new Bootstraps(logNodes);
    }

    /** Those from which a new client starts. */
    LogNodes logNodes() {
        return logNodes;
    }

    public Admin admin() {
        Map<String, Object> settings = common(TrafficClass.LIVE);
        settings.put(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG, ADMIN_TIMEOUT_MS / 3);
        settings.put(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG, ADMIN_TIMEOUT_MS);
        // Its greeting alone has no such limit, so it would wait for a paused broker for five minutes.
        settings.put(AdminClientConfig.CONNECTIONS_MAX_IDLE_MS_CONFIG, ADMIN_TIMEOUT_MS / 3 + 500);
        // It is idle between pushes, and would otherwise spend its first request on a broker that has long been gone.
        settings.put(AdminClientConfig.METADATA_MAX_AGE_CONFIG, 2_000);
        return LogThreads.withOwnClassLoader(() -> LogNodeNames.admin(new AdminClientConfig(settings)));
    }

    /** How the ids of a release's clients begin, by its control format. */
    public static String idPrefix(int format) {
        return "tarn-" + format + "-";
    }

    /** For one that is kept, before each use. */
    Admin refresh(Admin admin) {
        bootstraps.guide(admin);
        return admin;
    }

    Producer<byte[], byte[]> producer(TrafficClass lane, ProducerHooks hooks) {
        Map<String, Object> settings = producerSettings(lane);
        settings.put(ProducerConfig.PARTITIONER_CLASS_CONFIG, TopicIdentities.Peek.class);
        if (lane == TrafficClass.BULK) {
            // A pusher may wait long for its turn, and would pay a handshake for each.
            settings.remove(CommonClientConfigs.CONNECTIONS_MAX_IDLE_MS_CONFIG);
            settings.put(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, (int) BULK_SILENCE_MS);
        }
        boolean stamps = lane == TrafficClass.LIVE;
        KafkaProducer<byte[], byte[]> producer =
                LogThreads.withOwnClassLoader(() -> SteadyProducers.create(settings, hooks, stamps));
        bootstraps.guide(producer);
        return producer;
    }

    private Map<String, Object> producerSettings(TrafficClass lane) {
        Map<String, Object> settings = common(lane);
        settings.put(ProducerConfig.ACKS_CONFIG, "all");
        settings.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, true);
        settings.put(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG, lane.deliveryTimeoutMs);
        // The appender does the waiting, so that a topic that is missing holds up no other.
        settings.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, 0);
        settings.put(ProducerConfig.LINGER_MS_CONFIG, 1);
        // An idle producer must hear of new log nodes before all that it knows are retired.
        settings.put(ProducerConfig.METADATA_MAX_AGE_CONFIG, 30_000);
        // A partition moves one batch per round trip, so batches must be able to grow large, while a heartbeat
        // for each of many partitions must not reserve a whole batch each.
        settings.put(ProducerConfig.BATCH_SIZE_CONFIG, lane.batchBytes);
        settings.put(ProducerConfig.BUFFER_MEMORY_ALLOCATION_STRATEGY_CONFIG, "incremental");
        // A broker that hears of a new topic between two requests refuses the first, takes the second, and then refuses
        // the first for ever as out of order.
        settings.put(ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION, 1);
        settings.put(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, KafkaLayout.MAX_BATCH_BYTES);
        settings.put(ProducerConfig.BUFFER_MEMORY_CONFIG, PRODUCER_BUFFER_BYTES);
        return settings;
    }

    Producer<byte[], byte[]> bareProducer() {
        Map<String, Object> settings = producerSettings(TrafficClass.BULK);
        settings.remove(ProducerConfig.MAX_BLOCK_MS_CONFIG);
        settings.remove(ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION);
        settings.remove(ProducerConfig.BUFFER_MEMORY_ALLOCATION_STRATEGY_CONFIG);
        return LogThreads.withOwnClassLoader(
                () -> new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer()));
    }

    Fetcher fetcher(TrafficClass lane, String region) {
        Map<String, Object> settings = common(lane);
        settings.put(ConsumerConfig.CLIENT_RACK_CONFIG, region);
        settings.put(ConsumerConfig.KEY_DESERIALIZER_CLASS_CONFIG, ByteArrayDeserializer.class);
        settings.put(ConsumerConfig.VALUE_DESERIALIZER_CLASS_CONFIG, ByteArrayDeserializer.class);
        int cores = Runtime.getRuntime().availableProcessors();
        // The stream's records gather for this long, so a process with cores to spare fetches them more often.
        // See journal/cheap-feed.md.
        int waitMs = lane == TrafficClass.LIVE
                ? Math.max(250 / cores, 25)
                : lane == TrafficClass.BULK ? Math.max(400 / cores, 100) : 100;
        settings.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, waitMs);
        settings.put(ConsumerConfig.FETCH_MIN_BYTES_CONFIG, lane.minFetchBytes);
        // With few cores, reads would wait behind a large fetch. One partition alone must be able to reach the minimum.
        int burstBytes = Math.max(lane.minFetchBytes, Math.min(cores, 8) * (512 << 10));
        settings.put(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG, Math.min(lane.batchBytes, burstBytes));
        settings.put(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, (int)
                Math.min(4L * burstBytes, shareOfHeap(64, 2 << 20, 16 << 20)));
        // Also how long a consumer stays with a copy that has stopped following its leader.
        settings.put(ConsumerConfig.METADATA_MAX_AGE_CONFIG, 10_000);
        Fetcher fetcher = LogThreads.withOwnClassLoader(() -> new Fetcher(new ConsumerConfig(settings), lane));
        fetcher.startFrom(bootstraps);
        return fetcher;
    }

    /** For reading single records of many partitions, from their leaders. */
    Consumer<byte[], byte[]> sampler() {
        Map<String, Object> settings = common(TrafficClass.LIVE);
        settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
        settings.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        settings.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, Integer.MAX_VALUE);
        settings.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 0);
        settings.put(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG, 64 << 10);
        settings.put(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, 1 << 20);
        return LogThreads.withOwnClassLoader(() -> LogNodeNames.useIn(
                new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer()),
                "delegate",
                "client",
                "client"));
    }

    static long shareOfHeap(int divisor, long min, long max) {
        return Longs.constrainToRange(Runtime.getRuntime().maxMemory() / divisor, min, max);
    }

    private Map<String, Object> common(TrafficClass lane) {
        Map<String, Object> settings = new HashMap<>();
        settings.put(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, lane.requestTimeoutMs);
        if (lane == TrafficClass.BULK) {
            // Its requests may take long, but only while bytes move. So a silent broker is given up sooner.
            settings.put(CommonClientConfigs.CONNECTIONS_MAX_IDLE_MS_CONFIG, BULK_SILENCE_MS);
        }
        settings.put(CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG, 1000);
        settings.put(CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG, 1500);
        settings.put(CommonClientConfigs.RETRY_BACKOFF_MS_CONFIG, 50);
        settings.put(CommonClientConfigs.RETRY_BACKOFF_MAX_MS_CONFIG, 250);
        settings.put(CommonClientConfigs.SEND_BUFFER_CONFIG, KafkaLayout.SOCKET_BUFFER_BYTES);
        settings.put(CommonClientConfigs.RECEIVE_BUFFER_CONFIG, KafkaLayout.SOCKET_BUFFER_BYTES);
        settings.put(CommonClientConfigs.ENABLE_METRICS_PUSH_CONFIG, false);
        settings.put(CommonClientConfigs.METRIC_REPORTER_CLASSES_CONFIG, "");
        // Names the release's format, by which a later log can refuse it. Kafka wants each id once in a process.
        settings.put(CommonClientConfigs.CLIENT_ID_CONFIG, idPrefix(ControlFold.FORMAT) + MADE.incrementAndGet());
        settings.putAll(connection());
        return settings;
    }

    /** Where the brokers are, and how to log in. */
    private Map<String, Object> connection() {
        Map<String, Object> settings = new HashMap<>();
        List<String> brokers = logNodes.get().stream().map(NodeConfig::address).toList();
        settings.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, brokers);
        if (cluster.security() != null) {
            settings.putAll(KafkaTls.settings(cluster.security()));
            // As a class, since Kafka would look the name up in whatever class loader the thread has.
            settings.put(SslConfigs.SSL_ENGINE_FACTORY_CLASS_CONFIG, KafkaTls.class);
            settings.put(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG, "SSL");
            settings.put(CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG, KafkaTls.MAX_SETUP_MS);
        }
        return settings;
    }
}
