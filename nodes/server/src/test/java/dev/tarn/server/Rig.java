package dev.tarn.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.tarn.log.Topic;
import dev.tarn.log.memory.MemoryConnection;
import dev.tarn.log.memory.MemoryLog;
import dev.tarn.log.memory.VirtualLoop;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Placement;
import dev.tarn.proto.ProveEnds;
import dev.tarn.proto.Push;
import dev.tarn.proto.Region;
import dev.tarn.proto.RegionPlacement;
import dev.tarn.proto.Reply;
import dev.tarn.proto.Server;
import dev.tarn.proto.StreamRecord;
import dev.tarn.proto.Version;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.BlockBuilder;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.state.StateRelay;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Real servers on virtual time, with a log in memory and a control state that the test dictates. The dataset has two
 * partitions, of which only the first is placed: on a, b and c in the east, and on w in the west.
 */
final class Rig implements AutoCloseable {
    static final long DATASET = 7;
    static final Topic STREAM = Topic.stream(DATASET);
    private static final String CONTROLLER = "controller:1";

    final VirtualLoop loop = new VirtualLoop();
    long brokerErrorMs;
    final MemoryLog memory = new MemoryLog(loop, () -> loop.nowMs() + brokerErrorMs);
    final MemoryConnection log = memory.connect();
    final ClusterConfig cluster;
    boolean controllerUp = true;
    boolean controlLogLost;
    boolean controlLogHeard = true;
    long extraWayWestMs;
    long logTurnBytesPerSecond;
    Function<ProveEnds, CompletableFuture<Reply>> proofs = _ -> new CompletableFuture<>();

    private final Map<String, TestServer> servers = new LinkedHashMap<>();
    private final StateRelay control = new StateRelay(loop, ControlFold.EMPTY);
    private final ClusterState.Builder state = ControlFold.EMPTY.toBuilder();

    Rig(Path dir, DatasetSpec.Builder spec) {
        this(dir, spec, List.of());
    }

    /** @param logNodes these answer questions for ends with {@link #proofs} */
    Rig(Path dir, DatasetSpec.Builder spec, List<NodeConfig> logNodes) {
        List<NodeConfig> nodes = new ArrayList<>(logNodes);
        nodes.add(new NodeConfig("controller", Role.CONTROLLER, "east", "z", "controller", "", 1, ""));
        for (String name : List.of("a", "b", "c", "spare", "w")) {
            String region = name.equals("w") ? "west" : "east";
            NodeConfig node = new NodeConfig(
                    name,
                    Role.SERVER,
                    region,
                    name,
                    name,
                    "",
                    1,
                    dir.resolve(name).toString());
            nodes.add(node);
            Servers.put(
                    state, name, Server.newBuilder().setAddress(node.address()).build());
            state.putRegions(
                    region, Region.newBuilder().setControllerAddress(CONTROLLER).build());
        }
        cluster = new ClusterConfig("test", nodes);
        await(log.create(STREAM, 2));
        state.putDatasets(
                "d",
                Dataset.newBuilder()
                        .setId(DATASET)
                        .setStreamed(true)
                        .setSpec(spec.setName("d").setPartitions(2))
                        .addAllTrim(both(0))
                        .addVersions(Version.newBuilder().addAllCut(both(0)).addAllMinPosition(both(0)))
                        .build());
        place("east", "a", "b", "c");
        place("west", "w");
        loop.repeat(100, () -> {
            if (controlLogHeard) {
                control.freshness().advanceTo(loop.nowMs());
            }
        });
        cluster.nodes(Role.SERVER).forEach(node -> servers.put(node.address(), new TestServer(this, node)));
        servers.values().forEach(TestServer::start);
        awaitServing("a", "b", "c", "w");
        loop.runFor(3_000);
    }

