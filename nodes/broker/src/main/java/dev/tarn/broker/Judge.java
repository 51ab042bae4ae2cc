package dev.tarn.broker;

import static dev.tarn.proto.DiskPhase.DISK_JOINED;
import static dev.tarn.proto.DiskPhase.DISK_LOST;
import static dev.tarn.proto.DiskPhase.DISK_NEW;

import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.BrokerSet;
import dev.tarn.proto.DiskReport;
import dev.tarn.proto.DiskStamp;
import dev.tarn.proto.KnownBroker;
import dev.tarn.protocol.config.NodeConfig;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides, from one round of the other nodes' reports, whether a disk may be trusted. It does no I/O.
 *
 * <pre>
 * NEW ──▶ JOINED ◀──▶ COPIED       any phase ──▶ LOST ──▶ REPLACED ──▶ JOINED
 * </pre>
 */
final class Judge {
    /**
     * How long a disk with nothing against it waits for a silent voter. That voter may be the only witness of a
     * rollback, but waiting for ever would make the loss of a region an outage. So the servers are asked instead.
     */
    static final long GRACE_MS = 15_000;

    private final Roster roster;
    private final NodeConfig self;
    private final DiskStamp stamp;
    private final Map<NodeConfig, DiskReport> reports;
    private final List<NodeConfig> otherNodes;
    private final List<NodeConfig> otherVoters;

    /** Those that do vote, which while the members change are not those that should. */
    private final List<NodeConfig> voters;

    Judge(Roster roster, NodeConfig self, DiskStamp stamp, Map<NodeConfig, DiskReport> reports) {
        this.roster = roster;
        this.self = self;
        this.stamp = stamp;
        this.reports = reports;
        voters = roster.voters();
        otherNodes = roster.nodes().stream().filter(node -> !node.equals(self)).toList();
        otherVoters = voters.stream().filter(node -> !node.equals(self)).toList();
    }

    Verdict decide(long waitedMs) {
        if (!names(otherVoters, report -> report.getMetadata().getForgotten()).isEmpty()) {
            return new Verdict.Forgotten();
        }
        if (stamp.getPhase() == DISK_LOST) {
            return judgeLost();
        }
        List<String> accusers = names(otherNodes, report -> report.getWitnessed() > stamp.getTick());
        if (!accusers.isEmpty()) {
            String state = stamp.getPhase() == DISK_NEW ? "empty" : "an old copy";
            return new Verdict.Condemn("it is " + state + ", and " + accusers + " saw a later state");
        }
        return switch (stamp.getPhase()) {
            case DISK_NEW -> judgeNew();
            case DISK_COPIED -> judgeCopied();
            default -> judgeUnsuspected(waitedMs);
        };
    }

    private Verdict judgeNew() {
        for (DiskReport report : reports.values()) {
            if (stamp.getDirectoryId().equals(report.getFoundersMap().get(self.name()))) {
                return silent(otherVoters).isEmpty()
                        ? new Verdict.Found(report.getFoundersMap())
                        : waitFor(silent(otherVoters), "a first start needs every log node");
            }
        }
        if (!names(otherVoters, report -> report.getPhase() != DISK_NEW).isEmpty()) {
            return new Verdict.Condemn("it is empty");
        }
        if (!silent(otherNodes).isEmpty()) {
            return waitFor(silent(otherNodes), "this disk is empty, and only all nodes together may start a new log");
        }
        List<String> used = names(otherNodes, report -> report.getPhase() != DISK_NEW);
        if (!used.isEmpty()) {
            return new Verdict.Wait("no voter has a log, but " + used + " belonged to one");
        }
        // One proposer, so that there is one list of founders.
        NodeConfig proposer = roster.wanted().getFirst();
        return self.equals(proposer) ? found() : waitFor(List.of(proposer.name()), "it starts the new log");
    }

    private Verdict found() {
        Map<String, String> founders = new HashMap<>(Map.of(self.name(), stamp.getDirectoryId()));
        reports.forEach((node, report) -> {
            if (otherVoters.contains(node)) {
                founders.put(node.name(), report.getDirectoryId());
            }
        });
        return new Verdict.Found(founders);
    }

    private Verdict judgeUnsuspected(long waitedMs) {
        List<String> absent = absentWitnesses();
        // Any majority of voters has one that heard this disk's last ticks.
        if (absent.isEmpty() || quorumIsSound()) {
            return new Verdict.Keep();
        }
        int standIns = names(otherVoters, DiskReport::getStandsIn).size();
        if (voters.size() - absent.size() + standIns < quorum()
                || (!silent(otherVoters).isEmpty() && waitedMs < GRACE_MS)) {
            return waitFor(absent, "they may know that this disk is old");
        }
        return new Verdict.Doubt(absent);
    }

    /** An empty or old disk is no more a witness than a silent one. */
    private List<String> absentWitnesses() {
        return otherVoters.stream()
                .filter(voter -> !reports.containsKey(voter) || !remembers(reports.get(voter)))
                .map(NodeConfig::name)
                .toList();
    }

