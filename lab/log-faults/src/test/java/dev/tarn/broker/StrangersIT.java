package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.log.KafkaLayout;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.Log;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.LogRecord;
import dev.tarn.log.StampingProducers;
import dev.tarn.log.Topic;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.config.NodeConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What other programs do to the log by mistake. */
@Timeout(200)
@Tag("long")
class StrangersIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private static Path root;

    private static LogCluster cluster;
    private static Log log;

    @BeforeAll
    static void start() throws Exception {
        cluster = new LogCluster(root, 3);
        cluster.start(0, 1, 2);
        cluster.awaitReady(0, 1, 2);
        log = new KafkaLog(cluster.config, "east");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
        log.close();
    }

    @Test
    void aTransactionsMarkerIsAnEmptyRecord() throws Exception {
        Topic topic = create(1);
        try (Producer<byte[], byte[]> stranger = producer(Map.of("transactional.id", "other"))) {
            stranger.initTransactions();
            stranger.beginTransaction();
            stranger.send(record(topic, new byte[1]));
            stranger.commitTransaction();
        }
        Log.Cursor cursor = log.open(topic, 0, 0, LogRecord.NO_EPOCH);
        assertThat(KafkaLogIT.read(cursor, 2))
                .extracting(record -> record.value().length)
                .containsExactly(1, 0);
        log.append(topic, 0, new byte[2]).get();
        assertThat(KafkaLogIT.read(cursor, 1).getFirst().offset()).isEqualTo(2);
    }

    /** S615. A writer of 0.4.0 names format 4 in its id, and an earlier one has Kafka's default id. No id excuses a missing stamp. */
    @Test
    void aWriteWithoutAStampIsRefused() throws Exception {
        Topic topic = create(4);
        byte[] write = StreamRecord.newBuilder().setDelete(true).build().toByteArray();
        for (String id : List.of("producer-1", "tarn-4-1", "tarn-5-1", "tarn-6-1", "tarn-7-1")) {
            try (Producer<byte[], byte[]> old = producer(Map.of("client.id", id))) {
                assertThatThrownBy(old.send(record(topic, write))::get, id)
                        .hasMessageContaining("release 0.5.0 or earlier");
            }
        }
        assertThat(log.append(topic, 0, write).get()).isZero();
    }

    /** Release 0.5.0 stamps its batches, so only its id tells it from release 0.6.0. */
    @Test
    void aStampedWriteOfRelease050IsRefused() throws Exception {
        Topic topic = create(5);
        byte[] write = StreamRecord.newBuilder().setDelete(true).build().toByteArray();
        String address = cluster.config.nodes().get(1).address();
        try (Producer<byte[], byte[]> old = StampingProducers.create(address, "tarn-5-1")) {
            assertThatThrownBy(old.send(record(topic, write))::get).hasMessageContaining("release 0.5.0 or earlier");
        }
        try (Producer<byte[], byte[]> last = StampingProducers.create(address, "tarn-6-1")) {
            assertThat(last.send(record(topic, write)).get().offset()).isZero();
        }
    }

    @Test
    void aSmallBatchThatUnpacksToAHugeOneIsSkipped() throws Exception {
        Topic topic = create(2);
        Map<String, Object> oneBatch = Map.of(
                "compression.type",
                "gzip",
                "linger.ms",
                60_000,
                "batch.size",
                16 << 20,
                "max.request.size",
                16 << 20,
                "buffer.memory",
                64 << 20);
        try (Producer<byte[], byte[]> stranger = producer(oneBatch)) {
            // Kafka sizes a batch by how well the last ones packed.
            for (int i = 0; i < 220; i++) {
                stranger.send(record(topic, new byte[10_000]));
                stranger.flush();
            }
            for (int i = 0; i < 250; i++) {
                stranger.send(record(topic, new byte[1 << 20]));
            }
            stranger.flush();
        }
        long last = log.append(topic, 0, new byte[2]).get();
        List<LogRecord> records = KafkaLogIT.read(log.open(topic, 0, 0, LogRecord.NO_EPOCH), last + 1);
        assertThat(records.subList(0, 220)).allMatch(record -> record.value().length == 10_000);
        assertThat(records.subList(220, 470)).allMatch(record -> record.value().length == 0);
        assertThat(records.getLast().value()).hasSize(2);
    }

    @Test
    void idleConnectionsNeitherEndANodeNorKeepOthersOut() throws Exception {
        NodeConfig node = cluster.config.nodes().getFirst();
        List<SocketChannel> idle = new ArrayList<>();
        try {
            for (int i = 0; i < LogCluster.DESCRIPTORS + 400; i++) {
                idle.add(SocketChannel.open(new InetSocketAddress(
                        node.host(), i < LogCluster.DESCRIPTORS ? node.port() : node.quorumPort())));
            }
            // It needs files for this, and the new clients need connections.
            Sample sample = new Sample(cluster, 0, 1, 2);
            sample.assertReadable("east", 0);
            assertThat(cluster.isAlive(0)).isTrue();
            assertThat(cluster.output(0)).doesNotContain("Too many open files");
        } finally {
            for (SocketChannel connection : idle) {
                connection.close();
            }
        }
    }

    private static Topic create(int id) {
        try (LogAdmin admin = new KafkaLogAdmin(cluster.config)) {
            LogCluster.create(admin, Topic.stream(id), 1);
        }
        return Topic.stream(id);
    }

    private static ProducerRecord<byte[], byte[]> record(Topic topic, byte[] value) {
        return new ProducerRecord<>(new KafkaLayout(cluster.config).name(topic), 0, null, value);
    }

    private static Producer<byte[], byte[]> producer(Map<String, Object> own) {
        Map<String, Object> settings = new HashMap<>(own);
        settings.put("bootstrap.servers", cluster.config.nodes().get(1).address());
        return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    }
}
