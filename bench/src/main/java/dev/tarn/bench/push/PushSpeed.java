package dev.tarn.bench.push;

import com.google.common.base.Stopwatch;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.Cpu;
import dev.tarn.bench.TarnTarget;
import dev.tarn.bench.Workload;
import dev.tarn.bench.peers.ValkeyLoad;
import dev.tarn.local.Layout;
import dev.tarn.local.LocalCluster;
import dev.tarn.local.LocalNode;
import dev.tarn.protocol.config.Role;
import dev.tarn.push.PushResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Times pushes on a local cluster, beside the steps that they can't avoid and beside Valkey. */
public final class PushSpeed {
    private static final int REPLICAS = 3 * Layout.REGIONS.size();
    private static final int COPIES = REPLICAS + Layout.REGIONS.size();
    private static final int PARTITIONS = 12;

    private final LocalCluster cluster;
    private final Path valkeyServer;
    private final Consumer<String> progress;

    /**
     * Times are in seconds.
     *
     * @param push from its beginning until every region serves it
     * @param tarnKeysPerCpuSecond each replica's copy of a key counts, and so does each server's CPU time
     */
    public record Result(
            int valueBytes,
            long keys,
            double push,
            double bareProducer,
            double plainWrite,
            long tarnKeysPerCpuSecond,
            long valkeyKeysPerCpuSecond) {
        public static final String HEADING =
                "value B       keys push s producer s write s ratio  keys/CPU-s: Tarn     Valkey ratio\n";

        public String line() {
            return String.format(
                    Locale.ROOT,
                    "%7d %,10d %6.2f %10.2f %7.2f %5.2f %,17d %,10d %5.2f",
                    valueBytes,
                    keys,
                    push,
                    bareProducer,
                    plainWrite,
                    push / Math.max(bareProducer, plainWrite),
                    tarnKeysPerCpuSecond,
                    valkeyKeysPerCpuSecond,
                    (double) tarnKeysPerCpuSecond / valkeyKeysPerCpuSecond);
        }
    }

    private record Timed(PushResult result, Duration took, long serverCpuNanos) {}

    /** The cluster must be up, with at least three servers a region. */
    public PushSpeed(LocalCluster cluster, Path valkeyServer, Consumer<String> progress) {
        this.cluster = cluster;
        this.valkeyServer = valkeyServer;
        this.progress = progress;
    }

    /** Lets the nodes compile their code, as they would have in service. */
    public void warmUp(long bytes) {
        progress.accept("Warming up");
        push(corpus(256, bytes));
    }

    public Result measure(int valueBytes, long bytes) throws IOException {
        Corpus corpus = corpus(valueBytes, bytes);
        Timed push = push(corpus);
        Floors floors = new Floors(push.result().bytes());
        Duration produce = floors.produce(cluster.config(), PARTITIONS);
        long valkeyNanos =
                ValkeyLoad.cpuNanos(valkeyServer, corpus, cluster.file().resolveSibling("logs"));
        Duration write = floors.write(cluster.file().resolveSibling("copies"), COPIES);
        Result result = new Result(
                valueBytes,
                corpus.keys(),
                seconds(push.took()),
                seconds(produce),
                seconds(write),
                Math.round(1e9 * REPLICAS * corpus.keys() / push.serverCpuNanos()),
                Math.round(1e9 * corpus.keys() / valkeyNanos));
        progress.accept(result.line());
        return result;
    }

    private Timed push(Corpus corpus) {
        List<LocalNode> servers = cluster.nodes(node -> node.role() == Role.SERVER);
        try (TarnTarget target = new TarnTarget(cluster.config(), Layout.REGIONS.getFirst(), "pushed", 0, servers)) {
            target.create(PARTITIONS);
            Stopwatch watch = Stopwatch.createStarted();
            long cpuBefore = Cpu.nanosOf(servers);
            TarnTarget.Written written = target.writePush(corpus, 1);
            progress.accept("The log has " + corpus.keys() + " keys after " + watch);
            PushResult result = written.commit();
            Duration took = watch.elapsed();
            Timed timed = new Timed(result, took, Cpu.nanosOf(servers) - cpuBefore);
            target.delete();
            return timed;
        }
    }

    private static Corpus corpus(int valueBytes, long bytes) {
        return new Corpus(Workload.ofData(Math.toIntExact(Math.max(2, bytes / valueBytes)), valueBytes));
    }

    private static double seconds(Duration duration) {
        return duration.toMillis() / 1000.0;
    }
}
