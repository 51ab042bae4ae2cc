package dev.tarn.controller;

import com.google.common.collect.Iterables;
import dev.tarn.controller.plan.Planner;
import dev.tarn.controller.plan.RebuildBudget;
import dev.tarn.controller.plan.Spread;
import dev.tarn.proto.CheckIn;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Decision;
import dev.tarn.proto.Place;
import dev.tarn.proto.Plan;
import dev.tarn.proto.Region;
import dev.tarn.proto.RegionPlacement;
import dev.tarn.proto.RegionProgress;
import dev.tarn.proto.RegionReport;
import dev.tarn.proto.Server;
import dev.tarn.proto.ServerReport;
import dev.tarn.proto.UpdateServers;
import dev.tarn.protocol.control.FormatGate;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a region's active controller does during one term. Everything here runs on the loop. */
final class RegionManager {
    private static final Logger LOG = LoggerFactory.getLogger(RegionManager.class);

    /** How long a first placement waits for those servers of the cluster file that have never been seen. */
    private static final long FIRST_PLACEMENT_WAIT_MS = 10_000;

    /** After a stall of the log, a flood of one region's heartbeats would make the others look dead. */
    private static final int HEARTBEATS_IN_FLIGHT = 3;

    private static final long SHORTEST_REVIEW_GAP_MS = 10;
    private static final long LOG_SILENT_MS = 10_000;

    /**
     * Every server and client hears of each plan, so plans keep a distance that grows with the region and with their
     * size. Servers that flap could otherwise cause plans faster than they spread, and so more flapping.
     */
    private static final int PLAN_GAP_MS_PER_SERVER = 2;

    private static final int LONGEST_PLAN_GAP_MS = 300;

    private static final int PLAN_BYTES_PER_MS = 256;

    private static final int NAMES_LOGGED = 10;

    private final Term term;
    private final Loop loop;
    private final ControlLog log;
    private final RebuildBudget budget;
    private final Spread spread;
    private final List<String> expectedServers;
    private final Membership membership;
    private final ReplicaWatch replicas;
    private final Progress progress;
    private final Pushes pushes;
    private final HugePrefixes hugePrefixes;
    private final HorizonKeeper horizons;
    private final Janitor janitor;
    private final Upgrade upgrade;
    private final Census census;
    private final Crowd crowd = new Crowd();
    private final long startedMs;

    private RegionProgress assessed;
    private Membership.Outage outage = Membership.Outage.SMALL;
    private List<Object> reviewedFacts = List.of();
    private boolean assessmentDue = true;
    private boolean planDue = true;
    private boolean logSilent;
    private boolean planInFlight;
    private boolean reviewScheduled;
    private long reviewGapMs = SHORTEST_REVIEW_GAP_MS;
    private long nextHeartbeatMs;
    private long nextPlanMs;
    private int heartbeatsInFlight;

    RegionManager(
            Term term,
            Loop loop,
            ControlLog log,
            Janitor janitor,
            Erasures erasures,
            RebuildBudget budget,
            Spread spread,
            List<String> expectedServers) {
        this.term = term;
        this.loop = loop;
        this.log = log;
        this.budget = budget;
        this.spread = spread;
        this.expectedServers = expectedServers;
        startedMs = loop.nowMs();
        nextHeartbeatMs = startedMs;
        nextPlanMs = startedMs;
        membership = new Membership(term.region(), startedMs);
        replicas = new ReplicaWatch(term.region(), membership, startedMs);
        progress = new Progress(term.region(), membership);
        pushes = new Pushes(term, log, erasures);
        hugePrefixes = new HugePrefixes(term.region(), membership);
        horizons = new HorizonKeeper(term.region(), membership);
        this.janitor = janitor;
        upgrade = new Upgrade(term, log, startedMs);
        census = new Census(term.region(), membership);
        assessed = recorded().getProgress();
        stateChanged();
    }

    boolean current() {
        return term.current();
    }

    Janitor.Counts topics() {
        return janitor.counts();
    }

    RegionReport report() {
        return census.latest();
    }

    void assumeNothing() {
        membership.assumeNothing(loop.nowMs());
        replicas.assumeNothing();
        pushes.assumeNothing();
    }

