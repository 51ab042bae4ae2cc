package dev.tarn.cli.node;

import com.google.common.base.Strings;
import com.google.common.io.Closer;
import dev.tarn.broker.BrokerNode;
import dev.tarn.cli.Subcommand;
import dev.tarn.controller.ControllerNode;
import dev.tarn.gateway.GatewayNode;
import dev.tarn.local.LocalCluster;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.runtime.RunningNode;
import dev.tarn.server.Scheduling;
import dev.tarn.server.ServerNode;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Runs one node of the cluster file, or several servers, in the foreground until a signal stops them. */
public abstract class NodeCommand extends Subcommand {
    private final Role role;
    private final Starter starter;

    // Optional only so that `tarn server drain NODE` parses.
    @Parameters(
            paramLabel = "NODE",
            arity = "0..*",
            description = "The node's name in the cluster file. For tests, several servers may share a process.")
    List<String> names = new ArrayList<>();

    @Mixin
    Exposure exposure = new Exposure();

    NodeCommand(Role role, Starter starter) {
        this.role = role;
        this.starter = starter;
    }

    interface Starter {
        RunningNode start(ClusterConfig cluster, NodeConfig node, MeterRegistry metrics);
    }

    @Override
    protected final void run() throws IOException, InterruptedException {
        List<NodeConfig> nodes = findNodes();
        for (NodeConfig node : nodes) {
            exposure.check(cluster(), node);
            hideData(node);
        }
        openAllJars();
        exitWithOwner();
        try (Closer monitors = Closer.create()) {
            List<RunningNode> started = new ArrayList<>();
            for (NodeConfig node : nodes) {
                started.add(start(node, monitors));
            }
            Systemd.announce(() -> started.stream().allMatch(RunningNode::ready));
            Thread.currentThread().join();
        }
    }

    private RunningNode start(NodeConfig node, Closer monitors) throws InterruptedException {
        Logger log = LoggerFactory.getLogger(NodeCommand.class);
        log.info("Starting {} on {}", node.name(), node.address());
        SlowStart.warning(node, SlowStart.SETTING).ifPresent(log::warn);
        ClusterConfig cluster = cluster().asNode(node.name());
        Enrolment enrolment = new Enrolment(cluster, node);
        enrolment.require();
        MonitoringServer monitoring = monitors.register(new MonitoringServer(node, cluster.security()));
        RunningNode started = starter.start(cluster, node, monitoring.registry());
        Scheduling.rankByName();
        monitoring.setDrained(started::drained);
        monitoring.setReadiness(started::ready);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(started, monitoring, log), "stop"));
        enrolment.keepNotes();
        return started;
    }

    /** At its first start, a node has yet to make its folder. */
    @Override
    protected final String[] ownFolders() {
        Path dir = Path.of(findNodes().getFirst().dir());
        return new String[] {String.valueOf(Files.isDirectory(dir) ? dir : dir.getParent())};
    }

    private List<NodeConfig> findNodes() {
        if (names.isEmpty()) {
            throw wrongUsage("Missing required parameter: 'NODE'");
        }
        if (names.size() > 1 && role != Role.SERVER) {
            throw wrongUsage("Each " + role + " node needs a process of its own. Name only one");
        }
        return names.stream().distinct().map(this::findNode).toList();
    }

    private NodeConfig findNode(String name) {
        ClusterConfig cluster = cluster();
        // The status of wrong usage keeps systemd from starting it again and again.
        NodeConfig node = checkUsage(() -> cluster.node(name));
        if (node.role() != role) {
            throw wrongUsage(name + " is a " + node.role() + " node; start it with: tarn " + node.role() + " " + name);
        }
        return node;
    }

    private static void stop(RunningNode started, MonitoringServer monitoring, Logger log) {
        monitoring.setReadiness(() -> false);
        try {
            started.close();
            log.info("Stopped");
        } catch (RuntimeException e) {
            log.error("Did not stop cleanly", e);
        }
    }

    /** The launcher's umask makes new files private. These folders may be from a release that had none. */
    private static void hideData(NodeConfig node) throws IOException {
        for (String name : List.of("replicas", "kafka")) {
            Path data = Path.of(node.dir(), name);
            if (Files.isDirectory(data)
                    && Files.getPosixFilePermissions(data).contains(PosixFilePermission.OTHERS_EXECUTE)) {
                Files.setPosixFilePermissions(data, PosixFilePermissions.fromString("rwx------"));
            }
        }
    }

    /** The JVM opens each jar on first use. Once open, it is safe from a rebuild or an upgrade that replaces it. */
    private static void openAllJars() throws IOException {
        ClassLoader.getSystemResources("META-INF/MANIFEST.MF").asIterator().forEachRemaining(jar -> {});
    }

    private static void exitWithOwner() {
        String owner = System.getenv(LocalCluster.OWNER_VARIABLE);
        if (!Strings.isNullOrEmpty(owner)) {
            ProcessHandle.of(Long.parseLong(owner))
                    .<CompletableFuture<?>>map(ProcessHandle::onExit)
                    .orElse(CompletableFuture.completedFuture(null))
                    .thenRun(() -> Runtime.getRuntime().halt(ExitCode.SOFTWARE));
        }
    }

    @Command(
            name = "log",
            description = "Run a log node, or override those that wait.",
            subcommands = LogOverride.class)
    public static final class Log extends NodeCommand {
        Log() {
            super(Role.LOG, BrokerNode::start);
        }
    }

    @Command(name = "controller", description = "Run a controller.")
    public static final class Controller extends NodeCommand {
        Controller() {
            super(Role.CONTROLLER, ControllerNode::start);
        }
    }

    @Command(
            name = "server",
            description = "Run a server, or drain, restore or remove one.",
            subcommands = {ServerChange.Drain.class, ServerChange.Restore.class, ServerChange.Remove.class})
    public static final class Server extends NodeCommand {
        Server() {
            super(Role.SERVER, ServerNode::start);
        }
    }

    @Command(name = "gateway", description = "Run an HTTP and Redis gateway.")
    public static final class Gateway extends NodeCommand {
        Gateway() {
            super(Role.GATEWAY, GatewayNode::start);
        }
    }
}
