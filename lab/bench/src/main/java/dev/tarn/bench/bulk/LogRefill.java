package dev.tarn.bench.bulk;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.ProcStatus;
import dev.tarn.bench.TarnTarget;
import dev.tarn.client.TarnClient;
import dev.tarn.local.LocalNode;
import dev.tarn.local.Poll;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.config.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Times what the farthest log node does with a finished push: a start after a kill, its scrub, and a refill of its empty disk. */
final class LogRefill {
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    /** A node looks for finished pushes every ten seconds. */
    private static final Duration SETTLING = Duration.ofSeconds(11);

    private static final Duration SCRUBBING = Duration.ofSeconds(5);

    /** A new node writes a spare file of nearly this size before it copies anything. */
    private static final int SPARE_MB = 20;

    private LogRefill() {}

    static void measure(FarCluster cluster, BulkBench.Settings settings, Figures figures) throws IOException {
        LocalNode node = cluster.nodes(Role.LOG).getLast();
        Path dir = Path.of(node.config().dir());
        try (TarnTarget pushed = cluster.dataset("refilled", 0);
                TarnTarget stream = cluster.dataset("beside", 0)) {
            stream.create(
                    DatasetSpec.newBuilder()
                            .setPartitions(LogPush.STREAM_PARTITIONS)
                            .setHomeRegion(settings.home()),
                    null);
            pushed.create(settings.partitions().getFirst());
            pushed.push(new Corpus(BulkBench.largeValues(settings.pushMb())), 1);
            TarnClient.await(stream.write(Corpus.key(0), new byte[1]));
            Uninterruptibles.sleepUninterruptibly(SETTLING);

            node.kill();
            cluster.local().start(List.of(node), Duration.ZERO);
            figures.put("log_restart_seconds", secondsUntil(node::isReady));
            double readMb = ProcStatus.readMb(node);
            figures.put("log_restart_read_mb", readMb);
            Uninterruptibles.sleepUninterruptibly(SCRUBBING);
            figures.put("log_scrub_mb_per_second", (ProcStatus.readMb(node) - readMb) / SCRUBBING.toSeconds());

            node.kill();
            MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
            // These wait out the failover.
            var _ = Saves.beside(new CompletableFuture<Boolean>().completeOnTimeout(true, 5, TimeUnit.SECONDS), stream);
            cluster.local().start(List.of(node), Duration.ZERO);
            CompletableFuture<Double> seconds = inBackground(() -> {
                var _ = secondsUntil(() -> ProcStatus.writtenMb(node) > SPARE_MB || node.isReady());
                return secondsUntil(node::isReady);
            });
            // It takes some seconds to open all its connections.
            CompletableFuture<Double> steady = inBackground(() -> {
                var _ = secondsUntil(() -> ProcStatus.writtenMb(node) > 0.4 * settings.pushMb());
                return secondsUntil(() -> ProcStatus.writtenMb(node) > 0.9 * settings.pushMb());
            });
            Saves beside = Saves.beside(seconds, stream);
            figures.put("log_refill_mb_per_second", settings.pushMb() / TarnClient.await(seconds));
            figures.put("log_refill_steady_mb_per_second", 0.5 * settings.pushMb() / TarnClient.await(steady));
            figures.put("log_refill_save_p99_ms", beside.p99Ms());
            pushed.delete();
            stream.delete();
        }
    }

    private static CompletableFuture<Double> inBackground(Supplier<Double> timing) {
        return CompletableFuture.supplyAsync(timing, Thread.ofPlatform().daemon()::start);
    }

    private static double secondsUntil(BooleanSupplier condition) {
        long start = System.nanoTime();
        if (!Poll.until(PATIENCE, condition)) {
            throw new IllegalStateException("The log node did not catch up in " + PATIENCE.toMinutes() + " minutes");
        }
        return (System.nanoTime() - start) / 1e9;
    }
}
