package dev.tarn.server;

import dev.tarn.log.PositionedLog;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Members;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.Region;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.Reply;
import dev.tarn.proto.Server;
import dev.tarn.proto.ServerReport;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.LogNodes;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.control.PurgeGoals;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.rules.WitnessRules;
import dev.tarn.protocol.runtime.CallHandler;
import dev.tarn.protocol.state.StateFollower;
import dev.tarn.protocol.state.StateSources;
import dev.tarn.server.host.Count;
import dev.tarn.server.host.Holder;
import dev.tarn.server.host.Host;
import dev.tarn.server.host.Replicas;
import dev.tarn.server.replica.Catalog;
import dev.tarn.server.replication.ControlWatch;
import dev.tarn.server.replication.EmbeddedBudgets;
import dev.tarn.server.replication.LogEnds;
import dev.tarn.server.replication.ReplicationServer;
import dev.tarn.server.space.ErasureAnswers;
import dev.tarn.server.space.MemoryKeeper;
import dev.tarn.server.space.Room;
import dev.tarn.server.space.ServerDisk;
import dev.tarn.server.space.ServerRemains;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.Budget;
import dev.tarn.server.work.FairExecutor;
import dev.tarn.server.work.LogTurn;
import dev.tarn.server.work.ReadBaseline;
import dev.tarn.server.work.Resources;
import dev.tarn.store.base.Base;
import io.micrometer.core.instrument.Gauge;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server without its threads, sockets and read path: it follows the control state, keeps its replicas current, supplies
 * others, and reports. What it holds appears in the catalog. Its state lives on the loop; any thread may call.
 */
public final class ServerCore implements CallHandler {
    private static final Logger LOG = LoggerFactory.getLogger(ServerCore.class);

    private static final String DISK_HANGS =
            "Its disk has not answered for a minute, so it can't store new versions. It still answers"
                    + " from what it has. Repair the disk, or replace the server";

    private static final long MEASURE_MS = 500;
    private static final long SAVE_RETRY_MS = 10_000;

    /** A large cluster's state is megabytes, and changes all through a rebuild. */
    private static final int SAVED_STATE_BYTES_PER_MS = 32;

    private static final long LONGEST_UNSAVED_MS = 20_000;
    private static final long IDLE_MEASURE_MS = 1_900;
    private static final long STALLED_REBUILD_MS = 10_000;

    private final NodeConfig node;
    private final Resources resources;
    private final ServerDisk disk;
    private final Room room;
    private final Catalog catalog;
    private final LongSupplier readP99Micros;
    private final Activity activity;
    private final StateFollower control;
    private final Reporter reporter;
    private final ReadRate readRate;
    private final ReadBaseline baseline = new ReadBaseline();
    private final LogTurn logTurn;
    private final Budget inbound;
    private final Budget outbound;
    private final EmbeddedBudgets embedded;
    private final LogNodes logNodes;
    private final LogEnds logEnds;
    private final boolean relay;
    private final Replicas replicas;
    private final ReplicationServer replication;
    private final Checkpointer checkpointer;
    private final Resealer resealer;
    private final Rewriter rewriter;
    private final ServerRemains remains;
    private final MarkNoter markNoter;
    private final long startedMs;
    private volatile ServerReport lastReport = ServerReport.getDefaultInstance();
    private volatile boolean ready;
    private boolean warming;
    /** Until clients send it its full share, the next server must not be stopped. */
    private long easedInMs = Long.MIN_VALUE;

    /** Whether all of its replicas have served at once since it started. */
    private boolean wasWhole;

    private boolean standsAside;
    private long receivedMs;
    private long lastReadP99Micros;
    private boolean strained;
    private long nextSaveMs = Long.MIN_VALUE;

    private long nextMeasureMs = Long.MIN_VALUE;
    private long measuredChanges;
    private boolean stateUnsaved;
    private boolean savedAsLost;
    private long savedOffset;
    private boolean usingDisk;
    private boolean diskHangs;

