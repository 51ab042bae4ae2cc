package dev.tarn.broker;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.broker.LossFence.End;
import dev.tarn.broker.kafka.EmbeddedKafka;
import dev.tarn.broker.kafka.Placement;
import dev.tarn.broker.kafka.Placement.Copy;
import dev.tarn.broker.kafka.WalkPace;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.DiskPhase;
import dev.tarn.proto.DiskReport;
import dev.tarn.proto.Server;
import dev.tarn.protocol.config.NodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises and lowers the {@link LossFence}, on every log node. An override is one sign of a loss. But disks that were all rolled
 * back together agree with each other, so after a start each witness, controller and reader of this node's
 * copies is asked how far it has read, until it has answered.
 */
final class LossWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LossWatch.class);
    private static final Duration POLL = Duration.ofMillis(500);

    private static final int READERS_PER_COPY = 9;
    private static final int ASKED_AGAIN_AT_ONCE = 32;

    interface Metadata {
        /** Blocks until the node has all that the quorum had committed, and returns whether it does. */
        boolean catchUp() throws InterruptedException;
    }

    private final NodeParts node;
    private final EmbeddedKafka kafka;
    private final Metadata metadata;
    private final LossFence fence;
    private final TopicPartition control;
    private final Set<String> heard = new HashSet<>();
    private final WalkPace pace = new WalkPace();
    private final Multiset<String> asked = HashMultiset.create();
    private final Thread thread =
            Thread.ofPlatform().name("tarn-log-losses").daemon().unstarted(this::watch);

    private volatile boolean closed;

    LossWatch(NodeParts node, EmbeddedKafka kafka, Metadata metadata) {
        this.node = node;
        this.kafka = kafka;
        this.metadata = metadata;
        fence = node.fence();
        control = new TopicPartition(node.layout().name(Topic.CONTROL), 0);
    }

    /** Before the broker may lead anything. */
    void beforeStart(boolean overridden) throws IOException, InterruptedException {
        node.peers().askForEnds().values().forEach(report -> {
            fence.raise(report.getPossibleLossMs());
            node.notedHeartbeats().learn(report);
        });
        if (overridden) {
            announce();
        } else if (placement().copies().anyMatch(placement()::isHolder)) {
            awaitControlLog(askUnheard());
        }
        save();
    }

    /** Only the control log dates every rollback, and the nodes that hold it may be slower than this one. */
    private void awaitControlLog(long read) throws IOException, InterruptedException {
        while (fence.possibleLossMs() == 0 && !controlLogReaches(read)) {
            if (node.dir().isOverridden()) {
                announce();
            } else if (!announceIfLost(Map.of(control, read))) {
                node.health()
                        .waiting("it needs a log node with a copy of the control log, since only that can show whether"
                                + " the log's disks are old");
                Thread.sleep(POLL);
            }
        }
        node.health().goingOn();
    }

    private boolean controlLogReaches(long read) {
        return read == 0
                || placement().partition(control).isEmpty()
                || node.copies().ends().getOrDefault(control.toString(), 0L) >= read
                || node.peers().askForEnds().values().stream()
                        .anyMatch(report -> report.getEndsOrDefault(control.toString(), 0) >= read);
    }

    void start() {
        thread.start();
    }

    /** The log may have lost records until now. */
    void announce() throws IOException {
        fence.raise(kafka.nowMs());
        save();
        node.peers().tellOfPossibleLoss(fence.possibleLossMs());
    }

    private void save() throws IOException {
        if (fence.possibleLossMs() != node.disk().stamp().getPossibleLossMs()) {
            node.disk().update(stamp -> stamp.setPossibleLossMs(fence.possibleLossMs()));
        }
    }

    private void watch() {
        try {
            while (!closed) {
                try {
                    review();
                    if (pace.isDue(
                            READERS_PER_COPY * kafka.logs().map(List::size).orElse(0))) {
                        askUnheard();
                    }
                } catch (IOException | RuntimeException failure) {
                    if (!closed) {
                        LOG.warn("Can't look for lost records now: {}", failure.toString());
                    }
                }
                Thread.sleep(POLL);
            }
        } catch (InterruptedException closing) {
            Thread.currentThread().interrupt();
        }
    }

    private void review() throws IOException {
        if (fence.possibleLossMs() == 0) {
            return;
        }
        Placement now = placement();
        List<End> copies = now.copies().map(copy -> end(copy.partition())).toList();
        fence.review(now.image().topics().topicsByName().keySet(), copies, node::servers);
        save();
        if (fence.possibleLossMs() > 0) {
            node.peers().tellOfPossibleLoss(fence.possibleLossMs());
        }
    }

    private End end(TopicPartition partition) {
        return kafka.log(partition).map(End::of).orElseGet(() -> End.ofNoCopy(partition));
    }

    /** Returns how far they have read the control log. */
    private long askUnheard() throws IOException, InterruptedException {
        Map<NodeConfig, CompletableFuture<Optional<Long>>> controllers = Maps.toMap(
                node.controllers().stream()
                        .filter(controller -> !heard.contains(controller.name()))
                        .toList(),
                node.peers()::askController);
        Testimony testimony = node.someServers().apply(this::nextToAsk);
        Map<TopicPartition, Long> read = testimony.furthest(fence::counts);
        controllers.values().forEach(answer -> answer.join().ifPresent(at -> read.merge(control, at, Math::max)));
        announceIfLost(read);
        controllers.forEach((controller, answer) -> answer.join().ifPresent(_ -> heard.add(controller.name())));
        testimony.reports().forEach((server, report) -> {
            if (report.getReplicasList().stream().allMatch(Testimony::hasOpened)) {
                heard.add(server.getName());
            }
        });
        return read.getOrDefault(control, 0L);
    }

    private boolean announceIfLost(Map<TopicPartition, Long> read) throws IOException, InterruptedException {
        // A copy that has just fallen out of sync only seems to have lost records.
        if (read.isEmpty() || findLost(read).isEmpty() || !metadata.catchUp()) {
            return false;
        }
        Optional<TopicPartition> lost = findLost(read);
        if (lost.isPresent()) {
            LOG.error("The log has lost records of {} that were read", lost.get());
            announce();
        }
        return lost.isPresent();
    }

    /** All at first, and then those that were silent in turns, since hundreds may be down. */
    private List<Server> nextToAsk(List<Server> servers) {
        List<Server> next = servers.stream()
                .filter(server -> !heard.contains(server.getName()))
                .sorted(Comparator.comparingInt(server -> asked.count(server.getName())))
                .toList();
        long neverAsked = next.stream()
                .filter(server -> !asked.contains(server.getName()))
                .count();
        next = next.subList(0, (int) Math.min(next.size(), neverAsked + ASKED_AGAIN_AT_ONCE));
        next.forEach(server -> asked.add(server.getName()));
        return next;
    }

    private Optional<TopicPartition> findLost(Map<TopicPartition, Long> read) {
        Map<String, Long> own = node.copies().ends();
        Map<Integer, DiskReport> peers = new HashMap<>();
        node.peers().askForEnds().forEach((peer, report) -> peers.put(KafkaLayout.brokerId(peer), report));
        // Kafka may still count on a disk that is being rebuilt.
        boolean whole = node.disk().stamp().getPhase() == DiskPhase.DISK_JOINED;
        Placement now = placement();
        return read.keySet().stream()
                .flatMap(partition -> now.partition(partition).stream())
                .filter(copy -> isLost(
                        copy,
                        read.getOrDefault(copy.partition(), 0L),
                        whole && now.isHolder(copy)
                                ? Optional.of(own.getOrDefault(copy.partition().toString(), 0L))
                                : Optional.empty(),
                        peers))
                .map(Copy::partition)
                .filter(partition -> !fence.holds(end(partition)))
                .findFirst();
    }

    /**
     * Whether no copy at hand reaches what was read, though one must. That is this node's, or those of all holders if each has
     * proven its disk and read its copy. Before that a node tells only where a copy once ended at least, and 0.1.0 tells nothing.
     *
     * @param heldEnd of this node's copy, if that should have every saved record
     * @param peers by broker id
     */
    static boolean isLost(Copy copy, long read, Optional<Long> heldEnd, Map<Integer, DiskReport> peers) {
        String folder = copy.partition().toString();
        boolean mustReach = heldEnd.isPresent()
                || (copy.holders().findAny().isPresent()
                        && copy.holders()
                                .mapToObj(holder -> peers.getOrDefault(holder, DiskReport.getDefaultInstance()))
                                .allMatch(report -> Judge.isSound(report) && report.containsLastEpochs(folder)));
        return mustReach
                && heldEnd.orElse(0L) < read
                && peers.values().stream().allMatch(report -> report.getEndsOrDefault(folder, 0) < read);
    }

    private Placement placement() {
        return kafka.placement().orElseThrow();
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread, Duration.ofSeconds(1));
    }
}
