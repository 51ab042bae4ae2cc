package dev.tarn.verify.traffic;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.TarnClient;
import dev.tarn.net.ThreadLoop;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.verify.check.Checker;
import dev.tarn.verify.history.Event;
import dev.tarn.verify.history.History;
import dev.tarn.verify.history.Promise;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Records one machine's traffic on a running cluster, through a client for each region. Others make the faults. */
public final class Recorder implements AutoCloseable {
    /** Longer than a write may stay in doubt, so that every recorder's last one has an outcome and has spread. */
    private static final long SETTLE_MS = 15_000 + Checker.FRESH_MS;

    /** Seconds from the start in which the faults go beyond what Served and Fresh cover. */
    public record Outage(int fromSecond, int toSecond) {}

    /** All recorders have the same start, length and outages. */
    public record Schedule(Instant start, int seconds, List<Integer> pushSeconds, List<Outage> outages) {}

    private final TrafficPlan plan;
    private final History history;
    private final ThreadLoop loop = new ThreadLoop("recorder");
    private final Map<String, TarnClient> clients = new LinkedHashMap<>();
    private final TarnClient home;
    private final Traffic traffic;

    public Recorder(ClusterConfig cluster, String region, TrafficPlan plan, History history) {
        this.plan = plan;
        this.history = history;
        home = TarnClient.connect(cluster, region);
        await(home.admin().describe(plan.dataset()));
        cluster.regions()
                .forEach(each -> clients.put(each, each.equals(region) ? home : TarnClient.connect(cluster, each)));
        traffic = new Traffic(plan, loop, new SplittableRandom(), history);
        clients.forEach(traffic::join);
    }

    /** Spreads its own region's reads over these clients, which it doesn't close. */
    public void readThrough(List<TarnClient> crowd) {
        traffic.readThrough(
                home.region(),
                crowd.stream().map(client -> client.records(plan.dataset())).toList());
    }

    /** Returns once the traffic has ended and been read back. Throws, after that, if a push failed. */
    public void run(Schedule schedule, Consumer<String> progress) {
        run(schedule, progress, () -> compareReplicas(Set.of()));
    }

    public void compareReplicas(Set<String> lostServers) {
        await(at(loop.nowMs()).thenComposeAsync(_ -> traffic.compare(lostServers), loop));
    }

    /** The same with another last step, since one comparison is enough for many recorders. */
    public void run(Schedule schedule, Consumer<String> progress, Runnable lastStep) {
        long waitMs = Duration.between(Instant.now(), schedule.start()).toMillis();
        if (waitMs < 0) {
            throw new TarnException(ErrorCode.INVALID, "The start time passed before this machine was ready");
        }
        long startMs = loop.nowMs() + waitMs;
        for (Outage outage : schedule.outages()) {
            for (Promise promise : List.of(Promise.SERVED, Promise.FRESH)) {
                history.add(new Event.Excuse(
                        promise, null, startMs + 1000L * outage.fromSecond(), startMs + 1000L * outage.toSecond()));
            }
        }
        CompletableFuture<?> pushes = CompletableFuture.allOf(schedule.pushSeconds().stream()
                .map(second -> at(startMs + 1000L * second)
                        .thenCompose(_ -> RecordedPush.run(home, plan, loop, history))
                        .thenAccept(push -> progress.accept("Version " + push.version() + " is served at second "
                                + (loop.nowMs() - startMs) / 1000)))
                .toArray(CompletableFuture<?>[]::new));
        await(at(startMs));
        traffic.start();
        long endMs = startMs + 1000L * schedule.seconds();
        await(at(endMs).thenCompose(_ -> traffic.stop()));
        await(pushes.handle((_, failure) -> true));
        await(at(endMs + SETTLE_MS).thenCompose(_ -> traffic.readAllBack()));
        lastStep.run();
        await(pushes);
    }

    private CompletableFuture<Void> at(long dueMs) {
        CompletableFuture<Void> due = new CompletableFuture<>();
        loop.schedule(Math.max(0, dueMs - loop.nowMs()), () -> due.complete(null));
        return due;
    }

    @Override
    public void close() {
        clients.values().forEach(TarnClient::close);
        loop.close();
    }
}