    private ServerCore(
            ClusterConfig cluster,
            NodeConfig node,
            Resources given,
            ServerDisk disk,
            Catalog catalog,
            LongSupplier readP99Micros) {
        this.node = node;
        resources = given.withLog(new PositionedLog(given.log(), this::controlState));
        this.disk = disk;
        this.catalog = catalog;
        this.readP99Micros = readP99Micros;
        startedMs = resources.loop().nowMs();
        receivedMs = startedMs;
        room = new Room(disk, resources.machine().indexBytes(), resources.loop()::nowMs);
        activity = new Activity(resources.loop());
        List<String> sources = StateSources.of(cluster, node);
        ClusterState saved = disk.savedState();
        disk.discardMisreadStreams(saved);
        control = new StateFollower(resources.loop(), resources.live().transport(), () -> sources, saved);
        Optional<String> lost = disk.savedLogLost();
        lost.ifPresent(control::rememberLogLost);
        savedAsLost = lost.isPresent();
        readRate = new ReadRate(resources.meters(), resources.loop());
        logTurn = new LogTurn(resources.loop(), readRate::keysPerSecond, this::reportSoon);
        reporter = new Reporter(
                activity, resources.live().transport(), this::controllerAddress, () -> report(false), logTurn);
        inbound = new Budget(
                resources.loop(),
                resources.unlimitedBudgets(),
                resources.sizes().bulkChunk(),
                resources.rebuildSteps());
        outbound = new Budget(
                resources.loop(),
                resources.unlimitedBudgets(),
                resources.sizes().bulkChunk());
        embedded = new EmbeddedBudgets(
                resources.loop(),
                resources.unlimitedBudgets(),
                resources.sizes().bulkChunk());
        relay = StateSources.isRelay(cluster, node);
        logNodes = new LogNodes(cluster);
        logEnds = new LogEnds(resources, node.region(), logNodes.get());
        Host host = new Host(
                new Holder.Server(node.name(), node.region()),
                resources,
                control::state,
                catalog,
                control::logLost,
                disk,
                room,
                inbound,
                logTurn,
                logEnds,
                reporter::sendSoon,
                control::refresh);
        replicas = new Replicas(host);
        remains = new ServerRemains(host, activity, replicas, new PurgeGoals());
        replication = new ReplicationServer(resources, replicas, outbound, embedded);
        Errands errands = new Errands(node, resources, control::state);
        markNoter =
                new MarkNoter(errands, activity.child(cause -> LOG.error("Noting marks failed unexpectedly", cause)));
        checkpointer = new Checkpointer(
                errands, activity.child(cause -> LOG.error("A checkpoint failed unexpectedly", cause)), catalog);
        rewriter = new Rewriter(
                errands, activity.child(cause -> LOG.error("Rewriting a push failed unexpectedly", cause)));
        resealer = new Resealer(
                errands, activity.child(cause -> LOG.error("Resealing a push failed unexpectedly", cause)));
    }

    /**
     * Takes the node's directory, and starts.
     *
     * @param readP99Micros of recent reads, or 0 if there were none; copies yield to it
     */
    public static ServerCore start(
            ClusterConfig cluster, NodeConfig node, Resources resources, Catalog catalog, LongSupplier readP99Micros) {
        return start(cluster, node, resources, catalog, readP99Micros, CompletableFuture.completedFuture(null));
    }

    /** @param warm until it completes the server is not ready, and clients avoid it */
    static ServerCore start(
            ClusterConfig cluster,
            NodeConfig node,
            Resources resources,
            Catalog catalog,
            LongSupplier readP99Micros,
            CompletableFuture<?> warm) {
        ServerDisk disk = ServerDisk.open(Path.of(node.dir()), cluster.id(), node.name());
        disk.limitTo(resources.machine().diskBytes());
        try {
            ServerCore server = new ServerCore(cluster, node, resources, disk, catalog, readP99Micros);
            resources.loop().execute(() -> server.run(warm));
            return server;
        } catch (RuntimeException e) {
            disk.close();
            throw e;
        }
    }

    private void run(CompletableFuture<?> warm) {
        warming = !warm.isDone();
        if (warming) {
            activity.when(warm, _ -> endWarming(), _ -> endWarming());
        }
        registerGauges();
        Count.registerAll(resources.meters());
        control.addListener(state -> {
            stateUnsaved = true;
            followMembers(state.getMembers());
            followControl();
            if (control.awaitedOffset() > lastReport.getControlOffset()) {
                reporter.sendSoon();
            }
        });
        control.onFresher(this::followControl);
        control.start();
        if (relay) {
            new ControlWatch(resources, control, logEnds, activity).start();
        }
        activity.repeat(MEASURE_MS, this::measure);
        reporter.start();
        markNoter.start();
        checkpointer.start();
        resealer.start();
        rewriter.start();
    }

