package dev.tarn.bench.clients;

import dev.tarn.bench.Corpus;
import dev.tarn.bench.Load;
import dev.tarn.bench.Target;
import dev.tarn.bench.TarnTarget;
import dev.tarn.bench.WindowReport;
import dev.tarn.bench.Workload;
import dev.tarn.bench.peers.Cores;
import dev.tarn.client.TarnClient;
import dev.tarn.local.Layout;
import dev.tarn.local.LocalCluster;
import dev.tarn.local.LocalNode;
import dev.tarn.local.NodeOptions;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/** Three measured servers with a pushed dataset, and one server in each other region. This process keeps off their cores. */
final class ClientRig implements AutoCloseable {
    static final String DATASET = "clients";
    static final String DATA = """
            keys = 100_000
            partitions = 12
            value_bytes = 1024
            batch_keys = 100
            reads_per_second = 1000
            writes_per_second = 100
            warmup_seconds = 0
            """;

    private static final String REGION = Layout.REGIONS.getFirst();
    private static final int SERVERS = 3;
    private static final NodeOptions FULL_SPEED =
            new NodeOptions(List.of(), List.of("env", "-u", "TARN_CROWDED", "-u", "TARN_NODES_HERE"));

    final LocalCluster cluster;
    final List<LocalNode> servers;

    private final int drivers;
    private final List<TarnClient> clients = new CopyOnWriteArrayList<>();
    private final TarnTarget target;

    /** @param serverCores the servers share these */
    ClientRig(Path dir, Layout layout, int serverCores) {
        List<Integer> all = Cores.allowed();
        int supportEnd = serverCores + Math.max(1, all.size() / 8);
        List<Integer> own = all.subList(Math.min(supportEnd, all.size() - 1), all.size());
        List<Integer> rest = all.subList(serverCores, all.size());
        cluster = LocalCluster.create(dir, layout, ClientRig::withoutSpares);
        cluster.tieToThisProcess();
        servers = cluster.nodes(ClientRig::isMeasured);
        cluster.nodes().forEach(node -> node.setOptions(NodeOptions.DEFAULT.pinnedTo(Cores.list(rest))));
        for (int i = 0; i < SERVERS; i++) {
            servers.get(i).setOptions(FULL_SPEED.pinnedTo("" + all.get(i % serverCores)));
        }
        cluster.up();
        TarnTarget.holdValues(false);
        target = new TarnTarget(cluster.config(), REGION, DATASET, 0, servers);
        Workload data = Workload.of(DATA);
        target.create(data.partitions());
        target.push(new Corpus(data), 1);
        for (LocalNode node : cluster.nodes(node -> !isMeasured(node))) {
            node.process().ifPresent(process -> Cores.pin(process, all.subList(serverCores, supportEnd)));
        }
        Cores.pin(ProcessHandle.current(), own);
        drivers = Math.max(1, own.size() / 2);
    }

    private static boolean isMeasured(NodeConfig node) {
        return node.role() == Role.SERVER && node.region().equals(REGION);
    }

    private static ClusterConfig withoutSpares(ClusterConfig full) {
        return new ClusterConfig(
                full.id(),
                full.nodes().stream()
                        .filter(node -> isMeasured(node)
                                || node.equals(
                                        full.nodes(node.role(), node.region()).getFirst()))
                        .toList());
    }

    /** With one network thread. */
    TarnClient connect() {
        TarnClient client = TarnClient.connect(cluster.config(), REGION, 1);
        clients.add(client);
        return client;
    }

    ClientCrowd crowd(int size, Duration timeout) {
        return new ClientCrowd(
                IntStream.range(0, size).parallel().mapToObj(_ -> connect()).toList(), DATASET, timeout);
    }

    Load load(ClientCrowd crowd, String... settings) {
        return load(crowd.readers(drivers), settings);
    }

    Load load(List<Target.Reader> readers, String... settings) {
        return new Load(Workload.of(DATA, settings), target.readBy(readers), Duration.ofSeconds(1));
    }

    /** Throws if an answer was wrong. */
    static List<WindowReport> run(Load load, List<Runnable> alongside) {
        List<WindowReport> windows = load.run(alongside, _ -> {});
        if (windows.stream().anyMatch(window -> window.wrongReads() > 0)) {
            throw new TarnException(ErrorCode.CORRUPT, "A read gave a wrong answer");
        }
        return windows;
    }

    static WindowReport run(Load load) {
        return run(load, List.of()).getFirst();
    }

    void closeClients() {
        clients.parallelStream().forEach(TarnClient::close);
        clients.clear();
    }

    @Override
    public void close() {
        closeClients();
        target.close();
        cluster.kill(cluster.nodes());
    }
}
