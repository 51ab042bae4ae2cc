package dev.tarn.simulation;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.client.TarnClient;
import dev.tarn.controller.plan.Spread;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.States;
import dev.tarn.verify.history.History;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three regions of real controllers and servers, on simulated time, network and log. */
final class World implements AutoCloseable {
    static final List<String> REGIONS = List.of("east", "north", "west");
    /** The wall clock at the start. */
    static final long EPOCH_MS = 1_800_000_000_000L;

    final Scheduler scheduler;
    final RandomGenerator random;
    final Shape shape;
    final History history = new History();
    final Truth truth;
    final StreamAudit streams;
    final Network network;
    final LogCluster log;
    final ClusterConfig cluster;
    final List<SimServer> servers = new ArrayList<>();
    final List<SimController> controllers = new ArrayList<>();
    final List<SimApplication> applications = new ArrayList<>();

    /** Dead servers that still hold files. */
    final List<CompletableFuture<Void>> closing = new ArrayList<>();

    private final List<SimProcess> processes = new ArrayList<>();
    private final Path dir;

    /** Of the controllers that start from now on. */
    Spread spread;

    /** Whether most pushes are compressed. */
    boolean compressing;

    UserKeys keys = UserKeys.PLAIN;

    /** More readers of each dataset that a simulated user starts to read. */
    Consumer<UserReads> moreReads = _ -> {};

    World(Scheduler scheduler, RandomGenerator random, Shape shape) {
        this.scheduler = scheduler;
        this.random = random;
        this.shape = shape;
        spread = shape.spread();
        dir = temporaryDirectory();
        truth = new Truth(scheduler, shape, history);
        streams = new StreamAudit(scheduler, shape.sizes());
        network = new Network(scheduler, random, streams);
        log = new LogCluster(scheduler, random, truth, streams);
        List<NodeConfig> configs = new ArrayList<>();
        for (String region : REGIONS) {
            configs.addAll(configs(region, Role.CONTROLLER, shape.controllers()));
            configs.addAll(configs(region, Role.SERVER, shape.servers()));
        }
        cluster = new ClusterConfig("simulation", configs);
        cluster.nodes(Role.CONTROLLER).forEach(config -> controllers.add(new SimController(this, config)));
        cluster.nodes(Role.SERVER).forEach(config -> servers.add(new SimServer(this, config)));
        nodes().forEach(node -> network.listen(node.config.address(), node));
    }

    private List<NodeConfig> configs(String region, Role role, int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> {
                    String name = region + "-" + role + number;
                    return new NodeConfig(
                            name,
                            role,
                            region,
                            "zone" + number % 3,
                            name,
                            "",
                            1,
                            dir.resolve(name).toString());
                })
                .toList();
    }

    private static Path temporaryDirectory() {
        Path memory = Path.of("/dev/shm");
        try {
            return Files.isWritable(memory) && memory.toFile().getTotalSpace() > 2L << 30
                    ? Files.createTempDirectory(memory, "tarn-simulation")
                    : Files.createTempDirectory("tarn-simulation");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    SimProcess newProcess(Machine machine) {
        SimProcess process = new SimProcess(scheduler, random, machine);
        processes.add(process);
        return process;
    }

    SimClient newClient(String name, String region) {
        return newClient(newProcess(new Machine(region + "-" + name, region)));
    }

    SimClient newClient(SimProcess process) {
        String region = process.machine.region();
        LogLink link = log.connect(process);
        return new SimClient(
                process, link, TarnClient.start(cluster, region, process, network.transport(process), link, random));
    }

    Path directoryOf(String name) {
        return dir.resolve(name);
    }

    List<SimNode> nodes() {
        return Stream.<SimNode>concat(controllers.stream(), servers.stream()).toList();
    }

    List<SimServer> servers(String region) {
        return servers.stream()
                .filter(server -> server.config.region().equals(region))
                .toList();
    }

    /** A partition's replicas in a region, the leader first. */
    List<SimServer> line(String region, int partition) {
        return States.placement(truth.dataset(), region, partition).getReplicasList().stream()
                .flatMap(name ->
                        servers.stream().filter(server -> server.config.name().equals(name)))
                .toList();
    }

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    boolean oneIn(int chances) {
        return random.nextInt(chances) == 0;
    }

    @Override
    public void close() {
        for (SimServer server : servers) {
            if (server.process() != null) {
                server.release(server.process());
            }
        }
        applications.stream().filter(app -> app.process() != null).forEach(app -> app.release(app.process()));
        processes.stream().filter(SimProcess::connected).forEach(SimProcess::kill);
        try {
            scheduler.await(
                    60_000, "Closing the servers", CompletableFuture.allOf(closing.toArray(CompletableFuture[]::new)));
        } finally {
            // The read path keeps its buffers per thread, and this thread runs many worlds.
            FastThreadLocal.removeAll();
            deleteFiles();
        }
    }

    private void deleteFiles() {
        try {
            MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
