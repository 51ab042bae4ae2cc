package dev.tarn.broker;

import static dev.tarn.broker.LogCluster.eventually;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import dev.tarn.broker.copy.CopyFolder;
import dev.tarn.broker.copy.Inventory;
import dev.tarn.broker.copy.KafkaSegment;
import dev.tarn.log.KafkaClients;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.Log;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;

/** One partition on chosen nodes, the first leading, with known records in three segments. */
final class Sample {
    static final int RECORDS = 300;

    private static final int RECORD_BYTES = 10_000;
    private static final AtomicLong IDS = new AtomicLong(1000);

    final Topic topic = Topic.stream(IDS.incrementAndGet());
    final TopicPartition partition;
    private final LogCluster cluster;
    private final int[] nodes;

    /** Returns once every copy's inventory lists every record. */
    Sample(LogCluster cluster, int... nodes) throws Exception {
        this(cluster, Map.of(), nodes);
    }

    Sample(LogCluster cluster, Map<String, String> settings, int... nodes) throws Exception {
        this.cluster = cluster;
        this.nodes = nodes;
        partition = new TopicPartition(new KafkaLayout(cluster.config).name(topic), 0);
        List<Integer> ids = IntStream.of(nodes)
                .mapToObj(node -> KafkaLayout.brokerId(cluster.config.nodes().get(node)))
                .toList();
        try (Admin admin = new KafkaClients(cluster.config).admin()) {
            NewTopic created = new NewTopic(partition.topic(), Map.of(0, ids))
                    .configs(ImmutableMap.<String, String>builder()
                            .put("segment.bytes", "1100000")
                            .put("message.timestamp.type", "LogAppendTime")
                            .putAll(settings)
                            .buildOrThrow());
            admin.createTopics(List.of(created)).all().get();
        }
        try (Log log = new KafkaLog(cluster.config, "east")) {
            for (int i = 0; i < RECORDS; i++) {
                assertThat(log.append(topic, 0, value(i)).get()).isEqualTo(i);
            }
        }
        for (int node : nodes) {
            eventually(
                    "the records are in the inventory",
                    () -> Inventory.parse(cluster.stamp(node).getInventory())
                                    .get(partition)
                                    .orElseThrow()
                                    .end()
                            == RECORDS);
        }
    }

    static byte[] value(int offset) {
        return "<%08d>".formatted(offset).repeat(RECORD_BYTES / 10).getBytes(US_ASCII);
    }

    CopyFolder copy(int node) {
        return cluster.files(node).copy(partition);
    }

    Path segment(int node, int index) throws IOException {
        return copy(node).segments().get(index).file();
    }

    /** All of a copy's segments, end to end. */
    byte[] bytes(int node) throws IOException {
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        for (KafkaSegment segment : copy(node).segments()) {
            Files.copy(segment.file(), all);
        }
        return all.toByteArray();
    }

    void awaitCopiesEqual(byte[] expected) {
        for (int node : nodes) {
            eventually(
                    "log" + node + " has every byte",
                    () -> ByteBuffer.wrap(bytes(node)).equals(ByteBuffer.wrap(expected)));
        }
    }

    void assertReadable(String region, int from) throws Exception {
        try (Log log = new KafkaLog(cluster.config, region)) {
            List<LogRecord> records = KafkaLogIT.read(log.open(topic, 0, from, LogRecord.NO_EPOCH), RECORDS - from);
            for (int i = from; i < RECORDS; i++) {
                assertThat(records.get(i - from).offset()).isEqualTo(i);
                assertThat(ByteBuffer.wrap(records.get(i - from).value())).isEqualTo(ByteBuffer.wrap(value(i)));
            }
        }
    }

    static void flip(Path file, long position, int bit) throws IOException {
        try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
            ByteBuffer one = ByteBuffer.allocate(1);
            channel.read(one, position);
            channel.write(one.put(0, (byte) (one.get(0) ^ (1 << bit))).flip(), position);
        }
    }
}
