package dev.tarn.verify.drill;

import static dev.tarn.client.TarnClient.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.bench.SharedRun;
import dev.tarn.client.Admin;
import dev.tarn.client.TarnClient;
import dev.tarn.net.ThreadLoop;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.Placement;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.verify.chaos.Finding;
import dev.tarn.verify.history.History;
import dev.tarn.verify.traffic.RecordedPush;
import dev.tarn.verify.traffic.Traffic;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A drill's operator, who pushes, drains and restores. It makes no fault, and checks in the control state that each one has
 * happened.
 */
public final class Conductor implements AutoCloseable {
    private static final Duration CATCH_UP = Duration.ofMinutes(3);

    private final Timetable timetable;
    private final DrillPlan plan;
    private final ClusterConfig cluster;
    private final Consumer<String> progress;
    private final TarnClient client;
    private final Admin admin;
    private final List<Finding> findings = new CopyOnWriteArrayList<>();

    public Conductor(Timetable timetable, Consumer<String> progress) {
        this.timetable = timetable;
        this.progress = progress;
        plan = timetable.plan();
        cluster = timetable.cluster();
        client = TarnClient.start(cluster, cluster.regions().getFirst());
        admin = client.admin();
    }

    /** Creates both datasets, pushes their first versions, and opens their streams. */
    public void prepare(Path dir) throws IOException {
        Path file = Records.HISTORY.in(dir, "first-push");
        History history = new History();
        // A dataset that came before some servers would be placed on too few.
        await(admin.awaitState(
                state -> cluster.nodes(Role.SERVER).stream()
                        .allMatch(node -> Servers.named(state, node.name()).getUp()),
                CATCH_UP));
        await(Traffic.createDataset(client, DrillPlan.RECORDED, plan.recordedPartitions(), Duration.ZERO));
        progress.accept("Created " + DrillPlan.RECORDED);
        try (ThreadLoop loop = new ThreadLoop("drill-push")) {
            await(RecordedPush.run(client, plan.traffic(0, cluster.regions().size()), loop, history));
        }
        history.write(file);
        progress.accept("Pushed " + DrillPlan.RECORDED);
        pushLoad();
        progress.accept("Pushed " + DrillPlan.LOADED);
        for (String name : List.of(DrillPlan.RECORDED, DrillPlan.LOADED)) {
            await(admin.submit(Command.newBuilder()
                    .setDataset(name)
                    .setDatasetId(await(admin.describe(name)).getId())
                    .setOpenStream(Nothing.getDefaultInstance())
                    .build()));
        }
        await(admin.awaitState(
                state -> cluster.regions().stream().allMatch(region -> States.healthy(state, region)), CATCH_UP));
    }

    public void run(Instant start, Path dir) throws IOException {
        Path file = Records.FINDINGS.in(dir, "conductor");
        DrillPlan.require(start.isAfter(Instant.now()), "The start time passed before this machine was ready");
        DrillPlan.Seconds seconds = plan.seconds();
        try (ExecutorService beside = Executors.newCachedThreadPool()) {
            sleepUntil(start, seconds.startOf(Phase.ROLLOUT));
            beside.execute(() -> attempt("The loaded dataset is pushed and swapped", this::pushLoad));
            beside.execute(() -> attempt(
                    "The recorded dataset is pushed and swapped",
                    () -> await(admin.awaitServed(
                            DrillPlan.RECORDED, 2, Duration.ofSeconds(seconds.total() - seconds.steady())))));

            sleepUntil(start, seconds.startOf(Phase.PAUSE) - 1);
            long led = ledBy(timetable.paused());
            sleepUntil(start, seconds.startOf(Phase.PAUSE) + Timetable.PAUSE_SECONDS - 2);
            noteAll("Paused leaders are replaced", led - ledBy(timetable.paused()), led);

            sleepUntil(start, seconds.startOf(Phase.DRAIN));
            long held = heldBy(timetable.replaced());
            beside.execute(() -> attempt("The region is drained", () -> setDrained(true)));
            sleepUntil(start, seconds.startOf(Phase.RESTORED));
            beside.execute(() -> attempt("The region is restored", () -> setDrained(false)));
            noteAll(
                    "The dead servers' replicas are rebuilt during the drain",
                    held - heldBy(timetable.replaced()),
                    held);

            sleepUntil(start, seconds.total());
            judgeLoss();
        }
        new ObjectMapper().writeValue(file.toFile(), findings);
    }

    static void sleepUntil(Instant start, int second) {
        Uninterruptibles.sleepUninterruptibly(Duration.between(Instant.now(), start.plusSeconds(second)));
    }

    private void pushLoad() {
        SharedRun.push(plan.data(), cluster, client.region(), DrillPlan.LOADED);
    }

    private void setDrained(boolean drained) {
        await(admin.setRegionDrained(Timetable.leavingRegion(cluster), drained));
    }

    private void judgeLoss() {
        ClusterState state = admin.state();
        boolean lost = !States.alive(state, Timetable.leavingRegion(cluster));
        note("The region is lost", lost, lost ? "yes" : "no");
        List<Placement> left = placements(timetable.stayingRegions()).toList();
        long bereft = left.stream()
                .filter(line -> line.getReplicasList().stream()
                        .anyMatch(name -> !Servers.named(state, name).getUp()))
                .count();
        noteAll("Each partition has a dead replica in the other regions", bereft, left.size());
    }

    private long ledBy(List<NodeConfig> servers) {
        return count(servers, placements(cluster.regions()).map(line -> line.getReplicas(0)));
    }

    private long heldBy(List<NodeConfig> servers) {
        return count(servers, placements(cluster.regions()).flatMap(line -> line.getReplicasList().stream()));
    }

    private static long count(List<NodeConfig> servers, Stream<String> names) {
        return names.filter(Set.copyOf(Lists.transform(servers, NodeConfig::name))::contains)
                .count();
    }

    private Stream<Placement> placements(List<String> regions) {
        return admin.state().getDatasetsMap().values().stream()
                .flatMap(dataset -> regions.stream().map(dataset::getPlacementsOrThrow))
                .flatMap(region -> region.getPartitionsList().stream());
    }

    private void attempt(String demand, Runnable work) {
        Stopwatch watch = Stopwatch.createStarted();
        try {
            work.run();
            note(demand, true, "after " + watch);
        } catch (RuntimeException e) {
            note(demand, false, String.valueOf(TarnException.from(e).getMessage()));
        }
    }

    private void noteAll(String demand, long count, long of) {
        note(demand, count == of && of > 0, "%,d of %,d".formatted(count, of));
    }

    private void note(String demand, boolean met, String measured) {
        findings.add(Finding.of(demand, met, measured));
        progress.accept(demand + ": " + measured);
    }

    @Override
    public void close() {
        client.close();
    }
}
