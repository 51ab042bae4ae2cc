package dev.tarn.input.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Collections2;
import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Sets;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.feed.FeedEpoch;
import dev.tarn.push.feed.FeedIds;
import dev.tarn.push.feed.Marker;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.WriteRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a dataset from a topic so that a crash loses nothing, takes no key backward, and counts no message twice.
 *
 * <p>Each write has a mark from its message's position, by which replicas ignore what they have had. So a feed simply goes on
 * from the group's offsets, whatever an earlier run has sent or may yet send. Before it writes a batch it commits a {@link Note}
 * with the batch's {@linkplain Rounds round}, so that the next run gives those messages the same marks.
 *
 * <p>The consumer must revoke all partitions in every rebalance, as the eager assignors do.
 */
final class TopicFeed {

    private static final Duration POLL = Duration.ofMillis(200);
    private static final long PASS_EVERY_MS = 60_000;

    /** The world outside the topic. */
    interface Sink {
        /** Empty to skip the message. */
        List<Change> decode(ConsumerRecord<byte[], byte[]> message);

        /** Returns once all are saved, in their order. */
        void write(List<Change> changes);

        /** Tries to move these sources' marks up in the partitions that their last writes didn't go to. */
        void passMarks(Collection<Marker> sources);

        /** As {@link Backlog.Reader#read}. A message that doesn't fit has no writes. */
        List<Long> peek(
                List<Long> from, List<Long> to, BiPredicate<ConsumerRecord<byte[], byte[]>, List<Change>> reader);

        /** See {@link Backlog.Reader#offsetsAt}. */
        List<Long> offsetsAt(long timeMs, int partitions);

        /** See {@link Backlog.Reader#keysNameRows}. */
        boolean keysNameRows();

        /** See {@link Compaction#coveredUntilMs}. */
        long coveredUntilMs(boolean chosen);

        /** Throws if the hole can hide a message that the dataset needs. */
        void checkHole(TopicPartition source, PartitionProgress.Hole hole);

        long nowMs();
    }

    /** @param batchBytes it polls until a batch has about so many */
    record Settings(String topic, DatasetSpec dataset, WriteRules rules, FeedEpoch epoch, long batchBytes) {
        boolean ordered() {
            return !dataset.getOrderBy().isEmpty();
        }
    }

    /** What turns one partition's messages into writes. */
    private record Sender(Marker marker, FeedIds ids) {}

    private final Consumer<byte[], byte[]> consumer;
    private final Group group;
    private final Growth growth;
    private final Sink sink;
    private final Backlog.Reader ahead = new Ahead();
    private final Settings settings;
    private final BatchLimit batchLimit = new BatchLimit();
    private final List<Change> batch = new ArrayList<>();
    private final Map<TopicPartition, PartitionProgress> assigned = new HashMap<>();
    private final Set<TopicPartition> inBatch = new HashSet<>();
    private final Map<TopicPartition, Sender> senders = new HashMap<>();
    /** Partitions whose round the group doesn't know yet. A mark of it would silence the round that the group settles on. */
    private final Set<TopicPartition> unannounced = new HashSet<>();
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

    /** Whether a partition has begun or moved on since the marks were last passed on. */
    private boolean unpassed;