    @Override
    public void sent(Reply reply) {
        Base.recycle(reply.getBaseReply());
    }

    private void reportSoon() {
        reporter.sendSoon();
    }

    private void followMembers(Members members) {
        resources.log().useNodesOf(members);
        resources.clockWitness().follow(members);
        if (logNodes.follow(members)) {
            logEnds.use(logNodes.get());
        }
    }

    /** Has clients move their reads to other servers, as they do while it warms up. Any thread may call. */
    public void askToBeSpared() {
        resources.loop().execute(() -> {
            warming = true;
            reporter.sendSoon();
        });
    }

    /** Completes once all of its replicas serve for the first time, or after so long. Any thread may call. */
    CompletableFuture<Void> whenServing(long patienceMs) {
        CompletableFuture<Void> serving = new CompletableFuture<>();
        resources.loop().execute(() -> awaitServing(serving, resources.loop().nowMs() + patienceMs));
        return serving;
    }

    private void awaitServing(CompletableFuture<Void> serving, long untilMs) {
        if (replicas.allServing() || resources.loop().nowMs() >= untilMs) {
            serving.complete(null);
        } else {
            resources.loop().schedule(10, () -> awaitServing(serving, untilMs));
        }
    }

    private void endWarming() {
        warming = false;
        easedInMs = resources.loop().nowMs() + States.EASING_IN_MS;
        reporter.sendSoon();
    }

    /** From now on, files that don't fit in this memory are read directly. Until then all are mapped. */
    public void keepWithin(MemoryKeeper.Memory memory) {
        resources.loop().execute(new MemoryKeeper(resources, replicas, activity, memory)::start);
    }

    private void followControl() {
        replicas.follow(control.datasetsFreshness());
        wasWhole = wasWhole || replicas.allServing();
        ready = !warming
                && !diskHangs
                && resources.loop().nowMs() >= easedInMs
                && Servers.has(control.state(), node.name())
                && !Servers.named(control.state(), node.name()).getWarming()
                && reporter.refusal().isEmpty()
                && replicas.allServing();
    }

    private void measure() {
        lastReadP99Micros = readP99Micros.getAsLong();
        boolean copying = inbound.aboveFloor() || outbound.aboveFloor();
        boolean slowed = baseline.slowedByCopies(
                lastReadP99Micros,
                copying || embedded.aboveFloor(),
                resources.loop().nowMs());
        replicas.judgeStreams();
        boolean lagging = replicas.order().isBehind();
        // Copies at the budget's floor would take as much if the controller admitted fewer.
        strained = slowed || (lagging && copying);
        boolean readsCount = !leaveReadsToOthers(slowed);
        // An empty server only refuses its gets.
        boolean read = readsCount && lastReadP99Micros > 0 && replicas.anyServing();
        Budget.Load load =
                (readsCount && slowed) || lagging ? Budget.Load.SUFFERING : read ? Budget.Load.BUSY : Budget.Load.IDLE;
        inbound.adjust(load);
        outbound.adjust(load);
        embedded.adjust(load, copying);
        replicas.shareRoom();
        useDisk();
        watchDisk();
    }

    private void watchDisk() {
        boolean hung = diskHangs;
        diskHangs = false;
        for (Executor pool : List.of(
                resources.live().work(), resources.bulk().work(), resources.slowWork(), resources.startWork())) {
            diskHangs |= FairExecutor.hangs(pool);
        }
        if (diskHangs && !hung) {
            LOG.warn(DISK_HANGS);
        }
    }

    /**
     * A server that came back without its bases gives up its reads, and not its rate, when the two conflict. Its neighbours had
     * those reads while it was away. It asks clients to spare it, as it does while it warms up, for as long as bases arrive. Returns
     * whether the clients have somewhere else to go. See journal/rebuilds.md.
     */
    private boolean leaveReadsToOthers(boolean slowed) {
        boolean stood = standsAside;
        long nowMs = resources.loop().nowMs();
        receivedMs = inbound.inUse() ? nowMs : receivedMs;
        standsAside =
                (stood || slowed) && !wasWhole && nowMs - receivedMs < STALLED_REBUILD_MS && replicas.anyLacksBase();
        if (standsAside != stood) {
            reporter.sendSoon();
        }
        return standsAside && replicas.othersTakeReads();
    }

