package dev.tarn.broker;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.tarn.broker.copy.Inventory;
import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.BrokerSet;
import dev.tarn.proto.DiskInventory;
import dev.tarn.proto.DiskPhase;
import dev.tarn.proto.DiskReport;
import dev.tarn.proto.DiskStamp;
import dev.tarn.proto.LogNote;
import dev.tarn.proto.VoterList;
import dev.tarn.protocol.LogNotes;
import dev.tarn.protocol.config.NodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.utils.Utils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out the {@link Judge}'s verdicts, before Kafka starts. A crash at any step leads to the same end. */
final class Guard {
    static final Duration POLL = Duration.ofMillis(100);

    private static final Logger LOG = LoggerFactory.getLogger(Guard.class);
    private static final Duration POLL_SERVERS = Duration.ofSeconds(1);

    /** How far an admitted disk is trusted. */
    enum Trust {
        /** It is the one on which the node last ran. */
        PROVEN,
        /** It is taken for that, though a witness is away or an operator has said so. */
        PRESUMED,
        /** It is new or old, so Kafka must not count on it. */
        NONE
    }

    private final NodeParts node;
    private final StandIn standIn;
    private final Disk disk;
    private final KafkaFiles files;

    Guard(NodeParts node, StandIn standIn) {
        this.node = node;
        this.standIn = standIn;
        disk = node.disk();
        files = node.files();
    }

    /** Blocks until Kafka's quorum may start on the disk. Single copies may still need {@link Repairs}. */
    Trust admit() throws Exception {
        inspect();
        readVoters();
        Trust trust;
        try (standIn) {
            trust = judge();
        }
        int identity = files.identityChecksum();
        disk.update(stamp -> stamp.setIdentityChecksum(identity));
        if (files.votes(disk.stamp())) {
            files.metadata().prepareVoter();
        } else {
            files.metadata().prepareObserver(disk.stamp().getMetadataEnd());
        }
        node.health().goingOn();
        return trust;
    }

    private void inspect() throws IOException {
        DiskStamp stamp = disk.stamp();
        if (!stamp.hasInventory()
                && stamp.getPhase() != DiskPhase.DISK_NEW
                && stamp.getPhase() != DiskPhase.DISK_LOST) {
            try {
                Inventory adopted = files.inventoryFromCheckpoints();
                disk.updateInventory(_ -> adopted);
            } catch (KafkaStorageException unreadable) {
                condemn("it has no inventory, and Kafka's checkpoint is unreadable", Map.of());
            }
        }
        if (disk.stamp().hasInventory()) {
            node.copies().inspectAll();
        }
    }

    private void readVoters() throws IOException {
        VoterList voters = files.metadata().voters();
        node.peers().roster().read(voters);
        // An earlier release's stamp doesn't say so.
        if (voters.getVotersList().stream().anyMatch(voter -> voter.getId() == KafkaLayout.brokerId(node.self()))) {
            disk.update(stamp -> stamp.setVotes(true));
        }
    }

    private Trust judge() throws Exception {
        Stopwatch waited = Stopwatch.createStarted();
        while (true) {
            standIn.yieldTheLead();
            Map<NodeConfig, DiskReport> reports = node.peers().ask(disk.stamp());
            // A disk that is rebuilt will count as a witness, so it must know all that the others do.
            reports.values().forEach(report -> report.getAllWitnessedMap().forEach(disk::witness));
            switch (new Judge(node.peers().roster(), node.self(), disk.stamp(), reports)
                    .decide(waited.elapsed().toMillis())) {
                case Verdict.Found(Map<String, String> founders) -> {
                    files.format(founders);
                    disk.update(stamp -> stamp.setPhase(DiskPhase.DISK_JOINED)
                            .setInventory(DiskInventory.getDefaultInstance())
                            .putAllFounders(founders));
                    return Trust.NONE;
                }
                case Verdict.Rebuild _ -> {
                    rebuild(reports);
                    return Trust.NONE;
                }
                case Verdict.Keep _ -> {
                    return keep(Trust.PROVEN);
                }
                case Verdict.Doubt(List<String> absent) -> {
                    Optional<String> objection = askServers(absent, reports)
                            .or(() -> awaitedHolders(absent, reports)
                                    .filter(_ -> !(CleanStops.hasKeptAllEnds(node) && CleanStops.isLatest(node))));
                    if (objection.isEmpty()) {
                        skipEpochs(reports);
                        return keep(Trust.PRESUMED);
                    }
                    if (trustOrPause("it needs " + absent + ": " + objection.get(), POLL_SERVERS, reports)) {
                        return Trust.PRESUMED;
                    }
                }
                case Verdict.LendVote(String directoryId) -> {
                    standIn.start(directoryId, lastKnownEpoch(reports));
                    pause("half the voters were lost, and the others are electing a leader with its help", POLL);
                }
                case Verdict.Forgotten _ -> standAside(reports);
                case Verdict.Condemn(String cause) -> condemn(cause, reports);
                case Verdict.Wait(String reason) -> {
                    if (trustOrPause(reason, POLL, reports)) {
                        return Trust.PRESUMED;
                    }
                }
            }
        }
    }

