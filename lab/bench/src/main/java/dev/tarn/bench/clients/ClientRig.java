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
import dev.tarn.security.Authority;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three measured servers with two pushed datasets, and one server in each other region. This process keeps off their cores. */
final class ClientRig implements AutoCloseable {
    static final String DATASET = "clients";
    static final String DATA = """
            keys = 100_000
            partitions = 12
            value_bytes = 1024
            batch_keys = 100
            reads_per_second = 1000
            warmup_seconds = 0
            """;

    static final String REGION = Layout.REGIONS.getFirst();
    static final Duration TIMEOUT = Duration.ofMillis(100);

    private static final int HEAVY_BYTES_PER_SECOND = 10_000_000;
    private static final int DATA_BYTES = 100_000 * 1024;
    /** With fewer cores, the quiet reader shares those of the log. */
    private static final int CORES_FOR_QUIET_READER = 10;
    /** The drivers' threads start in this time, so that the first reads aren't late. */
    private static final Duration LEAD = Duration.ofMillis(50);

    private static final NodeOptions FULL_SPEED =
            new NodeOptions(List.of(), List.of("env", "-u", "TARN_CROWDED", "-u", "TARN_NODES_HERE"));

    final LocalCluster cluster;
    final List<LocalNode> servers;
    final QuietReader quiet;
    /** The generator's cores. */
    final List<Integer> own;
    /** Those, the servers' and the quiet reader's. */
    final List<Integer> timed;

    private final List<Integer> all = Cores.allowed();
    private final int serverCores;
    private final List<String> dataSettings;
    private final List<TarnClient> clients = new CopyOnWriteArrayList<>();
    private final TarnTarget target;

    /** With {@code whole}, all servers of all regions are measured instead, under a heavy stream. */
    ClientRig(Path dir, Layout layout, ClientsBench.Plan plan, boolean whole)
            throws IOException, GeneralSecurityException {
        Predicate<NodeConfig> measured =
                node -> node.role() == Role.SERVER && (whole || node.region().equals(REGION));
        serverCores = whole ? Math.max(1, all.size() * 9 / 16) : plan.serverCores();
        int supportEnd = serverCores + Math.max(1, all.size() / 8);
        int quietEnd = supportEnd + (all.size() < CORES_FOR_QUIET_READER ? 0 : 2);
        List<Integer> support = all.subList(serverCores, supportEnd);
        List<Integer> quietCpus = quietEnd > supportEnd ? all.subList(supportEnd, quietEnd) : support;
        own = all.subList(Math.min(quietEnd, all.size() - 1), all.size());
        timed = Stream.of(all.subList(0, serverCores), quietCpus, own)
                .flatMap(List::stream)
                .toList();
        List<Integer> rest = all.subList(serverCores, all.size());
        cluster = LocalCluster.create(
                dir,
                layout,
                full -> plan.tls()
                        ? withoutSpares(full, measured).securedBy(dir.resolve("security"))
                        : withoutSpares(full, measured));
        cluster.tieToThisProcess();
        if (plan.tls()) {
            new Authority(cluster.config()).init();
        }
        servers = cluster.nodes(measured);
        cluster.nodes().forEach(node -> node.setOptions(NodeOptions.DEFAULT.pinnedTo(Cores.list(rest))));
        servers.forEach(server -> server.setOptions(FULL_SPEED.pinnedTo("" + cpuOf(server))));
        cluster.up();
        TarnTarget.holdValues(false);
        // Larger values make no more bytes in all, so that a rebuild takes as long.
        dataSettings = List.of(
                "seed = " + plan.seed(),
                "writes_per_second = " + (whole ? HEAVY_BYTES_PER_SECOND / plan.valueBytes() : 100),
                "value_bytes = " + plan.valueBytes(),
                "keys = " + Math.min(100_000, DATA_BYTES / plan.valueBytes()));
        target = fill(DATASET, workload());
        fill(QuietReader.DATASET, QuietReader.workload(plan.valueBytes(), plan.seed(), 0))
                .close();
        for (LocalNode node : cluster.nodes(measured.negate())) {
            node.process().ifPresent(process -> Cores.pin(process, support));
        }
        quiet = new QuietReader(cluster.file(), plan.valueBytes(), plan.seed(), quietCpus);
        Cores.pin(ProcessHandle.current(), own);
    }

    int cpuOf(LocalNode server) {
        return all.get(servers.indexOf(server) % serverCores);
    }

    private TarnTarget fill(String name, Workload data) {
        TarnTarget filled = new TarnTarget(cluster.config(), REGION, name, 0, servers);
        filled.create(data.partitions());
        filled.push(new Corpus(data), 1);
        return filled;
    }

    Workload workload(String... settings) {
        return Workload.of(
                DATA, Stream.concat(dataSettings.stream(), Stream.of(settings)).toArray(String[]::new));
    }

    private static ClusterConfig withoutSpares(ClusterConfig full, Predicate<NodeConfig> measured) {
        return new ClusterConfig(
                full.id(),
                full.nodes().stream()
                        .filter(node -> measured.test(node)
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

    /** In the last region, which is ours if there is only one. */
    TarnClient connectAbroad() {
        return TarnClient.connect(
                cluster.config(), cluster.config().nodes().getLast().region(), 1);
    }

    /** Of a second version, which it leaves to the caller to commit. */
    TarnTarget.Written writePush() {
        return target.writePush(new Corpus(workload()), 2);
    }

    void rollBack() {
        target.rollBack();
    }

    ClientCrowd crowd(int size, Duration timeout) {
        return new ClientCrowd(
                IntStream.range(0, size).parallel().mapToObj(_ -> connect()).toList(), DATASET, timeout);
    }

    Load load(ClientCrowd crowd, String... settings) {
        return load(crowd.readers(Math.max(1, own.size() / 2)), settings);
    }

    Load load(List<Target.Reader> readers, String... settings) {
        return new Load(workload(settings), target.readBy(readers), Duration.ofSeconds(1));
    }

    /** Throws if an answer was wrong. */
    static List<WindowReport> run(Load load, List<Runnable> alongside) {
        List<WindowReport> windows = load.runAfter(LEAD, alongside);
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
        quiet.close();
        target.close();
        cluster.kill(cluster.nodes());
        Cores.pin(ProcessHandle.current(), all);
    }
}
