package dev.tarn.controller;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Members;
import dev.tarn.proto.Region;
import dev.tarn.proto.RegionProgress;
import dev.tarn.proto.ServerReport;
import dev.tarn.proto.UpgradeVote;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.Memberships;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ControlFold;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a cluster to the newest format. Each region's controller votes once all of its servers know that format, and
 * names the members that its file gives. When all regions vote alike, a log in format 1 gets its identity and those
 * members, which is format 2. From there the votes alone take it on.
 */
final class Upgrade {
    private static final Logger LOG = LoggerFactory.getLogger(Upgrade.class);

    /** A server that is down for longer holds nothing up. If it returns unchanged, it is turned away. */
    private static final long PATIENCE_MS = 30_000;

    /** Time for servers that the state doesn't list yet to report. */
    private static final long LISTEN_MS = 3_000;

    private final Term term;
    private final ControlLog log;
    private final long startedMs;
    private final Set<String> newServers = new HashSet<>();
    private final Map<String, Long> oldServersHeardMs = new HashMap<>();
    private String lastObstacle = "";

    Upgrade(Term term, ControlLog log, long nowMs) {
        this.term = term;
        this.log = log;
        startedMs = nowMs;
    }

    void take(ServerReport report, long nowMs) {
        if (done()) {
            return;
        }
        String name = report.getServer().getName();
        if (report.getPosition().getKnownFormat() >= ControlFold.FORMAT) {
            newServers.add(name);
            oldServersHeardMs.remove(name);
        } else {
            newServers.remove(name);
            oldServersHeardMs.put(name, nowMs);
        }
    }

    void vote(RegionProgress.Builder progress, long nowMs) {
        progress.clearUpgrade();
        if (!done() && allServersAreNew(nowMs)) {
            progress.setUpgrade(UpgradeVote.newBuilder()
                    .setTerm(term.number())
                    .setMembers(log.membersInFile())
                    .setFormat(ControlFold.FORMAT));
        }
    }

    private boolean done() {
        return States.inFormat(log.state(), ControlFold.FORMAT);
    }

    private boolean allServersAreNew(long nowMs) {
        boolean patient = nowMs - startedMs < PATIENCE_MS;
        return nowMs - startedMs >= LISTEN_MS
                && oldServersHeardMs.values().stream().allMatch(heardMs -> nowMs - heardMs >= PATIENCE_MS)
                && States.servers(log.state(), term.region()).stream()
                        .allMatch(server -> newServers.contains(server.getName()) || !(server.getUp() || patient));
    }

    void tick() {
        ClusterState state = log.state();
        if (done() || !everyRegionVotes(state)) {
            return;
        }
        if (States.upgraded(state)) {
            term.once(
                    "upgrade",
                    () -> log.append(ControlFold.RAISE_FORMAT)
                            .thenRun(() -> LOG.info(
                                    "Every controller and server knows format {}, so the cluster has gone on to it",
                                    ControlFold.FORMAT)));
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
    private boolean everyRegionVotes(ClusterState state) {
        Members members = States.upgraded(state) ? state.getMembers() : log.membersInFile();
        return members.getServingRegionsList().stream()
                .map(name -> state.getRegionsOrDefault(name, Region.getDefaultInstance()))
                .allMatch(region -> region.getTerm() > 0
                        && region.getProgress().getUpgrade().getFormat() >= ControlFold.FORMAT
                        && region.getProgress().getUpgrade().getTerm() == region.getTerm());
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
