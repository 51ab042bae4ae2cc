package dev.tarn.verify.chaos.load;

import dev.tarn.bench.Tools;
import dev.tarn.bench.peers.Cores;
import dev.tarn.local.LocalNode;
import dev.tarn.local.NodeOptions;
import dev.tarn.protocol.config.Role;
import dev.tarn.verify.chaos.Run;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;

/** Gives the measured servers cores of their own, so that they suffer from their own work and from nobody else's. */
final class Pinning implements AutoCloseable {
    private static final int CORES_PER_SERVER = 2;
    private static final int CORES_PER_LOG_NODE = 2;
    private static final int FEWEST_CORES = 16;
    private static final int GENERATORS_SHARE = 4;

    /** So that a generator with two or three cores overloads the servers. */
    private static final List<String> SLOW_READS =
            List.of("-XX:CompileCommand=quiet", "-XX:CompileCommand=exclude,dev.tarn.server.read.*::*");

    private final Run run;
    private final List<LocalNode> servers;
    private final List<Integer> all;
    private List<Integer> rest;

    Pinning(Run run) {
        this.run = run;
        servers = Heavy.servers(run);
        all = Cores.allowed();
        rest = all;
    }

    /** They start again as servers of one core, or each would bring a thread for every core of the machine. */
    void serversShareOneCore(Runnable warmUp) {
        for (int i = 0; i < servers.size(); i++) {
            String core = "" + all.reversed().get(i % all.size());
            run.bed()
                    .configure(
                            servers.get(i),
                            new NodeOptions(
                                            run.fullOrShort(List.of(), SLOW_READS),
                                            List.of("env", "TARN_CROWDED=" + run.fullOrShort("", "1")),
                                            false)
                                    .pinnedTo(core));
        }
        run.faults().stop(servers);
        run.recover();
        warmUp.run();
        List<Integer> others = all.subList(0, Math.max(1, all.size() - 1));
        Cores.pin(ProcessHandle.current(), others);
        run.bed().nodes().forEach(node -> pin(node, servers.contains(node) ? List.of(all.getLast()) : others));
    }

    /** Each server starts again as on a machine of its own. The generator has its cores, and all else shares the rest. */
    void separateMachines() {
        separateMachines(CORES_PER_SERVER);
    }

    /** The cores that smaller servers leave go to the generator. */
    void separateMachines(int coresPerServer) {
        if (all.size() < FEWEST_CORES) {
            run.mark("With under " + FEWEST_CORES + " cores, all processes share them");
            return;
        }
        int generatorFrom = servers.size() * coresPerServer;
        int restFrom = servers.size() * CORES_PER_SERVER + all.size() / GENERATORS_SHARE;
        rest = all.subList(restFrom, all.size());
        for (LocalNode node : run.bed().nodes()) {
            int from = servers.indexOf(node) * coresPerServer;
            place(node, from < 0 ? rest : all.subList(from, from + coresPerServer));
        }
        run.faults().stop(servers);
        run.recover();
        Cores.pin(ProcessHandle.current(), all.subList(generatorFrom, restFrom));
    }

    /** After {@link #separateMachines}. Servers that start or copy would otherwise keep the log nodes waiting for a core. */
    void separateLogNodes() {
        List<LocalNode> logs = run.bed().nodes(Role.LOG);
        int logsFrom = rest.size() - logs.size() * CORES_PER_LOG_NODE;
        if (all.size() < FEWEST_CORES || logsFrom < rest.size() / 2) {
            run.mark("The log nodes share their cores, since there are too few");
            return;
        }
        List<Integer> ofLogs = rest.subList(logsFrom, rest.size());
        rest = rest.subList(0, logsFrom);
        run.bed().nodes().stream()
                .filter(node -> !servers.contains(node))
                .forEach(node -> place(node, logs.contains(node) ? ofLogs : rest));
    }

    private void place(LocalNode node, List<Integer> cores) {
        String alone = servers.contains(node) ? "TARN_NODES_HERE=" : "TARN_CROWDED=";
        run.bed().wrap(node, List.of("env", "TARN_CROWDED=", alone, "taskset", "-c", Cores.list(cores)));
        pin(node, cores);
    }

    /** Runs a job, with its parallel streams and the threads that it starts, away from the generator's cores. */
    void elsewhere(Runnable job) {
        Heavy.inBackground(() -> {
                    Tools.run("taskset", "-p", "-c", Cores.list(rest), thisThread());
                    try (ForkJoinPool inheriting = new ForkJoinPool(rest.size())) {
                        return CompletableFuture.runAsync(job, inheriting);
                    }
                })
                .join()
                .join();
    }

    private static String thisThread() {
        try {
            return String.valueOf(
                    Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void pin(LocalNode node, List<Integer> cores) {
        node.process().ifPresent(process -> Cores.pin(process, cores));
    }

    @Override
    public void close() {
        Cores.pin(ProcessHandle.current(), all);
        for (LocalNode node : run.bed().nodes()) {
            run.bed().wrap(node, List.of());
            pin(node, all);
        }
    }
}
