package dev.tarn.log;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what an appender gives its producer within the {@linkplain ShareNotes share} that each leader has told it. A stream's
 * writer has the largest share until it hears otherwise. A pusher has none, and asks for its turn with a small request, so
 * that any number of them can wait without sending a block in vain. See journal/log-overload.md.
 *
 * <p>The producer's thread calls {@link #answered} and {@link #sendAsks}, and the appender's thread all else.
 */
final class Shares {
    /** For a push whose leader tells no share, or is unknown or silent. */
    static final long UNTOLD_PUSH_BYTES = 1 << 20;

    private static final long PUSH_SHARE_LASTS_MS = 2_000;
    private static final long STREAM_SHARE_LASTS_MS = 10_000;

    /** After this long without an answer a pusher sends a block anyway, whose failure then names the cause. */
    private static final long SILENT_MS = 6_000;

    /** Bytes count for one to two such periods. Older ones are stalled, and must not stop the leader's other partitions. */
    private static final long COUNTED_MS = 3_000;

    /** A leader that saves nothing for this long, or lets an attempt fail, has a fault. Writes wait that out. */
    private static final long STALLED_MS = 6_000;

    private static final long NEVER = Long.MIN_VALUE / 2;

    private record Told(long bytes, long atMs) {}

    private record Wanted(Node leader, String topic, int partition, int bytes, long sinceMs) {}

    private final class Leader {
        volatile Told told = new Told(0, NEVER);
        volatile long savedMs = NEVER;
        volatile long savingSinceMs = NEVER;

        boolean isSaving(long nowMs) {
            return savingSinceMs != NEVER && nowMs - savedMs < STALLED_MS;
        }

        long shareBytes(long nowMs) {
            Told last = told;
            if (pushes) {
                return nowMs - last.atMs < PUSH_SHARE_LASTS_MS ? last.bytes : 0;
            }
            return nowMs - last.atMs < STREAM_SHARE_LASTS_MS ? last.bytes : ShareNotes.LARGEST_SHARE_BYTES;
        }
    }

    /** One topic's way to one leader. Each topic has the whole share, so that a quiet one never waits for a busy one. */
    final class Gate {
        private final String topic;
        private final Leader leader;
        private Node node;
        private AtomicLong newer = new AtomicLong();
        private AtomicLong older = new AtomicLong();
        private long periodMs = NEVER;
        private long askingSinceMs = NEVER;

        private Gate(String topic, Node node) {
            this.topic = topic;
            this.node = node;
            leader = leader(node.idString());
        }

        /** Whether a record of any size may go now. If not, a pusher asks for its turn. */
        boolean admits(int partition, int bytes) {
            long nowMs = clockMs.getAsLong();
            if (nowMs - periodMs >= COUNTED_MS) {
                older = nowMs - periodMs < 2 * COUNTED_MS ? newer : new AtomicLong();
                newer = new AtomicLong();
                periodMs = nowMs;
            }
            long unsaved = newer.get() + older.get();
            if (node.isEmpty()) {
                return !pushes || unsaved < UNTOLD_PUSH_BYTES;
            }
            if (unsaved < leader.shareBytes(nowMs)) {
                askingSinceMs = NEVER;
                return true;
            }
            if (pushes && unsaved == 0) {
                askingSinceMs = askingSinceMs == NEVER ? nowMs : askingSinceMs;
                if (nowMs - Math.max(askingSinceMs, leader.told.atMs) >= SILENT_MS) {
                    askingSinceMs = NEVER;
                    return true;
                }
                if (asks.put(node.idString(), new Wanted(node, topic, partition, bytes, askingSinceMs)) == null) {
                    wakeProducer.run();
                }
            }
            return false;
        }

        /** Returns the count from which the bytes must be taken when their append ends. */
        AtomicLong sent(long bytes) {
            newer.addAndGet(bytes);
            return newer;
        }

        /** For how long the leader has saved this appender's records without a stall. */
        long savingForMs() {
            long nowMs = clockMs.getAsLong();
            long sinceMs = leader.savingSinceMs;
            return sinceMs != NEVER && leader.isSaving(nowMs) ? nowMs - sinceMs : 0;
        }
    }

    /** A topic's gates, by what the producer knows. An outdated leader costs only some accuracy. */
    final class Route {
        private final String topic;
        private final Gate leaderless;
        private final Map<Integer, Gate> byLeader = new HashMap<>();
        private List<PartitionInfo> source = List.of();
        private Gate[] byPartition = {};

        private Route(String topic) {
            this.topic = topic;
            leaderless = new Gate(topic, Node.noNode());
        }

