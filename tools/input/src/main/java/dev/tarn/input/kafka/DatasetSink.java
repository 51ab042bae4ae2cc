package dev.tarn.input.kafka;

import static dev.tarn.client.TarnClient.await;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.client.WriteResult;
import dev.tarn.client.WriteSequence;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.push.SchemaPlan;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.CountedWrites;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a {@link TopicFeed} does to a real dataset. */
final class DatasetSink implements TopicFeed.Sink, Screen.Schemas, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Ingest.class);
    private static final Duration STATE_PATIENCE = Duration.ofSeconds(10);

    private final TarnClient client;
    private final Ingest.Options options;
    private final SchemaPlan schemas;
    private final SourceTopic topic;
    private final Screen screen;
    private final LogTime time;
    private final Dataset dataset;
    /** If the log took a later write of a request and not an earlier one, that would land after it when sent again. */
    private WriteSequence sequence;

    /** Of a request that failed in part. Sent again, they could use up a quota before the rest had its turn. */
    private final Set<Change> savedEarlier = Sets.newIdentityHashSet();

    private boolean warnedOfHole;

    DatasetSink(TarnClient client, SchemaPlan schemas, SourceTopic topic, Ingest.Options options) {
        this.client = client;
        this.options = options;
        this.schemas = schemas;
        this.topic = topic;
        dataset = schemas.dataset();
        sequence = client.raw(name()).sequence();
        time = new LogTime(client, dataset);
        screen = new Screen(options, dataset, this, topic::forEachNear);
    }

    Ingest.Counts counts(long writes) {
        return screen.counts(writes);
    }

    @Override
    public List<Change> decode(ConsumerRecord<byte[], byte[]> message) {
        return screen.decode(message);
    }

    @Override
    public Dataset dataset() {
        return States.requireDataset(client.admin().state(), name(), dataset.getId());
    }

    @Override
    public long catchUp(int partition) {
        long end = topic.end(partition);
        while (true) {
            try {
                await(client.admin().currentState(STATE_PATIENCE));
                return end;
            } catch (TarnException e) {
                if (e.code() != ErrorCode.UNAVAILABLE) {
                    throw e;
                }
                LOG.warn("A message doesn't fit, but the schema may be old. Waiting: {}", e.getMessage());
            }
        }
    }

    /** Another process of the group may register the same schema at this moment, and the controllers may be away. */
    @Override
    public void adopt(Schema producers) {
        while (true) {
            SchemaPlan plan = SchemaPlan.forWrites(
                    dataset(), options.rules(), () -> Map.of(producers, "its schema doesn't fit the dataset"));
            try {
                plan.register(client.admin());
                return;
            } catch (TarnException e) {
                if (!Set.of(ErrorCode.CONFLICT, ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN)
                        .contains(e.code())) {
                    throw e;
                }
                LOG.warn("A producer's new schema isn't registered yet. Trying again: {}", e.getMessage());
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
            }
        }
    }

    @Override
    public void write(List<Change> request, long fromMs, long untilMs) {
        List<Change> changes = request.stream()
                .filter(change -> !savedEarlier.contains(change))
                .toList();
        if (!changes.isEmpty()) {
            send(changes, fromMs, untilMs);
        }
        savedEarlier.clear();
    }

    private void send(List<Change> changes, long fromMs, long untilMs) {
        List<Write> writes = changes.stream()
                .map(change -> change.toWrite().within(fromMs, untilMs))
                .toList();
        WriteResult result = await(sequence.writeAsync(schemas.guard(writes)));
        TarnException failure = result.failure();
        if (failure != null) {
            IntStream.range(0, result.outcomes().size())
                    .filter(i -> result.outcomes().get(i) == WriteResult.Outcome.SAVED)
                    .forEach(i -> savedEarlier.add(changes.get(i)));
            sequence.close();
            sequence = client.raw(name()).sequence();
        }
        if (failure != null
                && failure.code() == ErrorCode.OUTCOME_UNKNOWN
                && !result.outcomes().contains(WriteResult.Outcome.UNKNOWN)) {
            // Some were saved and the rest refused, so none is still on its way.
            throw new TarnException(ErrorCode.UNAVAILABLE, failure.getMessage(), failure);
        }
        result.requireSaved();
    }

    @Override
    public Predicate<Change> counted(List<Change> changes, long fromMs, long untilMs) {
        return CountedWrites.find(client, dataset(), changes, fromMs, untilMs, options.confirm());
    }

    @Override
    public void checkHole(TopicPartition source, long ageMs) {
        if (warnedOfHole || ageMs < topic.tombstoneLifeMs()) {
            return;
        }
        String doubt =
                ("Deletes may have been missed: messages are gone from %s, which is compacted and keeps tombstones"
                                + " for %,d ms (delete.retention.ms), and this group was last caught up %,d ms ago")
                        .formatted(source, topic.tombstoneLifeMs(), ageMs);
        if (!options.confirm()) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    doubt + ". Push a new batch, which drops the deleted keys, and then run once with --confirm");
        }
        LOG.warn(doubt);
        warnedOfHole = true;
    }

    @Override
    public long nowMs() {
        return time.nowMs();
    }

    @Override
    public void waitUntil(long timeMs, String reason) {
        long waitMs = Math.max(0, timeMs - nowMs());
        LOG.warn("{}. Writing the batch again in {} s", reason, Math.round(waitMs / 1000.0));
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(waitMs));
        time.forget();
    }

    @Override
    public void close() {
        sequence.close();
    }

    private String name() {
        return dataset.getSpec().getName();
    }
}