    /** Copies that the inventory vouches for are kept, so only what they lack is fetched. */
    private void rebuild(Map<NodeConfig, DiskReport> reports) throws Exception {
        LOG.info(
                "{} copies the log from the others. Its disk: {}",
                node.self().name(),
                disk.stamp().getCause());
        if (!disk.stamp().hasInventory()) {
            Utils.delete(files.dir().toFile());
            disk.update(stamp -> stamp.setInventory(DiskInventory.getDefaultInstance()));
        }
        files.format(Map.of());
        disk.update(stamp -> afterLoss(stamp, reports).setPhase(DiskPhase.DISK_REPLACED));
    }

    private Trust keep(Trust trust) throws IOException {
        if (disk.stamp().getPhase() == DiskPhase.DISK_COPIED) {
            disk.update(stamp -> stamp.setPhase(DiskPhase.DISK_JOINED));
        }
        return disk.stamp().getPhase() == DiskPhase.DISK_JOINED ? trust : Trust.NONE;
    }

    /** Once the quorum has gone on without a disk, that disk stands aside. So any reason to wait must be found before. */
    private Optional<String> awaitedHolders(List<String> absent, Map<NodeConfig, DiskReport> reports) {
        LogNote own = Notes.of(disk.stamp().getMetadataEpoch(), disk.stamp().getMetadataEnd());
        if (LogNotes.ORDER.compare(own, latestMetadata(reports)) >= 0) {
            for (BrokerSet others : disk.stamp().getOtherHoldersList()) {
                List<NodeConfig> holders =
                        node.peers().among(others.getIdsList().stream().mapToInt(id -> id));
                if (holders.stream().map(NodeConfig::name).anyMatch(absent::contains)
                        && holders.stream().noneMatch(reports::containsKey)) {
                    return Optional.of(
                            "a partition last saved on this disk and on " + Lists.transform(holders, NodeConfig::name)
                                    + " alone, and only they can show that this one has lost nothing");
                }
            }
        }
        return Optional.empty();
    }

    private LogNote latestMetadata(Map<NodeConfig, DiskReport> reports) {
        return reports.values().stream()
                .filter(Judge::remembers)
                .map(report -> Notes.of(report.getMetadataEpoch(), report.getMetadataEnd()))
                .reduce(
                        Notes.of(disk.stamp().getMetadataEpoch(), disk.stamp().getMetadataEnd()),
                        BinaryOperator.maxBy(LogNotes.ORDER));
    }

    private List<LogNote> storedMetadata(Map<NodeConfig, DiskReport> reports) {
        return Stream.concat(
                        disk.storedMetadata().stream(),
                        reports.values().stream()
                                .filter(Judge::remembers)
                                .flatMap(report -> report.getStoredMetadataList().stream()))
                .toList();
    }

    Optional<String> askServers(List<String> absent, Map<NodeConfig, DiskReport> judged) {
        Testimony testimony = node.servers();
        Map<String, Long> ends = new HashMap<>(node.copies().ends());
        Map<NodeConfig, DiskReport> reports = atHand(judged, node.peers().askForEnds());
        reports.values().stream()
                .filter(Judge::remembers)
                .forEach(report -> report.getEndsMap().forEach((folder, end) -> ends.merge(folder, end, Math::max)));
        Roster roster = node.peers().roster();
        Set<String> away = roster.voters().stream()
                .filter(voter -> absent.contains(voter.name()))
                .map(NodeConfig::region)
                .collect(Collectors.toSet());
        // A stamp that lags may not name a silent voter as a partition's only other holder, so then only stamps count.
        boolean allAnswer =
                judged.keySet().stream().map(NodeConfig::name).toList().containsAll(absent);
        List<LogNote> stored = allAnswer ? storedMetadata(reports) : List.of();
        return testimony
                .objection(node.self().region(), ends)
                .or(() -> testimony.objection(latestMetadata(reports), stored))
                .or(() -> testimony.objection(node.self().region(), away, roster.majority()));
    }

