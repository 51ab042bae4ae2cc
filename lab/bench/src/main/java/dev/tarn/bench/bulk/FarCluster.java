package dev.tarn.bench.bulk;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.bench.TarnTarget;
import dev.tarn.bench.Tools;
import dev.tarn.bench.peers.Cores;
import dev.tarn.local.Layout;
import dev.tarn.local.LocalCluster;
import dev.tarn.local.LocalNode;
import dev.tarn.local.NodeOptions;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A running cluster across {@link Links}. Each region has a log node of four cores, a controller and a server, and the first
 * has two more servers.
 */
final class FarCluster implements AutoCloseable {
    static final String HOME = Layout.REGIONS.getFirst();

    private static final int SERVERS_AT_HOME = 3;
    private static final int NODE_CORES = 4;

    /** With fewer, all processes share all cores. */
    private static final int CORES_TO_PIN = 24;

    private final Process links;
    private final LocalCluster cluster;

    FarCluster(Path dir, BulkBench.Settings settings) throws IOException {
        links = Links.connect(dir, settings.linkMbit());
        cluster = LocalCluster.create(
                dir,
                new Layout(SERVERS_AT_HOME, Layout.DEFAULT_PORT),
                full -> settings.tls() ? spread(full).securedBy(dir.resolve("security")) : spread(full));
        cluster.tieToThisProcess();
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::destroy));
        if (settings.tls()) {
            Tools.issueCertificates(cluster.config());
        }
        if (settings.othersDir() != null) {
            keepOthersIn(Files.createTempDirectory(settings.othersDir(), "tarn-bench"));
        }
        List<Integer> cores = Cores.allowed();
        List<LocalNode> logs = nodes(Role.LOG);
        boolean pinned = cores.size() >= CORES_TO_PIN;
        // The first cores take the disk's interrupts.
        List<Integer> shared = pinned ? cores.subList(0, cores.size() - logs.size() * NODE_CORES - 1) : cores;
        for (LocalNode node : cluster.nodes()) {
            List<String> flags =
                    new ArrayList<>(List.of(Links.jvmFlag(dir, node.config().region())));
            flags.add("-XX:ActiveProcessorCount=" + NODE_CORES);
            int first = shared.size() + logs.indexOf(node) * NODE_CORES;
            List<Integer> own = pinned && logs.contains(node) ? cores.subList(first, first + NODE_CORES) : shared;
            node.setOptions(new NodeOptions(flags, pinned ? List.of("env", "-u", "TARN_CROWDED") : List.of())
                    .pinnedTo(Cores.list(own)));
        }
        if (pinned) {
            Cores.pin(links.toHandle(), List.of(cores.getLast()));
            Cores.pin(ProcessHandle.current(), shared);
        }
        cluster.up();
    }

    /** The first log node then has its disk to itself. */
    private void keepOthersIn(Path elsewhere) throws IOException {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            cluster.kill(cluster.nodes());
            try {
                MoreFiles.deleteRecursively(elsewhere, RecursiveDeleteOption.ALLOW_INSECURE);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }));
        for (LocalNode other :
                cluster.nodes(node -> node.role() != Role.LOG || !node.region().equals(HOME))) {
            Path dir = cluster.file().resolveSibling(other.config().dir());
            Files.createDirectories(requireNonNull(dir.getParent()));
            Files.createSymbolicLink(dir, Files.createDirectory(elsewhere.resolve(other.name())));
        }
    }

    private static ClusterConfig spread(ClusterConfig config) {
        return new ClusterConfig(
                config.id(),
                config.nodes().stream()
                        .filter(node -> node.role() != Role.GATEWAY)
                        .filter(node -> node.name().endsWith("-1")
                                || (node.role() == Role.SERVER && node.region().equals(HOME)))
                        .map(node -> new NodeConfig(
                                node.name(),
                                node.role(),
                                node.region(),
                                node.zone(),
                                Links.hostName(node.region()),
                                node.listen(),
                                node.port(),
                                node.dir()))
                        .toList());
    }

    LocalCluster local() {
        return cluster;
    }

    /** Those of the first region come first. */
    List<LocalNode> nodes(Role role) {
        return cluster.nodes(node -> node.role() == role);
    }

    TarnTarget dataset(String name, int readers) {
        return new TarnTarget(cluster.config(), HOME, name, readers, List.of());
    }

    @Override
    public void close() {
        cluster.kill(cluster.nodes());
        links.destroy();
    }
}
