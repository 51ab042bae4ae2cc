package dev.tarn.broker;

import static dev.tarn.broker.LogCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Stopwatch;
import dev.tarn.log.KafkaClients;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.Log;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.Topic;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.rules.ControlFold;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceDataCollection;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Callers ask log nodes to hold more than their heaps of 384 MB should. */
@Timeout(400)
@Tag("long")
class CrowdsIT {
    private static final int PARTITIONS = 200;

    /** The version of {@code Produce} that names topics. */
    private static final short BY_NAME = 12;

    private static LogCluster cluster;

    @BeforeAll
    static void start(@TempDir Path root) throws IOException {
        cluster = new LogCluster(root, 3);
        cluster.start(0, 1, 2);
        cluster.awaitReady(0, 1, 2);
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void writersThatVanishInTheMiddleOfTheirRequestsKeepNobodyOut() throws Exception {
        Topic topic = create(1, 3);
        List<RawCaller> vanished = new ArrayList<>();
        try (Log log = new KafkaLog(cluster.config, "east")) {
            for (var node : cluster.config.nodes()) {
                for (int i = 0; i < 40; i++) {
                    for (int port : List.of(node.port(), node.quorumPort())) {
                        vanished.add(new RawCaller(port, "vanished"));
                        vanished.getLast().begin(16 << 20, new byte[1000]);
                    }
                }
            }
            for (int partition = 0; partition < 3; partition++) {
                assertThat(log.append(topic, partition, new byte[1]).get()).isZero();
            }
            for (int partition = 0; partition < 3; partition++) {
                int each = partition;
                eventually(
                        "a large write is saved",
                        () -> log.append(topic, each, new byte[1 << 20]).get() > 0);
            }
        } finally {
            for (RawCaller caller : vanished) {
                caller.close();
            }
        }
    }

    @Test
    void aFloodOfShortLivedWritersIsRefusedAndSparesOtherDatasets() throws Exception {
        Topic flooded = create(2, PARTITIONS);
        Topic other = create(3, 1);
        cluster.awaitInSync(flooded, 3);
        try (Log lasting = new KafkaLog(cluster.config, "east");
                RawCaller first = caller(0);
                RawCaller second = caller(1);
                RawCaller third = caller(2)) {
            lasting.append(flooded, 0, new byte[1]).get();
            // Each takes about 50 KB of every heap.
            long writer = 0;
            Stopwatch flooding = Stopwatch.createStarted();
            for (int refusing = 0; refusing < 3 && writer < 2_000; writer++) {
                assumeTrue(
                        writer > 600 || flooding.elapsed().toSeconds() < 55,
                        "The flood must fill the share before its first writers are forgotten");
                refusing = 0;
                for (RawCaller node : List.of(first, second, third)) {
                    Map<Errors, Integer> errors =
                            node.call(firstWrites(flooded, writer)).errorCounts();
                    refusing += errors.containsKey(Errors.POLICY_VIOLATION) ? 1 : 0;
                }
            }
            assertThat(writer).as("the writers before a refusal").isBetween(300L, 1_000L);

            try (Log newcomer = new KafkaLog(cluster.config, "east")) {
                newcomer.append(other, 0, new byte[1]).get();
                lasting.append(flooded, 0, new byte[1]).get();
                List<ErrorCode> refusals = new CopyOnWriteArrayList<>();
                eventually(
                        "the refusal ends by itself",
                        () -> newcomer.append(flooded, 1, new byte[1])
                                .handle((_, failure) -> failure == null
                                        || !refusals.add(
                                                TarnException.from(failure).code()))
                                .get());
                assertThat(refusals).allMatch(ErrorCode.OVERLOADED::equals);
            }
        }
    }

    @Test
    void sequencesThatFollowEachOtherShareAProducerUnlessOneFailed() throws Exception {
        Topic topic = create(5, 1);
        try (Log client = new KafkaLog(cluster.config, "east");
                Admin admin = new KafkaClients(cluster.config).admin()) {
            for (int i = 0; i < 20; i++) {
                try (Log sequence = client.haltingOnFailure()) {
                    assertThat(sequence.append(topic, 0, new byte[1]).get()).isEqualTo(i);
                }
            }
            TopicPartition partition = new TopicPartition(new KafkaLayout(cluster.config).name(topic), 0);
            assertThat(admin.describeProducers(List.of(partition))
                            .partitionResult(partition)
                            .get()
                            .activeProducers())
                    .hasSize(1);

            try (Log failing = client.haltingOnFailure()) {
                assertThatThrownBy(failing.append(topic, 1, new byte[1])::get).hasCauseInstanceOf(TarnException.class);
            }
            try (Log next = client.haltingOnFailure()) {
                assertThat(next.append(topic, 0, new byte[1]).get()).isEqualTo(20);
            }
        }
    }

    @Test
    void theSessionsOfReadersThatHaveGoneEnd() throws Exception {
        Map<TopicPartition, FetchRequest.PartitionData> asked = new HashMap<>();
        Uuid id;
        String name = new KafkaLayout(cluster.config).name(create(4, 1));
        try (Admin admin = new KafkaClients(cluster.config).admin()) {
            id = admin.describeTopics(List.of(name))
                    .allTopicNames()
                    .get()
                    .get(name)
                    .topicId();
        }
        IntStream.range(0, 10_000)
                .forEach(partition -> asked.put(
                        new TopicPartition(name, partition),
                        new FetchRequest.PartitionData(id, 0, -1, 1, Optional.empty())));
        try (RawCaller readers = caller(0)) {
            int oldest = fetch(readers, FetchMetadata.INITIAL, asked).sessionId();
            assertThat(oldest).isNotZero();
            for (int i = 0; i < 20; i++) {
                fetch(readers, FetchMetadata.INITIAL, asked);
            }
            // The wrong epoch leaves it unused.
            eventually(
                    "the oldest has ended",
                    () -> fetch(readers, new FetchMetadata(oldest, 7), Map.of()).error()
                            == Errors.FETCH_SESSION_ID_NOT_FOUND);
        }
    }

    private static FetchResponse fetch(
            RawCaller reader, FetchMetadata session, Map<TopicPartition, FetchRequest.PartitionData> asked)
            throws IOException {
        return (FetchResponse) reader.call(FetchRequest.Builder.forConsumer(ApiKeys.FETCH.latestVersion(), 0, 0, asked)
                .metadata(session)
                .build());
    }

    private static ProduceRequest firstWrites(Topic topic, long writer) {
        List<PartitionProduceData> batches = IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> new PartitionProduceData()
                        .setIndex(partition)
                        .setRecords(MemoryRecords.withIdempotentRecords(
                                Compression.NONE, 1_000_000 + writer, (short) 0, 0, new SimpleRecord(new byte[1]))))
                .toList();
        TopicProduceDataCollection topics = new TopicProduceDataCollection();
        topics.add(new TopicProduceData()
                .setName(new KafkaLayout(cluster.config).name(topic))
                .setPartitionData(batches));
        return new ProduceRequest(
                new ProduceRequestData().setAcks((short) 1).setTimeoutMs(10_000).setTopicData(topics), BY_NAME);
    }

    private static RawCaller caller(int node) throws IOException {
        return new RawCaller(
                cluster.config.nodes().get(node).port(), KafkaClients.idPrefix(ControlFold.FORMAT) + "crowd");
    }

    private static Topic create(int id, int partitions) {
        try (LogAdmin admin = new KafkaLogAdmin(cluster.config)) {
            LogCluster.create(admin, Topic.stream(id), partitions);
        }
        return Topic.stream(id);
    }
}
