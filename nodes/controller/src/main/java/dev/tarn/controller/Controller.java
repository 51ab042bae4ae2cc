package dev.tarn.controller;

import com.google.common.collect.Lists;
import dev.tarn.controller.plan.RebuildBudget;
import dev.tarn.controller.plan.Spread;
import dev.tarn.log.Log;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.PositionedAdmin;
import dev.tarn.log.PositionedLog;
import dev.tarn.log.Topic;
import dev.tarn.proto.Call;
import dev.tarn.proto.CheckIn;
import dev.tarn.proto.ClaimRegion;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.ErasureReport;
import dev.tarn.proto.LogPosition;
import dev.tarn.proto.NodeReport;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.Region;
import dev.tarn.proto.RegionReport;
import dev.tarn.proto.Reply;
import dev.tarn.proto.Server;
import dev.tarn.proto.ServerReport;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.Memberships;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.FormatGate;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.control.OldPrograms;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.runtime.CallHandler;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One controller. Active or not, it follows the control log, serves the state and carries out commands. It claims its
 * region when the region's heartbeats stop, and manages it until another controller does the same.
 */
public final class Controller implements CallHandler, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Controller.class);
    private static final long TICK_MS = 100;

    /** A longer gap between two ticks means that this process didn't run. */
    private static final long PAUSE_MS = 1_000;

    private final ClusterConfig cluster;
    private final NodeConfig node;
    private final LogTurns logTurns = new LogTurns();
    private final Loop loop;
    private final InstantSource wallClock;
    private final LogAdmin admin;
    private final RebuildBudget budget;
    private final Spread spread;
    private final MeterRegistry meters;
    private final DatasetMeters datasetMeters;
    private final ControlLog log;
    private final Commands commands;
    private final StreamMarker marker;
    private final Erasures erasures;
    private final Purges purges;
    private final DuplicateKeys duplicates = new DuplicateKeys();
    private final Standby standby;
    private final long notedOffset;

    private @Nullable RegionManager manager;
    private long lastTickMs;
    private boolean claiming;
    private volatile RegionReport report = RegionReport.getDefaultInstance();
    private volatile Janitor.Counts topics = Janitor.Counts.NONE;
    private volatile boolean active;
    private volatile boolean closed;

    /** What a controller takes from the world. The wall clock serves only to doubt the log's, and to tell claims apart. */
    public record Environment(
            Loop loop,
            InstantSource wallClock,
            ClockDoubts clockDoubts,
            Transport transport,
            Log log,
            LogAdmin admin,
            Executor schemaChecks,
            MeterRegistry meters) {
        Environment positionedBy(Supplier<ClusterState> state) {
            return new Environment(
                    loop,
                    wallClock,
                    clockDoubts,
                    transport,
                    new PositionedLog(log, state),
                    new PositionedAdmin(admin, state),
                    schemaChecks,
                    meters);
        }
    }

    private Controller(
            ClusterConfig cluster,
            NodeConfig node,
            Environment given,
            RebuildBudget budget,
            Spread spread,
            Witnesses witnesses) {
        Environment environment = given.positionedBy(this::controlState);
        this.cluster = cluster;
        this.node = node;
        this.budget = budget;
        this.spread = spread;
        notedOffset = witnesses.lastSeen().getNextOffset();
        loop = environment.loop();
        admin = environment.admin();
        meters = environment.meters();
        datasetMeters = new DatasetMeters(meters);
        log = new ControlLog(
                loop,
                environment.log(),
                admin,
                new Founding(environment.log(), admin, witnesses, Memberships.of(cluster), new CompletableFuture<>()));
        wallClock = environment.wallClock();
        marker = new StreamMarker(loop, environment.log(), environment.transport());
        erasures = new Erasures(environment, log);
        purges = new Purges(cluster, erasures);
        commands = new Commands(
                loop,
                new Cuts(environment, log),
                marker,
                new LastCopies(loop, environment.log()),
                erasures,
                log,
                admin,
                environment.schemaChecks());
        int rank = Math.max(0, cluster.nodes(Role.CONTROLLER, node.region()).indexOf(node));
        standby = new Standby(node, rank, loop, log);
        lastTickMs = loop.nowMs();
    }

    public static Controller start(
            ClusterConfig cluster, NodeConfig node, Environment environment, RebuildBudget budget, Spread spread) {
        return start(cluster, node, environment, budget, spread, Witnesses.NONE);
    }

    public static Controller start(
            ClusterConfig cluster,
            NodeConfig node,
            Environment environment,
            RebuildBudget budget,
            Spread spread,
            Witnesses witnesses) {
        Controller controller = new Controller(cluster, node, environment, budget, spread, witnesses);
        new ControllerMeters(controller, node.region(), environment.meters()).register();
        controller.log.relay().addListener(state -> controller.managing().ifPresent(RegionManager::stateChanged));
        controller.loop.execute(controller.log::start);
        controller.loop.execute(controller::tick);
        return controller;
    }

    /** Whether it follows the control log, and its region has an active controller. */
    public boolean ready() {
        return log.following() && States.alive(log.state(), node.region());
    }

    public boolean active() {
        return active;
    }

    public ClusterState state() {
        return log.state();
    }

    /** Why the log is not the one that the cluster had, if it isn't. */
    public Optional<String> logLost() {
        return log.lost();
    }

    /** Completes, with the difference, if its cluster file disagrees with the log. It then does nothing. */
    public CompletableFuture<String> refusal() {
        return log.refusal();
    }

    /** Empty unless it follows the cluster's log. */
    Optional<LogPosition> position() {
        return log.following() ? Optional.of(Lineage.position(state())) : Optional.empty();
    }

    Janitor.Counts topics() {
        return topics;
    }

    @Override
    public CompletableFuture<Reply> handle(Call call) {
        if (call.hasDescribeNode()) {
            return CompletableFuture.completedFuture(describe());
        }
        if (call.hasOverrideGuard()) {
            loop.execute(log::allowResumption);
            return CompletableFuture.completedFuture(
                    Reply.newBuilder().setDone(Nothing.getDefaultInstance()).build());
        }
        Optional<String> lost = logLost();
        if (lost.isPresent()) {
            // Another controller may be able to take a command.
            return refuse(call.hasSyncState() ? ErrorCode.CONFLICT : ErrorCode.UNAVAILABLE, lost.get());
        }
        if (closed || !log.following()) {
            return refuse(ErrorCode.UNAVAILABLE, "Controller " + node.name() + " is waiting for the control log");
        }
        if (!FormatGate.isOpen(state()) && !call.hasSyncState() && !call.hasCheckIn() && !call.hasReport()) {
            return CompletableFuture.failedFuture(FormatGate.notOpen(state()));
        }
        return switch (call.getKindCase()) {
            case SYNC_STATE -> log.relay().answer(call.getSyncState());
            case COMMAND -> execute(call.getCommand());
            case FIND_LEDGER_END -> onLoop(call.getFindLedgerEnd(), erasures::ledgerEnd);
            case CHECK_LEDGERS -> onLoop(call.getCheckLedgers(), new LedgerTransfers(erasures)::check);
            case TAKE_OVER_LEDGER -> onLoop(call.getTakeOverLedger(), new LedgerTransfers(erasures)::takeOver);
            case RECOVER_ERASURES ->
                onLoop(
                        call.getRecoverErasures(),
                        id -> erasures.current(id).thenCompose(new LedgerRecovery(erasures)::run));
            case FIND_DUPLICATE -> CompletableFuture.completedFuture(duplicates.find(call.getFindDuplicate()));
            case ERASE -> onLoop(call.getErase(), erasures::erase);
            case DESCRIBE_ERASURE -> onLoop(call.getDescribeErasure(), purges::describe);
            case CHECK_IN -> CompletableFuture.supplyAsync(() -> take(call.getCheckIn()), loop);
            case REPORT -> CompletableFuture.supplyAsync(() -> take(call.getReport()), loop);
            default ->
                refuse(ErrorCode.INVALID, node.name() + " is a controller, and doesn't take " + call.getKindCase());
        };
    }

    @Override
    public void close() {
        closed = true;
        active = false;
        loop.execute(log::stop);
    }

    private static CompletableFuture<Reply> refuse(ErrorCode code, String message) {
        return CompletableFuture.failedFuture(new TarnException(code, message));
    }

    private CompletableFuture<Reply> execute(Command command) {
        if (command.hasSeen() && OldPrograms.isOne(command.getSeen())) {
            return CompletableFuture.failedFuture(OldPrograms.refusal());
        }
        return CompletableFuture.completedFuture(command)
                .thenComposeAsync(commands::execute, loop)
                .whenComplete((offset, failure) ->
                        ControllerMeters.commands(meters, failure).increment())
                .thenApply(offset -> Reply.newBuilder().setCommandOffset(offset).build());
    }

    private <T> CompletableFuture<Reply> onLoop(T call, Function<T, CompletableFuture<ErasureReport>> answer) {
        return CompletableFuture.completedFuture(call)
                .thenComposeAsync(answer, loop)
                .thenApply(
                        erasure -> Reply.newBuilder().setErasureReport(erasure).build());
    }

    private long logNodesHere() {
        return state().getMembers().getLogNodesList().stream()
                .filter(member -> member.getRegion().equals(node.region()))
                .count();
    }

    private Reply take(CheckIn checkIn) {
        managing().ifPresent(region -> region.take(checkIn));
        return CheckIns.answer(state(), log.following(), checkIn);
    }

    private Reply take(ServerReport report) {
        Server server = report.getServer();
        if (server.getName().isEmpty() || !server.getRegion().equals(node.region())) {
            throw new TarnException(
                    ErrorCode.INVALID, node.name() + " takes reports from the servers of " + node.region() + " only");
        }
        if (OldPrograms.isOne(report.getPosition())) {
            throw OldPrograms.refusal();
        }
        log.relay().checkLineage(report.getPosition());
        if (state().getRaisedFormat() > report.getPosition().getKnownFormat()) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The cluster is in format " + States.format(state()) + ". Upgrade " + server.getName());
        }
        if (States.upgraded(state())) {
            States.refusal(state(), node.region(), server.getName()).ifPresent(reason -> {
                throw new TarnException(ErrorCode.CONFLICT, reason);
            });
        }
        managing()
                .orElseThrow(() -> new TarnException(ErrorCode.UNAVAILABLE, node.name() + " is a standby"))
                .take(duplicates.takeFrom(report));
        long rate = logTurns.grant(report, report.getWantsLogTurn() ? logNodesHere() : 0, loop.nowMs());
        return rate > 0
                ? Reply.newBuilder().setLogBytesPerSecond(rate).build()
                : Reply.newBuilder().setDone(Nothing.getDefaultInstance()).build();
    }

    private Optional<RegionManager> managing() {
        return Optional.ofNullable(manager).filter(RegionManager::current);
    }

    private void tick() {
        if (closed) {
            return;
        }
        loop.schedule(TICK_MS, this::tick);
        long nowMs = loop.nowMs();
        if (nowMs - lastTickMs > PAUSE_MS || !log.following()) {
            standby.assumeNothing();
            managing().ifPresent(RegionManager::assumeNothing);
        }
        lastTickMs = nowMs;
        if (manager != null && !manager.current()) {
            LOG.info("{} no longer manages region {}", node.name(), node.region());
            manager = null;
        }
        active = manager != null;
        topics = manager == null ? Janitor.Counts.NONE : manager.topics();
        report = manager == null ? RegionReport.getDefaultInstance() : manager.report();
        datasetMeters.show(report, log.state());
        if (manager != null) {
            manager.tick();
        } else if (log.following() && !claiming) {
            standBy();
        }
    }

    private void standBy() {
        Region region = log.state().getRegionsOrDefault(node.region(), Region.getDefaultInstance());
        boolean retired = States.upgraded(state()) && !state().containsRegions(node.region());
        if (!retired && standby.shouldClaim(region)) {
            claim(region.getTerm() + 1);
        }
    }

    private void claim(long number) {
        claiming = true;
        ClaimRegion claim = ClaimRegion.newBuilder()
                .setRegion(node.region())
                .setController(node.name())
                .setControllerAddress(node.address())
                .setTerm(number)
                .addAllClusterRegions(log.membersInFile().getServingRegionsList())
                .setNonce(wallClock.millis())
                .build();
        log.append(ControlFold.record(claim)).whenComplete((offset, failure) -> {
            claiming = false;
            standby.assumeNothing();
            if (failure == null) {
                LOG.info("{} manages region {} in term {}", node.name(), node.region(), number);
                List<String> servers = Lists.transform(cluster.nodes(Role.SERVER, node.region()), NodeConfig::name);
                Term term = new Term(node.region(), number, loop, log);
                Auditor auditor = new Auditor(term, loop, log, admin, ControllerMeters.repairs(meters));
                manager = new RegionManager(
                        term,
                        loop,
                        log,
                        new Janitor(term, loop, log, admin, auditor, marker, new LedgerKeeper(term, erasures)),
                        erasures,
                        budget,
                        spread,
                        servers);
            } else if (States.upgraded(state())) {
                // The control log may need more copies in sync than it has. Only a controller with a term would see
                // that.
                var _ = admin.repair(Topic.CONTROL);
            }
        });
    }

    private Reply describe() {
        NodeReport.Builder described = NodeReport.newBuilder()
                .setReady(ready())
                .setControlOffset(Math.max(notedOffset, state().getNextOffset()));
        logLost().ifPresent(described::setLogLost);
        if (active) {
            described.setRegion(report);
        }
        return Reply.newBuilder().setNodeReport(described).build();
    }

    /** Empty on a standby. */
    RegionReport report() {
        return report;
    }

    private ClusterState controlState() {
        return log.state();
    }
}
