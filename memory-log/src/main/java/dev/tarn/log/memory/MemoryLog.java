package dev.tarn.log.memory;

import dev.tarn.log.Topic;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/** A whole log cluster in memory. Its state lives on one loop, where all of its futures complete. */
public final class MemoryLog {
    private final Loop loop;
    private final LongSupplier wallClockMs;
    private final Map<Topic, List<MemoryPartition>> topics = new LinkedHashMap<>();
    private final Set<Runnable> waiters = new LinkedHashSet<>();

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

    /** Loses saved records, which a real log must never do, to test that readers notice. */
    public void truncate(Topic topic, int partition, long end) {
        loop.execute(() -> {
            partition(topic, partition).truncate(end);
            wakeReaders();
        });
    }

    void create(Topic topic, int count) {
        List<MemoryPartition> partitions = topics.computeIfAbsent(topic, unused -> new ArrayList<>());
        while (partitions.size() < count) {
            partitions.add(new MemoryPartition());
        }
        wakeReaders();
    }

    void delete(Topic topic) {
        topics.remove(topic);
    }

    Set<Topic> topics() {
        return new LinkedHashSet<>(topics.keySet());
    }

    boolean has(Topic topic, int partition) {
        return partition < topics.getOrDefault(topic, List.of()).size();
    }

    MemoryPartition partition(Topic topic, int partition) {
        if (!has(topic, partition)) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "The log has no partition " + partition + " of " + topic);
        }
        return topics.getOrDefault(topic, List.of()).get(partition);
    }

    long append(Topic topic, int partition, byte[] value) {
        long offset = partition(topic, partition).append(value, wallClockMs.getAsLong());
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
