package dev.tarn.log;

import static dev.tarn.log.SteadyProducers.SENDER;
import static dev.tarn.log.SteadyProducers.field;
import static dev.tarn.log.SteadyProducers.read;
import static dev.tarn.log.SteadyProducers.write;

import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import org.apache.kafka.clients.MetadataSnapshot;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.internals.BufferPool;
import org.apache.kafka.clients.producer.internals.ChunkedRecordAccumulator;
import org.apache.kafka.clients.producer.internals.ProducerBatch;
import org.apache.kafka.clients.producer.internals.RecordAccumulator;
import org.apache.kafka.clients.producer.internals.Sender;
import org.apache.kafka.clients.producer.internals.TransactionManager;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Holds a producer's batches, and shows its thread only the partitions that have any. Kafka's own walks every partition that it
 * has ever written whenever that thread wakes, and all of a broker's partitions for each request.
 * See journal/cost-of-a-write.md.
 */
final class BusyQueues extends ChunkedRecordAccumulator {
    /** Walking so many costs no more than listing the busy ones. */
    private static final int FEW_PARTITIONS = 128;

    private static final Field OF_PRODUCER = field(KafkaProducer.class, "", "accumulator");
    private static final Field OF_SENDER = field(Sender.class, "", "accumulator");
    private static final Field POOL = field(RecordAccumulator.class, "", "free");
    private static final Field SEQUENCES = field(RecordAccumulator.class, "", "transactionManager");
    private static final Field QUEUES = field(RecordAccumulator.class, "$TopicInfo", "batches");

    BusyQueues(RecordAccumulator stock, ProducerConfig settings, Time time) {
        super(
                new LogContext(),
                settings.getInt(ProducerConfig.BATCH_SIZE_CONFIG),
                Compression.NONE,
                settings.getLong(ProducerConfig.LINGER_MS_CONFIG).intValue(),
                settings.getLong(ProducerConfig.RETRY_BACKOFF_MS_CONFIG),
                settings.getLong(ProducerConfig.RETRY_BACKOFF_MAX_MS_CONFIG),
                (int) stock.getDeliveryTimeoutMs(),
                new Metrics(time),
                "producer-metrics",
                time,
                (TransactionManager) read(SEQUENCES, stock),
                (BufferPool) read(POOL, stock));
    }

    /** Call it before the producer is given a record. */
    static void install(KafkaProducer<?, ?> producer, ProducerConfig settings, Time time) {
        if (read(OF_PRODUCER, producer) instanceof ChunkedRecordAccumulator stock) {
            BusyQueues queues = new BusyQueues(stock, settings, time);
            write(OF_SENDER, read(SENDER, producer), queues);
            write(OF_PRODUCER, producer, queues);
        }
    }

    @Override
    protected TopicInfo topicInfoFor(String topic) {
        TopicInfo info = super.topicInfoFor(topic);
        if (!(info.batches instanceof Queues)) {
            synchronized (info) {
                if (!(read(QUEUES, info) instanceof Queues)) {
                    write(QUEUES, info, new Queues());
                }
            }
        }
        return info;
    }

    /** When a request can't take all, Kafka serves the partitions in turn, and keeps its place by their whole list. */
    @Override
    public Map<Integer, List<ProducerBatch>> drain(MetadataSnapshot all, Set<Node> nodes, int maxBytes, long nowMs) {
        int led = 0;
        for (Node node : nodes) {
            led += all.cluster().partitionsForNode(node.id()).size();
        }
        if (led <= FEW_PARTITIONS) {
            return super.drain(all, nodes, maxBytes, nowMs);
        }
        List<PartitionInfo> busy = new ArrayList<>();
        long bytes = 0;
        for (Map.Entry<String, TopicInfo> topic : topicInfoMap.entrySet()) {
            for (var queue : topic.getValue().batches.entrySet()) {
                PartitionInfo partition = all.cluster().partition(new TopicPartition(topic.getKey(), queue.getKey()));
                if (partition != null && nodes.contains(partition.leader())) {
                    busy.add(partition);
                    bytes += firstBytes(queue.getValue());
                }
                if (bytes > maxBytes / 2) {
                    return super.drain(all, nodes, maxBytes, nowMs);
                }
            }
        }
        return super.drain(narrow(all, nodes, busy), nodes, maxBytes, nowMs);
    }

    private static int firstBytes(Deque<ProducerBatch> queue) {
        synchronized (queue) {
            return queue.isEmpty() ? 0 : queue.getFirst().estimatedSizeInBytes();
        }
    }

    private static MetadataSnapshot narrow(MetadataSnapshot all, Set<Node> nodes, List<PartitionInfo> partitions) {
        Cluster few = new Cluster(null, nodes, partitions, Set.of(), Set.of());
        return new MetadataSnapshot(null, Map.of(), List.of(), Set.of(), Set.of(), Set.of(), null, Map.of(), few) {
            @Override
            public OptionalInt leaderEpochFor(TopicPartition partition) {
                return all.leaderEpochFor(partition);
            }
        };
    }

    /** A topic's queues by partition. Each can be looked up, but walks pass over the empty ones. */
    @SuppressWarnings("serial")
    private static final class Queues extends ConcurrentHashMap<Integer, Deque<ProducerBatch>> {
        /** A queue joins and leaves under its own lock, which Kafka holds for each change. */
        private final Map<Integer, Deque<ProducerBatch>> busy = new ConcurrentSkipListMap<>();

        @Override
        public Deque<ProducerBatch> computeIfAbsent(
                Integer partition, Function<? super Integer, ? extends Deque<ProducerBatch>> plain) {
            return super.computeIfAbsent(partition, Queue::new);
        }

        /** Kafka begins each round with this. */
        @Override
        public Set<Entry<Integer, Deque<ProducerBatch>>> entrySet() {
            busy.forEach((partition, queue) -> {
                synchronized (queue) {
                    if (queue.isEmpty()) {
                        busy.remove(partition);
                    }
                }
            });
            return busy.entrySet();
        }

        @Override
        public Collection<Deque<ProducerBatch>> values() {
            return busy.values();
        }

        private final class Queue extends ArrayDeque<ProducerBatch> {
            private final Integer partition;

            Queue(Integer partition) {
                super(1);
                this.partition = partition;
            }

            @Override
            public void addFirst(ProducerBatch batch) {
                busy.putIfAbsent(partition, this);
                super.addFirst(batch);
            }

            @Override
            public void addLast(ProducerBatch batch) {
                busy.putIfAbsent(partition, this);
                super.addLast(batch);
            }
        }
    }
}
