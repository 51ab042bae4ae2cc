package dev.tarn.log;

import com.google.common.primitives.Longs;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.apache.kafka.common.TopicPartition;

/**
 * How long a producer waits for each leader. Giving up on one that is merely busy would cost it a handshake and the same bytes
 * again, and so keep it busy. So a leader that has lately been slow gets longer, but only while it is known to lead. For the
 * producer's thread.
 */
final class Patience {
    private static final int MOST_TIMES_THE_USUAL = 3;
    private static final long SLACK_MS = 500;

    /** A slow answer counts for less and less over this time. */
    private static final long FADES_MS = 20_000;

    private record Slow(long tookMs, long atMs) {
        long fadedMs(long nowMs) {
            return Math.max(0, tookMs - tookMs * (nowMs - atMs) / FADES_MS);
        }
    }

    private record Prolonged(Collection<TopicPartition> partitions, long usualEndMs) {}

    private final Map<String, Slow> slowest = new HashMap<>();
    private final Map<String, Prolonged> prolonged = new HashMap<>();

    /** Returns the attempt's timeout. */
    int begin(String node, Collection<TopicPartition> partitions, int usualMs, long nowMs) {
        Slow slow = slowest.get(node);
        long neededMs = slow == null ? 0 : 2 * slow.fadedMs(nowMs) + SLACK_MS;
        if (neededMs > usualMs) {
            prolonged.put(node, new Prolonged(partitions, nowMs + usualMs));
        }
        return (int) Longs.constrainToRange(neededMs, usualMs, (long) MOST_TIMES_THE_USUAL * usualMs);
    }

    /** With an answer or without. */
    void ended(String node, long tookMs, long nowMs) {
        prolonged.remove(node);
        slowest.merge(node, new Slow(tookMs, nowMs), (before, now) -> before.fadedMs(nowMs) > tookMs ? before : now);
    }

    /** The nodes to hang up on now: the usual time is over, and one of the attempt's partitions has another leader. */
    List<String> replaced(BiPredicate<TopicPartition, String> hasOtherLeader, long nowMs) {
        if (prolonged.isEmpty()) {
            return List.of();
        }
        List<String> nodes = prolonged.entrySet().stream()
                .filter(attempt -> nowMs >= attempt.getValue().usualEndMs
                        && attempt.getValue().partitions.stream()
                                .anyMatch(partition -> hasOtherLeader.test(partition, attempt.getKey())))
                .map(Map.Entry::getKey)
                .toList();
        nodes.forEach(prolonged::remove);
        return nodes;
    }
}
