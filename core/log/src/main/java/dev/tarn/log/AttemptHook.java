package dev.tarn.log;

import static dev.tarn.log.SteadyProducers.SENDER;
import static dev.tarn.log.SteadyProducers.field;
import static dev.tarn.log.SteadyProducers.read;
import static java.util.Objects.requireNonNull;

import com.google.common.reflect.AbstractInvocationHandler;
import com.google.common.reflect.Reflection;
import dev.tarn.log.Attempts.Place;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.RequestCompletionHandler;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.internals.ProducerBatch;
import org.apache.kafka.clients.producer.internals.Sender;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a producer and its network client, to put each request through {@link Attempts}, {@link Patience} and {@link Shares}. Kafka has no hook for a
 * retry, and no way to call a record back. {@code AbandonedWritesIT} fails if a new Kafka goes round this.
 */
final class AttemptHook extends AbstractInvocationHandler {
    /** A record's callback that knows on whose behalf it is sent. */
    interface Owned extends Callback {
        Log.@Nullable Ends caller();
    }

    private static final Field REQUEST_DATA = field(ProduceRequest.Builder.class, "", "data");
    private static final Field BATCHES = field(Sender.class, "", "inFlightBatches");
    private static final Field THUNKS = field(ProducerBatch.class, "", "thunks");
    private static final Field LAST_ATTEMPT = field(ProducerBatch.class, "", "lastAttemptMs");
    private static final Field CALLBACKS = field(ProducerBatch.class, "$Thunk", "callback");
    private static final Field CALLBACK = field(KafkaProducer.class, "$AppendCallbacks", "userCallback");

    private final KafkaClient network;
    private final Attempts attempts;
    private final Shares shares;
    private final Metadata metadata;
    private final Patience patience = new Patience();
    private final boolean stamps;
    private volatile @Nullable KafkaProducer<?, ?> producer;

    AttemptHook(KafkaClient network, Metadata metadata, Attempts attempts, Shares shares, boolean stamps) {
        this.network = network;
        this.metadata = metadata;
        this.attempts = attempts;
        this.shares = shares;
        this.stamps = stamps;
    }

    KafkaClient client() {
        return Reflection.newProxy(KafkaClient.class, this);
    }

    /** Before it is given a record. */
    void serve(KafkaProducer<?, ?> owner) {
        producer = owner;
        shares.useProducer(topic -> metadata.fetch().partitionsForTopic(topic), network::wakeup);
    }

    @Override
    protected @Nullable Object handleInvocation(Object proxy, Method method, @Nullable Object[] arguments)
            throws Throwable {
        // Only newClientRequest has these.
        if (arguments.length == 6
                && arguments[0] instanceof String node
                && arguments[1] instanceof ProduceRequest.Builder request
                && arguments[5] instanceof RequestCompletionHandler sender) {
            ProduceRequestData data = (ProduceRequestData) read(REQUEST_DATA, request);
            Map<Place, ProducerBatch> batches = prepare(node, data);
            List<TopicPartition> partitions = data.topicData().stream()
                    .flatMap(topic -> topic.partitionData().stream()
                            .map(partition -> new TopicPartition(topic.name(), partition.index())))
                    .toList();
            // The leader answers a slow save shortly before the time that the request names.
            data.setTimeoutMs(patience.begin(node, partitions, data.timeoutMs(), (Long) requireNonNull(arguments[2])));
            arguments[4] = data.timeoutMs();
            arguments[5] = (RequestCompletionHandler) response -> {
                ProduceResponse answer = (ProduceResponse) response.responseBody();
                patience.ended(node, response.requestLatencyMs(), response.receivedTimeMs());
                batches.keySet().retainAll(attempts.ended(node, answer, response.requestLatencyMs()));
                shares.answered(node, answer, () -> sender.onComplete(response));
                batches.values().forEach(AttemptHook::skipBackoff);
            };
        } else if (method.getName().equals("poll") && arguments[1] instanceof Long nowMs) {
            patience.replaced(this::hasOtherLeader, nowMs).forEach(network::disconnect);
            shares.sendAsks(network, nowMs);
        }
        try {
            return method.invoke(network, arguments);
        } catch (InvocationTargetException thrown) {
            throw requireNonNull(thrown.getCause());
        }
    }

    private boolean hasOtherLeader(TopicPartition partition, String node) {
        return metadata.currentLeader(partition)
                .leader
                .filter(leader -> !leader.idString().equals(node))
                .isPresent();
    }

    private Map<Place, ProducerBatch> prepare(String node, ProduceRequestData request) {
        Map<Place, ProducerBatch> batches = new HashMap<>();
        request.topicData()
                .forEach(topic -> topic.partitionData().forEach(partition -> {
                    Optional<ProducerBatch> batch = underWay(new TopicPartition(topic.name(), partition.index()));
                    batch.ifPresent(found -> batches.put(new Place(topic.topicId(), partition.index()), found));
                    List<Log.@Nullable Ends> callers = callers(batch);
                    int stamp = stamps ? attempts.stamp(node, callers) : RecordBatch.NO_PARTITION_LEADER_EPOCH;
                    MemoryRecords wanted = Attempts.stillWanted((MemoryRecords) partition.records(), callers);
                    if (stamps) {
                        wanted.batches().forEach(records -> records.setPartitionLeaderEpoch(stamp));
                    }
                    partition.setRecords(wanted);
                }));
        return batches;
    }

    /** Empty for a batch that has just expired, which Kafka sends all the same. It has missed its deadline. */
    private Optional<ProducerBatch> underWay(TopicPartition partition) {
        Map<?, ?> all = (Map<?, ?>) read(BATCHES, read(SENDER, requireNonNull(producer)));
        return all.get(partition) instanceof List<?> batches && !batches.isEmpty()
                ? Optional.of((ProducerBatch) batches.get(batches.size() - 1))
                : Optional.empty();
    }

    private static List<Log.@Nullable Ends> callers(Optional<ProducerBatch> batch) {
        List<?> thunks = batch.isEmpty() ? List.of() : (List<?>) read(THUNKS, batch.get());
        return thunks.stream().<Log.@Nullable Ends>map(AttemptHook::caller).toList();
    }

    /** Otherwise another request would take the connection first, and the batch would lose a whole round trip. */
    private static void skipBackoff(ProducerBatch batch) {
        try {
            LAST_ATTEMPT.setLong(batch, 0);
        } catch (IllegalAccessException e) {
            throw SteadyProducers.wrongKafka(e);
        }
    }

    private static Log.@Nullable Ends caller(Object thunk) {
        return read(CALLBACK, read(CALLBACKS, thunk)) instanceof Owned record ? record.caller() : null;
    }
}
