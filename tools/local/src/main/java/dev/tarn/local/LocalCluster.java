package dev.tarn.local;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.InetAddresses;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.ClusterState;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.ClusterFile;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * A cluster of real processes on this machine. Its folder holds cluster.toml, data/NODE/, logs/NODE.log and
 * pids/NODE.pid. The nodes outlive this process unless {@link #tieToThisProcess} is called.
 */
public final class LocalCluster {
    public static final String FILE_NAME = "cluster.toml";
    /** In a node's environment: the pid of a process that it must not outlive. */
    public static final String OWNER_VARIABLE = "TARN_OWNER_PID";

    private static final Duration READY_TIMEOUT = Duration.ofMinutes(6);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(3);

    private final Path file;
    private final ClusterConfig config;
    private final List<LocalNode> nodes;
    private volatile boolean tied;
    private boolean destroyed;

    private LocalCluster(Path file) {
        this.file = file;
        this.config = ClusterFile.read(file);
        this.nodes = config.nodes().stream()
                .map(node -> new LocalNode(node, config.asNode(node.name()).security(), file))
                .toList();
        config.nodes().forEach(this::checkLoopback);
    }

    public static Path defaultDir() {
        return Path.of(System.getenv().getOrDefault("HOME", System.getProperty("user.home")), ".tarn", "local");
    }

    public static boolean existsIn(Path dir) {
        return Files.exists(dir.resolve(FILE_NAME));
    }

    public static LocalCluster open(Path dir) {
        if (!existsIn(dir)) {
            throw new TarnException(
                    ErrorCode.NOT_FOUND, "There is no local cluster in " + dir + ". Start one with: tarn local up");
        }
        try {
            return new LocalCluster(dir.toRealPath().resolve(FILE_NAME));
        } catch (IOException e) {
            throw new UncheckedIOException("Can't open " + dir, e);
        }
    }

    /** Writes the cluster file, and starts nothing. */
    public static LocalCluster create(Path dir, Layout layout) {
        return create(dir, layout, UnaryOperator.identity());
    }

    /** As {@link #create(Path, Layout)}, with a chance to change the nodes before the file is written. */
    public static LocalCluster create(Path dir, Layout layout, UnaryOperator<ClusterConfig> adjust) {
        ClusterConfig config = adjust.apply(layout.toConfig(dir));
        // Checked first, or the file would tie the next attempt to the same ports.
        config.nodes().forEach(LocalCluster::checkPorts);
        whileLocked(dir, () -> {
            if (existsIn(dir)) {
                throw new TarnException(ErrorCode.CONFLICT, dir + " already holds a cluster");
            }
            ClusterFile.write(dir.resolve(FILE_NAME), config);
        });
        return open(dir);
    }

    public Path file() {
        return file;
    }

    public ClusterConfig config() {
        return config;
    }

    public List<LocalNode> nodes() {
        return nodes;
    }

    public List<LocalNode> nodes(Predicate<NodeConfig> filter) {
        return nodes.stream().filter(node -> filter.test(node.config())).toList();
    }

    /** The nodes that would share each process, if all started together. */
    public List<List<LocalNode>> processes() {
        return Processes.of(nodes);
    }

    public LocalNode node(String name) {
        return nodes.get(config.nodes().indexOf(config.node(name)));
    }

    /** Whether it has one region, and so one copy of its log. */
    public boolean isForDevelopment() {
        return config.regions().size() == 1;
    }

    /** Nodes started from now on exit soon after this process does, even if it is killed. */
    public void tieToThisProcess() {
        tied = true;
    }

    /** Starts what is down, and returns when every node is ready. */
    public void up() {
        List<LocalNode> unready = start(nodes, READY_TIMEOUT);
        if (!unready.isEmpty()) {
            throw new TarnException(
                    ErrorCode.UNAVAILABLE,
                    "Not ready after " + READY_TIMEOUT.toMinutes() + " minutes: "
                            + unready.stream().map(LocalNode::name).collect(joining(", "))
                            + ". The logs are in " + file.resolveSibling("logs"));
        }
        // A dataset that is created before its region knows all servers would be placed on too few.
        try (TarnClient client = TarnClient.connect(
                config.asNode(nodes.get(0).name()), config.regions().get(0))) {
            TarnClient.await(client.admin().awaitState(this::allHaveJoined, READY_TIMEOUT));
        }
    }

    /**
     * Starts those of the nodes that are down, and waits for all to be ready. Throws if one exits meanwhile.
     *
     * @return the nodes that run but aren't ready in time, as when the nodes that they need are down
     */
    public List<LocalNode> start(List<LocalNode> wanted, Duration wait) {
        List<LocalNode> launched = launchIfDown(wanted);
        List<LocalNode> unready = new ArrayList<>(wanted);
        Poll.until(wait, () -> {
            launched.forEach(LocalCluster::checkAlive);
            // A node that was killed a moment ago may have looked alive at first.
            launched.addAll(launchIfDown(
                    unready.stream().filter(node -> !launched.contains(node)).toList()));
            while (!unready.isEmpty() && unready.get(0).isReady()) {
                unready.remove(0);
            }
            return unready.isEmpty();
        });
        unready.removeIf(LocalNode::isReady);
        return unready;
    }

    /** Stops every node. The log goes last, so that the others can finish what they are saving. */
    public void down() {
        stop(nodes(node -> node.role() != Role.LOG));
        stop(nodes(node -> node.role() == Role.LOG));
    }

    /** Asks the nodes to stop, paused ones too, and kills those that take too long. */
    public void stop(List<LocalNode> stopping) {
        stopping.forEach(LocalNode::askToStop);
        Poll.until(STOP_TIMEOUT, () -> stopping.stream().noneMatch(LocalNode::isUp));
        kill(stopping);
    }

    /** As {@code kill -9} of all the nodes at once. */
    public void kill(List<LocalNode> victims) {
        victims.forEach(node -> node.process().ifPresent(ProcessHandle::destroyForcibly));
        victims.forEach(LocalNode::kill);
    }

    /** Kills every node, and deletes the cluster's folder. Safe while another thread is starting nodes. */
    public void destroy() {
        synchronized (LocalCluster.class) {
            destroyed = true;
        }
        kill(nodes);
        try {
            MoreFiles.deleteRecursively(dir(), RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw new UncheckedIOException("Can't delete " + dir(), e);
        }
    }

    private boolean allHaveJoined(ClusterState state) {
        return config.regions().stream().allMatch(region -> States.alive(state, region))
                && config.nodes(Role.SERVER).stream()
                        .allMatch(node -> Servers.named(state, node.name()).getUp());
    }

    private Path dir() {
        return requireNonNull(file.getParent());
    }

    private List<LocalNode> launchIfDown(List<LocalNode> wanted) {
        List<LocalNode> down = new ArrayList<>();
        synchronized (LocalCluster.class) {
            if (destroyed || wanted.stream().allMatch(LocalNode::isUp)) {
                return down;
            }
            whileLocked(dir(), () -> {
                wanted.stream().distinct().filter(node -> !node.isUp()).forEach(down::add);
                down.forEach(node -> checkPorts(node.config()));
                List<List<LocalNode>> processes = processes();

                for (List<LocalNode> process : processes) {
                    List<LocalNode> due =
                            process.stream().filter(down::contains).toList();
                    if (!due.isEmpty()) {
                        Launcher launcher = new Launcher(
                                processes.size(),
                                processes.size() < nodes.size(),
                                isForDevelopment(),
                                tied,
                                HomeCores.wrapper(processes, process));
                        due.get(0).launch(launcher, due.subList(1, due.size()));
                    }
                }
            });
        }
        return down;
    }

    private void checkLoopback(NodeConfig node) {
        String address = node.listen();
        if (!InetAddresses.isInetAddress(address)
                || !InetAddresses.forString(address).isLoopbackAddress()) {
            throw new TarnException(
                    ErrorCode.INVALID, file + " is not a local cluster: " + node.name() + " listens on " + address);
        }
    }

    private static void checkAlive(LocalNode node) {
        if (!node.isUp()) {
            throw new TarnException(
                    ErrorCode.UNAVAILABLE,
                    node.name() + " exited as it started: " + node.lastWords() + " (see " + node.logFile() + ")");
        }
    }

    private static void checkPorts(NodeConfig node) {
        // A process that was just killed keeps its ports for a moment.
        Poll.until(PORT_RELEASE_TIMEOUT, () -> busyPort(node).isEmpty());
        busyPort(node).ifPresent(port -> {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "Port " + port + ", which " + node.name() + " needs, is in use or not allowed. "
                            + "Free it, or give a new cluster other ports with --port");
        });
    }

    private static OptionalInt busyPort(NodeConfig node) {
        return Ports.firstBusy(node.listen(), node.port(), NodeConfig.PORTS);
    }

    /** Keeps two commands from starting the same node. */
    private static synchronized void whileLocked(Path dir, FileWork work) {
        try {
            Path lockFile = Files.createDirectories(dir.resolve("pids")).resolve(".lock");
            try (FileChannel channel =
                    FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                channel.lock();
                work.run();
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Can't write to " + dir, e);
        }
    }

    private interface FileWork {
        void run() throws IOException;
    }
}
