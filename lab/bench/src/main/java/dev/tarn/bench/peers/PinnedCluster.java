package dev.tarn.bench.peers;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import dev.tarn.bench.TarnTarget;
import dev.tarn.bench.Tools;
import dev.tarn.client.TarnClient;
import dev.tarn.local.Layout;
import dev.tarn.local.LocalCluster;
import dev.tarn.local.LocalNode;
import dev.tarn.local.NodeOptions;
import dev.tarn.log.KafkaLog;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A cluster whose first region has the servers that are measured, each on cores of its own. The others have one. */
final class PinnedCluster implements AutoCloseable {
    static final String REGION = Layout.REGIONS.getFirst();
    /** The nodes of a crowded cluster, or of one with a single region, otherwise run without the optimising compiler. */
    static final NodeOptions FULL_SPEED = new NodeOptions(List.of(), List.of("env", "-u", "TARN_CROWDED"));

    private final Closer clientParts = Closer.create();
    private final Cores cores;
    private final LocalCluster cluster;
    private final List<LocalNode> measured;

    PinnedCluster(Path dir, Cores cores) throws IOException {
        this(dir, cores, Layout.onFreePorts(cores.servers().size()), false);
    }

    PinnedCluster(Path dir, Cores cores, Layout layout, boolean secure) throws IOException {
        this.cores = cores;
        cluster = LocalCluster.create(
                dir,
                layout,
                full -> secure ? withoutSpares(full).securedBy(dir.resolve("security")) : withoutSpares(full));
        cluster.tieToThisProcess();
        if (secure) {
            Tools.issueCertificates(cluster.config());
        }
        measured = cluster.nodes(PinnedCluster::isMeasured);
        cluster.nodes().forEach(node -> node.setOptions(NodeOptions.DEFAULT.pinnedTo(Cores.list(cores.others()))));
        if (secure) {
            // Kafka has the JDK's AES-GCM, which does 50 MB/s without the optimising compiler.
            cluster.nodes(node -> node.role() == Role.LOG)
                    .forEach(node -> node.setOptions(FULL_SPEED.pinnedTo(Cores.list(cores.others()))));
        }
        int servers = measured.size();
        for (int i = 0; i < servers; i++) {
            measured.get(i).setOptions(FULL_SPEED.pinnedTo(Cores.list(cores.ofServer(i, servers))));
        }
    }

    ClusterConfig config() {
        return cluster.config();
    }

    /** Call before the start. The other nodes stand for other machines, and so keep off the measured servers' disk. */
    void keepOthersIn(Path elsewhere) throws IOException {
        for (LocalNode node : cluster.nodes(node -> !isMeasured(node))) {
            Path dir = cluster.file().resolveSibling(node.config().dir());
            Files.createDirectories(requireNonNull(dir.getParent()));
            Files.createSymbolicLink(dir, Files.createDirectory(elsewhere.resolve(node.name())));
        }
    }

    ClusterConfig start() {
        cluster.up();
        return cluster.config();
    }

    /** Each client has one network thread, as each of Valkey's has. */
    TarnTarget startWithClients(int clients, int connectionsOfEach, ReaderThreads threads) {
        ClusterConfig config = start();
        return new TarnTarget(
                TarnClient.connect(config, REGION, 1),
                () -> connectionsOfEach == 1
                        ? TarnClient.connect(config, REGION, 1)
                        : ManyConnections.connect(config, REGION, connectionsOfEach, threads, clientParts),
                () -> new KafkaLog(config, REGION),
                "peers",
                clients,
                measured);
    }

    /** Doesn't wait until it is ready. */
    void start(LocalNode node) {
        cluster.start(List.of(node), Duration.ZERO);
    }

    List<LocalNode> measured() {
        return measured;
    }

    /** The log, and the measured region's controller. */
    List<LocalNode> support() {
        return cluster.nodes(node -> node.role() == Role.LOG
                || (node.role() == Role.CONTROLLER && node.region().equals(REGION)));
    }

    List<LocalNode> remoteServers() {
        return cluster.nodes(node -> node.role() == Role.SERVER && !isMeasured(node));
    }

    /** Call once the data is loaded. All but the measured servers leave the load generator's cores. */
    void makeWayForLoad() {
        for (LocalNode node : cluster.nodes(node -> !isMeasured(node))) {
            node.process().ifPresent(process -> Cores.pin(process, cores.support()));
        }
    }

    /** The same, and stops the other regions' servers, so that no hedge is served by a core that isn't counted. */
    void readyForReads() {
        cluster.kill(remoteServers());
        makeWayForLoad();
    }

    @Override
    public void close() throws IOException {
        try (clientParts) {
            cluster.kill(cluster.nodes());
        }
    }

    private static boolean isMeasured(NodeConfig node) {
        return node.role() == Role.SERVER && node.region().equals(REGION);
    }

    private static ClusterConfig withoutSpares(ClusterConfig full) {
        Set<NodeConfig> firsts = full.regions().stream()
                .flatMap(region -> Stream.of(Role.LOG, Role.CONTROLLER, Role.SERVER)
                        .map(role -> full.nodes(role, region).getFirst()))
                .collect(Collectors.toSet());
        return new ClusterConfig(
                full.id(),
                full.nodes().stream()
                        .filter(node -> firsts.contains(node) || isMeasured(node))
                        .toList());
    }
}
