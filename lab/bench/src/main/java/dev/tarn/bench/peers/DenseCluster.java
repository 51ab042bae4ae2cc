package dev.tarn.bench.peers;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.bench.Tools;
import dev.tarn.local.Layout;
import dev.tarn.local.LocalCluster;
import dev.tarn.local.LocalNode;
import dev.tarn.local.NodeOptions;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.ClusterFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** One region: the measured server on the disk, and in memory a log node, a controller and a server to rebuild. */
final class DenseCluster implements AutoCloseable {
    static final String REGION = Layout.REGIONS.getFirst();

    private static final String SERVER = REGION + "-server-1";
    private static final String PEER = REGION + "-server-2";
    private static final Set<String> NODES = Set.of(SERVER, REGION + "-log-1", REGION + "-controller-1");
    private static final Duration START = Duration.ofMinutes(5);

    private static final int CORES_TO_DIVIDE = 8;

    private final long memoryBytes;
    private final Path onDisk;
    private final Path inMemory;
    private final LocalCluster cluster;

    DenseCluster(Path parent, Cores cores, long memoryBytes, boolean tls) throws IOException {
        this.memoryBytes = memoryBytes;
        onDisk = Files.createTempDirectory(parent, "tarn-dense-");
        inMemory = Files.createTempDirectory(Path.of("/dev/shm"), "tarn-dense-");
        cluster = LocalCluster.create(
                onDisk,
                Layout.onFreePorts(3),
                full -> only(tls ? full.securedBy(onDisk.resolve("security")) : full, Sets.union(NODES, Set.of(PEER))));
        cluster.tieToThisProcess();
        if (tls) {
            Tools.issueCertificates(cluster.config());
        }
        // A run that is interrupted would leave gigabytes in memory.
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        for (LocalNode other : cluster.nodes(node -> !node.name().equals(SERVER))) {
            other.setOptions(new NodeOptions(List.of("-Xmx2g"), List.of("env", "-u", "TARN_CROWDED"))
                    .pinnedTo(Cores.list(halfOfOthers(cores, 0))));
            Files.createDirectories(requireNonNull(dirOf(other).getParent()));
            Files.createSymbolicLink(dirOf(other), Files.createDirectory(inMemory.resolve(other.name())));
        }
        // It stands for a server that has its machine to itself.
        List<String> alone = List.of(
                "env", "-u", "TARN_NODES_HERE", "-u", "TARN_CROWDED", "TARN_SERVER_MEMORY_BYTES=" + memoryBytes);
        server().setOptions(new NodeOptions(List.of(), alone).pinnedTo(Cores.list(cores.servers())));
    }

    private static ClusterConfig only(ClusterConfig all, Set<String> names) {
        return new ClusterConfig(
                all.id(),
                all.nodes().stream().filter(node -> names.contains(node.name())).toList(),
                all.security());
    }

    /** Apart from the other nodes', since a server that starts or copies would make the reads late. */
    static List<Integer> generatorsCores(Cores cores) {
        return halfOfOthers(cores, 1);
    }

    private static List<Integer> halfOfOthers(Cores cores, int half) {
        List<Integer> all = cores.others();
        return all.size() < CORES_TO_DIVIDE
                ? all
                : Lists.partition(all, Math.ceilDiv(all.size(), 2)).get(half);
    }

    /** The cluster is founded without the peer, which is added to its file afterwards. */
    ClusterConfig start() throws IOException {
        ClusterConfig all = cluster.config();
        String whole = Files.readString(cluster.file());
        Files.delete(cluster.file());
        ClusterFile.write(cluster.file(), only(all, NODES));
        awaitReady(cluster.nodes(node -> NODES.contains(node.name())));
        Files.writeString(cluster.file(), whole);
        return all;
    }

    void awaitReady(List<LocalNode> nodes) {
        if (!cluster.start(nodes, START).isEmpty()) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "A node was not ready after " + START.toMinutes() + " min");
        }
    }

    /** Doesn't wait for it. */
    void launch(List<LocalNode> nodes) {
        cluster.start(nodes, Duration.ZERO);
    }

    void kill(List<LocalNode> nodes) {
        cluster.kill(nodes);
    }

    LocalNode server() {
        return cluster.node(SERVER);
    }

    long memoryBytes() {
        return memoryBytes;
    }

    LocalNode peer() {
        return cluster.node(PEER);
    }

    Path dirOf(LocalNode node) {
        return cluster.file().resolveSibling(node.config().dir());
    }

    @Override
    public synchronized void close() {
        if (!Files.exists(onDisk)) {
            return;
        }
        cluster.kill(cluster.nodes());
        try {
            MoreFiles.deleteRecursively(inMemory, RecursiveDeleteOption.ALLOW_INSECURE);
            MoreFiles.deleteRecursively(onDisk, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
