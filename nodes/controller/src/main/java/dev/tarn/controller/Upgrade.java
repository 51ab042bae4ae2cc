package dev.tarn.controller;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import dev.tarn.proto.CheckIn;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.LogNode;
import dev.tarn.proto.Members;
import dev.tarn.proto.Region;
import dev.tarn.proto.RegionPlacement;
import dev.tarn.proto.RegionProgress;
import dev.tarn.proto.Server;
import dev.tarn.proto.ServerReport;
import dev.tarn.proto.UpgradeVote;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.Memberships;
import dev.tarn.protocol.control.FormatGate;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.control.UpgradeWaits;
import dev.tarn.protocol.rules.ControlFold;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a cluster to the newest format, by way of format 5 if something holds it back. Each region's controller votes for a
 * format, and names the members that its file gives. When all regions vote alike, a log in format 1 gets its identity and those
 * members, which is format 2. From there the cluster goes to the lowest format that was voted for.
 *
 * <p>A region votes for the newest format once no node that it hears of holds that back. {@link UpgradeWaits} has the other conditions.
 */
final class Upgrade {
    private static final Logger LOG = LoggerFactory.getLogger(Upgrade.class);

    /** A node that is down for longer holds nothing up, unless it has replicas. If it returns unchanged, it is turned away. */
    private static final long PATIENCE_MS = 30_000;

    /** Time for each node to report or check in twice. */
    private static final long LISTEN_MS = 7_000;

    private static final int NAMES_LISTED = 3;

    private final Term term;
    private final ControlLog log;
    private final long startedMs;
    private final Set<String> newNodes = new HashSet<>();
    private final Laggards oldNodes = new Laggards();
    private final Laggards unstatedRoles = new Laggards();
    private String lastObstacle = "";

    /** The nodes that held the format back in one way when they were last heard of. */
    private static final class Laggards {
        private final SortedMap<String, Long> heardMs = new TreeMap<>();

        void note(String node, boolean lags, long nowMs) {
            heardMs.compute(node, (_, _) -> lags ? nowMs : null);
        }

        Set<String> at(long nowMs) {
            heardMs.values().removeIf(lastMs -> nowMs - lastMs >= PATIENCE_MS);
            return heardMs.keySet();
        }
    }

    Upgrade(Term term, ControlLog log, long nowMs) {
        this.term = term;
        this.log = log;
        startedMs = nowMs;
    }

    void take(ServerReport report, long nowMs) {
        if (!done()) {
            noteRelease(report.getServer().getName(), report.getPosition().getKnownFormat(), nowMs);
        }
    }

    /** A gateway of the last release holds nothing back, and a controller does so by its vote. */
    void take(CheckIn node, long nowMs) {
        if (!done()) {
            unstatedRoles.note(node.getNode(), node.getUnstatedRole(), nowMs);
            if (logNodes().anyMatch(node.getNode()::equals)) {
                noteRelease(node.getNode(), node.getKnownFormat(), nowMs);
            }
        }
    }

    private void noteRelease(String node, int knownFormat, long nowMs) {
        boolean isOld = knownFormat < ControlFold.FORMAT;
        oldNodes.note(node, isOld, nowMs);
        if (isOld) {
            newNodes.remove(node);
        } else {
            newNodes.add(node);
        }
    }

    void vote(RegionProgress.Builder progress, long nowMs) {
        progress.clearUpgrade().clearUpgradeWaits();
        if (done()) {
            return;
        }
        List<String> waits = waits(nowMs);
        boolean listened = nowMs - startedMs >= LISTEN_MS;
        int format = listened && waits.isEmpty() ? ControlFold.FORMAT : FormatGate.OPEN_FORMAT;
        progress.addAllUpgradeWaits(waits);
        if (listened && !States.inFormat(log.state(), format)) {
            progress.setUpgrade(UpgradeVote.newBuilder()
                    .setTerm(term.number())
                    .setMembers(log.membersInFile())
                    .setFormat(format));
        }
    }

    private boolean done() {
        return States.inFormat(log.state(), ControlFold.FORMAT);
    }

