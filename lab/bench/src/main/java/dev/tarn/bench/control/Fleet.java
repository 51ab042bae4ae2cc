package dev.tarn.bench.control;

import com.google.common.cache.CacheBuilder;
import dev.tarn.net.NettyTransport;
import dev.tarn.net.RpcServer;
import dev.tarn.net.ThreadLoop;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ControlRecord;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.rules.WitnessRules;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.protocol.state.StateSources;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Every region's light servers, in this process. Each server of the first region has connections of its own. In the
 * others, those that follow the same relay share theirs, which keeps the process under 20,000 descriptors.
 */
final class Fleet implements AutoCloseable {
    private static final int THREADS = 8;
    private static final int FOLDS_KEPT = 512;

    private final ClusterConfig cluster;
    private final NettyTransport sockets;
    /** Half are for the relays, whose long turns would silence others. */
    private final List<ThreadLoop> loops = Stream.generate(() -> new ThreadLoop("light-server"))
            .limit(2 * THREADS)
            .toList();

    private final Map<Long, ControlFold.Outcome> folded = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(FOLDS_KEPT)
            .<Long, ControlFold.Outcome>build()
            .asMap();
    private final Map<LightServer, RpcServer> listeners = new HashMap<>();
    private final List<LightServer> servers = new ArrayList<>();

    /** The relays listen, and no server polls or reports yet. */
    Fleet(ClusterConfig cluster, int perRegion, Supplier<Holdings> holdings) {
        this.cluster = cluster;
        sockets = new NettyTransport(cluster, THREADS);
        cluster.regions().forEach(region -> add(region, perRegion, holdings));
    }

    private void add(String region, int count, Supplier<Holdings> holdings) {
        List<NodeConfig> nodes = cluster.nodes(Role.SERVER, region);
        int relays = StateSources.relayCount(nodes.size());
        boolean shares = !region.equals(cluster.regions().getFirst());
        List<Transport> shared = Stream.generate(sockets::sibling).limit(relays).toList();
        for (int i = 0; i < count; i++) {
            NodeConfig node = nodes.get(i);
            Transport transport = shares && i >= relays ? shared.get(i % relays) : sockets.sibling();
            ThreadLoop loop = loops.get(i % THREADS + (i < relays ? THREADS : 0));
            LightServer server = new LightServer(
                    node, i < relays ? this::fold : null, StateSources.of(cluster, node), loop, transport, holdings);
            servers.add(server);
            if (i < relays) {
                listen(server);
            }
        }
    }

    /** There are too few descriptors for all to listen. */
    void openWitnesses(ClusterState state) {
        for (LightServer server : servers) {
            if (WitnessRules.of(state, server.node().region()).getServersList().stream()
                    .anyMatch(witness -> witness.getName().equals(server.name()))) {
                listen(server);
            }
        }
    }

    private void listen(LightServer server) {
        listeners.computeIfAbsent(
                server,
                _ -> RpcServer.start(
                        cluster, server.node().listen(), server.node().port(), server));
    }

    /** The relays share the work of folding, which is a real server's own and is measured on one. */
    private ControlFold.Outcome fold(ClusterState state, long offset, ControlRecord record) {
        return offset == state.getNextOffset()
                ? folded.computeIfAbsent(offset, _ -> ControlFold.apply(state, offset, record))
                : ControlFold.apply(state, offset, record);
    }

    void start() {
        SplittableRandom random = new SplittableRandom(1);
        servers.forEach(server -> server.start(random.nextLong(States.REPORT_MS)));
    }

    /** The first region's come first. */
    List<LightServer> servers() {
        return servers;
    }

    boolean allHave(long offset) {
        return servers.stream().allMatch(server -> server.silent() || server.offset() >= offset);
    }

    @Override
    public void close() {
        servers.forEach(LightServer::silence);
        loops.forEach(ThreadLoop::close);
        sockets.close();
        listeners.values().parallelStream().forEach(RpcServer::close);
    }
}
