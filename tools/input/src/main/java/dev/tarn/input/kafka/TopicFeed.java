package dev.tarn.input.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import dev.tarn.input.kafka.Note.Intent;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.write.Change;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a dataset from a topic so that a crash loses nothing, takes no key backward, and counts no message twice.
 *
 * <p>A plain replay from the committed offset would write a key's old values again after its newest. So before a feed
 * writes a {@link Batch}, it commits the batch's start offset with its end as a {@link Note}. Whoever finds such a note
 * reads at least that far before writing, and thus writes for each key that same state or a later one.
 *
 * <p>The commit fences a member that has lost its partitions, but not its writes that are still on their way, or that
 * it sends on waking from a freeze. So each write counts only if the log takes it within a window of time, the note
 * says when that window ends, and the next writer's window starts after it.
 *
 * <p>Replicas ignore a write whose id they saw shortly before. If a batch was first sent longer ago than that, the feed
 * looks in the log for the ids that counted, and leaves those out.
 *
 * <p>The consumer must revoke all partitions in every rebalance, as the eager assignors do.
 */
final class TopicFeed {
    /** Outlasts the log's own retries. */
    static final long WINDOW_MS = 20_000;

    private static final long BROKER_CLOCK_SLACK_MS = 1_000;
    private static final long RETRY_MS = 1_000;
    private static final long NEVER = Long.MAX_VALUE;
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Set<ErrorCode> PASSING =
            EnumSet.of(ErrorCode.OUTCOME_UNKNOWN, ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED);

    /** The world outside the topic. */
    interface Sink {
        /** Empty to skip the message. */
        List<Change> decode(ConsumerRecord<byte[], byte[]> message);

        /** Throws unless all are saved within the window; with OUTCOME_UNKNOWN if some may yet be. */
        void write(List<Change> changes, long fromMs, long untilMs);

        /** Tells which of these changes, all with ids, counted between two times that have passed. */
        Predicate<Change> counted(List<Change> changes, long fromMs, long untilMs);

        /** Offsets are missing among messages that were written at most so long ago. Throws if that can hide a delete. */
        void checkHole(TopicPartition source, long ageMs);

        long nowMs();

        void waitUntil(long timeMs, String reason);
    }

    private final Consumer<byte[], byte[]> consumer;
    private final Sink sink;
    private final String name;
    private final Batch batch;
    private final Map<TopicPartition, Progress> assigned = new HashMap<>();
    private final Map<TopicPartition, Long> starts = new HashMap<>();
    private final Map<TopicPartition, Long> mustReach = new HashMap<>();
    /** Partitions whose progress is saved, but not yet committed. */
    private final Map<TopicPartition, OffsetAndMetadata> saved = new HashMap<>();

    private PeekingIterator<ConsumerRecord<byte[], byte[]>> polled =
            Iterators.peekingIterator(Collections.emptyIterator());
    private boolean joined;
    private boolean notesRead = true;
    private long writes;
    /** No earlier write whose outcome is unknown can count from this time on. */
    private long clearFromMs;
    /** No write of the batch can have counted before this. */
    private long firstSentMs = NEVER;
    /** The same, from this time on. */
    private long sentUntilMs;

    /** @param name differs from that of any other feed of the dataset, and starts the ids of its writes */
    TopicFeed(Consumer<byte[], byte[]> consumer, String topic, String name, boolean ordered, Sink sink) {
        this.consumer = consumer;
        this.sink = sink;
        this.name = name;
        this.batch = new Batch(ordered);
        consumer.subscribe(List.of(topic), new Rebalances());
    }

    long writes() {
        return writes;
    }

    /** Whether all messages below the offsets are saved, on the partitions that this member has. */
    boolean hasSaved(Map<TopicPartition, Long> ends) {
        return joined
                && notesRead
                && !polled.hasNext()
                && starts.isEmpty()
                && mustReach.isEmpty()
                && assigned.keySet().stream()
                        .allMatch(source -> consumer.position(source) >= ends.getOrDefault(source, 0L));
    }