    void stateChanged() {
        ClusterState state = log.state();
        // Most records are other regions' progress. Comparing is cheap, since unchanged parts are the same objects.
        List<Object> facts = List.of(
                List.copyOf(Servers.of(state).values()),
                List.copyOf(state.getDatasetsMap().values()));
        if (!facts.equals(reviewedFacts)) {
            reviewedFacts = facts;
            membership.follow(state);
            factsChanged();
        }
        reviewSoon();
    }

    void take(ServerReport report) {
        membership.refuseNamesake(report, loop.nowMs());
        if (membership.down(report.getServer().getName())) {
            crowd.serverReturned(loop.nowMs(), outage != Membership.Outage.SMALL);
        }
        if (membership.take(report, loop.nowMs())) {
            factsChanged();
        } else if (assessed.getAppliedOffset() < log.relay().awaitedOffset()) {
            reviewSoon();
        }
        upgrade.take(report, loop.nowMs());
        report.getFailedPushesList().forEach(pushes::failed);
    }

    void take(CheckIn checkIn) {
        upgrade.take(checkIn, loop.nowMs());
    }

    void tick() {
        long nowMs = loop.nowMs();
        if (outage != Membership.Outage.SMALL || recorded().getDrained()) {
            membership.bePatient(nowMs);
        }
        boolean serversChanged = membership.expire(nowMs);
        if (replicas.review(log.state(), nowMs) || serversChanged) {
            factsChanged();
        }
        watchLog(nowMs);
        if (logSilent) {
            pushes.assumeNothing();
        }
        assessmentDue |= progress.waitingForStragglers();
        if (nowMs >= nextHeartbeatMs) {
            nextHeartbeatMs = Math.max(nextHeartbeatMs + States.HEARTBEAT_MS, nowMs);
            heartbeat();
            if (FormatGate.isOpen(log.state())) {
                decideRoutinely(nowMs);
            }
            reviewSoon();
        }
        if (FormatGate.isOpen(log.state())) {
            janitor.tick();
        }
        upgrade.tick();
        census.tick(log.state(), nowMs, logSilent);
    }

    private void decideRoutinely(long nowMs) {
        hugePrefixes.find(log.state()).forEach(pushes::failed);
        horizons.next(log.state(), nowMs).ifPresent(term::decide);
        WitnessChoice.next(log.state(), term.region(), membership::reports)
                .ifPresent(list -> term.once(
                        "witnesses", () -> term.decide(Decision.newBuilder().setNameWitnesses(list))));
    }

    private void watchLog(long nowMs) {
        boolean silent = nowMs - log.relay().freshness().asOfMs() > LOG_SILENT_MS;
        if (silent && !logSilent) {
            LOG.warn(
                    "The log has saved nothing from region {} for {} s. Check the log nodes, and the network to them",
                    term.region(),
                    LOG_SILENT_MS / 1000);
        } else if (!silent && logSilent) {
            LOG.info("The log saves records from region {} again", term.region());
        }
        logSilent = silent;
    }

    private void heartbeat() {
        if (heartbeatsInFlight < HEARTBEATS_IN_FLIGHT) {
            heartbeatsInFlight++;
            term.decide(Decision.newBuilder().setHeartbeat(assessed).setRoomBytes(progress.roomBytes()))
                    .whenComplete((offset, failure) -> heartbeatsInFlight--);
        }
    }

    private void factsChanged() {
        assessmentDue = true;
        planDue = true;
        reviewSoon();
    }

    private void reviewSoon() {
        if (!reviewScheduled) {
            reviewScheduled = true;
            loop.schedule(reviewGapMs, this::review);
        }
    }

    private void review() {
        reviewScheduled = false;
        if (!term.current()) {
            return;
        }
        long nowMs = loop.nowMs();
        pushes.review(nowMs);
        Shortages.hopelessPushes(log.state()).forEach(pushes::failed);
        if (membership.complete()) {
            reportProgress(nowMs);
            if (planDue && !planInFlight) {
                plan(nowMs);
            }
        }
        // In a large region under change, reviews leave at least half of the loop's time to reports and polls.
        reviewGapMs = Math.clamp(loop.nowMs() - nowMs, SHORTEST_REVIEW_GAP_MS, States.HEARTBEAT_MS);
    }