    /** Keys of the placed partition. */
    static List<String> keys(int count) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "k" + i)
                .filter(key -> KeyHash.partition(KeyHash.of(key.getBytes(UTF_8)), 2) == 0)
                .limit(count)
                .toList();
    }

    static StreamRecord.Builder record(String key) {
        return StreamRecord.newBuilder().setFormat(1).setKey(ByteString.copyFromUtf8(key));
    }

    TestServer server(String name) {
        return Objects.requireNonNull(servers.get(name + ":1"));
    }

    List<TestServer> replicas() {
        return List.of(server("a"), server("b"), server("c"), server("w"));
    }

    CompletableFuture<Reply> deliver(String address, Call call) {
        TestServer server = servers.get(address);
        if (server != null) {
            return server.receive(call);
        }
        if (call.hasProveEnds()) {
            return proofs.apply(call.getProveEnds());
        }
        if (controlLogLost) {
            return CompletableFuture.failedFuture(new TarnException(ErrorCode.CONFLICT, "The control log is gone"));
        }
        if (!controllerUp) {
            return CompletableFuture.failedFuture(new TarnException(ErrorCode.UNAVAILABLE, "The controller is down"));
        }
        return call.hasSyncState()
                ? control.answer(call.getSyncState())
                : CompletableFuture.completedFuture(
                        call.getReport().getWantsLogTurn()
                                ? Reply.newBuilder()
                                        .setLogBytesPerSecond(logTurnBytesPerSecond)
                                        .build()
                                : Reply.getDefaultInstance());
    }

    Dataset dataset() {
        return state.getDatasetsOrThrow("d");
    }

    void change(Consumer<Dataset.Builder> change) {
        Dataset.Builder dataset = dataset().toBuilder();
        change.accept(dataset);
        state.putDatasets("d", dataset.build());
        publish();
    }

    /** As the east's controller does while one of its replicas has halted over lost records. */
    void reportLoss(boolean lost) {
        Region.Builder east = state.getRegionsOrThrow("east").toBuilder().setTerm(1);
        east.getProgressBuilder().clearLostDatasets().addAllLostDatasets(lost ? List.of(DATASET) : List.of());
        state.putRegions("east", east.build());
        publish();
    }

    /** As a controller does that hears from them. */
    void markUp(String... names) {
        for (String name : names) {
            Servers.put(
                    state,
                    name,
                    Server.newBuilder()
                            .setAddress(server(name).node.address())
                            .setUp(true)
                            .build());
        }
        publish();
    }

    void raiseFormat() {
        state.setLogId(1).setFoundedOffset(state.getNextOffset()).setRaisedFormat(3);
        publish();
    }

    /** Adds a dataset that is placed as the first one is, and returns its stream. */
    Topic addDataset(long id) {
        await(log.create(Topic.stream(id), 2));
        Dataset.Builder added = dataset().toBuilder().setId(id);
        added.getSpecBuilder().setName("d" + id);
        state.putDatasets("d" + id, added.build());
        publish();
        return Topic.stream(id);
    }

    void deleteDataset() {
        state.addRetiredIds(DATASET);
        forgetDataset();
    }

    /** As an emptied log would, with no record of a deletion. */
    void forgetDataset() {
        state.clearDatasets();
        publish();
    }

    private void publish() {
        control.reset(state.setNextOffset(state.getNextOffset() + 1).build());
    }

    void place(String region, String... line) {
        place(region, Placement.newBuilder().addAllReplicas(List.of(line)));
    }

    void place(String region, Placement.Builder placement) {
        change(dataset -> dataset.putPlacements(
                region, RegionPlacement.newBuilder().addPartitions(placement).build()));
    }

    long put(String key, String value) {
        return append(record(key).setPut(ByteString.copyFromUtf8(value)));
    }

    long append(StreamRecord.Builder record) {
        return await(log.append(STREAM, 0, record.build().toByteArray()));
    }

    long logEnd() {
        return await(log.endOffsets(STREAM, 2)).getFirst();
    }

    /** Writes and seals a push whose cut is the log's end, one block a row. */
    void push(long id, List<Map.Entry<String, byte[]>> rows) {
        Manifest manifest = write(id, rows);
        changeLastPush(last -> last.setStage(Push.Stage.SEALED).setManifest(manifest));
    }

    /** Leaves the push unsealed. */
    Manifest write(long id, List<Map.Entry<String, byte[]>> rows) {
        Topic topic = Topic.batch(DATASET, id);
        await(log.create(topic, 2));
        Push push = Push.newBuilder()
                .setId(id)
                .setStage(Push.Stage.WRITING)
                .addAllCut(both(logEnd()))
                .build();
        change(dataset -> dataset.addPushes(push));
        BlockBuilder blocks = new BlockBuilder(id);
        for (Map.Entry<String, byte[]> row : rows) {
            blocks.add(row.getKey().getBytes(UTF_8), row.getValue());
            await(log.append(topic, 0, blocks.finish()));
        }
        return Manifest.newBuilder()
                .addAttempts(id)
                .addPartitions(blocks.totals().toManifest(rows.size()))
                .addPartitions(PartitionManifest.getDefaultInstance())
                .build();
    }

    void changeLastPush(Consumer<Push.Builder> change) {
        change(dataset -> change.accept(dataset.getPushesBuilder(dataset.getPushesCount() - 1)));
    }

    /** Pushes, waits until the named servers are ready, and activates. Two versions are kept. */
    void pushVersion(long id, List<Map.Entry<String, byte[]>> rows, String... readyOn) {
        push(id, rows);
        for (String name : readyOn) {
            loop.runUntil(
                    10_000, () -> server(name).replica().getReadyPushesList().contains(id));
        }
        changeLastPush(push -> push.setStage(Push.Stage.ACTIVATED));
        List<Long> cut = dataset().getPushesList().getLast().getCutList();
        change(dataset -> {
            dataset.addVersions(Version.newBuilder()
                    .setNumber(States.currentVersion(dataset).getNumber() + 1)
                    .setPushId(id)
                    .addAllCut(cut)
                    .addAllMinPosition(cut));
            if (dataset.getVersionsCount() > 2) {
                dataset.removeVersions(0);
            }
            dataset.setTrim(0, dataset.getVersions(0).getCut(0));
        });
        await(log.trim(STREAM, List.of(dataset().getTrim(0), 0L)));
        loop.runFor(100);
    }

    void awaitServing(String... names) {
        for (String name : names) {
            loop.runUntil(30_000, () -> server(name).replica().getServing());
        }
    }

    <T> T await(CompletableFuture<T> future) {
        loop.runFor(0);
        loop.runUntil(60_000, future::isDone);
        return future.join();
    }

    @Override
    public void close() {
        servers.values().forEach(TestServer::stop);
        // What reads keep on this thread would hold every rig, with its log, until the last test.
        FastThreadLocal.removeAll();
    }

    private static List<Long> both(long offset) {
        return List.of(offset, offset);
    }
}
