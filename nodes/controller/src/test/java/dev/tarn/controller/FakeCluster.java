package dev.tarn.controller;

import com.google.common.reflect.Reflection;
import dev.tarn.controller.plan.RebuildBudget;
import dev.tarn.controller.plan.Spread;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.Topic;
import dev.tarn.log.memory.MemoryConnection;
import dev.tarn.log.memory.MemoryLog;
import dev.tarn.log.memory.VirtualLoop;
import dev.tarn.proto.AbortCause;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClockDoubt;
import dev.tarn.proto.ClockError;
import dev.tarn.proto.ClockReport;
import dev.tarn.proto.ClockStep;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.LogPosition;
import dev.tarn.proto.Placement;
import dev.tarn.proto.Push;
import dev.tarn.proto.Region;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.Reply;
import dev.tarn.proto.Server;
import dev.tarn.proto.ServerReport;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.protocol.state.StateFollower;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Real controllers on an in-memory log, with servers that only follow the state and report. */
final class FakeCluster implements Transport {
    static final List<String> REGIONS = List.of("east", "central", "west");
    static final long EPOCH_MS = 1_800_000_000_000L;
    static final String DATASET = "people";
    static final long DATASET_ID = 77;

    final VirtualLoop loop = new VirtualLoop();
    final List<ClockDoubt> doubts = new ArrayList<>();
    final List<ClockStep> steps = new ArrayList<>();
    final List<ClockError> clockErrors = new ArrayList<>();
    long wallErrorMs;
    boolean deletesFail;
    long startsDelayMs;
    Executor schemaChecks = Runnable::run;
    LongSupplier brokerErrorMs = () -> 0;
    final MemoryLog log = new MemoryLog(loop, () -> wallMs() + brokerErrorMs.getAsLong());
    final MemoryConnection admin = log.connect();
    final Map<String, Controller> controllers = new TreeMap<>();
    final Map<String, MemoryConnection> connections = new TreeMap<>();
    final Map<String, FakeServer> servers = new TreeMap<>();
    /** Nodes that neither run nor answer. */
    final Set<String> paused = new HashSet<>();

    /** By name, the newest format that a server of an earlier release says it knows. */
    final Map<String, Integer> oldServers = new HashMap<>();

    /** What a controller finds noted when it starts. */
    LogPosition lastSeen = LogPosition.getDefaultInstance();

    private final ClusterConfig config;

    final class FakeServer {
        final NodeConfig node;
        final StateFollower follower;
        boolean buildsBases = true;
        boolean warming;
        boolean diskHangs;
        AbortCause failure;
        UnaryOperator<ReplicaReport.Builder> standing = UnaryOperator.identity();

        FakeServer(NodeConfig node) {
            this.node = node;
            Loop own = loop.pausable(() -> paused.contains(node.name()));
            List<String> sources = Stream.concat(
                            config.nodes(Role.CONTROLLER, node.region()).stream(),
                            config.nodes(Role.CONTROLLER).stream())
                    .map(NodeConfig::address)
                    .toList();
            follower = new StateFollower(own, FakeCluster.this, () -> sources, ControlFold.EMPTY);
            follower.addListener(state -> report());
            follower.start();
            own.repeat(States.REPORT_MS, this::report);
        }

        void report() {
            ClusterState state = follower.state();
            ServerReport.Builder report = ServerReport.newBuilder()
                    .setServer(Server.newBuilder()
                            .setName(node.name())
                            .setRegion(node.region())
                            .setZone(node.zone())
                            .setWarming(warming)
                            .setAddress(node.address()))
                    .setControlOffset(state.getNextOffset())
                    .setDiskHangs(diskHangs)
                    .setFreeDiskBytes(1 << 30);
            state.getDatasetsMap().values().forEach(dataset -> addReplicas(dataset, report));
            report.setPosition(Lineage.position(state).toBuilder()
                    .setKnownFormat(oldServers.getOrDefault(node.name(), ControlFold.FORMAT)));
            if (failure != null) {
                report.addFailedPushes(failure);
            }
            String controller = state.getRegionsOrDefault(node.region(), Region.getDefaultInstance())
                    .getControllerAddress();
            call(controller, Call.newBuilder().setReport(report).build(), 1000);
        }

        private void addReplicas(Dataset dataset, ServerReport.Builder report) {
            List<Long> ready = States.neededPushes(dataset).stream()
                    .filter(push -> buildsBases && push.hasManifest())
                    .map(Push::getId)
                    .toList();
            for (int partition = 0; partition < Partitions.placed(dataset); partition++) {
                Placement line = States.placement(dataset, node.region(), partition);
                if (line.getReplicasList().contains(node.name())
                        || line.getJoiningList().contains(node.name())) {
                    report.addReplicas(standing.apply(ReplicaReport.newBuilder()
                            .setDatasetId(dataset.getId())
                            .setPartition(partition)
                            .setServing(true)
                            .addAllReadyPushes(ready)));
                }
            }
        }
    }

    /** Controllers are named like east-c0, and servers like east-s0. */
    FakeCluster() {
        this(_ -> {});
    }

    /** {@code before} runs before any node does. */
    FakeCluster(Consumer<FakeCluster> before) {
        List<NodeConfig> nodes = new ArrayList<>();
        for (String region : REGIONS) {
            IntStream.range(0, 2).forEach(i -> nodes.add(node(region + "-c" + i, Role.CONTROLLER, region)));
            IntStream.range(0, 4).forEach(i -> nodes.add(node(region + "-s" + i, Role.SERVER, region)));
        }
        config = new ClusterConfig("test", nodes);
        before.accept(this);
        config.nodes(Role.CONTROLLER).forEach(node -> startController(node.name()));
        config.nodes(Role.SERVER).forEach(node -> servers.put(node.name(), new FakeServer(node)));
        loop.runUntil(
                5000,
                () -> state().getServersCount() == 12
                        && States.healthyRegions(state()).size() == 3);
    }

