package dev.tarn.bench.push;

import static com.google.common.io.Files.fileTraverser;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Streams;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.Cpu;
import dev.tarn.bench.ProcStatus;
import dev.tarn.bench.TarnTarget;
import dev.tarn.bench.Workload;
import dev.tarn.bench.peers.ValkeyLoad;
import dev.tarn.local.Layout;
import dev.tarn.local.LocalCluster;
import dev.tarn.local.LocalNode;
import dev.tarn.local.Poll;
import dev.tarn.protocol.config.Role;
import java.io.File;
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
    private static final long LARGE_FILE_BYTES = 16 << 20;
    private static final int WARM_UP_PUSHES = 4;
    private static final Duration DELETION_TIME = Duration.ofSeconds(30);

    private final LocalCluster cluster;
    private final Path valkeyServer;
    private final Consumer<String> progress;

    /**
     * Times are in seconds.
     *
     * @param push from its beginning until every region serves it
     * @param tarnKeysPerCpuSecond each replica's copy of a key counts, and so does each server's CPU time
     * @param serverMemoryMb a server's mean after the push, without mapped files
     */
    public record Result(
            int valueBytes,
            long keys,
            double push,
            double bareProducer,
            double plainWrite,
            long tarnKeysPerCpuSecond,
            long valkeyKeysPerCpuSecond,
            long plainWriteKeysPerCpuSecond,
            long serverMemoryMb) {
        public static final String HEADING =
                "value B       keys push s producer s write s ratio  keys/CPU-s: Tarn     Valkey ratio plain write server MB\n";

        public String line() {
            return String.format(
                    Locale.ROOT,
                    "%7d %,10d %6.2f %10.2f %7.2f %5.2f %,17d %,10d %5.2f %,11d %,9d",
                    valueBytes,
                    keys,
                    push,
                    bareProducer,
                    plainWrite,
                    push / Math.max(bareProducer, plainWrite),
                    tarnKeysPerCpuSecond,
                    valkeyKeysPerCpuSecond,
                    (double) tarnKeysPerCpuSecond / valkeyKeysPerCpuSecond,
                    plainWriteKeysPerCpuSecond,
                    serverMemoryMb);
        }
    }

    private record Timed(Duration took, long cpuNanos) {}

    /** The cluster must be up, with at least three servers a region. */
    public PushSpeed(LocalCluster cluster, Path valkeyServer, Consumer<String> progress) {
        this.cluster = cluster;
        this.valkeyServer = valkeyServer;
        this.progress = progress;
    }

    /** Lets the nodes compile their code, as they would have in service. */
    public void warmUp(long bytes) {
        progress.accept("Warming up");
        try (TarnTarget target = newDataset()) {
            for (int i = 0; i < WARM_UP_PUSHES; i++) {
                push(target, corpus(256, bytes / WARM_UP_PUSHES));
            }
            target.delete();
        }
    }

    public Result measure(int valueBytes, long bytes) throws IOException {
        Corpus corpus = corpus(valueBytes, bytes);
        Floors floors = new Floors((long) corpus.keys() * (Corpus.key(0).length + valueBytes));
        long valkeyNanos =
                ValkeyLoad.cpuNanos(valkeyServer, corpus, cluster.file().resolveSibling("logs"));
        awaitQuietDisk();
        Timed write = write(floors);
        awaitQuietDisk();
        try (TarnTarget target = newDataset()) {
            Timed push = push(target, corpus);
            long memoryMb =
                    Math.round(ProcStatus.memoryMb(servers()) / servers().size());
            Duration produce = floors.produce(cluster.config(), PARTITIONS);
            target.delete();
            Result result = new Result(
                    valueBytes,
                    corpus.keys(),
                    seconds(push.took()),
                    seconds(produce),
                    seconds(write.took()),
                    perCpuSecond((long) REPLICAS * corpus.keys(), push.cpuNanos()),
                    perCpuSecond(corpus.keys(), valkeyNanos),
                    perCpuSecond((long) COPIES * corpus.keys(), write.cpuNanos()),
                    memoryMb);
            progress.accept(result.line());
            return result;
        }
    }

    private List<LocalNode> servers() {
        return cluster.nodes(node -> node.role() == Role.SERVER);
    }

    private TarnTarget newDataset() {
        TarnTarget target = new TarnTarget(cluster.config(), Layout.REGIONS.getFirst(), "pushed", 0, servers());
        target.create(PARTITIONS);
        return target;
    }

    private Timed push(TarnTarget target, Corpus corpus) {
        long cpuBefore = target.serverCpuNanos();
        Stopwatch watch = Stopwatch.createStarted();
        TarnTarget.Written written = target.writePush(corpus, 1);
        progress.accept("The log has " + corpus.keys() + " keys after " + watch);
        written.commit();
        return new Timed(watch.elapsed(), target.serverCpuNanos() - cpuBefore);
    }

    private Timed write(Floors floors) throws IOException {
        long cpuBefore = Cpu.nanosOf(ProcessHandle.current());
        Duration took = floors.write(cluster.file().resolveSibling("copies"), COPIES);
        return new Timed(took, Cpu.nanosOf(ProcessHandle.current()) - cpuBefore);
    }

    private static long perCpuSecond(long keys, long cpuNanos) {
        return Math.round(1e9 * keys / Math.max(1, cpuNanos));
    }

    /** Deleting the last step's files would slow the next. */
    private void awaitQuietDisk() throws IOException {
        Poll.until(DELETION_TIME, () -> !holdsLargeFiles());
        new ProcessBuilder("sync").start().onExit().join();
    }

    private boolean holdsLargeFiles() {
        File data = cluster.file().resolveSibling("data").toFile();
        return Streams.stream(fileTraverser().breadthFirst(data)).anyMatch(file -> file.length() > LARGE_FILE_BYTES);
    }

    private static Corpus corpus(int valueBytes, long bytes) {
        return new Corpus(Workload.ofData(Math.toIntExact(Math.max(2, bytes / valueBytes)), valueBytes));
    }

    private static double seconds(Duration duration) {
        return duration.toMillis() / 1000.0;
    }
}
