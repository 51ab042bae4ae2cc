package dev.tarn.broker;

import static org.awaitility.Awaitility.await;

import dev.tarn.log.KafkaClients;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.Topic;
import dev.tarn.net.NettyTransport;
import dev.tarn.proto.Call;
import dev.tarn.proto.DiskHealth;
import dev.tarn.proto.DiskStamp;
import dev.tarn.proto.NodeReport;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.utils.Utils;
import org.awaitility.core.ConditionTimeoutException;

/** Log nodes as real processes on loopback, and what can be done to them. Node i is in region i modulo 3. */
final class LogCluster implements AutoCloseable {
    static final List<String> REGIONS = List.of("east", "central", "west");
    static final Duration PATIENCE = Duration.ofSeconds(90);

    static final int DESCRIPTORS = 2048;

    // Above the ports that local clusters choose from, which know nothing of this lock.
    private static final int FIRST_PORT = 15_400;
    private static final int LAST_PORT = 16_320;
    private static final int PORTS_PER_CLUSTER = 40;

    private static final Path SETSID = Path.of("/usr/bin/setsid");

    final ClusterConfig config;
    private final ServerSocket portLock;
    private final Path root;
    private final int port;
    private final Map<Integer, Process> processes = new HashMap<>();
    private int voters = 1;
    private boolean listsAServer;
    private String logLevel = System.getProperty("broker.log.level", "WARN");

    LogCluster(Path root, int nodes) throws IOException {
        this.root = root;
        this.portLock = lockPorts();
        this.port = portLock.getLocalPort() + 1;
        this.config = config(root, port, nodes);
    }

    /** Holds the first port of a block, which keeps other test runs out of it even while the nodes are down. */
    private static ServerSocket lockPorts() throws IOException {
        for (int first = FIRST_PORT; ; first += PORTS_PER_CLUSTER) {
            try {
                return new ServerSocket(first, 1, InetAddress.getLoopbackAddress());
            } catch (BindException taken) {
                if (first >= LAST_PORT) {
                    throw taken;
                }
            }
        }
    }

