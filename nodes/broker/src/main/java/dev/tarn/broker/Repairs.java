package dev.tarn.broker;

import com.google.common.base.Verify;
import dev.tarn.broker.copy.Condition;
import dev.tarn.broker.copy.CopyFolder;
import dev.tarn.broker.copy.CopyWriter;
import dev.tarn.broker.copy.Damage;
import dev.tarn.broker.copy.Inventory.Held;
import dev.tarn.broker.copy.KafkaSegment;
import dev.tarn.broker.copy.Tail;
import dev.tarn.broker.kafka.Placement;
import dev.tarn.broker.kafka.Placement.Copy;
import dev.tarn.broker.kafka.Restart;
import dev.tarn.proto.CopyPart;
import dev.tarn.proto.DiskReport;
import dev.tarn.protocol.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Makes each copy as good as Kafka believes it to be, before the broker starts. A copy with wrong bytes is patched. One
 * that lacks records is left for Kafka to fetch again if Kafka doesn't count on it, and is otherwise replaced by the
 * copy of another node that Kafka counts on.
 *
 * <p>Until the broker has registered, a late request can still make Kafka count on a copy, for what the node's last process
 * had fetched. So the node drops nothing before that, and then looks again.
 */
final class Repairs {
    private static final Duration RETRY = Duration.ofMillis(500);

    interface Registration {
        /** Returns metadata in which the broker has registered. */
        Placement await() throws InterruptedException;
    }

    private final NodeParts node;
    private final Supplier<Placement> placement;
    /** Kafka didn't count on these, so they are put right once the broker has registered. */
    private final Set<TopicPartition> postponed = ConcurrentHashMap.newKeySet();
    /** By which the node last chose the copies to prove. Without one it vouches for none. */
    private volatile @Nullable Placement judged;

    /** @param placement must have caught up with the quorum since the node started */
    Repairs(NodeParts node, Supplier<Placement> placement) {
        this.node = node;
        this.placement = placement;
    }

    void run(Guard.Trust trust) throws IOException, InterruptedException {
        if (trust == Guard.Trust.PRESUMED || node.dir().isOverridden()) {
            findCopiesBehind();
        }
        while (true) {
            List<TopicPartition> left = new ArrayList<>();
            for (TopicPartition partition : node.copies().partitions()) {
                if (!settle(partition, trust != Guard.Trust.NONE, false)) {
                    left.add(partition);
                }
            }
            if (left.isEmpty()) {
                return;
            }
            TopicPartition first = left.getFirst();
            List<String> sources = placement.get().copy(first).stream()
                    .flatMap(copy -> node.peers().among(copy.holders()).stream())
                    .map(NodeConfig::name)
                    .toList();
            node.health().waiting("its copy of " + first + " is damaged, and needs the whole one of any of " + sources);
            Thread.sleep(RETRY);
        }
    }

    /** The copies that Kafka may go on counting on. The caller must prove their ends. */
    List<Copy> vouchedFor(Placement now) {
        judged = now;
        return now.copies().filter(copy -> isVouchedFor(now, copy)).toList();
    }

    private boolean isVouchedFor(Placement known, Copy copy) {
        return known.isHolder(copy) && !postponed.contains(copy.partition());
    }

    /** Call it before the broker opens its logs. */
    void finish(Registration registration) throws IOException, InterruptedException {
        Placement before = judged;
        if (before == null || (postponed.isEmpty() && before.copies().allMatch(copy -> isVouchedFor(before, copy)))) {
            return;
        }
        Placement registered = registration.await();
        Repairs last = new Repairs(node, () -> registered);
        for (Copy copy : before.copies().toList()) {
            if (!isVouchedFor(before, copy) && last.isHolder(copy.partition())) {
                Restart.now("the log has come to count on its copy of " + copy.partition() + ", which it must check");
            }
        }
        for (TopicPartition partition : postponed) {
            Verify.verify(last.settle(partition, true, true), "Kafka counts on the damaged copy of %s", partition);
        }
    }

