package dev.tarn.input.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Sets;
import dev.tarn.input.kafka.Note.Intent;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.Change.Kind;
import dev.tarn.push.write.IdRules;
import dev.tarn.push.write.WriteIds;
import dev.tarn.push.write.WriteRules;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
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
    static final Set<ErrorCode> PASSING =
            EnumSet.of(ErrorCode.OUTCOME_UNKNOWN, ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED);

    /** The world outside the topic. */
    interface Sink {
        /** Empty to skip the message. */
        List<Change> decode(ConsumerRecord<byte[], byte[]> message);

        /** Throws unless all are saved within the window; with OUTCOME_UNKNOWN if some may yet be. */
        void write(List<Change> changes, long fromMs, long untilMs);

        /** Tells which of these changes counted between two times that have passed. */
        Predicate<Change> counted(List<Change> changes, long fromMs, long untilMs);

        /** Offsets are missing among messages that were written at most so long ago. Throws if that can hide a delete. */
        void checkHole(TopicPartition source, long ageMs);

        long nowMs();

        void waitUntil(long timeMs, String reason);
    }

    /**
     * @param source differs from that of any other topic
     * @param name differs from that of any other feed of the dataset
     * @param batchBytes it polls until a batch has about so many
     */
    record Settings(String topic, String source, String name, IdRules ids, long batchBytes) {
        boolean ordered() {
            return ids.ordered();
        }

        /** Whether rows bring their own. */
        boolean hasIds() {
            return ids.rules().id() != null;
        }
    }

    private final Consumer<byte[], byte[]> consumer;
    private final Group group;
    private final Growth growth;
    private final Sink sink;
    private final Settings settings;
    private final Batch batch = new Batch();
    private final Map<TopicPartition, Progress> assigned = new HashMap<>();
    private final Set<TopicPartition> inBatch = new HashSet<>();
    private final Map<TopicPartition, Long> mustReach = new HashMap<>();
    /** Partitions that aren't read on, as their next message waits for a {@link Growth} or was refused. */
    private final Set<TopicPartition> held = new HashSet<>();
    /** Partitions whose progress is saved, but not yet committed. */
    private final Map<TopicPartition, OffsetAndMetadata> saved = new HashMap<>();

    private PeekingIterator<ConsumerRecord<byte[], byte[]>> polled =
            Iterators.peekingIterator(Collections.emptyIterator());
    private Map<TopicPartition, OffsetAndMetadata> polledTo = Map.of();
    /** Partitions that were assigned, and whose notes have yet to be read. */
    private @Nullable Set<TopicPartition> arrived;

    /** Stops the feed once the messages before it are saved. */
    private @Nullable TarnException refusal;

    private boolean needsOrder;
    private boolean joined;
    private int batchMessages;
    private long batchBytes;
    private long writes;
    /** No earlier write whose outcome is unknown can count from this time on. */
    private long clearFromMs;
    /** No write of the batch can have counted before this. */
    private long firstSentMs = NEVER;
    /** The same, from this time on. */
    private long sentUntilMs;

    TopicFeed(Consumer<byte[], byte[]> consumer, Group group, Growth growth, Settings settings, Sink sink) {
        this.consumer = consumer;
        this.group = group;
        this.growth = growth;
        this.sink = sink;
        this.settings = settings;
        consumer.subscribe(List.of(settings.topic), new Rebalances());
    }

    long writes() {
        return writes;
    }

    /** Whether all messages below the offsets are saved, by this member or by the others. */
    boolean hasSaved(Map<TopicPartition, Long> ends) {
        return joined
                && arrived == null
                && !polled.hasNext()
                && inBatch.isEmpty()
                && mustReach.isEmpty()
                && hasRead(ends)
                && group.hasReached(Maps.filterKeys(ends, source -> !assigned.containsKey(source)));
    }

    /**
     * Reads what has arrived, and writes the batch if it is complete.
     *
     * @param ends of the partitions, as they were at {@code endsMs} or later
     */
    void step(Map<TopicPartition, Long> ends, long endsMs) {
        boolean more = read(POLL);
        while (more && refusal == null && batchMessages < Limits.KEYS_PER_REQUEST && batchBytes < settings.batchBytes) {
            more = read(Duration.ZERO);
        }
        long nowMs = sink.nowMs();
        assigned.forEach((source, progress) -> {
            progress.checkHoles(nowMs, ageMs -> sink.checkHole(source, ageMs));
            if (ends.containsKey(source) && endsMs > progress.caughtUpMs()) {
                progress.aimAt(ends.get(source), endsMs);
            }
        });
        mustReach.entrySet().removeIf(end -> position(end.getKey()) >= end.getValue());
        if (mustReach.isEmpty()) {
            save();
            if (inBatch.isEmpty()) {
                stopIfRefused();
                passSwitches();
            }
            consumer.resume(Sets.difference(consumer.paused(), held).immutableCopy());
        } else {
            // Only the batch that was cut short may grow, which bounds its size.
            consumer.pause(assigned.keySet().stream()
                    .filter(source -> !mustReach.containsKey(source))
                    .toList());
        }
    }

    /** Records that the last batch is saved, so that the next run needn't repeat it. */
    void finish() {
        if (!saved.isEmpty() && group.commit(saved)) {
            saved.clear();
        }
    }

    /** Adds one poll's messages to the batch, and returns whether there were any. */
    private boolean read(Duration timeout) {
        if (!polled.hasNext() && arrived == null) {
            poll(timeout);
        }
        if (arrived != null) {
            readNotes(arrived);
        }
        boolean any = polled.hasNext();
        // If a message can't be decoded for now, the next step goes on with it.
        for (; polled.hasNext(); polled.next()) {
            take(requireNonNull(polled.peek()));
        }
        polledTo.forEach((source, position) -> {
            if (!waits(source, position.offset() - 1)) {
                progress(source).polledTo(position);
            }
        });
        polledTo = Map.of();
        return any;
    }

    private void poll(Duration timeout) {
        try {
            ConsumerRecords<byte[], byte[]> messages = consumer.poll(timeout);
            polled = Iterators.peekingIterator(messages.iterator());
            polledTo = messages.nextOffsets();
        } catch (NoOffsetForPartitionException e) {
            // Where such a partition starts is settled with the notes.
            if (arrived == null) {
                throw e;
            }
        }
    }

    private void take(ConsumerRecord<byte[], byte[]> message) {
        TopicPartition source = new TopicPartition(message.topic(), message.partition());
        if (waits(source, message.offset())) {
            return;
        }
        boolean resumed = message.offset() < mustReach.getOrDefault(source, 0L);
        List<Change> changes;
        boolean ordering;
        try {
            changes = sink.decode(message);
            ordering = changes.stream().anyMatch(change -> needsOrder(change, message));
            // An earlier release's batch must be finished under the ids that it has, or its additions would count
            // twice.
            if (!resumed) {
                Screen.locating(message, () -> {
                    settings.ids.requireSafe(changes);
                    if (!changes.isEmpty() && message.key() != null) {
                        growth.requireOnePartition(changes.getFirst().key(), message.partition(), ordering);
                    }
                });
            }
        } catch (TarnException e) {
            if (resumed) {
                throw stopped(
                        e, "It lies in a batch that an earlier run left unfinished, and any part of that may be saved");
            }
            refusal = refusal == null ? e : refusal;
            hold(source);
            return;
        }
        Progress progress = progress(source);
        inBatch.add(source);
        progress.countMessage();
        progress.polledTo(new OffsetAndMetadata(message.offset() + 1, message.leaderEpoch(), ""));
        batchMessages++;
        needsOrder |= ordering;
        for (int place = 0; place < changes.size(); place++) {
            add(changes.get(place), place, message, progress.pass());
        }
    }

    /** Additions commute, and an order column decides between whole rows. It drops a late set, and doesn't merge it. */
    private boolean needsOrder(Change change, ConsumerRecord<byte[], byte[]> message) {
        return switch (change.kind()) {
            case ADD -> false;
            case SET, APPEND -> true;
            case WHOLE ->
                !settings.ordered()
                        || message.value() == null
                        || settings.ids.rules().mode() == WriteRules.Mode.MERGE;
        };
    }

    /** Whether a message at this offset must be left for later. If so, its partition is held. */
    private boolean waits(TopicPartition source, long offset) {
        long limit = Math.max(growth.waitsFrom(source), mustReach.getOrDefault(source, 0L));
        if (offset >= limit && !held.contains(source)) {
            progress(source).polledTo(new OffsetAndMetadata(limit));
            hold(source);
        }
        return held.contains(source);
    }

    private void hold(TopicPartition source) {
        held.add(source);
        consumer.seek(source, progress(source).read());
        consumer.pause(List.of(source));
    }

    /** Between two batches. */
    private void passSwitches() {
        for (var next = growth.next(); !next.isEmpty() && hasRead(next); next = growth.next()) {
            // No note may lie past the switch while another lies before it.
            finish();
            if (!group.hasReached(next)) {
                return;
            }
            growth.pass();
            held.clear();
            renewNotes();
        }
    }

    private boolean hasRead(Map<TopicPartition, Long> offsets) {
        return assigned.keySet().stream().allMatch(source -> position(source) >= offsets.getOrDefault(source, 0L));
    }

    /** Between two batches. */
    private void stopIfRefused() {
        if (refusal == null) {
            return;
        }
        if (refusal.getCause() instanceof Growth.MovedKey) {
            growth.doubt();
        }
        renewNotes();
        finish();
        if (writes > 0 && !saved.isEmpty()) {
            // The way on may change the options, and the last batch would then be sent again under other ids.
            return;
        }
        throw stopped(refusal, "The messages before it are saved, and it and those after it in its partition are not");
    }

    private void renewNotes() {
        assigned.forEach((source, progress) -> {
            // The note of an unfinished batch must stay.
            if (!mustReach.containsKey(source)) {
                saved.put(source, group.offset(progress.saved(), progress, null));
            }
        });
    }

    private TarnException stopped(TarnException cause, String account) {
        Map<Integer, Long> offsets = new TreeMap<>();
        assigned.forEach((source, progress) ->
                offsets.put(source.partition(), progress.saved().offset()));
        return new TarnException(
                cause.code(),
                cause.getMessage() + ". " + account + ". The next run goes on at these offsets, by partition: "
                        + offsets,
                cause);
    }

    private void add(Change change, int place, ConsumerRecord<byte[], byte[]> message, long pass) {
        boolean inherited = pass == Progress.NO_PASS;
        // Rows' own ids outlast a pass and a group, so those of the tombstones between them must too.
        String feed = inherited || settings.hasIds()
                ? (inherited ? settings.name : settings.source) + "-" + message.partition()
                : Note.text(pass);
        String row = feed + "-" + message.offset();
        String id;
        // Earlier releases joined a key's sets under the last one's id, so those are all sent anew.
        if (inherited && (settings.hasIds() || settings.ordered() || change.kind() != Kind.SET)) {
            id = WriteIds.byPlace(row, change, place);
        } else if (change.id() != null) {
            id = change.id();
        } else {
            // A topic that has lost its end gives an offset to another message, but under another epoch.
            id = WriteIds.of(row + "-" + message.leaderEpoch().orElse(0), change);
        }
        // Among rows with their own ids, any write may be a repeat, which must undo nothing. But earlier releases
        // never sent the rows before a tombstone, which would now count alone.
        boolean lastWins = !settings.ordered() && (!settings.hasIds() || (inherited && change.id() == null));
        batch.add(change.withId(id), lastWins);
        batchBytes += change.bytes();
    }

    private void readNotes(Set<TopicPartition> partitions) {
        group.starts(partitions).forEach((source, start) -> {
            Progress progress = new Progress(start);
            Intent intent = start.note().intent();
            assigned.put(source, progress);
            if (intent != null) {
                mustReach.put(source, intent.end());
                firstSentMs = Math.min(firstSentMs, intent.fromMs());
                sentUntilMs = Math.max(sentUntilMs, intent.untilMs());
                keepClearOf(intent.untilMs());
            } else if (start.note().origin() == null) {
                saved.put(source, group.offset(progress.saved(), progress, null));
            }
        });
        if (mustReach.isEmpty()) {
            settings.ids.requireSafe();
        } else {
            sink.waitUntil(clearFromMs, "An earlier run stopped in the middle of a batch");
        }
        passSwitches();
        arrived = null;
    }

    private void keepClearOf(long untilMs) {
        clearFromMs = Math.max(clearFromMs, untilMs + BROKER_CLOCK_SLACK_MS);
    }

    private void save() {
        boolean idle = inBatch.isEmpty();
        if (!idle && !saveBatch()) {
            return;
        }
        inBatch.forEach(source -> progress(source).wrote(sink.nowMs()));
        assigned.forEach((source, progress) -> {
            // Also past aborted messages alone, since other members may wait for the group to reach the end.
            boolean moved = position(source) != progress.saved().offset();
            if (progress.markSaved() || moved) {
                saved.put(source, group.offset(progress.saved(), progress, null));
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
            if (!group.announce(intent(untilMs), needsOrder)) {
                return false;
            }
            saved.clear();
            write(unsaved, earlierUntilMs, fromMs, untilMs);
        } while (!unsaved.isEmpty());
        return true;
    }

    private Map<TopicPartition, OffsetAndMetadata> intent(long untilMs) {
        Map<TopicPartition, OffsetAndMetadata> intent = new HashMap<>(saved);
        for (TopicPartition source : inBatch) {
            Progress progress = progress(source);
            intent.put(
                    source,
                    group.offset(progress.saved(), progress, new Intent(position(source), firstSentMs, untilMs)));
        }
        return intent;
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
        List<Change> all = requests.stream().flatMap(List::stream).toList();
        return all.isEmpty() ? change -> false : sink.counted(all, firstSentMs, untilMs);
    }

    private void forgetBatch() {
        batch.clear();
        needsOrder = false;
        inBatch.clear();
        batchMessages = 0;
        batchBytes = 0;
        firstSentMs = NEVER;
        sentUntilMs = 0;
    }

    private Progress progress(TopicPartition source) {
        return requireNonNull(assigned.get(source));
    }

    private long position(TopicPartition source) {
        return progress(source).read().offset();
    }

    private final class Rebalances implements ConsumerRebalanceListener {
        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            arrived = Set.copyOf(partitions);
            joined = true;
        }

        @Override
        public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
            finish();
            onPartitionsLost(partitions);
        }

        @Override
        public void onPartitionsLost(Collection<TopicPartition> partitions) {
            List.of(assigned, mustReach, saved).forEach(Map::clear);
            held.clear();
            refusal = null;
            forgetBatch();
            arrived = null;
            joined = false;
        }
    }
}