    private List<String> waits(long nowMs) {
        boolean patient = nowMs - startedMs < PATIENCE_MS;
        Set<String> old = oldNodes.at(nowMs);
        Supplier<Set<String>> holders = Suppliers.memoize(this::serversWithReplicas);
        List<String> silent = Stream.concat(
                        States.servers(log.state(), term.region()).stream()
                                .filter(server -> !newNodes.contains(server.getName()))
                                .filter(server -> server.getUp()
                                        || patient
                                        || holders.get().contains(server.getName()))
                                .map(Server::getName),
                        logNodes().filter(node -> patient && !newNodes.contains(node)))
                .filter(node -> !old.contains(node))
                .toList();
        return Stream.of(
                        sentence("These nodes run release 0.6.0: %s. Restart them on this release", old),
                        sentence(
                                "The certificates of these nodes state no role: %s. Run `tarn security renew`, and copy the new files"
                                        + " to the nodes",
                                unstatedRoles.at(nowMs)),
                        sentence(
                                "These nodes have yet to report on this release: %s. Start them, or remove a lost server with `tarn server remove NODE`",
                                silent))
                .flatMap(Optional::stream)
                .toList();
    }

    /** Such a server may only be cut off, and would go on judging writes by the last release's rules. */
    private Set<String> serversWithReplicas() {
        return log.state().getDatasetsMap().values().stream()
                .flatMap(dataset -> dataset
                        .getPlacementsOrDefault(term.region(), RegionPlacement.getDefaultInstance())
                        .getPartitionsList()
                        .stream())
                .flatMap(line -> Stream.concat(line.getReplicasList().stream(), line.getJoiningList().stream()))
                .collect(Collectors.toSet());
    }

    private static Optional<String> sentence(String form, Collection<String> nodes) {
        String named = String.join(", ", Iterables.limit(nodes, NAMES_LISTED));
        // An exact count would make a record for each server that is restarted.
        return nodes.isEmpty()
                ? Optional.empty()
                : Optional.of(form.replace("%s", nodes.size() > NAMES_LISTED ? named + " and others" : named));
    }

    private Stream<String> logNodes() {
        return log.state().getMembers().getLogNodesList().stream().map(LogNode::getName);
    }

    void tick() {
        if (done()) {
            return;
        }
        ClusterState state = log.state();
        int voted = lowestVote(state);
        int format = voted > FormatGate.OPEN_FORMAT
                        && !UpgradeWaits.ofDatasets(state).isEmpty()
                ? FormatGate.OPEN_FORMAT
                : voted;
        if (format < FormatGate.OPEN_FORMAT || States.inFormat(state, format)) {
            return;
        }
        if (States.upgraded(state)) {
            term.once(
                    "upgrade",
                    () -> log.append(ControlFold.raiseTo(format))
                            .thenRun(() -> LOG.info("The cluster has gone on to format {}", format)));
            return;
        }
        Optional<String> disagreement = disagreement(state);
        if (disagreement.isPresent()) {
            report(disagreement.get());
            return;
        }
        term.once(
                "upgrade",
                () -> log.adopt().whenComplete((_, failure) -> {
                    if (failure != null) {
                        report(TarnException.from(failure).getMessage());
                    }
                }));
    }

    /** In format 1 the state may still name a region that was taken out of the file. */
    private int lowestVote(ClusterState state) {
        Members members = States.upgraded(state) ? state.getMembers() : log.membersInFile();
        return members.getServingRegionsList().stream()
                .mapToInt(name -> UpgradeWaits.vote(state, name))
                .reduce(ControlFold.FORMAT, Math::min);
    }

    private Optional<String> disagreement(ClusterState state) {
        Members ours = log.membersInFile();
        for (Map.Entry<String, Region> region : state.getRegionsMap().entrySet()) {
            String name = region.getKey();
            if (ours.getServingRegionsList().contains(name)) {
                Optional<String> difference = Memberships.difference(
                        ours, region.getValue().getProgress().getUpgrade().getMembers());
                if (difference.isPresent()) {
                    return Optional.of(
                            "The cluster file of " + region.getValue().getController() + " " + difference.get());
                }
            } else if (States.alive(state, name) || 2 * ours.getServingRegionsCount() <= state.getRegionsCount()) {
                return Optional.of("This controller's cluster file lacks region " + name);
            }
        }
        return Optional.empty();
    }

    private void report(String obstacle) {
        if (!obstacle.equals(lastObstacle)) {
            LOG.warn("The cluster stays in format 1. {}", obstacle);
        }
        lastObstacle = obstacle;
    }
}
