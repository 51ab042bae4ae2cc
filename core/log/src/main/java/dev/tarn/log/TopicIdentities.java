package dev.tarn.log;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.Partitioner;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Tells which topic a producer takes a name for. A producer follows the name to a topic that someone has made anew,
 * and says nothing. It shows its metadata only to a partitioner, and tells only a serializer that it has changed, so
 * this class is the one and has the other. Any thread may call.
 */
public final class TopicIdentities extends ByteArraySerializer implements ClusterResourceListener {
    static final String REPLACED = "its topic was deleted, and another has its name";

    private final AtomicLong updates = new AtomicLong();
    private volatile Seen seen = new Seen(-1, Cluster.empty());

    private record Seen(long update, Cluster metadata) {}

    /** Kafka's id of a topic, as {@link Topic#identity}. */
    public static long of(Uuid id) {
        return id.getMostSignificantBits() ^ id.getLeastSignificantBits();
    }

    @Override
    public void onUpdate(ClusterResource cluster) {
        updates.incrementAndGet();
    }

    /** Why the producer must not be given a record for this topic now: it knows none of the name, or another. */
    @Nullable
    Exception obstacle(Producer<byte[], byte[]> producer, String name, long identity) {
        if (identity == 0) {
            return null;
        }
        long update = updates.get();
        Seen latest = seen;
        if (latest.update() != update || !latest.metadata().topics().contains(name)) {
            AtomicReference<@Nullable Exception> refusal = new AtomicReference<>();
            try {
                // Every real record names its partition, and so never meets the partitioner.
                producer.send(new ProducerRecord<>(name, null), (saved, failure) -> refusal.set(failure));
                return refusal.get();
            } catch (Shown shown) {
                latest = new Seen(update, shown.metadata);
                seen = latest;
            }
        }
        long found = of(latest.metadata().topicId(name));
        return found == 0 || found == identity
                ? null
                : new TarnException(ErrorCode.CORRUPT, "The log did not take the write: " + REPLACED);
    }

    /** Whether the producer knows another topic by this name. */
    boolean replaced(Producer<byte[], byte[]> producer, String name, long identity) {
        try {
            return obstacle(producer, name, identity) instanceof TarnException;
        } catch (KafkaException | IllegalStateException closed) {
            return false;
        }
    }

    private static final class Shown extends RuntimeException {
        private static final long serialVersionUID = 1;
        private final transient Cluster metadata;

        Shown(Cluster metadata) {
            super(null, null, false, false);
            this.metadata = metadata;
        }
    }

    /** Stops the record, and hands the metadata back. Kafka makes it by reflection. */
    public static final class Peek implements Partitioner {
        @Override
        public int partition(String topic, Object key, byte[] keyBytes, Object value, byte[] bytes, Cluster metadata) {
            throw new Shown(metadata);
        }

        @Override
        public void configure(Map<String, ?> settings) {}

        @Override
        public void close() {}
    }
}
