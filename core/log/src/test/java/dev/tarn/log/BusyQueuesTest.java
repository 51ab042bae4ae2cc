package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.MetadataSnapshot;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.internals.BufferPool;
import org.apache.kafka.clients.producer.internals.ChunkedRecordAccumulator;
import org.apache.kafka.clients.producer.internals.ProducerBatch;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.Test;

class BusyQueuesTest {
    private static final int PARTITIONS = 2_000;
    private static final int ROOM = 1 << 20;
    private static final int TIMEOUT_MS = 5_000;

    private int visits;
    private long nowMs = System.currentTimeMillis();
    private final MetadataSnapshot metadata =
            new MetadataSnapshot(
                    "test",
                    Map.of(0, new Node(0, "a", 1), 1, new Node(1, "b", 1)),
                    IntStream.range(0, PARTITIONS)
                            .mapToObj(i -> new PartitionMetadata(
                                    Errors.NONE,
                                    new TopicPartition("t", i),
                                    Optional.of(i % 2),
                                    Optional.of(3),
                                    List.of(),
                                    List.of(),
                                    List.of()))
                            .toList(),
                    Set.of(),
                    Set.of(),
                    Set.of(),
                    null,
                    Map.of()) {
                @Override
                public OptionalInt leaderEpochFor(TopicPartition partition) {
                    visits++;
                    return super.leaderEpochFor(partition);
                }
            };
    private final BusyQueues queues = newQueues();

    private static BusyQueues newQueues() {
        Metrics metrics = new Metrics();
        BufferPool pool = new BufferPool(
                256 << 20,
                ChunkedRecordAccumulator.CHUNK_SIZE,
                metrics,
                Time.SYSTEM,
                "test",
                BufferPool.AllocationMode.INCREMENTAL);
        return new BusyQueues(
                new ChunkedRecordAccumulator(
                        new LogContext(),
                        ROOM,
                        Compression.NONE,
                        0,
                        0,
                        0,
                        TIMEOUT_MS,
                        metrics,
                        "test",
                        Time.SYSTEM,
                        null,
                        pool),
                new ProducerConfig(Map.of(
                        "bootstrap.servers",
                        "127.0.0.1:1",
                        "key.serializer",
                        ByteArraySerializer.class,
                        "value.serializer",
                        ByteArraySerializer.class,
                        "linger.ms",
                        0,
                        "batch.size",
                        ROOM)),
                Time.SYSTEM);
    }

    @Test
    void aWriteVisitsItsOwnPartitionAlone() {
        IntStream.range(0, PARTITIONS).forEach(partition -> append(partition, 1));
        assertThat(send(ROOM)).hasSize(PARTITIONS);
        assertThat(send(ROOM)).isEmpty();
        visits = 0;
        append(7, 1);
        assertThat(send(ROOM)).extracting(BusyQueuesTest::partitionOf).containsExactly(7);
        assertThat(visits).isEqualTo(2);
    }

    @Test
    void aBatchThatIsPutBackIsSentAgainOrExpires() {
        append(7, 1);
        ProducerBatch batch = send(ROOM).get(0);
        assertThat(send(ROOM)).isEmpty();
        assertThat(queues.hasUndrained()).isFalse();
        queues.reenqueue(batch, nowMs);
        assertThat(queues.hasUndrained()).isTrue();
        nowMs += 60_000;
        assertThat(send(ROOM)).containsExactly(batch);
        assertThat(send(ROOM)).isEmpty();
        queues.reenqueue(batch, nowMs);
        assertThat(queues.expiredBatches(nowMs + TIMEOUT_MS)).containsExactly(batch);
    }

    @Test
    void busyPartitionsThatFillEachRequestStarveNoOther() {
        append(1_998, 1_000);
        List<Integer> sent = new ArrayList<>();
        for (int round = 0; round < 8; round++) {
            IntStream.range(0, 5).forEach(i -> append(2 * i, 1_000));
            send(2_500).forEach(batch -> sent.add(partitionOf(batch)));
        }
        assertThat(sent).contains(0, 2, 4, 6, 8, 1_998);
    }

    @Test
    void noRecordIsLeftBehindByARoundThatPassesIt() {
        int records = 50_000;
        var writer = CompletableFuture.runAsync(() -> {
            Random random = new Random(1);
            for (int i = 0; i < records; i++) {
                append(random.nextInt(50), 1);
            }
        });
        int sent = 0;
        for (boolean last = false; !last; ) {
            last = writer.isDone();
            for (ProducerBatch batch : send(ROOM)) {
                sent += batch.records().batches().iterator().next().countOrNull();
                queues.completeAndDeallocateBatch(batch);
            }
        }
        writer.join();
        assertThat(sent).isEqualTo(records);
    }

    private static int partitionOf(ProducerBatch batch) {
        Object name = SteadyProducers.read(SteadyProducers.field(ProducerBatch.class, "", "topicPartition"), batch);
        return ((TopicPartition) name).partition();
    }

    private void append(int partition, int bytes) {
        try {
            queues.append("t", partition, 0, null, new byte[bytes], null, null, 0, nowMs, metadata.cluster());
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private List<ProducerBatch> send(int maxBytes) {
        long atMs = Math.max(nowMs, System.currentTimeMillis());
        return queues.drain(metadata, queues.ready(metadata, atMs).readyNodes, maxBytes, atMs).values().stream()
                .flatMap(List::stream)
                .toList();
    }
}
