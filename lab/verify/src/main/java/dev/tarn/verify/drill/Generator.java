package dev.tarn.verify.drill;

import com.google.common.collect.Lists;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.SharedRun;
import dev.tarn.bench.TarnTarget;
import dev.tarn.bench.Workload;
import dev.tarn.client.TarnClient;
import dev.tarn.log.KafkaLog;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.States;
import dev.tarn.verify.history.History;
import dev.tarn.verify.traffic.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One process of a drill's clients. Each client reads both datasets.
 *
 * @param index from 0 over all regions, the first region's first
 */
public record Generator(DrillPlan plan, ClusterConfig cluster, int index, Consumer<String> progress) {
    /** So many, of 100 keys, reach 19 of 20 servers in a region of 200. */
    private static final int OPENING_READS = 12;

    public Generator {
        int count = plan.generators() * cluster.regions().size();
        DrillPlan.require(index >= 0 && index < count, "The generators are numbered from 0 to " + (count - 1));
    }

    /** The start is asked for once the clients have connected. */
    public void run(Supplier<Instant> start, Path dir) throws IOException {
        Path historyFile = Records.HISTORY.in(dir, name());
        int regions = cluster.regions().size();
        Workload workload = plan.workload(region().equals(Timetable.leavingRegion(cluster)), regions);
        History history = new History();
        List<TarnClient> clients = new ArrayList<>();
        Supplier<TarnClient> connect = () -> {
            clients.add(TarnClient.connect(cluster, region(), 1));
            return clients.getLast();
        };
        try (TarnTarget target = new TarnTarget(
                        connect,
                        () -> new KafkaLog(cluster, region()),
                        DrillPlan.LOADED,
                        plan.clientsPerGenerator(),
                        List.of());
                Recorder recorder = new Recorder(cluster, region(), plan.traffic(index, regions), history);
                ExecutorService beside = Executors.newSingleThreadExecutor()) {
            recorder.readThrough(clients);
            clients.forEach(this::openConnections);
            progress.accept("The clients have connected");
            Recorder.Schedule schedule = new Recorder.Schedule(
                    start.get(),
                    plan.seconds().total(),
                    index == 0 ? List.of(plan.seconds().startOf(Phase.ROLLOUT)) : List.of(),
                    List.of());
            CompletableFuture<Void> recorded = CompletableFuture.runAsync(
                    () -> recorder.run(schedule, progress, () -> compareIfFirst(recorder)), beside);
            shared(workload, schedule.start()).on(target).write(Records.LOAD.in(dir, name()));
            TarnClient.await(recorded);
        } finally {
            history.write(historyFile);
        }
    }

    /** Sends the same reads to echoes on the servers' machines. */
    public void measureFloor(Supplier<Instant> start, Path dir) throws IOException {
        Path file = Records.FLOOR.in(dir, name());
        shared(plan.floorWorkload(cluster.regions().size()), start.get())
                .onEcho(States.FEWEST_REPLICAS)
                .write(file);
    }

    /**
     * As in an application that has run for a while. Hundreds of clients that all shook hands at their first read would fill a shared
     * machine. The reads have the plan's mix, which decides whether large ones get connections of their own.
     */
    private void openConnections(TarnClient client) {
        TarnClient.await(client.prepare(DrillPlan.RECORDED));
        TarnClient.await(client.prepare(DrillPlan.LOADED));
        Workload data = plan.data();
        Corpus corpus = new Corpus(data);
        double smallForEach = plan.recordedRate() / plan.generators() / data.readsPerSecond();
        for (int large = 1, small = 0; large <= OPENING_READS; large++) {
            for (; small + 1 <= large * smallForEach; small++) {
                tryToRead(client, DrillPlan.RECORDED, List.of(new byte[1]));
            }
            List<byte[]> keys = ThreadLocalRandom.current()
                    .longs(Math.round(data.batchKeys().mean()), 0, corpus.keys())
                    .mapToObj(corpus::keyOf)
                    .toList();
            tryToRead(client, DrillPlan.LOADED, keys);
        }
    }

    private void tryToRead(TarnClient client, String dataset, List<byte[]> keys) {
        try {
            client.raw(dataset).getAll(keys);
        } catch (TarnException e) {
            progress.accept("A read before the warm-up failed: " + e.getMessage());
        }
    }

    private void compareIfFirst(Recorder recorder) {
        if (index == 0) {
            List<NodeConfig> lost = cluster.nodes(Role.SERVER, Timetable.leavingRegion(cluster));
            recorder.compareReplicas(Set.copyOf(Lists.transform(lost, NodeConfig::name)));
        }
    }

    private SharedRun shared(Workload workload, Instant start) {
        return new SharedRun(workload, cluster, region(), plan.clientsPerGenerator(), start, progress);
    }

    private String region() {
        return cluster.regions().get(index / plan.generators());
    }

    private String name() {
        return "generator-" + index;
    }
}