    private boolean settle(TopicPartition partition, boolean vouched, boolean registered)
            throws IOException, InterruptedException {
        postponed.remove(partition);
        Optional<Copy> assigned = placement.get().copy(partition);
        if (assigned.isEmpty()) {
            // The quorum's history continues the one that this disk knew, so it holds a record of the deletion.
            Path dir = node.files().copy(partition).dir();
            if (node.dir().isOverridden()) {
                node.dir().moveToKept(dir);
            }
            Utils.delete(dir.toFile());
            strikeOff(partition);
            return true;
        }
        Copy copy = assigned.get();
        node.copies().inspectAgainIfLacking(partition);
        while (true) {
            Condition condition = node.copies().condition(partition);
            if (condition instanceof Condition.Empty
                    || (condition instanceof Condition.Whole whole
                            && whole.topicId().equals(copy.topicId()))) {
                node.health().repaired(partition);
                return true;
            }
            boolean holds = isHolder(partition);
            boolean mustWait = vouched && !holds && !registered;
            if (condition instanceof Condition.Behind && !holds) {
                if (mustWait) {
                    return postponed.add(partition);
                }
                node.copies().inspect(partition);
                continue;
            }
            node.health()
                    .damaged(
                            partition,
                            condition instanceof Condition.Whole ? "it is another topic's" : condition.toString());
            if (condition instanceof Condition.Damaged(Damage damage)
                    && patch(node, copy, damage, OptionalInt.empty())) {
                node.copies().inspect(partition);
            } else if (mustWait) {
                return postponed.add(partition);
            } else if (vouched && condition instanceof Condition.EndMissing && !holds) {
                // Kafka fetches the rest. Until then the holders may have even less.
                strikeOff(partition);
            } else if (!vouched || !holds) {
                setAside(partition);
            } else if (!placement.get().isFenced() || !(replace(copy, condition) || giveUp(copy, condition))) {
                return false;
            }
        }
    }

    /** From whichever other copy has the bytes. */
    static boolean patch(NodeParts node, Copy copy, Damage damage, OptionalInt openSize)
            throws IOException, InterruptedException {
        long savedEnd =
                node.disk().inventory().get(copy.partition()).map(Held::end).orElse(0L);
        return patch(node, copy, damage, savedEnd, openSize);
    }

    static boolean patch(NodeParts node, Copy copy, Damage damage, long savedEnd, OptionalInt openSize)
            throws IOException, InterruptedException {
        for (NodeConfig source : node.peers().among(copy.replicas())) {
            Optional<CopyPart> part = read(node, source, copy, damage.offset());
            if (part.isPresent() && damage.patch(part.get(), savedEnd, openSize)) {
                return true;
            }
        }
        return false;
    }

    static Optional<CopyPart> read(NodeParts node, NodeConfig source, Copy copy, long from)
            throws InterruptedException {
        return node.peers()
                .read(source, copy.partition(), from)
                .filter(part -> part.getTopicId().equals(copy.topicId().toString()));
    }

    private boolean isHolder(TopicPartition partition) {
        Placement now = placement.get();
        return now.copy(partition).filter(now::isHolder).isPresent();
    }

    private void setAside(TopicPartition partition) throws IOException {
        node.dir().moveToRepairs(node.files().copy(partition).dir());
        strikeOff(partition);
    }

    private void strikeOff(TopicPartition partition) throws IOException {
        node.disk().updateInventory(inventory -> inventory.with(partition, Optional.empty()));
        node.copies().inspect(partition);
    }

    private boolean replace(Copy copy, Condition condition) throws IOException, InterruptedException {
        boolean overridden = node.dir().isOverridden();
        long savedEnd =
                node.disk().inventory().get(copy.partition()).map(Held::end).orElse(0L);
        for (NodeConfig source : node.peers().among(overridden ? copy.replicas() : copy.holders())) {
            if (overridden && condition instanceof Condition.Behind(String further) && !further.equals(source.name())) {
                // It may have less than this copy.
                continue;
            }
            Optional<CopyPart> first = read(node, source, copy, 0)
                    .filter(part -> (part.getWhole() || overridden) && part.getEnd() >= savedEnd);
            if (first.isPresent() && replace(copy, source, first.get())) {
                return true;
            }
        }
        return false;
    }

