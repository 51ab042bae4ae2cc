package dev.tarn.input.kafka;

import dev.tarn.input.kafka.MessageDecoder.Change;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
 * a later one.
 *
 * <p>The commit fences a member that has lost its partitions, but not its writes that are still on their way, or that
 * it sends on waking from a freeze. So each write counts only if the log takes it within a window of time, the note
 * says when that window ends, and the next writer's window starts after it.
 *
 * <p>The consumer must revoke all partitions in every rebalance, as the eager assignors do.
 */
final class TopicFeed {
    /** Outlasts the log's own retries. */
    static final long WINDOW_MS = 20_000;

    private static final long BROKER_CLOCK_SLACK_MS = 1_000;
    private static final long RETRY_MS = 1_000;
    private static final Pattern NOTE_PARTS = Pattern.compile("tarn-1 writing to ([0-9]{1,18}) until ([0-9]{1,18})");
    private static final Duration POLL = Duration.ofMillis(200);
    private static final long REQUEST_BYTES = Limits.REQUEST_BYTES / 4;
    private static final Set<ErrorCode> PASSING =
            EnumSet.of(ErrorCode.OUTCOME_UNKNOWN, ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED);

    /** The world outside the topic. */
    interface Sink {
        /** Returns null to skip the message. */
        @Nullable
        Change decode(ConsumerRecord<byte[], byte[]> message);

        /** Throws unless all are saved within the window; with OUTCOME_UNKNOWN if some may yet be. */
        void write(List<Change> changes, long fromMs, long untilMs);

        long nowMs();

        void waitUntil(long timeMs, String reason);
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
    /** No earlier write whose outcome is unknown can count from this time on. */
    private long clearFromMs;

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
                Matcher note = parseNote(source, commit.metadata());
                mustReach.put(source, Long.parseLong(note.group(1)));
                keepClearOf(Long.parseLong(note.group(2)));
            }
        });
        if (!mustReach.isEmpty()) {
            sink.waitUntil(clearFromMs, "An earlier run stopped in the middle of a batch");
        }
        notesRead = true;
    }

    private void keepClearOf(long untilMs) {
        clearFromMs = Math.max(clearFromMs, untilMs + BROKER_CLOCK_SLACK_MS);
    }

    private static Matcher parseNote(TopicPartition source, String note) {
        Matcher parts = NOTE_PARTS.matcher(note);
        if (!parts.matches()) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The group's offset of " + source + " is from another program or a newer Tarn: '" + note + "'");
        }
        return parts;
    }

    private void save() {
        if (starts.isEmpty()) {
            finish();
            return;
        }
        Queue<List<Change>> unsaved = new ArrayDeque<>(requests());
        do {
            long untilMs = Math.max(sink.nowMs(), clearFromMs) + WINDOW_MS;
            // If the group has moved on, the batch stays until the rebalance drops it, or the next step commits it.
            if (!commit(intent(untilMs))) {
                return;
            }
            saved.clear();
            write(unsaved, untilMs);
        } while (!unsaved.isEmpty());
        writes += batch.size();
        starts.keySet().forEach(source -> saved.put(source, new OffsetAndMetadata(consumer.position(source))));
        batch.clear();
        starts.clear();
    }

    private Map<TopicPartition, OffsetAndMetadata> intent(long untilMs) {
        Map<TopicPartition, OffsetAndMetadata> intent = new HashMap<>(saved);
        starts.forEach((source, start) -> intent.put(
                source,
                new OffsetAndMetadata(start, "tarn-1 writing to " + consumer.position(source) + " until " + untilMs)));
        return intent;
    }

    /** Removes the requests that it saves. A batch has one write for each key, so it does no harm to repeat one. */
    private void write(Queue<List<Change>> requests, long untilMs) {
        try {
            for (; !requests.isEmpty(); requests.remove()) {
                sink.write(requests.element(), clearFromMs, untilMs);
            }
        } catch (TarnException e) {
            if (!PASSING.contains(e.code())) {
                throw e;
            }
            if (e.code() == ErrorCode.OUTCOME_UNKNOWN) {
                keepClearOf(untilMs);
            }
            sink.waitUntil(Math.max(clearFromMs, sink.nowMs() + RETRY_MS), e.getMessage());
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