    private void reportProgress(long nowMs) {
        RegionProgress.Builder next = assessed.toBuilder();
        if (assessmentDue) {
            assessmentDue = false;
            judgeOutage();
            next = progress.assess(log.state(), nowMs);
            next.setImpaired(next.getImpaired() || outage == Membership.Outage.MAJORITY || next.getOutOfRoom());
        }
        upgrade.vote(next, nowMs);
        RegionProgress now = next.setAppliedOffset(
                        progress.appliedOffset(log.relay().awaitedOffset()))
                .build();
        if (!now.equals(assessed)) {
            assessed = now;
            // If it is lost or left out, the next heartbeat says the same.
            if (!crowd.returning()) {
                term.decide(Decision.newBuilder().setProgress(now));
            }
        }
    }

    private void judgeOutage() {
        Set<String> holders = new HashSet<>();
        for (Dataset dataset : log.state().getDatasetsMap().values()) {
            dataset.getPlacementsOrDefault(term.region(), RegionPlacement.getDefaultInstance())
                    .getPartitionsList()
                    .forEach(placement -> holders.addAll(placement.getReplicasList()));
        }
        Membership.Outage before = outage;
        outage = membership.outage(holders);
        if (before == Membership.Outage.SMALL && outage != before && !holders.isEmpty()) {
            LOG.warn(
                    "Much of region {} is down. No replica is moved until servers return or are removed",
                    term.region());
        }
    }

    private void plan(long nowMs) {
        if (nowMs < nextPlanMs) {
            reviewSoon();
            return;
        }
        List<Server> changed = membership.unrecorded();
        boolean deaths = changed.stream().anyMatch(server -> !server.getUp());
        if (crowd.stillDying(nowMs, deaths && membership.anyNearlyDown(nowMs))) {
            reviewSoon();
            return;
        }
        nextPlanMs = nowMs + Math.min(expectedServers.size() * PLAN_GAP_MS_PER_SERVER, LONGEST_PLAN_GAP_MS);
        List<CompletableFuture<Long>> appends = new ArrayList<>();
        if (!changed.isEmpty()) {
            logLosses(changed);
            appends.add(term.decide(Decision.newBuilder()
                    .setUpdateServers(UpdateServers.newBuilder().addAllServers(changed))));
        }
        boolean starting = nowMs - startedMs < FIRST_PLACEMENT_WAIT_MS
                && !expectedServers.stream().allMatch(membership::knows);
        boolean returning = crowd.stillReturning(nowMs, membership.allUp());
        List<Dataset> datasets = log.state().getDatasetsMap().values().stream()
                .filter(dataset -> !returning && (!starting || dataset.containsPlacements(term.region())))
                .toList();
        RebuildBudget allowed = outage == Membership.Outage.SMALL ? budget : RebuildBudget.NONE;
        List<Place> places = Planner.plan(term.region(), membership.hosts(), datasets, replicas, allowed, spread);
        for (Plan plan : PlanRecords.split(places)) {
            nextPlanMs += plan.getSerializedSize() / PLAN_BYTES_PER_MS;
            appends.add(term.decide(Decision.newBuilder().setPlan(plan)));
        }
        planDue = starting || returning;
        if (!appends.isEmpty()) {
            planInFlight = true;
            CompletableFuture.allOf(appends.toArray(CompletableFuture[]::new)).whenComplete((_, failure) -> {
                planInFlight = false;
                planDue = true;
                if (failure == null) {
                    reviewSoon();
                }
            });
        }
    }

    private void logLosses(List<Server> changed) {
        List<String> lost = changed.stream()
                .filter(server -> !server.getUp())
                .map(Server::getName)
                .toList();
        if (!lost.isEmpty()) {
            LOG.warn(
                    "{} of region {}'s servers have stopped reporting, among them {}",
                    lost.size(),
                    term.region(),
                    Iterables.limit(lost, NAMES_LOGGED));
        }
    }

    private Region recorded() {
        return log.state().getRegionsOrThrow(term.region());
    }
}