    /** All that the source has, unsaved records too, since neither node knows which of those were acknowledged. */
    boolean replace(Copy copy, NodeConfig source, CopyPart first) throws IOException, InterruptedException {
        TopicPartition partition = copy.partition();
        CopyFolder fresh = new CopyFolder(node.dir().repairs(), partition);
        CopyWriter writer = new CopyWriter(fresh, copy.topicId(), first);
        if (writer.end() > first.getStart() || !copy(copy, source, first, writer)) {
            return false;
        }
        CopyFolder folder = node.files().copy(partition);
        node.dir().moveToRepairs(folder.dir());
        // First, so that a crash leaves a copy that is missing, and not one that passes for whole by an older range.
        Held range = new Held(copy.topicId(), first.getStart(), Math.max(first.getStart(), first.getSavedEnd()));
        node.disk().updateInventory(inventory -> inventory.with(partition, Optional.of(range)));
        Utils.atomicMoveWithFallback(fresh.dir(), folder.dir());
        node.copies().inspect(partition);
        return true;
    }

    /** Up to where the source ended at its first part. Returns whether it got there. */
    boolean copy(Copy copy, NodeConfig source, CopyPart first, CopyWriter writer)
            throws IOException, InterruptedException {
        Optional<CopyPart> part = Optional.of(first);
        while (writer.end() < first.getEnd()
                && part.isPresent()
                && isHolder(copy.partition())
                && writer.append(part.get())) {
            part = writer.end() < first.getEnd() ? read(node, source, copy, writer.end()) : Optional.empty();
        }
        writer.sync();
        return writer.end() >= first.getEnd();
    }

    /** With an operator's leave, goes on with the part of the copy that can be read, and what others have beyond that. */
    private boolean giveUp(Copy copy, Condition condition) throws IOException, InterruptedException {
        if (!node.dir().isOverridden()) {
            return false;
        }
        TopicPartition partition = copy.partition();
        CopyFolder folder = node.files().copy(partition);
        node.dir()
                .copyToKept(
                        partition.toString(),
                        folder.segments().stream().map(KafkaSegment::file).toList());
        if (node.disk().inventory().get(partition).isEmpty() && !(condition instanceof Condition.Behind)) {
            setAside(partition);
        } else {
            strikeOff(partition);
        }
        for (NodeConfig source : node.peers().among(copy.replicas())) {
            extend(copy, source);
        }
        return true;
    }

    /** Kafka may elect any holder, and the others would then drop what it lacks. */
    private void extend(Copy copy, NodeConfig source) throws IOException, InterruptedException {
        TopicPartition partition = copy.partition();
        Condition own = node.copies().condition(partition);
        boolean empty = own instanceof Condition.Empty;
        if (!empty && !(own instanceof Condition.Whole whole && whole.topicId().equals(copy.topicId()))) {
            return;
        }
        Tail tail = node.copies().tail(partition);
        Optional<CopyPart> next = read(node, source, copy, empty ? 0 : tail.end())
                .filter(part -> !part.getBatches().isEmpty());
        if (next.isPresent()) {
            CopyFolder folder = node.files().copy(partition);
            copy(
                    copy,
                    source,
                    next.get(),
                    empty ? new CopyWriter(folder, copy.topicId(), next.get()) : new CopyWriter(folder, tail));
            node.copies().inspect(partition);
        }
    }

    /** A copy that Kafka counts on can't end before what another knows to be saved, unless its disk is old. */
    private void findCopiesBehind() throws InterruptedException {
        Map<NodeConfig, DiskReport> atHand = node.peers().askForEnds();
        Map<String, Long> ends = node.copies().ends();
        Placement now = placement.get();
        for (Copy copy : now.copies().filter(now::isHolder).toList()) {
            String folder = copy.partition().toString();
            long end = ends.getOrDefault(folder, 0L);
            for (var other : atHand.entrySet()) {
                if (other.getValue().getEndsOrDefault(folder, 0) > end
                        && read(node, other.getKey(), copy, Long.MAX_VALUE)
                                .filter(part -> part.getSavedEnd() > end)
                                .isPresent()) {
                    node.copies()
                            .note(
                                    copy.partition(),
                                    new Condition.Behind(other.getKey().name()));
                }
            }
        }
    }
}
