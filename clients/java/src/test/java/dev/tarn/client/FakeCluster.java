package dev.tarn.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.log.Log;
import dev.tarn.log.Topic;
import dev.tarn.log.memory.MemoryConnection;
import dev.tarn.log.memory.MemoryLog;
import dev.tarn.log.memory.VirtualLoop;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.DigestResult;
import dev.tarn.proto.Placement;
import dev.tarn.proto.Region;
import dev.tarn.proto.RegionPlacement;
import dev.tarn.proto.RegionProgress;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.Reply;
import dev.tarn.proto.Server;
import dev.tarn.proto.ServerReport;
import dev.tarn.proto.Version;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.ServerLoad;
import dev.tarn.protocol.get.ShedException;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.protocol.state.StateRelay;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Three regions of four fake servers and a controller each, as seen from east. It has the dataset "d", at version 1. */
public final class FakeCluster implements Transport {
    public static final int PARTITIONS = 8;
    static final long REMOTE_MS = 60;
    private static final List<String> REGIONS = List.of("east", "central", "west");
    private static final int SERVERS = 4;

    public final VirtualLoop loop = new VirtualLoop();
    public final MemoryConnection log = new MemoryLog(loop).connect();
    public final List<Command> commands = new ArrayList<>();
    /** How far each stream moves between a report of its position and a call for its digest. */
    long writeRate;
    /** While it is set, the nodes answer from a control state that grows old. */
    public boolean cutOff;

    private final Map<String, FakeNode> byAddress = new LinkedHashMap<>();
    private final Map<FakeNode, FakeThread> threads = new HashMap<>();
    private final List<NodeConfig> configs = new ArrayList<>();
    private int clients;
    private final StateRelay feed = new StateRelay(loop, ControlFold.EMPTY);

    private final int servers;

    public FakeCluster() {
        this(SERVERS);
    }

    /** With more than four servers a region, they form slices of three. */
    FakeCluster(int servers) {
        this.servers = servers;
        for (String region : REGIONS) {
            String controller = add(region + "-controller", Role.CONTROLLER, region);
            RegionProgress.Builder progress = RegionProgress.newBuilder().setAppliedOffset(Long.MAX_VALUE);
            change(state -> state.putRegions(
                    region,
                    Region.newBuilder()
                            .setTerm(1)
                            .setControllerAddress(controller)
                            .setProgress(progress)
                            .build()));
            for (int i = 0; i < servers; i++) {
                String name = region + "-" + i;
                Server server = Server.newBuilder()
                        .setName(name)
                        .setRegion(region)
                        .setAddress(add(name, Role.SERVER, region))
                        .setUp(true)
                        .build();
                change(state -> Servers.put(state, name, server));
            }
        }
        putDataset(1, DatasetSpec.newBuilder().setName("d"));
        loop.repeat(100, () -> feed.freshness().advanceTo(cutOff ? 0 : loop.nowMs()));
    }

    public <T> T await(CompletableFuture<T> future) {
        loop.runUntilDone(300_000, future);
        return TarnClient.await(future);
    }

    private String add(String name, Role role, String region) {
        NodeConfig config = new NodeConfig(name, role, region, name, name, name, 1, name);
        configs.add(config);
        byAddress.put(config.address(), new FakeNode(name, region));
        return config.address();
    }

    public void putDataset(long id, DatasetSpec.Builder spec, String... schemas) {
        int partitions = spec.getPartitions() > 0 ? spec.getPartitions() : PARTITIONS;
        Dataset.Builder dataset = Dataset.newBuilder()
                .setId(id)
                .setSpec(spec.setPartitions(partitions))
                .addAllSchemas(List.of(schemas));
        dataset.addAllTrim(Collections.nCopies(partitions, 0L))
                .addVersions(Version.newBuilder()
                        .setNumber(1)
                        .setPushId(1)
                        .addAllMinPosition(Collections.nCopies(partitions, 0L)));
        for (String region : REGIONS) {
            RegionPlacement.Builder placement = RegionPlacement.newBuilder();
            for (int partition = 0; partition < partitions; partition++) {
                int first = servers > SERVERS ? 3 * partition : partition;
                placement.addPartitions(Placement.newBuilder()
                        .addAllReplicas(IntStream.range(first, first + 3)
                                .mapToObj(i -> region + "-" + i % servers)
                                .toList()));
            }
            dataset.putPlacements(region, placement.build());
        }
        await(log.create(Topic.stream(id), partitions));
        change(state -> state.putDatasets(spec.getName(), dataset.build()));
    }

    public void change(Consumer<ClusterState.Builder> change) {
        ClusterState.Builder state = feed.state().toBuilder();
        change.accept(state);
        feed.reset(state.setNextOffset(state.getNextOffset() + 1).build());
    }

    public void changeDataset(String name, UnaryOperator<Dataset.Builder> change) {
        change(state -> state.putDatasets(
                name, change.apply(state.getDatasetsOrThrow(name).toBuilder()).build()));
    }

    public void activate(long version) {
        changeDataset(
                "d",
                dataset -> dataset.addVersions(Version.newBuilder()
                        .setNumber(version)
                        .setPushId(version)
                        .addAllMinPosition(Collections.nCopies(dataset.getSpec().getPartitions(), 0L))));
    }

    public TarnClient connect() {
        return connect(log);
    }

    public TarnClient connect(Log log) {
        return await(
                TarnClient.start(new ClusterConfig("test", configs), "east", loop, this, log, new Random(++clients))
                        .connected());
    }

