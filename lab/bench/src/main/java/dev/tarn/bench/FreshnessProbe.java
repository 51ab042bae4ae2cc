package dev.tarn.bench;

import com.google.common.primitives.Longs;
import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.TarnClient;
import dev.tarn.protocol.config.ClusterConfig;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;

/** Measures save-to-readable: writes keys of its own, and polls every region until it shows them. */
public final class FreshnessProbe implements AutoCloseable {
    private static final double PROBES_PER_SECOND = 10;
    private static final Executor NEXT_POLL = CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS);
    /** Gives up, since a push with a later cut hides a write for good. */
    private static final long GIVE_UP_NANOS = TimeUnit.SECONDS.toNanos(20);

    private final List<TarnClient> clients;
    private final List<RawDataset> regions;

    FreshnessProbe(ClusterConfig cluster, String dataset) {
        this(
                cluster.regions().stream()
                        .map(region -> TarnClient.connect(cluster, region))
                        .toList(),
                dataset);
    }

    /** @param clients one in each region, which it closes */
    public FreshnessProbe(List<TarnClient> clients, String dataset) {
        this.clients = clients;
        regions = clients.stream().map(client -> client.raw(dataset)).toList();
    }

    public void run(Load load, Target target) {
        Phaser probes = new Phaser(1);
        load.atRate(PROBES_PER_SECOND, new SplittableRandom(), dueNanos -> {
            byte[] key = ("probe:" + UUID.randomUUID()).getBytes(StandardCharsets.US_ASCII);
            probes.register();
            target.write(key, Longs.toByteArray(dueNanos))
                    .thenCompose(saved -> timeUntilShown(key, load.windowAt(dueNanos)))
                    .whenComplete((_, failure) -> probes.arriveAndDeregister());
        });
        probes.arriveAndAwaitAdvance();
    }

    private CompletableFuture<Void> timeUntilShown(byte[] key, Window window) {
        long savedNanos = System.nanoTime();
        return CompletableFuture.allOf(regions.stream()
                        .map(region -> poll(region, key, savedNanos + GIVE_UP_NANOS))
                        .toArray(CompletableFuture[]::new))
                .thenRun(() -> Window.recordSince(window.readableMicros, savedNanos));
    }

    private static CompletableFuture<Boolean> poll(RawDataset region, byte[] key, long untilNanos) {
        return region.getAsync(key, ReadOptions.DEFAULT)
                .handle((result, failure) -> failure == null && result.value() != null)
                .thenCompose(shown -> shown || System.nanoTime() > untilNanos
                        ? CompletableFuture.completedFuture(shown)
                        : CompletableFuture.supplyAsync(() -> region, NEXT_POLL)
                                .thenCompose(again -> poll(again, key, untilNanos)));
    }

    @Override
    public void close() {
        clients.forEach(TarnClient::close);
    }
}
