package dev.tarn.input.kafka;

import com.google.common.primitives.Longs;
import dev.tarn.input.kafka.MessageDecoder.Change;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a dataset from a topic so that a crash loses nothing and takes no key backward.
 *
 * <p>A plain replay from the committed offset would write a key's old values again after its newest. So a batch writes
 * only each key's last message, and before it writes anything it commits its start offset with its end as a note.
 * Whoever finds such a note reads at least that far before writing, and thus writes for each key that same message or
 * a later one. The commit also fences a member that has lost its partitions.
 *
 * <p>The consumer must revoke all partitions in every rebalance, as the eager assignors do.
 */
final class TopicFeed {
    private static final String WRITING_TO = "tarn-1 writing to ";
    private static final Duration POLL = Duration.ofMillis(200);
    private static final long REQUEST_BYTES = Limits.REQUEST_BYTES / 4;
    private static final Set<ErrorCode> PASSING =
            EnumSet.of(ErrorCode.OUTCOME_UNKNOWN, ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED);

    /** The world outside the topic. */
    interface Sink {
        /** Returns null to skip the message. */
        @Nullable
        Change decode(ConsumerRecord<byte[], byte[]> message);

        /** Throws unless all are saved. */
        void write(List<Change> changes);

        /** Waits for writes that are still on their way to land or be dropped. */
        void settle(String reason);
    }

    private final Consumer<byte[], byte[]> consumer;
    private final Sink sink;
    private final Map<ByteBuffer, Change> batch = new LinkedHashMap<>();
    private final Map<TopicPartition, Long> starts = new HashMap<>();
    private final Map<TopicPartition, Long> mustReach = new HashMap<>();
    private final Set<TopicPartition> assigned = new HashSet<>();
    /** Partitions whose batch is saved, while their commit still has its note. */
    private final Map<TopicPartition, OffsetAndMetadata> saved = new HashMap<>();

    private boolean joined;
    private boolean notesRead = true;
    private long writes;

    TopicFeed(Consumer<byte[], byte[]> consumer, String topic, Sink sink) {
        this.consumer = consumer;
        this.sink = sink;
        consumer.subscribe(List.of(topic), new Rebalances());
    }

    long writes() {
        return writes;
    }

    /** Whether all messages below the offsets are saved, on the partitions that this member has. */
    boolean hasSaved(Map<TopicPartition, Long> ends) {
        return joined
                && notesRead
                && starts.isEmpty()
                && mustReach.isEmpty()
                && assigned.stream().allMatch(source -> consumer.position(source) >= ends.getOrDefault(source, 0L));
    }

    /** Polls once, and writes the batch if it is complete. */
    void step() {
        for (ConsumerRecord<byte[], byte[]> message : consumer.poll(POLL)) {
            starts.putIfAbsent(new TopicPartition(message.topic(), message.partition()), message.offset());
            Change change = sink.decode(message);
            if (change != null) {
                batch.put(ByteBuffer.wrap(change.key()), change);
            }
        }
        if (!notesRead) {
            readNotes();
        }
        mustReach.entrySet().removeIf(end -> consumer.position(end.getKey()) >= end.getValue());
        if (mustReach.isEmpty()) {
            consumer.resume(consumer.paused());
            save();
        } else {
            // Only the batch that was cut short may grow, which bounds its size.
            consumer.pause(assigned.stream()
                    .filter(source -> !mustReach.containsKey(source))
                    .toList());
        }
    }

    /** Records that the last batch is saved, so that the next run needn't repeat it. */
    void finish() {
        if (!saved.isEmpty() && commit(saved)) {
            saved.clear();
        }
    }

    private void readNotes() {
        consumer.committed(assigned).forEach((source, commit) -> {
            if (commit != null && !commit.metadata().isEmpty()) {
                mustReach.put(source, notedEnd(source, commit.metadata()));
            }
        });
        if (!mustReach.isEmpty()) {
            sink.settle("An earlier run stopped in the middle of a batch");
        }
        notesRead = true;
    }

    private static long notedEnd(TopicPartition source, String note) {
        Long end = note.startsWith(WRITING_TO) ? Longs.tryParse(note.substring(WRITING_TO.length())) : null;
        if (end == null) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The group's offset of " + source + " is from another program or a newer Tarn: '" + note + "'");
        }
        return end;
    }

    private void save() {
        if (starts.isEmpty()) {
            finish();
            return;
        }
        Map<TopicPartition, OffsetAndMetadata> intent = new HashMap<>(saved);
        Map<TopicPartition, OffsetAndMetadata> ends = new HashMap<>();
        starts.forEach((source, start) -> {
            long end = consumer.position(source);
            intent.put(source, new OffsetAndMetadata(start, WRITING_TO + end));
            ends.put(source, new OffsetAndMetadata(end));
        });
        // If the group has moved on, the batch stays until the rebalance drops it, or the next step commits it.
        while (commit(intent)) {
            saved.clear();
            if (writeBatch()) {
                writes += batch.size();
                saved.putAll(ends);
                batch.clear();
                starts.clear();
                return;
            }
        }
    }

    /** A batch has one write for each key, so it does no harm to write it twice. */
    private boolean writeBatch() {
        try {
            requests().forEach(sink::write);
            return true;
        } catch (TarnException e) {
            if (!PASSING.contains(e.code())) {
                throw e;
            }
            sink.settle(e.getMessage());
            return false;
        }
    }

    private List<List<Change>> requests() {
        List<List<Change>> requests = new ArrayList<>();
        long bytes = 0;
        for (Change change : batch.values()) {
            if (requests.isEmpty()
                    || bytes >= REQUEST_BYTES
                    || requests.getLast().size() == Limits.KEYS_PER_REQUEST) {
                requests.add(new ArrayList<>());
                bytes = 0;
            }
            requests.getLast().add(change);
            bytes += change.bytes();
        }
        return requests;
    }

    private boolean commit(Map<TopicPartition, OffsetAndMetadata> offsets) {
        try {
            consumer.commitSync(offsets);
            return true;
        } catch (CommitFailedException | RebalanceInProgressException e) {
            return false;
        }
    }

    private final class Rebalances implements ConsumerRebalanceListener {
        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            assigned.addAll(partitions);
            joined = true;
            notesRead = false;
        }

        @Override
        public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
            finish();
            onPartitionsLost(partitions);
        }

        @Override
        public void onPartitionsLost(Collection<TopicPartition> partitions) {
            List.of(batch, starts, mustReach, saved).forEach(Map::clear);
            assigned.clear();
            joined = false;
        }
    }
}