    private boolean needsOrder;
    private boolean joined;
    private int batchMessages;
    private long batchBytes;
    private long writes;
    private long passedMs;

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
        while (more && refusal == null && batchMessages < batchLimit.messages() && batchBytes < settings.batchBytes) {
            more = read(Duration.ZERO);
        }
        long nowMs = sink.nowMs();
        assigned.forEach((source, progress) -> {
            progress.checkHoles(hole -> sink.checkHole(source, hole));
            if (ends.containsKey(source) && endsMs > progress.caughtUpMs()) {
                progress.aimAt(ends.get(source), endsMs);
            }
        });
        save();
        if (inBatch.isEmpty()) {
            if (nowMs - passedMs >= PASS_EVERY_MS) {
                passMarks();
            }
            stopIfRefused();
            passSwitches();
        }
        consumer.resume(Sets.difference(consumer.paused(), held).immutableCopy());
    }

    /** Tells all of the dataset's partitions how far each source has come. The feed starts over from there after a loss or a restore. */
    void passMarks() {
        if (inBatch.isEmpty() && unpassed && unannounced.isEmpty()) {
            senders.forEach((source, sender) -> sender.marker.reach(Rounds.before(
                    progress(source).round(),
                    sender.marker.last(),
                    progress(source).saved())));
            sink.passMarks(Collections2.transform(senders.values(), Sender::marker));
            unpassed = false;
            passedMs = sink.nowMs();
        }
    }

    /** Records that the last batch is saved, so that the next run needn't repeat it. */
    void finish() {
        if (!saved.isEmpty() && group.commit(saved)) {
            saved.clear();
            unannounced.clear();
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
        } catch (InvalidOffsetException e) {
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
        PartitionProgress progress = progress(source);
        Sender sender = requireNonNull(senders.get(source));
        List<Change> changes;
        try {
            changes = decode(message, sender.ids);
        } catch (TarnException e) {
            refusal = refusal == null ? e : refusal;
            hold(source);
            return;
        }
        inBatch.add(source);
        progress.polled(message);
        batchMessages++;
        for (Change change : changes) {
            needsOrder |= needsOrder(change, message);
            batch.add(sender.marker.mark(change, Rounds.position(progress.round(), message)));
            batchBytes += change.bytes();
        }
    }

    private List<Change> decode(ConsumerRecord<byte[], byte[]> message, FeedIds ids) {
        List<Change> changes = new ArrayList<>(sink.decode(message));
        Screen.locating(message, () -> {
            changes.replaceAll(ids::scoped);
            if (!changes.isEmpty()) {
                growth.requireOnePartition(keyed(message, changes), ahead);
            }
        });
        return changes;
    }

    private Backlog.Keyed keyed(ConsumerRecord<byte[], byte[]> message, List<Change> changes) {
        return new Backlog.Keyed(
                message, changes.getFirst().key(), changes.stream().anyMatch(change -> needsOrder(change, message)));
    }

    /** Additions commute, and an order column decides between whole rows. It drops a late set, and doesn't merge it. */
    private boolean needsOrder(Change change, ConsumerRecord<byte[], byte[]> message) {
        return switch (change.kind()) {
            case ADD -> false;
            case SET, APPEND -> true;
            case WHOLE ->
                !settings.ordered() || message.value() == null || settings.rules.mode() == WriteRules.Mode.MERGE;
        };
    }

    /** Whether a message at this offset must be left for later. If so, its partition is held. */
    private boolean waits(TopicPartition source, long offset) {
        long limit = growth.waitsFrom(source);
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
            passMarks();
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
            // The way on may change the options, and the last batch would then be sent again as other writes.
            return;
        }
        boolean unfinished = assigned.values().stream()
                .anyMatch(
                        progress -> progress.round().sentTo() > progress.saved().offset());
        throw stopped(
                refusal,
                "The messages before it are saved, and it and those after it in its partition are not"
                        + (unfinished ? ", unless an earlier run got to them" : ""));
    }

    private void renewNotes() {
        assigned.forEach((source, progress) -> saved.put(source, group.offset(progress)));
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

    private void readNotes(Set<TopicPartition> partitions) {
        // The partitions may start elsewhere than the first poll did.
        polled = Iterators.peekingIterator(Collections.emptyIterator());
        polledTo = Map.of();
        FeedEpoch epoch = settings.epoch;
        group.starts(partitions).forEach((source, start) -> {
            PartitionProgress progress = new PartitionProgress(start, sink.coveredUntilMs(start.committed()));
            assigned.put(source, progress);
            senders.put(
                    source,
                    new Sender(
                            new Marker(settings.dataset, epoch.index(), epoch.epoch(), source.partition())
                                    .onlyIn(epoch.generation()),
                            new FeedIds(settings.rules, epoch, progress.round().number())));
            if (start.isNew()) {
                unannounced.add(source);
                saved.put(source, group.offset(progress));
            }
        });
        unpassed = !assigned.isEmpty();
        passedMs = 0;
        passSwitches();
        arrived = null;
    }

    private void save() {
        boolean idle = inBatch.isEmpty();
        if (!idle) {
            long startMs = sink.nowMs();
            if (!saveBatch()) {
                return;
            }
            batchLimit.saved(batchMessages, sink.nowMs() - startMs);
        }
        inBatch.forEach(source -> progress(source).wrote(sink.nowMs()));
        assigned.forEach((source, progress) -> {
            // Also past aborted messages alone, since other members may wait for the group to reach the end.
            boolean moved = position(source) != progress.saved().offset();
            unpassed |= moved;
            if (progress.markSaved() || moved) {
                saved.put(source, group.offset(progress));
            }
        });
        forgetBatch();
        if (idle) {
            finish();
        }
    }

    /** If the group has moved on, the batch stays until the rebalance drops it, or the next step commits it. */
    private boolean saveBatch() {
        Map<TopicPartition, OffsetAndMetadata> notes = new HashMap<>(saved);
        for (TopicPartition source : inBatch) {
            progress(source).sending();
            notes.put(source, group.offset(progress(source)));
        }
        if (!group.announce(notes, needsOrder)) {
            return false;
        }
        unannounced.clear();
        saved.clear();
        sink.write(batch);
        writes += batch.size();
        return true;
    }

    private void forgetBatch() {
        growth.endBatch();
        batch.clear();
        needsOrder = false;
        inBatch.clear();
        batchMessages = 0;
        batchBytes = 0;
    }

    private PartitionProgress progress(TopicPartition source) {
        return requireNonNull(assigned.get(source));
    }

    private long position(TopicPartition source) {
        return progress(source).read().offset();
    }

    private final class Ahead implements Backlog.Reader {
        @Override
        public List<Long> offsetsAt(long timeMs, int partitions) {
            return sink.offsetsAt(timeMs, partitions);
        }

        @Override
        public List<Long> read(List<Long> from, List<Long> to, Predicate<Backlog.Keyed> reader) {
            return sink.peek(from, to, (message, changes) -> changes.isEmpty() || reader.test(keyed(message, changes)));
        }

        @Override
        public List<Long> saved(int partitions) {
            return group.saved(partitions);
        }

        @Override
        public boolean keysNameRows() {
            return sink.keysNameRows();
        }

        @Override
        public long nowMs() {
            return sink.nowMs();
        }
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
            List.of(assigned, senders, saved).forEach(Map::clear);
            unannounced.clear();
            unpassed = false;
            held.clear();
            refusal = null;
            forgetBatch();
            arrived = null;
            joined = false;
        }
    }
}