    /**
     * Polls once, and writes the batch if it is complete.
     *
     * @param ends of the partitions, as they were at {@code endsMs} or later
     */
    void step(Map<TopicPartition, Long> ends, long endsMs) {
        if (!polled.hasNext()) {
            polled = Iterators.peekingIterator(consumer.poll(POLL).iterator());
        }
        // If a message can't be decoded for now, the next step goes on with it.
        for (; polled.hasNext(); polled.next()) {
            take(requireNonNull(polled.peek()));
        }
        if (!notesRead) {
            readNotes();
        }
        long nowMs = sink.nowMs();
        assigned.forEach((source, progress) -> {
            progress.readTo(consumer.position(source), nowMs, ageMs -> sink.checkHole(source, ageMs));
            if (ends.containsKey(source) && endsMs > progress.caughtUpMs()) {
                progress.aimAt(ends.get(source), endsMs);
            }
        });
        mustReach.entrySet().removeIf(end -> consumer.position(end.getKey()) >= end.getValue());
        if (mustReach.isEmpty()) {
            consumer.resume(consumer.paused());
            save();
        } else {
            // Only the batch that was cut short may grow, which bounds its size.
            consumer.pause(assigned.keySet().stream()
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

    private void take(ConsumerRecord<byte[], byte[]> message) {
        TopicPartition source = new TopicPartition(message.topic(), message.partition());
        List<Change> changes = sink.decode(message);
        starts.putIfAbsent(source, message.offset());
        progress(source).countMessage();
        for (int part = 0; part < changes.size(); part++) {
            batch.add(changes.get(part), name + "-" + message.partition() + "-" + message.offset() + "-" + part);
        }
    }

    private void readNotes() {
        consumer.committed(assigned.keySet()).forEach((source, commit) -> {
            if (commit == null) {
                return;
            }
            Note note = Note.parse(source, commit.metadata());
            progress(source).resume(commit.offset(), note.caughtUpMs());
            if (note.intent() != null) {
                mustReach.put(source, note.intent().end());
                firstSentMs = Math.min(firstSentMs, note.intent().fromMs());
                sentUntilMs = Math.max(sentUntilMs, note.intent().untilMs());
                keepClearOf(note.intent().untilMs());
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

    private void save() {
        boolean idle = starts.isEmpty();
        if (!idle && !saveBatch()) {
            return;
        }
        assigned.forEach((source, progress) -> {
            long position = consumer.position(source);
            if (progress.savedTo(position) || starts.containsKey(source)) {
                saved.put(source, offset(source, position, null));
            }
        });
        forgetBatch();
        if (idle) {
            finish();
        }
    }

    /** If the group has moved on, the batch stays until the rebalance drops it, or the next step commits it. */
    private boolean saveBatch() {
        Queue<List<Change>> unsaved = new ArrayDeque<>(batch.requests());
        do {
            long fromMs = Math.max(sink.nowMs() - WINDOW_MS, clearFromMs);
            long untilMs = Math.max(sink.nowMs(), clearFromMs) + WINDOW_MS;
            long earlierUntilMs = sentUntilMs;
            firstSentMs = Math.min(firstSentMs, fromMs);
            if (!commit(intent(untilMs))) {
                return false;
            }
            saved.clear();
            write(unsaved, earlierUntilMs, fromMs, untilMs);
        } while (!unsaved.isEmpty());
        return true;
    }

    private Map<TopicPartition, OffsetAndMetadata> intent(long untilMs) {
        Map<TopicPartition, OffsetAndMetadata> intent = new HashMap<>(saved);
        starts.forEach((source, start) ->
                intent.put(source, offset(source, start, new Intent(consumer.position(source), firstSentMs, untilMs))));
        return intent;
    }

    private OffsetAndMetadata offset(TopicPartition source, long offset, @Nullable Intent intent) {
        return new OffsetAndMetadata(offset, new Note(progress(source).caughtUpMs(), intent).text());
    }

    /** Removes the requests that it saves. */
    private void write(Queue<List<Change>> requests, long earlierUntilMs, long fromMs, long untilMs) {
        try {
            Predicate<Change> counted = earlierUntilMs > 0 && untilMs - firstSentMs >= Limits.ID_WINDOW_MS
                    ? counted(requests, earlierUntilMs)
                    : change -> false;
            sentUntilMs = Math.max(sentUntilMs, untilMs);
            for (; !requests.isEmpty(); requests.remove()) {
                List<Change> changes =
                        requests.element().stream().filter(counted.negate()).toList();
                if (!changes.isEmpty()) {
                    sink.write(changes, fromMs, untilMs);
                }
                writes += changes.size();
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

    private Predicate<Change> counted(Queue<List<Change>> requests, long untilMs) {
        List<Change> withIds = requests.stream()
                .flatMap(List::stream)
                .filter(change -> change.id() != null)
                .toList();
        return withIds.isEmpty() ? change -> false : sink.counted(withIds, firstSentMs, untilMs);
    }

    private void forgetBatch() {
        batch.clear();
        starts.clear();
        firstSentMs = NEVER;
        sentUntilMs = 0;
    }

    private Progress progress(TopicPartition source) {
        return assigned.computeIfAbsent(source, _ -> new Progress());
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
            partitions.forEach(TopicFeed.this::progress);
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
            List.of(assigned, mustReach, saved).forEach(Map::clear);
            forgetBatch();
            joined = false;
        }
    }
}