    /** Measures the free space, and saves the state, so that the server can start while no controller answers. */
    private void useDisk() {
        if (usingDisk) {
            return;
        }
        boolean becomesWitness = disk.mayHaveLostNote() && control.freshness().asOfMs() > startedMs;
        ClusterState state = control.state();
        long nowMs = resources.loop().nowMs();
        Optional<String> lost = control.logLost();
        boolean save = (stateUnsaved || becomesWitness || lost.isPresent() != savedAsLost) && nowMs >= nextSaveMs;
        if (!save && replicas.changes() == measuredChanges && nowMs < nextMeasureMs) {
            return;
        }
        usingDisk = true;
        measuredChanges = replicas.changes();
        nextMeasureMs = nowMs + IDLE_MEASURE_MS;
        if (save) {
            stateUnsaved = false;
            nextSaveMs = nowMs + Math.min(state.getSerializedSize() / SAVED_STATE_BYTES_PER_MS, LONGEST_UNSAVED_MS);
        }
        Runnable job = () -> {
            room.measure();
            if (save) {
                disk.markIfNew();
                disk.save(state);
                disk.saveLogLost(lost);
                if (becomesWitness) {
                    disk.becomeWitness();
                }
            }
        };
        activity.when(
                activity.run(resources.bulk().work(), job),
                done -> {
                    usingDisk = false;
                    savedAsLost = save ? lost.isPresent() : savedAsLost;
                    savedOffset = save ? state.getNextOffset() : savedOffset;
                },
                failure -> {
                    LOG.warn("Can't save the control state: {}", failure.getMessage());
                    stateUnsaved = true;
                    nextSaveMs = nowMs + SAVE_RETRY_MS;
                    usingDisk = false;
                });
    }

    private String controllerAddress() {
        return control.state()
                .getRegionsOrDefault(node.region(), Region.getDefaultInstance())
                .getControllerAddress();
    }

    private Reply.Builder asWitness() {
        return Reply.newBuilder().setWitnesses(WitnessRules.of(control.state(), node.region()));
    }

    private ServerReport report(boolean exact) {
        followControl();
        ServerReport.Builder report = ServerReport.newBuilder()
                .setServer(Server.newBuilder()
                        .setName(node.name())
                        .setRegion(node.region())
                        .setZone(node.zone())
                        .setAddress(node.address())
                        .setUp(true)
                        .setWarming(warming || standsAside))
                .setControlOffset(control.state().getNextOffset())
                .setPosition(Lineage.position(control.state()))
                .setFreeDiskBytes(room.freeBytes())
                .setProcessId(resources.machine().processId())
                .setReadP99Micros(lastReadP99Micros)
                .setWantsLogTurn(logTurn.isWanted())
                .setKeysPerSecond(readRate.keysPerSecond())
                .addAllTraffic(catalog.traffic(resources.loop().nowMs()))
                .setMayHaveLostNote(disk.mayHaveLostNote())
                .setSavedControlOffset(savedOffset)
                .setLogNote(disk.logNote())
                .setDiskHangs(diskHangs)
                .setStrained(strained);
        resources.clockWitness().refresh();
        resources.clockWitness().keptMs().ifPresent(report::setKeptLogMs);
        replicas.describe(report, exact);
        control.logLost().ifPresent(report::addTroubles);
        reporter.refusal().ifPresent(report::addTroubles);
        if (diskHangs) {
            report.addTroubles(DISK_HANGS);
        }
        lastReport = report.build();
        return lastReport;
    }

