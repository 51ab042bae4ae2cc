package dev.tarn.bench.clients;

import dev.tarn.client.TarnClient;
import dev.tarn.log.KafkaLog;
import dev.tarn.net.NettyLanes;
import dev.tarn.net.NettyTransport;
import dev.tarn.net.ThreadLoop;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Placement;
import dev.tarn.proto.Region;
import dev.tarn.proto.RegionPlacement;
import dev.tarn.proto.Reply;
import dev.tarn.proto.Server;
import dev.tarn.proto.Version;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.protocol.state.StateRelay;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A real client of a cluster that doesn't exist. Its control state is dictated, and its gets go to stand-ins, with TLS. */
final class DictatedClient implements AutoCloseable {
    static final String DATASET = "wide";
    /** Whose certificate the stand-ins show. */
    static final String NODE = "stand-in";

    private static final String REGION = "east";

    final ThreadLoop control = new ThreadLoop("control");
    final StateRelay feed;
    final TarnClient client;

    private final NettyTransport sockets;
    private final NettyLanes lanes;
    private final KafkaLog log;

    /** @param detour gives the stand-in's address for a server's, which is like {@code east-17:1} */
    DictatedClient(ClusterConfig cluster, ClusterState state, int threads, UnaryOperator<String> detour) {
        feed = new StateRelay(control, state);
        control.repeat(100, () -> feed.freshness().advanceTo(control.nowMs()));
        sockets = new NettyTransport(cluster, 1);
        lanes = new NettyLanes(sockets, threads, detour);
        log = new KafkaLog(cluster, REGION);
        client = TarnClient.await(TarnClient.start(
                        cluster,
                        REGION,
                        sockets.loop(),
                        new Dictation(feed),
                        lanes.lanes(),
                        log,
                        new SplittableRandom(1))
                .connected());
    }

    static ClusterConfig config(Path certificates) {
        NodeConfig node = new NodeConfig(NODE, Role.SERVER, REGION, "z", "127.0.0.1", "127.0.0.1", 1, NODE);
        NodeConfig neverCalled =
                new NodeConfig("east-log-1", Role.LOG, REGION, "z", "127.0.0.1", "127.0.0.1", 5, "log");
        return new ClusterConfig("fleet", List.of(node, neverCalled)).securedBy(certificates);
    }

    /** All regions are alike. */
    static ClusterState state(List<String> regions, WideRegion layout, long version) {
        int partitions = layout.partitions();
        ClusterState.Builder state = ControlFold.EMPTY.toBuilder().setNextOffset(1);
        Dataset.Builder dataset = Dataset.newBuilder()
                .setId(1)
                .setSpec(DatasetSpec.newBuilder().setName(DATASET).setPartitions(partitions))
                .addVersions(Version.newBuilder().setNumber(version));
        Map<String, Server> servers = new LinkedHashMap<>();
        for (String region : regions) {
            List<String> names = IntStream.range(0, layout.servers)
                    .mapToObj(i -> region + "-" + i)
                    .toList();
            names.forEach(name -> servers.put(
                    name,
                    Server.newBuilder()
                            .setName(name)
                            .setRegion(region)
                            .setAddress(name + ":1")
                            .setUp(true)
                            .build()));
            RegionPlacement.Builder placed = RegionPlacement.newBuilder();
            for (int partition = 0; partition < partitions; partition++) {

                placed.addPartitions(Placement.newBuilder()
                        .addAllReplicas(layout.holders(partition).stream()
                                .map(names::get)
                                .toList()));
            }
            dataset.putPlacements(region, placed.build());
            state.putRegions(region, Region.newBuilder().setTerm(1).build());
        }
        return Servers.putAll(state, servers)
                .putDatasets(DATASET, dataset.build())
                .build();
    }

    @Override
    public void close() {
        try (control;
                sockets;
                lanes;
                log) {
            client.close();
        }
    }

    private record Dictation(StateRelay feed) implements Transport {
        @Override
        public CompletableFuture<Reply> call(String address, Call call, long timeoutMs) {
            return feed.answer(call.getSyncState());
        }

        @Override
        public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
            throw new UnsupportedOperationException("Gets go through the lanes");
        }
    }
}
