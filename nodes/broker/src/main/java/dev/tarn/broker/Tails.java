package dev.tarn.broker;

import static java.util.stream.Collectors.toMap;

import dev.tarn.broker.copy.CopyFolder;
import dev.tarn.broker.copy.CopyWriter;
import dev.tarn.broker.copy.Inventory.Held;
import dev.tarn.broker.copy.Tail;
import dev.tarn.broker.kafka.Placement;
import dev.tarn.broker.kafka.Placement.Copy;
import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.CopyPart;
import dev.tarn.proto.DiskPhase;
import dev.tarn.proto.DiskReport;
import dev.tarn.protocol.config.NodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Proves the ends of a starting node's copies. The stamp is a moment older than the last append, so it can't show that
 * the disk has kept that. But every other holder has every saved record too. So a holder takes what the others have
 * beyond its own end, saved or not, before Kafka may elect it. Where two have parted, {@link Confirmations} say which counts.
 */
final class Tails {
    private static final int AT_A_TIME = 16;
    private static final Duration POLL_SERVERS = Duration.ofSeconds(1);

    private final NodeParts node;
    private final Supplier<Placement> placement;
    private final Repairs repairs;
    private final Set<TopicPartition> proven = new HashSet<>();
    /** A copy that is the same as another has been confirmed with it. */
    private final Map<TopicPartition, Integer> inherited = new ConcurrentHashMap<>();

    Tails(NodeParts node, Supplier<Placement> placement, Repairs repairs) {
        this.node = node;
        this.placement = placement;
        this.repairs = repairs;
    }

    /** Returns false if it goes on without another holder of some partition: on an operator's word, or on the servers'
     * if those holders' disks are lost or this node has {@link CleanStops stopped cleanly}. */
    boolean prove() throws IOException, InterruptedException {
        while (true) {
            Map<NodeConfig, DiskReport> reports = compareAll();
            List<Copy> left = unproven();
            if (left.isEmpty()) {
                return true;
            }
            if (node.dir().isOverridden()) {
                return false;
            }
            Optional<Copy> awaited = left.stream()
                    .filter(copy ->
                            !otherHolders(copy).stream().allMatch(holder -> hasLostItsDisk(reports.get(holder))))
                    .findFirst();
            boolean asksServers = awaited.isEmpty()
                    || (node.health().upMs() > Judge.GRACE_MS
                            && left.stream().allMatch(copy -> CleanStops.hasKeptItsEnd(node, copy.partition())));
            Optional<String> objection = awaited.filter(_ -> !asksServers || !CleanStops.isLatest(node))
                    .map(copy -> "they may hold a later part of " + copy.partition())
                    .or(() -> askServers(left));
            if (objection.isEmpty()) {
                return false;
            }
            List<String> needed = left.stream()
                    .flatMap(copy -> otherHolders(copy).stream())
                    .map(NodeConfig::name)
                    .distinct()
                    .toList();
            node.health().waiting("it needs " + needed + ": " + objection.get());
            Thread.sleep(asksServers ? POLL_SERVERS : Guard.POLL);
        }
    }

    private static boolean hasLostItsDisk(@Nullable DiskReport report) {
        return report != null && (!Judge.remembers(report) || report.getPhase() == DiskPhase.DISK_REPLACED);
    }

    private List<Copy> unproven() {
        return repairs.vouchedFor(placement.get()).stream()
                .filter(copy -> KafkaLayout.isGuarded(copy.partition())
                        && !proven.contains(copy.partition())
                        && !otherHolders(copy).isEmpty())
                .toList();
    }

    private List<NodeConfig> otherHolders(Copy copy) {
        return node.peers().among(copy.holders());
    }

    private Optional<String> askServers(List<Copy> copies) {
        Map<String, Long> ends = copies.stream()
                .map(Copy::partition)
                .collect(toMap(
                        TopicPartition::toString,
                        partition -> node.copies().tail(partition).end()));
        return node.servers().objection(node.self().region(), ends);
    }

