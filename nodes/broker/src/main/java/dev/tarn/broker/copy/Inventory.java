package dev.tarn.broker.copy;

import dev.tarn.proto.DiskInventory;
import dev.tarn.proto.HeldRange;
import dev.tarn.proto.HeldTopic;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** The saved records that a disk has been seen to hold. It is kept in the stamp, under that file's checksum. */
public record Inventory(Map<TopicPartition, Held> copies) {
    /**
     * The offsets from {@code start} to before {@code end}.
     *
     * @param lastEpoch that of the last of them, or {@link Tail#NO_EPOCH} until a running broker has told it
     */
    public record Held(Uuid topicId, long start, long end, int lastEpoch) {
        public Held(Uuid topicId, long start, long end) {
            this(topicId, start, end, Tail.NO_EPOCH);
        }
    }

    public static Inventory parse(DiskInventory stored) {
        Map<TopicPartition, Held> copies = new HashMap<>();
        stored.getTopicsMap().forEach((name, topic) -> {
            Uuid id = Uuid.fromString(topic.getId());
            for (HeldRange range : topic.getPartitionsList()) {
                int epoch = range.hasLastEpoch() ? range.getLastEpoch() : Tail.NO_EPOCH;
                copies.put(
                        new TopicPartition(name, range.getPartition()),
                        new Held(id, range.getStart(), range.getEnd(), epoch));
            }
        });
        return new Inventory(copies);
    }

    public DiskInventory toMessage() {
        Map<String, HeldTopic.Builder> topics = new HashMap<>();
        copies.forEach((partition, held) -> topics.computeIfAbsent(
                        partition.topic(),
                        _ -> HeldTopic.newBuilder().setId(held.topicId().toString()))
                .addPartitions(HeldRange.newBuilder()
                        .setPartition(partition.partition())
                        .setStart(held.start())
                        .setEnd(held.end())
                        .setLastEpoch(held.lastEpoch())));
        DiskInventory.Builder stored = DiskInventory.newBuilder();
        topics.forEach((name, topic) -> stored.putTopics(name, topic.build()));
        return stored.build();
    }

    public Optional<Held> get(TopicPartition partition) {
        return Optional.ofNullable(copies.get(partition));
    }

    /** How far the log's records are known to be saved. Kafka's own mark can fall when the leader changes. */
    public long savedEnd(UnifiedLog log) {
        return Math.max(held(log).map(Held::end).orElse(0L), log.highWatermark());
    }

    private Optional<Held> held(UnifiedLog log) {
        return get(log.topicPartition()).filter(held -> log.topicId().equals(Optional.of(held.topicId())));
    }

    /**
     * For all the logs that a running broker has. Returns this very inventory if nothing has changed.
     *
     * @param approved how far a log may be trimmed
     */
    public Inventory updated(Iterable<UnifiedLog> logs, ToLongFunction<UnifiedLog> approved) {
        Map<TopicPartition, Held> now = HashMap.newHashMap(copies.size());
        boolean changed = false;
        for (UnifiedLog log : logs) {
            Optional<Held> before = held(log);
            Optional<Held> after = before.isPresent() && isCurrent(before.get(), log) ? before : range(log, approved);
            after.ifPresent(held -> now.put(log.topicPartition(), held));
            changed |= !after.equals(before);
        }
        return changed || now.size() != copies.size() ? new Inventory(now) : this;
    }

    private static boolean isCurrent(Held held, UnifiedLog log) {
        return held.lastEpoch != Tail.NO_EPOCH && held.start >= log.logStartOffset() && held.end == log.logEndOffset();
    }

    private Optional<Held> range(UnifiedLog log, ToLongFunction<UnifiedLog> approved) {
        long end = savedEnd(log);
        // The folder of a log without records may not be on disk yet.
        if (end == 0) {
            return Optional.empty();
        }
        long start = held(log).map(Held::start).orElse(0L);
        if (start < log.logStartOffset()) {
            // A follower that fell behind its leader's start begins anew there.
            long first = log.logSegments().getFirst().baseOffset();
            start = Math.max(start, Math.max(first, approved.applyAsLong(log)));
        }
        long from = start;
        int epoch = from < end && end <= log.logEndOffset()
                ? log.leaderEpochCache().epochForOffset(end - 1).orElse(Tail.NO_EPOCH)
                : Tail.NO_EPOCH;
        return log.topicId().map(id -> new Held(id, from, Math.max(from, end), epoch));
    }

    /** Without a range, the copy is struck off. */
    public Inventory with(TopicPartition partition, Optional<Held> range) {
        Map<TopicPartition, Held> changed = new HashMap<>(copies);
        changed.compute(partition, (_, _) -> range.orElse(null));
        return new Inventory(changed);
    }

    /** For a copy that has given up its records from that offset on. */
    public Inventory cutAt(TopicPartition partition, long end) {
        return with(
                partition,
                get(partition)
                        .map(held -> new Held(held.topicId(), Math.min(held.start(), end), Math.min(held.end(), end))));
    }
}
