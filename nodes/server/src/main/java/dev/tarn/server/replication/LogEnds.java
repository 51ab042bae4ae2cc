package dev.tarn.server.replication;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.Call;
import dev.tarn.proto.ProveEnds;
import dev.tarn.proto.ProvenEnd;
import dev.tarn.proto.ProvenEnds;
import dev.tarn.proto.StreamPartition;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.runtime.Freshness;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.Resources;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Asks log nodes where partitions end, which shows a replica to be fresh without adding to the log. Any copy's proof will do,
 * so the quickest is asked, and the others only if it has none in time. Questions for one node travel together. It lives on
 * the loop.
 */
public final class LogEnds {

    private static final long TIMEOUT_MS = 2_000;
    private static final long ASK_OTHERS_MS = 150;
    private static final long ASK_OTHERS_OF_A_BUSY_LOG_MS = 600;
    private static final long ASK_OTHERS_IN_A_STALL_MS = 900;

    /** A node that is cut off from the voters goes on answering, with a proof that ages. */
    static final long CURRENT_PROOF_MS = 600;

    /** Outlasts a failover, in which heartbeats for every partition at once would only add to the brokers' work. */
    private static final long PATIENCE_MS = 5_000;

    private final Resources resources;
    private final String region;
    final HeartbeatWindow heartbeats;
    final LogStall stall = new LogStall();
    private final Multimap<NodeConfig, Watch> waiting = LinkedHashMultimap.create();
    private Map<Integer, NodeConfig> logNodes = Map.of();
    private List<List<NodeConfig>> byRegion = List.of();
    private final Set<Watch> awaitingQuickest = new LinkedHashSet<>();
    private Loop.Timer askingOthers = () -> {};
    private int memberChanges;
    private int nodesAtHome;
    private int turn;

    /** Of recent answers. It fades with each round of questions. */
    private long slowestMs;

    /** All that was saved before the time lies below the offset. What lies there need not all be saved. */
    interface Listener {
        void proven(long end, long asOfMs);
    }

    /** @param logNodes none for a log in memory, which proves nothing */
    public LogEnds(Resources resources, String region, List<NodeConfig> logNodes) {
        this.region = region;
        this.resources = resources;
        heartbeats = new HeartbeatWindow(resources.loop()::nowMs);
        use(logNodes);
    }

    /** For when the members have changed. */
    public void use(List<NodeConfig> members) {
        memberChanges++;
        nodesAtHome = (int)
                members.stream().filter(node -> node.region().equals(region)).count();
        logNodes = Maps.uniqueIndex(members, KafkaLayout::brokerId);
        byRegion = List.copyOf(members.stream()
                .collect(Collectors.groupingBy(NodeConfig::region))
                .values());
    }

    /** The questions about one partition. */
    final class Watch {
        private final StreamPartition partition;
        private final Activity activity;
        private final Listener listener;
        private List<Integer> copyIds = List.of();
        private List<NodeConfig> copies = List.of();
        private int membersSeen;
        /** The last proof's time, or else the first question's. */
        private long provenMs = Freshness.NEVER;

        /** The copy that was first with a current proof when all were asked, or this region's if it had one too. */
        private @Nullable NodeConfig quickest;

        private boolean asked;
        private boolean proven;

        Watch(StreamPartition partition, Activity activity, Listener listener) {
            this.partition = partition;
            this.activity = activity;
            this.listener = listener;
        }

        long unprovenMs() {
            return asked ? resources.loop().nowMs() - provenMs : Long.MAX_VALUE;
        }

        /** Asks only the copy that is known to answer, if there is one, and never turns to the others in between. */
        void askLightly() {
            if (quickest != null) {
                send(quickest, this);
            } else if (!copies.isEmpty()) {
                copies.forEach(node -> send(node, this));
            } else {
                byRegion.stream()
                        .filter(nodes -> nodes.getFirst().region().equals(region))
                        .forEach(nodes -> send(nodes.get(Math.floorMod(turn, nodes.size())), this));
            }
        }

        /** Has the next question go to all copies. */
        void forgetQuickest() {
            quickest = null;
        }