    /** The nodes whose names contain the text. */
    public List<FakeNode> nodes(String text) {
        return byAddress.values().stream()
                .filter(node -> node.name.contains(text))
                .toList();
    }

    FakeNode node(String name) {
        return nodes(name).get(0);
    }

    public int gets(String text) {
        return nodes(text).stream().mapToInt(node -> node.gets).sum();
    }

    public void assertFails(CompletableFuture<?> future, ErrorCode code) {
        assertThatThrownBy(() -> await(future))
                .isInstanceOfSatisfying(
                        TarnException.class,
                        e -> assertThat(e.code()).as(e.getMessage()).isEqualTo(code));
    }

    public static List<byte[]> keys(int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> ("k" + i).getBytes(UTF_8))
                .toList();
    }

    @Override
    public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
        FakeNode target = byAddress.get(address);
        target.gets += request.keys().length > 0 ? 1 : 0;
        target.probes += request.keys().length > 0 ? 0 : 1;
        CompletableFuture<GetReply> result = new CompletableFuture<>();
        Loop.Timer timeout = timeOut(result, timeoutMs);
        threads.computeIfAbsent(target, node -> new FakeThread(node, loop))
                .take(request, turn -> deliver(target, turn.doneInMs(), result, timeout, answering(request, turn)));
        return result;
    }

    private Function<FakeNode, CompletableFuture<GetReply>> answering(GetRequest request, FakeThread.Turn turn) {
        return node -> {
            if (!turn.admitted()) {
                throw new ShedException("Shed", turn.load().cutoff(), false);
            }
            int quotaCutoff = node.chargeQuota(request.priority(), loop.nowMs());
            if (request.datasetId() != 0
                    && States.dataset(feed.state(), request.datasetId()).isEmpty()) {
                throw new TarnException(ErrorCode.NOT_FOUND, "No such dataset");
            }
            return completedFuture(
                    node.answer(request, quotaCutoff > 0 ? new ServerLoad(quotaCutoff, false, 0, 0, 0) : turn.load()));
        };
    }

    @Override
    public CompletableFuture<Reply> call(String address, Call call, long timeoutMs) {
        return deliver(address, timeoutMs, node -> switch (call.getKindCase()) {
            case SYNC_STATE -> (node.ownState == null ? feed : node.ownState).answer(call.getSyncState());
            case COMMAND -> completedFuture(fold(call.getCommand()));
            case DESCRIBE_SERVER -> completedFuture(describe(node));
            case DIGEST -> completedFuture(digest(node, call.getDigest().getPosition()));
            case FETCH_CODING ->
                completedFuture(node.coding(call.getFetchCoding().getVersion()));
            default -> throw new AssertionError(call);
        });
    }

    private Reply fold(Command command) {
        commands.add(command);
        if (command.hasAddSchema()) {
            String schema = command.getAddSchema();
            changeDataset(
                    command.getDataset(),
                    dataset -> dataset.getSchemasList().contains(schema) ? dataset : dataset.addSchemas(schema));
        } else {
            TarnException rejection = feed.append(feed.state().getNextOffset(), ControlFold.record(command))
                    .rejection();
            if (rejection != null) {
                throw rejection;
            }
        }
        return Reply.newBuilder().setCommandOffset(feed.state().getNextOffset()).build();
    }

    private static Reply describe(FakeNode node) {
        ServerReport.Builder report = ServerReport.newBuilder();
        for (int partition = 0; partition < PARTITIONS; partition++) {
            report.addReplicas(ReplicaReport.newBuilder()
                    .setDatasetId(1)
                    .setPartition(partition)
                    .setPosition(node.position));
        }
        return Reply.newBuilder().setServerReport(report).build();
    }

    private Reply digest(FakeNode node, long position) {
        if (position < node.position + writeRate) {
            throw new TarnException(ErrorCode.CONFLICT, "Already past that position");
        }
        return Reply.newBuilder()
                .setDigestResult(DigestResult.newBuilder().setKeys(10).setDigest(node.digest + position))
                .build();
    }

    private <T> CompletableFuture<T> deliver(
            String address, long timeoutMs, Function<FakeNode, CompletableFuture<T>> handler) {
        CompletableFuture<T> result = new CompletableFuture<>();
        deliver(byAddress.get(address), 0, result, timeOut(result, timeoutMs), handler);
        return result;
    }

    private Loop.Timer timeOut(CompletableFuture<?> result, long timeoutMs) {
        return loop.schedule(
                timeoutMs, () -> result.completeExceptionally(new TarnException(ErrorCode.UNAVAILABLE, "Timed out")));
    }

    private <T> void deliver(
            FakeNode node,
            long queueMs,
            CompletableFuture<T> result,
            Loop.Timer timeout,
            Function<FakeNode, CompletableFuture<T>> handler) {
        if (!node.silent) {
            loop.schedule(queueMs + node.delayMs + (node.region.equals("east") ? 1 : REMOTE_MS), () -> {
                CompletableFuture<T> answer = node.failure == null
                        ? completedFuture(node).thenCompose(handler)
                        : CompletableFuture.failedFuture(new TarnException(node.failure, "Planted"));
                var unused = answer.whenComplete((value, failure) -> {
                    timeout.cancel();
                    if (failure == null) {
                        result.complete(value);
                    } else {
                        result.completeExceptionally(failure);
                    }
                });
            });
        }
    }
}