    private Map<NodeConfig, DiskReport> compareAll() throws IOException, InterruptedException {
        List<Copy> copies = unproven();
        if (copies.isEmpty()) {
            return Map.of();
        }
        Map<NodeConfig, DiskReport> reports = node.peers().askForEnds();
        List<Callable<Boolean>> jobs = new ArrayList<>();
        copies.forEach(copy -> jobs.add(() -> compare(copy, reports)));
        try (ExecutorService threads = Executors.newFixedThreadPool(AT_A_TIME)) {
            List<Future<Boolean>> outcomes = threads.invokeAll(jobs);
            for (int i = 0; i < copies.size(); i++) {
                if (outcomes.get(i).get()) {
                    proven.add(copies.get(i).partition());
                }
            }
        } catch (ExecutionException failure) {
            throw new IOException("Can't take the end of a copy from another", failure.getCause());
        }
        node.confirmations().confirm(inherited);
        return reports;
    }

    /** Whether some other holder is at hand, and this copy now has all that each of those has. */
    private boolean compare(Copy copy, Map<NodeConfig, DiskReport> reports) throws IOException, InterruptedException {
        boolean compared = false;
        for (NodeConfig holder : otherHolders(copy)) {
            DiskReport report = reports.getOrDefault(holder, DiskReport.getDefaultInstance());
            Optional<Tail> theirs = Tail.in(report, copy.partition()).filter(_ -> Judge.isSound(report));
            if (theirs.isPresent()) {
                int confirmed =
                        report.getConfirmedEpochsOrDefault(copy.partition().toString(), Tail.NO_EPOCH);
                if (!catchUp(copy, holder, theirs.get(), confirmed)) {
                    return false;
                }
                compared = true;
            }
        }
        return compared;
    }

    private boolean catchUp(Copy copy, NodeConfig holder, Tail theirs, int confirmed)
            throws IOException, InterruptedException {
        TopicPartition partition = copy.partition();
        Tail own = node.copies().tail(partition);
        int lead = Math.max(own.epoch(), node.confirmations().of(partition)) - Math.max(theirs.epoch(), confirmed);
        if ((own.isBehind(theirs) || (lead < 0 && !has(partition, own, theirs))) && !take(copy, holder, lead > 0)) {
            return false;
        }
        if (node.copies().tail(partition).equals(theirs)) {
            inherited.merge(partition, confirmed, Math::max);
        }
        return true;
    }

    private boolean has(TopicPartition partition, Tail own, Tail theirs) throws IOException {
        if (theirs.end() > own.end()) {
            return false;
        }
        int epoch = node.files().copy(partition).epochAt(theirs.end() - 1);
        return epoch == theirs.epoch() || epoch == Tail.NO_EPOCH || theirs.epoch() == Tail.NO_EPOCH;
    }

    /** @param confirmedLater this copy was, and so stays as it is if the two have parted */
    private boolean take(Copy copy, NodeConfig holder, boolean confirmedLater)
            throws IOException, InterruptedException {
        Tail own = node.copies().tail(copy.partition());
        Optional<CopyPart> next = Repairs.read(node, holder, copy, own.end());
        if (next.isEmpty() || !next.get().getWhole()) {
            return false;
        }
        CopyFolder folder = node.files().copy(copy.partition());
        if (!folder.segments().isEmpty()) {
            CopyWriter writer = new CopyWriter(folder, own);
            if (writer.continuesWith(next.get())) {
                boolean whole = repairs.copy(copy, holder, next.get(), writer);
                node.copies().inspect(copy.partition());
                return whole;
            }
        }
        if (confirmedLater
                && own.epoch() != Tail.NO_EPOCH
                && own.end() > next.get().getStart()) {
            return true;
        }
        // The histories have parted. If that is among saved records, the broker refuses to follow, and says so.
        long savedEnd =
                node.disk().inventory().get(copy.partition()).map(Held::end).orElse(0L);
        Optional<CopyPart> saved = Repairs.read(node, holder, copy, savedEnd);
        if (saved.isEmpty()) {
            return false;
        }
        int savedEpoch = folder.epochAt(savedEnd - 1);
        if (saved.get().getEnd() < savedEnd
                || (savedEpoch != Tail.NO_EPOCH
                        && saved.get().hasPreviousEpoch()
                        && saved.get().getPreviousEpoch() != savedEpoch)) {
            return true;
        }
        Optional<CopyPart> first = Repairs.read(node, holder, copy, 0);
        return first.isPresent() && repairs.replace(copy, holder, first.get());
    }
}