        /** Returns whether a proof can be expected. */
        boolean ask() {
            long nowMs = resources.loop().nowMs();
            if (!asked && !logNodes.isEmpty()) {
                asked = true;
                provenMs = nowMs;
            }
            boolean expected = provenMs > nowMs - PATIENCE_MS;
            if (expected && quickest != null) {
                if (awaitingQuickest.isEmpty()) {
                    askingOthers = resources.loop().schedule(askOthersAfterMs(nowMs), LogEnds.this::askOthers);
                }
                awaitingQuickest.add(this);
                send(quickest, this);
                return true;
            }
            askAll();
            if (copies.isEmpty() || !expected) {
                // Any node knows where the copies are.
                byRegion.forEach(nodes -> send(nodes.get(Math.floorMod(turn, nodes.size())), this));
            }
            return expected;
        }

        private void askAll() {
            quickest = null;
            copies.forEach(node -> send(node, this));
        }

        /** For a pause in the questions, which must not count as a time without proofs. */
        void rest() {
            asked = false;
        }

        private void answered(NodeConfig node, ProvenEnd answer, long sentMs, long asOfMs) {
            if (answer.getCopiesCount() > 0
                    && (!answer.getCopiesList().equals(copyIds) || membersSeen != memberChanges)) {
                copyIds = answer.getCopiesList();
                membersSeen = memberChanges;
                boolean first = copies.isEmpty();
                copies = answer.getCopiesList().stream()
                        .map(logNodes::get)
                        .filter(Objects::nonNull)
                        .toList();
                if (first && !answer.hasEnd()) {
                    copies.stream().filter(copy -> !copy.equals(node)).forEach(copy -> send(copy, this));
                }
            }
            if (answer.hasEnd() && asOfMs > sentMs - CURRENT_PROOF_MS) {
                quickest = quickest == null || node.region().equals(region) ? node : quickest;
                if (awaitingQuickest.remove(this) && awaitingQuickest.isEmpty()) {
                    askingOthers.cancel();
                }
            }
            if (answer.hasEnd()) {
                provenMs = proven ? Math.max(provenMs, asOfMs) : asOfMs;
                proven = true;
                listener.proven(answer.getEnd(), asOfMs);
            }
        }
    }

    /** How many log nodes this server's region has, which bounds the calls that its questions usually take. */
    int nodesAtHome() {
        return nodesAtHome;
    }

    /** See {@link LogStall}. */
    public boolean stalls() {
        return stall.lasts(resources.loop().nowMs());
    }

    /** Asking them triples the questions, which a log that is merely busy must be spared. */
    private long askOthersAfterMs(long nowMs) {
        return stall.lasts(nowMs)
                ? ASK_OTHERS_IN_A_STALL_MS
                : Math.clamp(2 * slowestMs, ASK_OTHERS_MS, ASK_OTHERS_OF_A_BUSY_LOG_MS);
    }

    private void askOthers() {
        awaitingQuickest.forEach(Watch::askAll);
        awaitingQuickest.clear();
    }

    private void send(NodeConfig node, Watch watch) {
        if (waiting.isEmpty()) {
            // After the other partitions' beats, and without a wake-up of its own.
            resources.loop().schedule(0, this::flush);
        }
        waiting.put(node, watch);
    }

    private void flush() {
        turn++;
        slowestMs -= slowestMs / 8;
        waiting.asMap().forEach((node, watches) -> call(node, List.copyOf(watches)));
        waiting.clear();
    }

    private void call(NodeConfig node, List<Watch> watches) {
        ProveEnds.Builder question = ProveEnds.newBuilder();
        watches.forEach(watch -> question.addPartitions(watch.partition));
        long sentMs = resources.loop().nowMs();
        resources
                .live()
                .transport()
                .call(
                        node.guardAddress(),
                        Call.newBuilder().setProveEnds(question).build(),
                        TIMEOUT_MS)
                .whenCompleteAsync(
                        (reply, failure) -> {
                            if (failure != null) {
                                return;
                            }
                            slowestMs = Math.max(slowestMs, resources.loop().nowMs() - sentMs);
                            ProvenEnds proofs = reply.getProvenEnds();
                            for (int i = 0; i < proofs.getEndsCount(); i++) {
                                Watch watch = watches.get(i);
                                ProvenEnd answer = proofs.getEnds(i);
                                watch.activity.guard(
                                        () -> watch.answered(node, answer, sentMs, sentMs + proofs.getFreshMs()));
                            }
                        },
                        resources.loop());
    }
}
