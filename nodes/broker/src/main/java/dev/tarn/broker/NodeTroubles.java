package dev.tarn.broker;

import com.google.common.base.Stopwatch;
import com.google.common.collect.EvictingQueue;
import dev.tarn.proto.DiskHealth;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs, and keeps for the status, what a node waits for and what it finds wrong. Any thread may call. */
final class NodeTroubles {
    private static final Logger LOG = LoggerFactory.getLogger(NodeTroubles.class);
    private static final Duration QUIET_WAIT = Duration.ofSeconds(5);
    private static final int REPAIRS_SHOWN = 10;

    private final String node;
    private final Stopwatch sinceStart;
    private final Map<TopicPartition, String> damaged = new HashMap<>();
    private final Queue<Map.Entry<TopicPartition, String>> repaired = EvictingQueue.create(REPAIRS_SHOWN);
    private long repairs;
    private String waiting = "";
    private boolean awaitsProof;
    private String stalled = "";
    private String logged = "";

    NodeTroubles(String node) {
        this(node, Stopwatch.createStarted());
    }

    NodeTroubles(String node, Stopwatch sinceStart) {
        this.node = node;
        this.sinceStart = sinceStart;
    }

    long upMs() {
        return sinceStart.elapsed().toMillis();
    }

    synchronized void waiting(String reason) {
        waiting = reason;
        if (sinceStart.elapsed().compareTo(QUIET_WAIT) > 0 && !reason.equals(logged)) {
            LOG.warn("{} is waiting: {}", node, reason);
            logged = reason;
        }
    }

    /** Why a node that runs holds saves back, or nothing. */
    synchronized void stalled(String reason) {
        if (!reason.isEmpty() && !reason.equals(stalled)) {
            LOG.warn("{} is waiting: {}", node, reason);
        }
        stalled = reason;
    }

    /** Whether an override of its wait would start Kafka on the disk as it is. */
    synchronized boolean awaitsProof() {
        return awaitsProof;
    }

    synchronized void awaitsProof(boolean awaits) {
        awaitsProof = awaits;
    }

    synchronized void goingOn() {
        waiting = "";
        awaitsProof = false;
    }

    synchronized boolean isWaiting() {
        return !waiting.isEmpty();
    }

    synchronized void damaged(TopicPartition partition, String what) {
        if (!what.equals(damaged.put(partition, what))) {
            LOG.warn("{} has a damaged copy of {}: {}", node, partition, what);
        }
    }

    /** Does nothing unless it was damaged. */
    synchronized void repaired(TopicPartition partition) {
        String what = damaged.remove(partition);
        if (what != null) {
            repaired(partition, what);
        }
    }

    /** Any other damage of that copy stands. */
    synchronized void repaired(TopicPartition partition, String what) {
        LOG.info("{} has repaired its copy of {}: {}", node, partition, what);
        repaired.add(Map.entry(partition, what));
        repairs++;
    }

    synchronized void forgetUnless(Predicate<TopicPartition> exists) {
        damaged.keySet().removeIf(exists.negate());
    }

    synchronized int damagedCount() {
        return damaged.size();
    }

    synchronized long repairs() {
        return repairs;
    }

    synchronized DiskHealth.Builder report() {
        DiskHealth.Builder report = DiskHealth.newBuilder().setWaiting(waiting.isEmpty() ? stalled : waiting);
        damaged.forEach((partition, what) -> report.putDamaged(partition.toString(), what));
        repaired.forEach(repair -> report.putRepaired(repair.getKey().toString(), repair.getValue()));
        return report;
    }
}