    /** A node that has come back since the verdict may know that this disk is old, so its records must not vouch for it. */
    private static Map<NodeConfig, DiskReport> atHand(
            Map<NodeConfig, DiskReport> judged, Map<NodeConfig, DiskReport> now) {
        return Maps.filterKeys(now, Maps.filterValues(judged, Judge::remembers)::containsKey);
    }

    private void skipEpochs(Map<NodeConfig, DiskReport> reports) throws IOException {
        if (files.votes(disk.stamp())) {
            files.metadata().skipEpochs(lastKnownEpoch(reports));
        }
    }

    private int lastKnownEpoch(Map<NodeConfig, DiskReport> reports) {
        return reports.values().stream()
                .mapToInt(DiskReport::getMetadataEpoch)
                .reduce(disk.stamp().getMetadataEpoch(), Math::max);
    }

    private void condemn(String cause, Map<NodeConfig, DiskReport> reports) throws IOException {
        disk.update(stamp -> passWitnesses(Disk.lost(stamp, cause), reports));
    }

    private static DiskStamp.Builder passWitnesses(DiskStamp.Builder stamp, Map<NodeConfig, DiskReport> reports) {
        return stamp.setTick(
                reports.values().stream().mapToLong(DiskReport::getWitnessed).reduce(stamp.getTick(), Math::max));
    }

    /**
     * Ticks are slower than milliseconds, so the wall clock passes what even a silent voter has witnessed. But it may be
     * wrong, now or at the last loss, so the tick also passes what those at hand have witnessed.
     */
    private static DiskStamp.Builder afterLoss(DiskStamp.Builder stamp, Map<NodeConfig, DiskReport> reports) {
        return stamp.setTick(Math.max(passWitnesses(stamp, reports).getTick(), System.currentTimeMillis()))
                .clearCause()
                .clearIdentityChecksum()
                .clearOtherHolders()
                .clearCleanStop()
                .clearMetadataEnd()
                .clearMetadataEpoch();
    }

    private void standAside(Map<NodeConfig, DiskReport> reports) throws IOException, InterruptedException {
        node.health().awaitsProof(false);
        if (!node.dir().isOverridden()) {
            pause(
                    "the log has gone on without saved records that this disk holds, so its files are left as they are",
                    POLL);
            return;
        }
        LOG.warn("{} moves its files to kept/, as an operator asks", node.self().name());
        node.dir().moveToKept(files.dir());
        disk.update(stamp -> Disk.lost(afterLoss(stamp, reports), "an operator gave up its records")
                .clearInventory());
        node.copies().inspectAll();
        node.dir().endOverride();
    }

    /** Returns whether an operator has overridden the wait. That takes a disk on which Kafka can start. */
    private boolean trustOrPause(String reason, Duration time, Map<NodeConfig, DiskReport> reports) throws Exception {
        node.health().awaitsProof(true);
        if (!node.dir().isOverridden()) {
            pause(reason, time);
            return false;
        }
        if (!files.canStartKafka(disk.stamp())) {
            LOG.warn(
                    "{} can't be overridden, since Kafka can't start on its disk",
                    node.self().name());
            node.dir().endOverride();
            return false;
        }
        LOG.warn(
                "{} starts on an unproven disk, as an operator asks. Saved writes may be lost",
                node.self().name());
        skipEpochs(reports);
        boolean inspected = disk.stamp().hasInventory();
        disk.update(stamp -> afterLoss(stamp, reports).setPhase(DiskPhase.DISK_JOINED));
        if (!inspected) {
            inspect();
        }
        return true;
    }

    private void pause(String reason, Duration time) throws InterruptedException {
        String cause = disk.stamp().getCause();
        node.health().waiting(cause.isEmpty() ? reason : reason + " (the disk: " + cause + ")");
        Thread.sleep(time);
    }
}