    private int quorum() {
        return voters.size() / 2 + 1;
    }

    private boolean quorumIsSound() {
        return names(otherVoters, report -> isSound(report) && report.hasMetadata())
                        .size()
                >= quorum();
    }

    /** Copies in several regions are a cluster that was moved. One alone is cheaper to rebuild than to prove. */
    private Verdict judgeCopied() {
        List<String> missing = absentWitnesses();
        if (!missing.isEmpty()) {
            return waitFor(missing, "this disk is a copy, and only their disks can show whether it is old");
        }
        List<NodeConfig> elsewhere = otherNodes.stream()
                .filter(node -> !node.region().equals(self.region()))
                .toList();
        // Its partitions' other holders may be away, and turn out to be copies too.
        boolean cannotRebuild = voters.size() <= quorum() || (quorumIsSound() && judgeLost() instanceof Verdict.Wait);
        return cannotRebuild || !names(elsewhere, DiskReport::getCopied).isEmpty()
                ? new Verdict.Keep()
                : new Verdict.Condemn("it is a copy, which may be old");
    }

    /** Once this node registers, Kafka stops counting on it. If it was the last holder, Kafka would elect it. */
    private Verdict judgeLost() {
        if (!quorumIsSound()) {
            return standIn()
                    .map(voter -> voter.getId() == KafkaLayout.brokerId(self)
                            ? new Verdict.LendVote(voter.getDirectoryId())
                            : waitFor(
                                    List.of(voter(voter).name()),
                                    "half the voters are lost, and that one must start, if need be on an empty disk"))
                    .orElse(new Verdict.Wait(
                            "this disk must be rebuilt, and too few other regions are running on sound disks"));
        }
        for (DiskReport report : reports.values()) {
            for (BrokerSet ids : report.getMetadata().getOtherHoldersList()) {
                List<NodeConfig> holders = otherNodes.stream()
                        .filter(node -> ids.getIdsList().contains(KafkaLayout.brokerId(node)))
                        .toList();
                if (holders.isEmpty()) {
                    return new Verdict.Wait("this node had the only copy of a partition that was known to be whole");
                }
                if (names(holders, Judge::isSound).isEmpty()) {
                    return waitFor(
                            holders.stream().map(NodeConfig::name).toList(),
                            "one of them must have a sound disk for a partition to be rebuilt");
                }
            }
        }
        return new Verdict.Rebuild();
    }

    /** The one voter that may vote with no memory, if this region had half the votes and has lost them all. */
    private Optional<KnownBroker> standIn() {
        List<KnownBroker> all = roster.voterList().getVotersList();
        List<KnownBroker> away = all.stream()
                .filter(voter -> names(List.of(voter(voter)), Judge::remembers).isEmpty())
                .toList();
        // Any of them may know of a later change of the voters.
        List<NodeConfig> elsewhere = Stream.concat(
                        roster.wanted().stream().filter(node -> !node.region().equals(self.region())),
                        all.stream().filter(voter -> !away.contains(voter)).map(this::voter))
                .distinct()
                .toList();
        List<KnownBroker> members = away.stream()
                .filter(voter -> roster.members().contains(voter(voter)))
                .toList();
        if (!roster.canOutlastARegion()
                || 2 * away.size() != all.size()
                || !members.stream().allMatch(voter -> voter(voter).region().equals(self.region()))
                || names(elsewhere, report -> remembers(report) && report.hasVoters())
                                .size()
                        < elsewhere.size()
                || reports.values().stream().anyMatch(report -> report.hasLeadsEpoch() || report.getStandsIn())) {
            return Optional.empty();
        }
        // To a node that has an odd list with it in, its vote alone could make a majority.
        return members.stream()
                .filter(voter -> reports.values().stream()
                        .map(report -> report.getVoters().getVotersList())
                        .allMatch(theirs -> theirs.equals(all) || !theirs.contains(voter)))
                .findFirst();
    }

    private NodeConfig voter(KnownBroker voter) {
        return roster.node(voter);
    }

    static boolean remembers(DiskReport report) {
        return report.getPhase() != DISK_NEW && report.getPhase() != DISK_LOST;
    }

    static boolean isSound(DiskReport report) {
        return report.getRunning() && report.getPhase() == DISK_JOINED;
    }

    private List<String> names(List<NodeConfig> nodes, Predicate<DiskReport> test) {
        return nodes.stream()
                .filter(node -> reports.containsKey(node) && test.test(reports.get(node)))
                .map(NodeConfig::name)
                .toList();
    }

    private List<String> silent(List<NodeConfig> nodes) {
        return nodes.stream()
                .filter(node -> !reports.containsKey(node))
                .map(NodeConfig::name)
                .toList();
    }

    private static Verdict waitFor(List<String> nodes, String why) {
        return new Verdict.Wait("it needs " + nodes + ": " + why);
    }
}
