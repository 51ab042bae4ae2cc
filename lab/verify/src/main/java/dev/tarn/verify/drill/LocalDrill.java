package dev.tarn.verify.drill;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.local.Installation;
import dev.tarn.local.Layout;
import dev.tarn.local.LocalCluster;
import dev.tarn.local.LocalNode;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A whole drill on this machine: it starts a cluster and the generators, and makes the faults. The folder keeps the logs and records. */
public final class LocalDrill implements AutoCloseable {
    private static final Duration LEAD = Duration.ofSeconds(2);
    /** A generator prepares each of its clients once it knows the start. */
    private static final Duration LEAD_PER_CLIENT = Duration.ofMillis(80);

    private static final Duration ECHO_LEAD = Duration.ofSeconds(15);
    private static final Duration READ_BACK = Duration.ofMinutes(5);

    private final DrillPlan plan;
    private final Path dir;
    private final Path records;
    private final Consumer<String> progress;
    private final LocalCluster cluster;
    private final List<Process> children = new ArrayList<>();

    /** Starts nothing yet. */
    public LocalDrill(DrillPlan plan, Layout layout, boolean tls, Path dir, Consumer<String> progress)
            throws IOException, InterruptedException {
        this.plan = plan;
        this.dir = dir;
        this.progress = progress;
        records = dir.resolve("records");
        LocalCluster.create(dir, layout, LocalDrill::inThreeZones);
        if (tls) {
            awaitSuccess("security", tarn("security", List.of("security", "init")));
        }
        cluster = LocalCluster.open(dir);
        cluster.tieToThisProcess();
        Runtime.getRuntime().addShutdownHook(new Thread(this::endChildren));
    }

    /** Runs it to its end. {@code join} has the arguments of {@code tarn} that run a generator of this plan */
    public DrillReport run(List<String> join, boolean withFloor) throws IOException, InterruptedException {
        cluster.up();
        progress.accept("The cluster is up");
        Map<NodeConfig, String> processOf = new HashMap<>();
        cluster.processes()
                .forEach(process -> process.forEach(
                        node -> processOf.put(node.config(), process.getFirst().name())));
        Timetable timetable =
                new Timetable(plan, cluster.config(), node -> Objects.requireNonNull(processOf.get(node)));
        try (Conductor conductor = new Conductor(timetable, progress)) {
            conductor.prepare(records);
            List<Process> generators = startGenerators("generator", join);
            Instant start = tellStart(generators, LEAD.plus(LEAD_PER_CLIENT.multipliedBy(plan.clients())));
            Thread.ofPlatform()
                    .daemon()
                    .name("drill-faults")
                    .start(() -> timetable.faults().forEach(fault -> cause(fault, start)));
            conductor.run(start, records);
            for (Process generator : generators) {
                // What it failed at is in its records.
                generator.waitFor(READ_BACK);
            }
        }
        if (withFloor) {
            endChildren();
            cluster.kill(cluster.nodes());
            measureFloor(join);
        }
        return DrillReport.of(plan, Layout.REGIONS.size(), records, progress);
    }

    private void measureFloor(List<String> join) throws IOException, InterruptedException {
        for (List<LocalNode> process : cluster.processes()) {
            if (process.getFirst().config().role() == Role.SERVER) {
                tarn("echo", concat(List.of("bench", "echo"), Lists.transform(process, LocalNode::name)));
            }
        }
        List<Process> generators = startGenerators("floor", concat(join, List.of("--floor")));
        tellStart(generators, ECHO_LEAD);
        for (Process generator : generators) {
            awaitSuccess("floor-" + generators.indexOf(generator), generator);
        }
        endChildren();
    }

    /** Each prints a line once it is ready for the start time. */
    private List<Process> startGenerators(String name, List<String> join) throws IOException {
        List<Process> generators = new ArrayList<>();
        for (int i = 0; i < plan.generators() * Layout.REGIONS.size(); i++) {
            generators.add(tarn(name + "-" + i, concat(join, List.of("--index=" + i, "--out=" + records))));
        }
        for (Process generator : generators) {
            if (generator.inputReader().readLine() == null) {
                throw failed(name + "-" + generators.indexOf(generator));
            }
        }
        return generators;
    }

    private Instant tellStart(List<Process> generators, Duration lead) throws IOException {
        Instant start = Instant.now().plus(lead).plusSeconds(plan.data().warmupSeconds());
        for (Process generator : generators) {
            generator.outputWriter().append(start + "\n").close();
        }
        progress.accept("Second 0 is at " + start);
        return start;
    }

    private void cause(Timetable.Fault fault, Instant start) {
        List<LocalNode> processes = cluster.processes().stream()
                .map(List::getFirst)
                .filter(node -> fault.nodes().contains(node.config()))
                .toList();
        Conductor.sleepUntil(start, fault.second());
        progress.accept("Second %d: %s %d nodes"
                .formatted(fault.second(), fault.act(), fault.nodes().size()));
        switch (fault.act()) {
            case PAUSE -> processes.parallelStream().forEach(LocalNode::pause);
            case RESUME -> processes.parallelStream().forEach(LocalNode::resume);
            case KILL -> cluster.kill(processes);
        }
    }

    private synchronized Process tarn(String name, List<String> arguments) throws IOException {
        Files.createDirectories(dir.resolve("logs"));
        ProcessBuilder tarn = new ProcessBuilder(concat(
                        List.of(
                                Installation.detacher(),
                                "" + Installation.launcher(),
                                "--cluster",
                                "" + dir.resolve(LocalCluster.FILE_NAME)),
                        arguments))
                .redirectError(Redirect.appendTo(logOf(name).toFile()));
        tarn.environment().putIfAbsent("TARN_CROWDED", "1");
        tarn.environment().merge("TARN_JAVA_OPTS", "-XX:ActiveProcessorCount=2", (users, ours) -> ours + " " + users);
        children.add(tarn.start());
        return children.getLast();
    }

    private void awaitSuccess(String name, Process process) throws InterruptedException {
        if (!process.waitFor(READ_BACK) || process.exitValue() != 0) {
            throw failed(name);
        }
    }

    private TarnException failed(String name) {
        return new TarnException(ErrorCode.UNAVAILABLE, "A part of the drill failed. See " + logOf(name));
    }

    private Path logOf(String name) {
        return dir.resolve("logs").resolve(name + ".log");
    }

    private synchronized void endChildren() {
        children.forEach(Process::destroyForcibly);
        children.clear();
    }

    private static List<String> concat(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private static ClusterConfig inThreeZones(ClusterConfig config) {
        return new ClusterConfig(
                config.id(),
                config.nodes().stream()
                        .filter(node -> node.role() != Role.GATEWAY)
                        .map(node -> {
                            int zone = config.nodes(node.role(), node.region()).indexOf(node) % Timetable.ZONES + 1;
                            return new NodeConfig(
                                    node.name(),
                                    node.role(),
                                    node.region(),
                                    node.region() + "-" + zone,
                                    node.host(),
                                    node.listen(),
                                    node.port(),
                                    node.dir());
                        })
                        .toList());
    }

    @Override
    public void close() throws IOException {
        endChildren();
        cluster.kill(cluster.nodes());
        if (Files.exists(dir.resolve("data"))) {
            MoreFiles.deleteRecursively(dir.resolve("data"), RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