    static ClusterConfig config(Path root, int port, int count) {
        List<NodeConfig> nodes = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            String dir = root.resolve(name(i)).toString();
            int first = port + i * NodeConfig.PORTS;
            nodes.add(new NodeConfig(name(i), Role.LOG, REGIONS.get(i % 3), "a", "127.0.0.1", "127.0.0.1", first, dir));
        }
        return new ClusterConfig("test" + port, nodes);
    }

    /** Nodes that start from now on have it in their cluster file. The test may play its part. */
    NodeConfig listAServer() {
        listsAServer = true;
        return withAServer(config).nodes().getLast();
    }

    static ClusterConfig withAServer(ClusterConfig logNodes) {
        List<NodeConfig> nodes = new ArrayList<>(logNodes.nodes());
        int port = nodes.getLast().port() + NodeConfig.PORTS;
        nodes.add(new NodeConfig("server", Role.SERVER, "east", "a", "127.0.0.1", "127.0.0.1", port, "unused"));
        return new ClusterConfig(logNodes.id(), nodes);
    }

    private static String name(int node) {
        return "log" + node;
    }

    Path dir(int node) {
        return root.resolve(name(node));
    }

    void start(int... nodes) throws IOException {
        start(true, nodes);
    }

    /** The nodes that start from now on print all that Kafka tells. */
    void logVerbosely() {
        logLevel = "INFO";
    }

    /** With a cluster file that gives so many of each region's nodes a vote. */
    void startWithVoters(int votersPerRegion, int... nodes) throws IOException {
        voters = votersPerRegion;
        start(nodes);
        voters = 1;
    }

    /** Without the guard it is stock Kafka, with the same settings, on directories that are already formatted. */
    void start(boolean guarded, int... nodes) throws IOException {
        for (int node : nodes) {
            Files.deleteIfExists(root.resolve(name(node) + ".ready"));
            ProcessBuilder builder = new ProcessBuilder(
                    "sh",
                    "-c",
                    "ulimit -n " + DESCRIPTORS + " && exec \"$0\" \"$@\"",
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-Xmx384m",
                    "-XX:+UseSerialGC",
                    "-XX:TieredStopAtLevel=1",
                    "--enable-native-access=ALL-UNNAMED",
                    "--sun-misc-unsafe-memory-access=allow",
                    "-Dkafka.log.level=" + logLevel,
                    "-Dunguarded=" + !guarded,
                    "-Dvoters=" + voters,
                    "-Dserver=" + listsAServer,
                    BrokerMain.class.getName(),
                    root.toString(),
                    String.valueOf(port),
                    String.valueOf(config.nodes().size()),
                    name(node));
            builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
            useClassArchive(builder);
            // As a local cluster's nodes do. Linux may divide the CPU evenly among sessions, and they would get it all.
            if (Files.isExecutable(SETSID)) {
                builder.command().addFirst(SETSID.toString());
            }
            builder.redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(
                            root.resolve(name(node) + ".log").toFile()));
            processes.put(node, builder.start());
        }
    }

    /** A whole test run has one. It holds for a class path that starts as the launcher's does. */
    private static void useClassArchive(ProcessBuilder node) throws IOException {
        String archive = System.getenv("TARN_CLASS_ARCHIVE");
        if (archive != null) {
            Path lib = Path.of(archive).getParent().resolveSibling("lib");
            try (var brokerJar = Files.newDirectoryStream(lib, "tarn-broker-*.jar")) {
                String archived = brokerJar.iterator().next() + ":" + lib.resolve("*");
                node.environment().merge("CLASSPATH", archived, (own, first) -> first + ":" + own);
            }
            node.command().add(node.command().indexOf(BrokerMain.class.getName()), "-XX:SharedArchiveFile=" + archive);
        }
    }

    boolean isAlive(int node) {
        return processes.get(node).isAlive();
    }

    DiskHealth health(int node) throws ExecutionException, InterruptedException {
        return report(node).getDisk();
    }

    NodeReport report(int node) throws ExecutionException, InterruptedException {
        return call(node, Call.newBuilder().setDescribeNode(Nothing.getDefaultInstance()))
                .getNodeReport();
    }

    void override(int node) throws ExecutionException, InterruptedException {
        call(node, Call.newBuilder().setOverrideGuard(Nothing.getDefaultInstance()));
    }

    /** A node doesn't start without the only other holder of a partition, unless an operator says so. */
    void startWithoutOtherHolders(int node) throws IOException, ExecutionException, InterruptedException {
        start(node);
        eventually("it waits for them", () -> health(node).getWaiting().contains("they may hold a later part"));
        override(node);
    }

    private Reply call(int node, Call.Builder call) throws ExecutionException, InterruptedException {
        try (NettyTransport transport = new NettyTransport(config, 1)) {
            String address = "127.0.0.1:" + config.nodes().get(node).guardPort();
            return transport.call(address, call.build(), PATIENCE.toMillis()).get();
        }
    }

    KafkaFiles files(int node) {
        return new KafkaFiles(config, config.nodes().get(node));
    }

    DiskStamp stamp(int node) throws IOException {
        return new StampFile(dir(node).resolve("stamp")).read().orElseThrow();
    }

    /** Of a stopped node. */
    void editStamp(int node, UnaryOperator<DiskStamp.Builder> edit) throws IOException {
        new StampFile(dir(node).resolve("stamp"))
                .write(edit.apply(stamp(node).toBuilder()).build());
    }

    boolean ready(int node) {
        return Files.exists(root.resolve(name(node) + ".ready"));
    }

    void awaitReady(int... nodes) {
        for (int node : nodes) {
            try {
                eventually(name(node) + " is ready", () -> ready(node));
            } catch (ConditionTimeoutException late) {
                String all = processes.keySet().stream().map(this::lastWords).collect(Collectors.joining());
                throw new AssertionError(late.getMessage() + all, late);
            }
        }
    }

    /** One node's trouble keeps the others waiting, and the logs go with the test's folder. */
    private String lastWords(int node) {
        try {
            String said = output(node);
            return "%n--- %s, which %s:%n%s"
                    .formatted(
                            name(node),
                            isAlive(node) ? "runs" : "has ended",
                            said.substring(Math.max(0, said.length() - 2000)));
        } catch (IOException unreadable) {
            return unreadable.toString();
        }
    }

    void kill(int... nodes) {
        end(nodes, Process::destroyForcibly);
    }

    void stopCleanly(int... nodes) {
        end(nodes, Process::destroy);
    }

    private void end(int[] nodes, Consumer<Process> how) {
        for (int node : nodes) {
            how.accept(processes.get(node));
        }
        for (int node : nodes) {
            Process process = processes.get(node);
            eventually(name(node) + " has ended", () -> !process.isAlive());
        }
    }

    void signal(String signal, int node) throws IOException, InterruptedException {
        run("sh", "-c", "kill -" + signal + " " + processes.get(node).pid());
    }

    void wipe(int node) throws IOException {
        Utils.delete(dir(node).toFile());
    }

    /** Copies a stopped or paused node's directory aside. */
    void backUp(int node) throws IOException, InterruptedException {
        Utils.delete(Path.of(dir(node) + ".old").toFile());
        run("cp", "-a", dir(node).toString(), dir(node) + ".old");
    }

    void backUpWhileRunning(int node) throws IOException, InterruptedException {
        signal("STOP", node);
        backUp(node);
        signal("CONT", node);
    }

    void restoreBackup(int node) throws IOException, InterruptedException {
        wipe(node);
        run("cp", "-a", dir(node) + ".old", dir(node).toString());
    }

    /** As a rollback of the block device would, this leaves no sign that the files are copies. */
    void restoreSnapshot(int node) throws IOException, InterruptedException {
        restoreBackup(node);
        editStamp(node, stamp -> stamp);
    }

    private static void run(String... command) throws IOException, InterruptedException {
        if (new ProcessBuilder(command).start().waitFor() != 0) {
            throw new IOException("Failed: " + List.of(command));
        }
    }

    String output(int node) throws IOException {
        return Files.readString(root.resolve(name(node) + ".log"));
    }

    List<TopicPartitionInfo> describe(Topic topic) throws ExecutionException, InterruptedException {
        String name = new KafkaLayout(config).name(topic);
        try (Admin admin = new KafkaClients(config).admin()) {
            return admin.describeTopics(List.of(name))
                    .allTopicNames()
                    .get()
                    .get(name)
                    .partitions();
        }
    }

    void awaitInSync(Topic topic, int copies) {
        eventually(
                copies + " copies are in sync",
                () -> describe(topic).stream()
                        .allMatch(partition -> partition.isr().size() == copies));
    }

    /** At least so many bytes, by changing a setting that has no effect. */
    void writeMetadata(Topic topic, int bytes) throws ExecutionException, InterruptedException {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, new KafkaLayout(config).name(topic));
        try (Admin admin = new KafkaClients(config).admin()) {
            for (int written = 0; written < bytes; ) {
                String value = IntStream.range(written, written + 2500)
                        .mapToObj(n -> n + ":1")
                        .collect(Collectors.joining(","));
                AlterConfigOp set = new AlterConfigOp(
                        new ConfigEntry("leader.replication.throttled.replicas", value), AlterConfigOp.OpType.SET);
                admin.incrementalAlterConfigs(Map.of(resource, List.of(set)))
                        .all()
                        .get();
                written += value.length();
            }
        }
    }

    void restoreLeaders() throws ExecutionException, InterruptedException {
        try (Admin admin = new KafkaClients(config).admin()) {
            admin.electLeaders(ElectionType.PREFERRED, null).partitions().get();
        }
    }

    int quorumLeader() throws ExecutionException, InterruptedException {
        try (Admin admin = new KafkaClients(config).admin()) {
            int id = admin.describeMetadataQuorum().quorumInfo().get().leaderId();
            return config.nodes().stream().map(KafkaLayout::brokerId).toList().indexOf(id);
        }
    }

    /** Repeats the call after a timeout, as a controller does. */
    static void create(LogAdmin admin, Topic topic, int partitions) {
        eventually(
                "the topic is created",
                () -> admin.create(topic, partitions).thenApply(_ -> true).get());
    }

    static void eventually(String what, Callable<Boolean> condition) {
        await(what).atMost(PATIENCE).ignoreExceptions().until(condition);
    }

    @Override
    public void close() throws IOException {
        kill(processes.keySet().stream().mapToInt(node -> node).toArray());
        portLock.close();
    }
}