        /** Returns whether a partition has another gate now. */
        @SuppressWarnings("ReferenceEquality") // The producer replaces the list with its metadata.
        boolean follow() {
            List<PartitionInfo> partitions = partitionsOf.apply(topic);
            if (partitions == source) {
                return false;
            }
            Gate[] before = byPartition;
            source = partitions;
            byPartition = new Gate[partitions.size()];
            Arrays.fill(byPartition, leaderless);
            for (PartitionInfo partition : partitions) {
                Node node = partition.leader();
                if (node != null && partition.partition() < byPartition.length) {
                    Gate gate = byLeader.computeIfAbsent(node.id(), unused -> new Gate(topic, node));
                    gate.node = node;
                    byPartition[partition.partition()] = gate;
                }
            }
            return !Arrays.equals(before, byPartition);
        }

        Gate gate(int partition) {
            return partition < byPartition.length ? byPartition[partition] : leaderless;
        }
    }

    private final boolean pushes;
    private final LongSupplier clockMs;
    private final Runnable wakeAppender;
    private final Map<String, Leader> leaders = new ConcurrentHashMap<>();
    private final Map<String, Wanted> asks = new ConcurrentHashMap<>();
    private final LoadingCache<String, Route> routes = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .expireAfterAccess(Duration.ofMinutes(1))
            .build(CacheLoader.from(Route::new));
    private Function<String, List<PartitionInfo>> partitionsOf = topic -> List.of();
    private Runnable wakeProducer = () -> {};

    Shares(boolean pushes, Runnable wakeAppender) {
        this(pushes, wakeAppender, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    }

    Shares(boolean pushes, Runnable wakeAppender, LongSupplier clockMs) {
        this.pushes = pushes;
        this.wakeAppender = wakeAppender;
        this.clockMs = clockMs;
    }

    Route route(String topic) {
        return routes.getUnchecked(topic);
    }

    /** Since any leader saved one of this appender's records or told it a share, as one does while a pusher is in line. */
    long sinceProgressMs() {
        return clockMs.getAsLong()
                - leaders.values().stream()
                        .mapToLong(leader -> Math.max(leader.savedMs, leader.told.atMs))
                        .max()
                        .orElse(NEVER);
    }

    /** @param partitionsOf reads the producer's metadata. Its own method for that would use up an error that a send must report */
    void useProducer(Function<String, List<PartitionInfo>> partitionsOf, Runnable wakeProducer) {
        this.partitionsOf = partitionsOf;
        this.wakeProducer = wakeProducer;
    }

    void dropProducer() {
        useProducer(topic -> List.of(), () -> {});
    }

    /** Call it before each poll of the network. An ask that finds its connection busy waits for a later call. */
    void sendAsks(KafkaClient network, long networkMs) {
        asks.forEach((node, ask) -> {
            long nowMs = clockMs.getAsLong();
            if (leader(node).shareBytes(nowMs) > 0) {
                asks.remove(node);
            } else if (network.ready(ask.leader, networkMs)) {
                asks.remove(node);
                var request =
                        new ShareNotes.Ask(ask.bytes, (int) (nowMs - ask.sinceMs)).request(ask.topic, ask.partition);
                network.send(
                        network.newClientRequest(node, request, networkMs, true, (int) SILENT_MS, response -> {
                            if (response.responseBody() instanceof ProduceResponse answer) {
                                hear(leader(node), answer);
                            }
                            wakeAppender.run();
                        }),
                        networkMs);
            }
        });
    }

    /**
     * Takes the answer to an attempt.
     *
     * @param endAppends runs once the new share holds
     */
    void answered(String node, @Nullable ProduceResponse answer, Runnable endAppends) {
        Leader leader = leader(node);
        long nowMs = clockMs.getAsLong();
        if (answer != null) {
            hear(leader, answer);
        }
        if (answer != null && answer.errorCounts().containsKey(Errors.NONE)) {
            leader.savingSinceMs = leader.isSaving(nowMs) ? leader.savingSinceMs : nowMs;
            leader.savedMs = nowMs;
        } else {
            leader.savingSinceMs = NEVER;
        }
        endAppends.run();
        wakeAppender.run();
    }

    private void hear(Leader leader, ProduceResponse answer) {
        OptionalLong share = ShareNotes.shareIn(answer);
        if (share.isPresent() || pushes) {
            leader.told = new Told(share.orElse(UNTOLD_PUSH_BYTES), clockMs.getAsLong());
        }
    }

    private Leader leader(String node) {
        return leaders.computeIfAbsent(node, unused -> new Leader());
    }
}