    private void registerGauges() {
        Supplier<Stream<ReplicaReport>> held = () -> lastReport.getReplicasList().stream();
        Supplier<Stream<ReplicaReport>> serving = () -> held.get().filter(ReplicaReport::getServing);
        gauge("replicas", () -> held.get().count());
        gauge("replicas.serving", () -> serving.get().count());
        gauge(
                "replicas.halted",
                () -> held.get().filter(ReplicaReport::getHalted).count());
        gauge(
                "replicas.out.of.room",
                () -> held.get().filter(ReplicaReport::getOutOfRoom).count());
        gauge("warming", () -> lastReport.getServer().getWarming() ? 1 : 0);
        gauge("troubles", () -> lastReport.getTroublesCount());
        gauge(
                "lag.ms",
                () -> serving.get().mapToLong(ReplicaReport::getLagMs).max().orElse(0));
        gauge(
                "disk.used.bytes",
                () -> held.get().mapToLong(ReplicaReport::getDiskBytes).sum());
        gauge(
                "control.lag.ms",
                () -> Math.min(resources.loop().nowMs() - control.freshness().asOfMs(), GetReply.UNKNOWN_LAG_MS));
        gauge("budget.in.bytes.per.second", inbound::bytesPerSecond);
        gauge("budget.out.bytes.per.second", outbound::bytesPerSecond);
    }

    private void gauge(String name, Supplier<Number> value) {
        Gauge.builder("tarn.server." + name, value).register(resources.meters());
    }

    /** Writers need it for their deadlines, and may not be able to reach the log nodes' guard. */
    private Reply withLogTime(Reply reply) {
        Reply.Builder timed = reply.toBuilder();
        resources
                .clockWitness()
                .earliestMs()
                .ifPresent(logMs -> timed.getStateUpdateBuilder().setLogMs(logMs));
        return timed.build();
    }

    @Override
    public CompletableFuture<Reply> handle(Call call) {
        if (call.hasSyncState()) {
            return control.answer(call.getSyncState()).thenApply(this::withLogTime);
        }
        long arrivedMs = resources.loop().nowMs();
        return CompletableFuture.completedFuture(call)
                .thenComposeAsync(arrived -> activity.start(() -> answer(arrived, arrivedMs)), resources.loop());
    }

    private CompletableFuture<Reply> answer(Call call, long arrivedMs) {
        return switch (call.getKindCase()) {
            case FETCH_STREAM -> replication.answer(call.getFetchStream(), arrivedMs);
            case POLL_STREAMS -> replication.answer(call.getPollStreams(), arrivedMs);
            case FETCH_BASE -> replication.answer(call.getFetchBase());
            case FETCH_CODING -> replication.answer(call.getFetchCoding());
            case SCAN_ROWS -> replication.answer(call.getScanRows());
            case READ_CHANGES -> replication.answer(call.getReadChanges(), arrivedMs);
            case ASK_MARKS -> replication.answer(call.getAskMarks());
            case HAND_OVER -> replication.answer(call.getHandOver());
            case DIGEST -> replication.answer(call.getDigest());
            case WATCH_KEYS -> replication.answer(call.getWatchKeys());
            case COUNT_WRITES -> replication.answer(call.getCountWrites());
            case WRITE_CHECKPOINT -> replication.answer(call.getWriteCheckpoint());
            case WRITE_REWRITE -> replication.rewrite(call.getWriteRewrite());
            case ASK_ERASURES -> ErasureAnswers.answer(replicas, call.getAskErasures());
            case FIND_REMAINS ->
                remains.find(call.getFindRemains())
                        .thenApply(found -> Reply.newBuilder().setRemains(found).build());
            case KEEP_NOTE ->
                activity.run(resources.live().work(), () -> disk.keep(call.getKeepNote()))
                        .thenApply(_ -> asWitness()
                                .setDone(Nothing.getDefaultInstance())
                                .build());
            case DESCRIBE_SERVER ->
                CompletableFuture.completedFuture(
                        asWitness().setServerReport(report(true)).build());
            default -> throw new TarnException(ErrorCode.INVALID, "A server doesn't take " + call.getKindCase());
        };
    }

    /** Whether the cluster knows this server to be warm, and all of its replicas serve. */
    public boolean ready() {
        return ready;
    }

    /** Completes once its files are closed and its directory is free. The loop and executors must run until then. */
    public CompletableFuture<Void> close() {
        control.close();
        return CompletableFuture.completedFuture(this)
                .thenComposeAsync(_ -> CompletableFuture.allOf(activity.stop(), replicas.close()), resources.loop())
                .whenComplete((done, failure) -> disk.close());
    }

    private ClusterState controlState() {
        return control.state();
    }
}
