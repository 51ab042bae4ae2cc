package dev.tarn.verify.chaos.bed;

import static dev.tarn.local.Layout.REGIONS;

import dev.tarn.client.TarnClient;
import dev.tarn.embedded.EmbeddedOptions;
import dev.tarn.embedded.EmbeddedReader;
import dev.tarn.local.Installation;
import dev.tarn.local.Layout;
import dev.tarn.local.LocalCluster;
import dev.tarn.local.LocalNode;
import dev.tarn.local.NodeOptions;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.Log;
import dev.tarn.net.NettyTransport;
import dev.tarn.proto.Call;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.ServerReport;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A local cluster of three regions that lie 30 to 80 ms apart. It has no gateways. */
public final class Testbed implements AutoCloseable {
    private static final long DESCRIBE_TIMEOUT_MS = 2_000;

    private final Path dir;
    private final Optional<Path> memoryDir;
    private final LocalCluster cluster;
    private final Network network = new Network();
    private final NettyTransport direct;
    private final ImitatedDisks disks;

    public Testbed(Path dir, Layout layout) {
        this(dir, layout, false, false);
    }

    /** Starts no node yet. A large log has three nodes in each region, which all vote. */
    public Testbed(Path dir, Layout layout, boolean largeLog, boolean serversInMemory) {
        this.dir = dir.toAbsolutePath();
        memoryDir = Optional.of(Path.of("/dev/shm", "tarn-chaos-" + UUID.randomUUID()))
                .filter(_ -> serversInMemory);
        cluster = LocalCluster.create(
                dir,
                layout,
                config -> Network.place(
                        placeServers(largeLog ? withLargeLog(config) : withoutGateways(config), memoryDir)));
        cluster.tieToThisProcess();
        // A run that is interrupted would leave gigabytes in memory.
        memoryDir.ifPresent(files -> Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            cluster.kill(cluster.nodes());
            Disks.delete(files);
        })));
        direct = new NettyTransport(cluster.config(), 1);
        try {
            for (String region : REGIONS) {
                Files.writeString(hostsFile(region), Network.hostsFile(region));
            }
            disks = new ImitatedDisks(this.dir);
            cluster.nodes().forEach(node -> wrap(node, List.of()));
            network.start(cluster.config());
        } catch (IOException e) {
            close();
            throw new UncheckedIOException(e);
        } catch (TarnException e) {
            close();
            throw e;
        }
    }

    public Path logs() {
        return dir.resolve("logs");
    }

    public List<LocalNode> nodes() {
        return cluster.nodes();
    }

    public List<LocalNode> nodes(Role role) {
        return nodes(node -> node.role() == role);
    }

    public List<LocalNode> nodes(String region) {
        return nodes(node -> node.region().equals(region));
    }

    public List<LocalNode> nodes(Role role, String region) {
        return nodes(node -> node.role() == role && node.region().equals(region));
    }

    public LocalNode node(String name) {
        return cluster.node(name);
    }

    /** Connects in the background. The caller closes it. */
    public RegionClient newClient(String region) {
        return new RegionClient(cluster.config(), region);
    }

    /** Loads in the background, from what the region's last reader left. The caller closes it. */
    public EmbeddedReader newEmbeddedReader(TarnClient client, String dataset, List<Integer> partitions) {
        Path files = dir.resolve("data").resolve("embedded-" + client.region() + "-" + dataset);
        return EmbeddedReader.start(
                client,
                EmbeddedOptions.of(dataset, files).withPartitions(partitions),
                sockets -> new RegionClient.Resolving(sockets, client.region()));
    }

    /** As a producer in the region sees it. The caller closes it. */
    public Log newLog(String region) {
        return new KafkaLog(Network.forProducer(cluster.config(), region), region);
    }

    /** What a server says of its replicas, whatever is cut; empty if it doesn't answer. */
    public Optional<ServerReport> describe(LocalNode server) {
        Call call = Call.newBuilder()
                .setDescribeServer(Nothing.getDefaultInstance())
                .build();
        String address = server.config().listen() + ":" + server.config().port();
        return TarnClient.await(direct.call(address, call, DESCRIBE_TIMEOUT_MS)
                .handle((reply, failure) -> failure == null ? Optional.of(reply.getServerReport()) : Optional.empty()));
    }

    /** The sum of the nodes' Prometheus samples of a name that have all the labels. */
    public static double metric(List<LocalNode> nodes, String name, String... labels) {
        return nodes.parallelStream()
                .flatMap(node -> node.metrics().orElse("").lines())
                .filter(line -> line.startsWith(name) && Stream.of(labels).allMatch(line::contains))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }

    /** Kills the nodes and deletes their data. Their logs stay. */
    @Override
    public void close() {
        try (network;
                direct) {
            cluster.kill(cluster.nodes());
            Disks.delete(dir.resolve("data"));
            memoryDir.ifPresent(Disks::delete);
        }
    }

    /** The same between any two regions. */
    public void setRoundTrip(int ms) {
        network.setRoundTrip(ms);
    }

    /** For loading data before a measurement. */
    public void withoutDelay(Runnable work) {
        network.setRoundTrip(0);
        try {
            work.run();
        } finally {
            network.resetRoundTrips();
        }
    }

    /** Runs a command on the cluster from within a region, with this process's output, and returns its exit code. */
    public int runTarnIn(String region, List<String> arguments) throws IOException, InterruptedException {
        ProcessBuilder tarn =
                new ProcessBuilder("" + Installation.launcher(), "--cluster", "" + cluster.file(), "--region", region);
        tarn.command().addAll(arguments);
        tarn.environment()
                .merge(
                        "TARN_JAVA_OPTS",
                        "-Djdk.net.hosts.file=" + hostsFile(region),
                        (own, added) -> own + " " + added);
        return tarn.inheritIO().start().waitFor();
    }

    /** Runs a class of this program from within a region. Its arguments are the cluster file, the region and one more. */
    public String[] javaCommand(String region, Class<?> main, String argument) {
        return new String[] {
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Djdk.net.hosts.file=" + hostsFile(region),
            "-cp",
            System.getProperty("java.class.path"),
            main.getName(),
            cluster.file().toString(),
            region,
            argument
        };
    }

    public LocalCluster cluster() {
        return cluster;
    }

    Network network() {
        return network;
    }

    ImitatedDisks disks() {
        return disks;
    }

    public boolean hasServersInMemory() {
        return memoryDir.isPresent();
    }

    public boolean hasLargeLog() {
        return nodes(Role.LOG).size() > REGIONS.size();
    }

    /** From the node's next start. A log node that has no other wrapper gets the one that imitates disks. */
    public void wrap(LocalNode node, List<String> given) {
        List<String> wrapper = given.isEmpty() && node.config().role() == Role.LOG ? disks.wrapper(node) : given;
        configure(node, new NodeOptions(List.of(), wrapper));
    }

    /** For the node's next start. */
    public void configure(LocalNode node, NodeOptions options) {
        List<String> flags = new ArrayList<>(options.jvmFlags());
        flags.add("-Djdk.net.hosts.file=" + hostsFile(node.config().region()));
        node.setOptions(new NodeOptions(flags, options.wrapper(), options.ownSession()));
    }

    private List<LocalNode> nodes(Predicate<NodeConfig> filter) {
        return cluster.nodes(filter);
    }

    /** Returns the file from which faketime reads the region's error. */
    Path setClock(String region, int seconds) {
        try {
            Path next = Files.writeString(dir.resolve(region + ".clock.next"), "%+d\n".formatted(seconds));
            return Files.move(next, dir.resolve(region + ".clock"), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path hostsFile(String region) {
        return dir.resolve(region + ".hosts");
    }

    private static ClusterConfig placeServers(ClusterConfig config, Optional<Path> parent) {
        List<NodeConfig> nodes = config.nodes().stream()
                .map(node -> parent.filter(_ -> node.role() == Role.SERVER)
                        .map(files -> new NodeConfig(
                                node.name(),
                                node.role(),
                                node.region(),
                                node.zone(),
                                node.host(),
                                node.listen(),
                                node.port(),
                                files.resolve(node.name()).toString()))
                        .orElse(node))
                .toList();
        return new ClusterConfig(config.id(), nodes).withVotersPerRegion(config.votersPerRegion());
    }

    private static ClusterConfig withoutGateways(ClusterConfig config) {
        return new ClusterConfig(
                config.id(),
                config.nodes().stream()
                        .filter(node -> node.role() != Role.GATEWAY)
                        .toList());
    }

    /** The two more take the ports of each region's gateway and standby controller. */
    private static ClusterConfig withLargeLog(ClusterConfig config) {
        List<NodeConfig> nodes = new ArrayList<>(config.nodes());
        for (String region : REGIONS) {
            List<NodeConfig> spare = List.of(
                    config.nodes(Role.CONTROLLER, region).getLast(),
                    config.nodes(Role.GATEWAY, region).getFirst());
            for (NodeConfig node : spare) {
                String name = region + "-log-" + (2 + spare.indexOf(node));
                String dir = Path.of(node.dir()).resolveSibling(name).toString();
                nodes.remove(node);
                nodes.add(new NodeConfig(name, Role.LOG, region, name, node.host(), node.listen(), node.port(), dir));
            }
        }
        return new ClusterConfig(config.id(), List.copyOf(nodes)).withVotersPerRegion(3);
    }
}
