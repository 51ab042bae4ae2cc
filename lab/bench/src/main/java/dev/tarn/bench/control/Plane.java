package dev.tarn.bench.control;

import dev.tarn.local.Layout;
import dev.tarn.local.LocalCluster;
import dev.tarn.local.LocalNode;
import dev.tarn.local.NodeOptions;
import dev.tarn.net.NettyTransport;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.state.StateFollower;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The real processes: a log node and two controllers in each region, and one server. It follows their state. */
final class Plane implements AutoCloseable {
    static final String REGION = Layout.REGIONS.getFirst();

    private static final int ZONES = 3;
    private static final int HOSTS_PER_SUBNET = 250;
    private static final int CREATE_ATTEMPTS = 30;
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);

    private final LocalCluster cluster;
    private final List<LocalNode> real;
    private final NettyTransport sockets;
    private final StateFollower follower;
    private final AtomicLong changes = new AtomicLong();
    private volatile Holdings holdings = Holdings.of(ControlFold.EMPTY, 0);

    Plane(Path dir, Layout layout, int lightServers) {
        cluster = LocalCluster.create(dir, layout, config -> withLightServers(config, lightServers));
        cluster.tieToThisProcess();
        real = cluster.nodes(
                node -> node.host().equals(config().nodes().getFirst().host()));
        // The launcher would size heaps and choose compilers for thousands of processes.
        List<String> asIfAlone = List.of("env", "TARN_NODES_HERE=" + real.size(), "TARN_CROWDED=");
        real.forEach(node -> node.setOptions(new NodeOptions(List.of(), asIfAlone)));
        sockets = new NettyTransport(config(), 1);
        List<String> controllers = config().nodes(Role.CONTROLLER).reversed().stream()
                .map(NodeConfig::address)
                .toList();
        follower = new StateFollower(sockets.loop(), sockets, () -> controllers, ControlFold.EMPTY);
        follower.addListener(state -> {
            holdings = Holdings.of(state, follower.awaitedOffset());
            changes.incrementAndGet();
        });
    }

    /** Each light server has a loopback address of its own, and the port that the first gateway would have had. */
    private static ClusterConfig withLightServers(ClusterConfig small, int perRegion) {
        List<NodeConfig> nodes = new ArrayList<>(small.nodes(Role.LOG));
        nodes.addAll(small.nodes(Role.CONTROLLER));
        NodeConfig gateway = small.nodes(Role.GATEWAY).getFirst();
        for (String region : small.regions()) {
            for (int i = 0; i < perRegion; i++) {
                String name = region + "-light-" + i;
                String host = "127.%d.%d.%d"
                        .formatted(
                                100 + small.regions().indexOf(region), i / HOSTS_PER_SUBNET, 1 + i % HOSTS_PER_SUBNET);
                String zone = region + "-" + i % ZONES;
                nodes.add(new NodeConfig(name, Role.SERVER, region, zone, host, host, gateway.port(), gateway.dir()));
            }
        }
        nodes.add(small.nodes(Role.SERVER).getFirst());
        return new ClusterConfig(small.id(), nodes);
    }

    void start() {
        if (!cluster.start(real, READY_TIMEOUT).isEmpty()) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "The log and the controllers didn't become ready");
        }
        follower.start();
    }

    /** Has the active controller create a dataset with the defaults, and its topic. Gives the offset after its record. */
    CompletableFuture<Long> createDataset(String name, long id) {
        return createDataset(name, id, CREATE_ATTEMPTS);
    }

    private CompletableFuture<Long> createDataset(String name, long id, int attempts) {
        Command.Builder create = Command.newBuilder()
                .setDataset(name)
                .setDatasetId(id)
                .setCreateDataset(CreateDataset.getDefaultInstance());
        return sockets.call(
                        activeController().config().address(),
                        Call.newBuilder().setCommand(create).build(),
                        READY_TIMEOUT.toMillis())
                .thenApply(Reply::getCommandOffset)
                // As a client does. A busy broker may not yet know a topic that has just been made.
                .exceptionallyCompose(failure -> attempts > 1
                                && TarnException.from(failure).code() == ErrorCode.UNAVAILABLE
                        ? CompletableFuture.supplyAsync(
                                        () -> attempts - 1, CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS))
                                .thenCompose(left -> createDataset(name, id, left))
                        : CompletableFuture.failedFuture(failure));
    }

    ClusterConfig config() {
        return cluster.config();
    }

    /** As a controller of the last region has it. */
    ClusterState state() {
        return follower.state();
    }

    long changes() {
        return changes.get();
    }

    Holdings holdings() {
        return holdings;
    }

    List<LocalNode> nodes(Role role) {
        return real.stream().filter(node -> node.config().role() == role).toList();
    }

    void pause(String region) {
        real.parallelStream()
                .filter(node -> node.config().region().equals(region))
                .forEach(LocalNode::pause);
    }

    LocalNode activeController() {
        return cluster.node(state().getRegionsOrThrow(REGION).getController());
    }

    @Override
    public void close() {
        follower.close();
        sockets.close();
        cluster.kill(real);
    }
}
