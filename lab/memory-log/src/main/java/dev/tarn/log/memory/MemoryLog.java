package dev.tarn.log.memory;

import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import dev.tarn.log.BrokerDisk;
import dev.tarn.log.Topic;
import dev.tarn.log.TopicStatus;
import dev.tarn.log.span.SpanWriter;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A whole log cluster in memory. Its state lives on one loop, where all of its futures complete. */
public final class MemoryLog {
    private static final Stored ABSENT = new Stored(0, List.of());

    private final Loop loop;
    private final LongSupplier wallClockMs;
    private final Map<Topic, Stored> topics = new LinkedHashMap<>();
    private final Set<Runnable> waiters = new LinkedHashSet<>();
    private volatile List<BrokerDisk> disks = List.of();

    private long made;
    private volatile @Nullable SpanWriter spans;

    private record Stored(long identity, List<MemoryPartition> partitions) {}

    /** Stamps records with the loop's time. */
    public MemoryLog(Loop loop) {
        this(loop, loop::nowMs);
    }

    public MemoryLog(Loop loop, LongSupplier wallClockMs) {
        this.loop = loop;
        this.wallClockMs = wallClockMs;
    }

    /** One process's view of the log. Closing it, or giving it a fault, affects no other. */
    public MemoryConnection connect() {
        return new MemoryConnection(this, loop);
    }

    /** From now on it stores the streams' puts against earlier ones, as a log node does in the newest format. */
    public void formSpans(SpanWriter.Sizes sizes) {
        spans = new SpanWriter(sizes, new Ticker() {
            @Override
            public long read() {
                return TimeUnit.MILLISECONDS.toNanos(loop.nowMs());
            }
        });
    }

    /** How many puts it has stored against earlier ones, in the topics that it still has. */
    public synchronized long shrunkPuts() {
        return topics.values().stream()
                .flatMap(stored -> stored.partitions.stream())
                .mapToLong(partition -> partition.shrunkPuts)
                .sum();
    }

    /** Loses saved records, which a real log must never do, to test that readers notice. */
    public void truncate(Topic topic, int partition, long end) {
        loop.execute(() -> {
            partition(topic, partition).truncate(end);
            wakeReaders();
        });
    }

    /** Brings back the records below this offset as they were before the last truncation, and drops all others. */
    public void undoTruncation(Topic topic, int partition, long end) {
        loop.execute(() -> {
            partition(topic, partition).undoTruncation(end);
            wakeReaders();
        });
    }

    /** From now on the partition saves nothing, and its one copy leads. */
    public void stall(Topic topic, int partition) {
        loop.execute(() -> partition(topic, partition).stalled = true);
    }

    /** From now on the only broker that answers for the partition is a deposed one, whose copy ends there. */
    public void depose(Topic topic, int partition, long end) {
        stall(topic, partition);
        loop.execute(() -> partition(topic, partition).deposedEnd = end);
    }

    /** What the brokers report, with every topic on each. It limits nothing. */
    public void setDisks(List<BrokerDisk> disks) {
        this.disks = disks;
    }

    synchronized List<BrokerDisk> disks() {
        return disks.stream()
                .map(disk -> new BrokerDisk(
                        disk.name(),
                        disk.region(),
                        disk.freeBytes(),
                        disk.totalBytes(),
                        Map.copyOf(Maps.transformValues(
                                topics,
                                stored -> stored.partitions.stream()
                                        .mapToLong(MemoryPartition::bytes)
                                        .sum()))))
                .toList();
    }

    long create(Topic topic, int count) {
        Stored stored = topics.computeIfAbsent(topic.withIdentity(0), unused -> new Stored(++made, new ArrayList<>()));
        while (stored.partitions.size() < count) {
            stored.partitions.add(new MemoryPartition());
        }
        wakeReaders();
        return stored.identity;
    }

    void delete(Topic topic) {
        topics.remove(topic.withIdentity(0));
    }

    Optional<TopicStatus> describe(Topic topic) {
        return Optional.ofNullable(topics.get(topic.withIdentity(0)))
                .map(stored ->
                        new TopicStatus(stored.identity, stored.partitions.size(), Optional.empty(), false, Set.of()));
    }

    private Stored stored(Topic topic) {
        return topics.getOrDefault(topic.withIdentity(0), ABSENT);
    }

    Set<Topic> topics() {
        return new LinkedHashSet<>(topics.keySet());
    }

    boolean has(Topic topic, int partition) {
        return partition < stored(topic).partitions.size();
    }

    MemoryPartition partition(Topic topic, int partition) {
        if (!has(topic, partition)) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "The log has no partition " + partition + " of " + topic);
        }
        return stored(topic).partitions.get(partition);
    }

    long append(Topic topic, int partition, byte[] value) {
        if (topic.identity() != 0 && has(topic, partition) && stored(topic).identity != topic.identity()) {
            throw new TarnException(ErrorCode.CORRUPT, "Another topic has taken the name of " + topic);
        }
        if (partition(topic, partition).stalled) {
            throw new TarnException(ErrorCode.OUTCOME_UNKNOWN, "The partition has too few copies");
        }
        long offset = partition(topic, partition)
                .append(value, wallClockMs.getAsLong(), topic.kind() == Topic.Kind.STREAM ? spans : null);
        wakeReaders();
        return offset;
    }

    void onNextChange(Runnable waiter) {
        waiters.add(waiter);
    }

    void wakeReaders() {
        List<Runnable> woken = List.copyOf(waiters);
        waiters.clear();
        woken.forEach(Runnable::run);
    }
}
