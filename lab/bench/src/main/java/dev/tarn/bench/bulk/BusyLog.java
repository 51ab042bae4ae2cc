package dev.tarn.bench.bulk;

import static dev.tarn.client.TarnClient.await;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.Cpu;
import dev.tarn.bench.ProcStatus;
import dev.tarn.bench.TarnTarget;
import dev.tarn.local.LocalNode;
import dev.tarn.local.Poll;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.config.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * One log node's share of a large cluster's stream: 250 partitions that it leads, which 16 clients write and servers in every region read.
 * Beside that it times a push, and then the refill of the farthest node's empty disk.
 */
final class BusyLog {
    private static final int PARTITIONS = 250;
    private static final int WRITERS = 16;
    private static final Duration STEP = Duration.ofSeconds(2);
    private static final Duration WARM_UP = Duration.ofSeconds(30);
    private static final Duration ALONE = Duration.ofSeconds(8);
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    /** A new node writes a spare file of nearly this size before it copies anything. */
    private static final int SPARE_MB = 20;

    private final FarCluster cluster;
    private final SteadyStream stream;
    private final Figures figures;
    private final Consumer<String> progress;
    private final LocalNode leader;
    private final LocalNode farthest;

    private BusyLog(FarCluster cluster, SteadyStream stream, Figures figures, Consumer<String> progress) {
        this.cluster = cluster;
        this.stream = stream;
        this.figures = figures;
        this.progress = progress;
        leader = cluster.nodes(Role.LOG).getFirst();
        farthest = cluster.nodes(Role.LOG).getLast();
    }

    static void measure(FarCluster cluster, BulkBench.Settings settings, Figures figures, Consumer<String> progress)
            throws IOException {
        List<TarnTarget> writers =
                Stream.generate(() -> cluster.dataset("busy", 0)).limit(WRITERS).toList();
        writers.getFirst().create(spec(PARTITIONS).setHomeRegion(FarCluster.HOME), null);
        writers.parallelStream().forEach(writer -> await(writer.write(Corpus.key(0), new byte[1])));
        try (SteadyStream stream = new SteadyStream(writers, settings.busyWrites(), settings.features());
                TarnTarget pushed = cluster.dataset("beside", 0)) {
            BusyLog log = new BusyLog(cluster, stream, figures, progress);
            pushed.create(spec(settings.partitions().getFirst()), null);
            log.during("warm_up", passed(WARM_UP));
            log.during("alone", passed(ALONE));
            log.push(pushed, settings.pushMb());
            log.refill();
        } finally {
            writers.parallelStream().forEach(TarnTarget::close);
        }
    }

    private static DatasetSpec.Builder spec(int partitions) {
        return DatasetSpec.newBuilder().setPartitions(partitions);
    }

    private static BooleanSupplier passed(Duration time) {
        Stopwatch watch = Stopwatch.createStarted();
        return () -> watch.elapsed().compareTo(time) >= 0;
    }

    private void push(TarnTarget pushed, int megabytes) {
        Corpus rows = new Corpus(BulkBench.largeValues(megabytes));
        CompletableFuture<TarnTarget.Written> push = CompletableFuture.supplyAsync(
                () -> pushed.writePush(rows, 1), Thread.ofPlatform().daemon()::start);
        figures.put("busy_push_mb_per_second", megabytes / during("push", push::isDone));
        // Servers serve it only if each partition has the manifest's count and checksum.
        await(push).commit();
    }

    private void refill() throws IOException {
        farthest.kill();
        Path dir = Path.of(farthest.config().dir()).toRealPath();
        MoreFiles.deleteDirectoryContents(dir, RecursiveDeleteOption.ALLOW_INSECURE);
        cluster.local().start(List.of(farthest), Duration.ZERO);
        during("failover", () -> ProcStatus.writtenMb(farthest) > SPARE_MB);
        double seconds = during("refill", farthest::isReady);
        figures.put("busy_refill_mb_per_second", ProcStatus.writtenMb(farthest) / seconds);
    }

    /** Notes the saves and the leader's CPU until something has ended, and returns the seconds. */
    private double during(String phase, BooleanSupplier hasEnded) {
        Histogram all = stream.takeMillis();
        all.reset();
        Stopwatch watch = Stopwatch.createStarted();
        long cpuNanos = Cpu.nanosOf(List.of(leader));
        StringJoiner steps = new StringJoiner(" ", phase + ", as MB/s at the farthest node/save p99: ", "");
        while (!hasEnded.getAsBoolean()) {
            if (watch.elapsed().compareTo(PATIENCE) > 0) {
                throw new IllegalStateException(
                        "The " + phase + " has not ended in " + PATIENCE.toMinutes() + " minutes. " + steps);
            }
            double writtenMb = ProcStatus.writtenMb(farthest);
            Stopwatch step = Stopwatch.createStarted();
            var _ = Poll.until(STEP, hasEnded);
            Histogram millis = stream.takeMillis();
            all.add(millis);
            steps.add(String.format(
                    Locale.ROOT,
                    "%.0f/%d",
                    (ProcStatus.writtenMb(farthest) - writtenMb) / seconds(step),
                    Saves.of(millis).p99Ms()));
        }
        progress.accept(steps.toString());
        figures.put("busy_" + phase + "_save_p50_ms", Saves.of(all).p50Ms());
        figures.put("busy_" + phase + "_save_p99_ms", Saves.of(all).p99Ms());
        figures.put(
                "busy_" + phase + "_leader_cores", (Cpu.nanosOf(List.of(leader)) - cpuNanos) / 1e9 / seconds(watch));
        return seconds(watch);
    }

    private static double seconds(Stopwatch watch) {
        return watch.elapsed(TimeUnit.MICROSECONDS) / 1e6;
    }
}