    /** One that no controller's cluster file lists. */
    void addServer(String name, String region) {
        servers.put(name, new FakeServer(node(name, Role.SERVER, region)));
        loop.runUntil(5000, () -> Servers.has(state(), name));
    }

    private static NodeConfig node(String name, Role role, String region) {
        return new NodeConfig(name, role, region, name, name, name, 1, name);
    }

    long wallMs() {
        return EPOCH_MS + loop.nowMs();
    }

    void startController(String name) {
        Optional.ofNullable(controllers.get(name)).ifPresent(Controller::close);
        MemoryConnection connection = log.connect();
        connection.setDelayMs(() -> 10);
        connections.put(name, connection);
        Controller.Environment environment = new Controller.Environment(
                loop.pausable(() -> paused.contains(name)),
                () -> Instant.ofEpochMilli(wallMs() + wallErrorMs),
                () -> CompletableFuture.completedFuture(List.of(ClockReport.newBuilder()
                        .setLogMs(wallMs())
                        .addAllDoubts(doubts)
                        .addAllSteps(steps)
                        .setBehindMs(0)
                        .addAllErrors(clockErrors)
                        .build())),
                Reflection.newProxy(
                        Transport.class,
                        (_, _, args) -> (args[1] instanceof Call call && call.hasAskErasures())
                                ? CompletableFuture.completedFuture(Reply.getDefaultInstance())
                                : new CompletableFuture<>()),
                connection,
                Reflection.newProxy(
                        LogAdmin.class,
                        (_, method, args) -> deletesFail && method.getName().equals("delete")
                                ? CompletableFuture.failedFuture(new TarnException(ErrorCode.UNAVAILABLE, "No answer"))
                                : startsDelayMs > 0 && method.getName().equals("startOffsets")
                                        ? lateStarts((Topic) args[0], (int) args[1])
                                        : method.invoke(connection, args)),
                check -> schemaChecks.execute(check),
                new SimpleMeterRegistry());
        controllers.put(
                name,
                Controller.start(
                        config,
                        config.node(name),
                        environment,
                        RebuildBudget.DEFAULT,
                        Spread.DEFAULT,
                        Witnesses.of(lastSeen, config, this)));
    }

    private CompletableFuture<List<Long>> lateStarts(Topic topic, int partitions) {
        CompletableFuture<Boolean> arrived = new CompletableFuture<>();
        loop.schedule(startsDelayMs, () -> arrived.complete(true));
        return arrived.thenCompose(_ -> admin.startOffsets(topic, partitions));
    }

    void pauseRegion(String region) {
        config.nodes().stream().filter(node -> node.region().equals(region)).forEach(node -> paused.add(node.name()));
    }

    /** The latest that any controller has. */
    ClusterState state() {
        return controllers.values().stream()
                .map(Controller::state)
                .max(Comparator.comparingLong(ClusterState::getNextOffset))
                .orElseThrow();
    }

    Dataset dataset() {
        return States.requireDataset(state(), DATASET, 0);
    }

    /** A push as of a cut after all writes so far. */
    BeginPush.Builder atCut() {
        Dataset dataset = dataset();
        return BeginPush.newBuilder()
                .setTimeMs(wallMs())
                .setTaken(true)
                .setLossesAccepted(dataset.getLossesAccepted())
                .addAllCut(join(admin.endOffsets(
                        Topic.stream(dataset.getId()), dataset.getSpec().getPartitions())));
    }

    List<Placement> lines(String region) {
        return dataset().getPlacementsOrThrow(region).getPartitionsList();
    }

    static Command.Builder command() {
        return Command.newBuilder().setDataset(DATASET).setDatasetId(DATASET_ID);
    }

    CompletableFuture<Reply> send(String controller, Command.Builder command) {
        return call(controller + ":1", Call.newBuilder().setCommand(command).build(), 30_000);
    }

    /** Through a standby, to show that any controller will do. */
    long run(Command.Builder command) {
        return join(send("central-c1", command)).getCommandOffset();
    }

    <T> T join(CompletableFuture<T> future) {
        loop.runUntil(60_000, future::isDone);
        if (future.isCompletedExceptionally()) {
            throw TarnException.from(future.exceptionNow());
        }
        return future.join();
    }

    @Override
    public CompletableFuture<Reply> call(String address, Call call, long timeoutMs) {
        CompletableFuture<Reply> result = new CompletableFuture<>();
        String name = address.replace(":1", "");
        loop.schedule(
                timeoutMs, () -> result.completeExceptionally(new TarnException(ErrorCode.UNAVAILABLE, "No answer")));
        loop.schedule(1, () -> {
            if (!paused.contains(name) && (controllers.containsKey(name) || servers.containsKey(name))) {
                CompletableFuture<Reply> reply = servers.containsKey(name)
                        ? servers.get(name).follower.answer(call.getSyncState())
                        : controllers.get(name).handle(call);
                reply.thenAccept(result::complete).exceptionally(failure -> {
                    result.completeExceptionally(TarnException.from(failure));
                    return null;
                });
            }
        });
        return result;
    }

    @Override
    public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
        throw new UnsupportedOperationException();
    }
}
