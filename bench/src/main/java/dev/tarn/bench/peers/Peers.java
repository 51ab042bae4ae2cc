package dev.tarn.bench.peers;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.Cpu;
import dev.tarn.bench.Target;
import dev.tarn.bench.TarnTarget;
import dev.tarn.bench.WindowReport;
import dev.tarn.bench.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Measures Tarn and then Valkey on the same cores, with the same data and the same driver. */
public final class Peers {
    private static final int MAX_CLIENTS_PER_SERVER = 6;
    /** A rough cost of a read, from which the search starts at a rate well under any store's peak. */
    private static final double MESSAGE_NANOS = 30_000;

    private static final double KEY_NANOS = 1500;
    private static final double BYTE_NANOS = 0.7;

    private final Shape shape;
    private final Workload workload;
    private final Cores cores;
    private final Consumer<String> progress;

    /**
     * One comparison of Tarn with a peer.
     *
     * @param tarn keys a second per server core, at the highest rate that held
     * @param tarnWithSupport the same with the cores that the log and the region's controller used counted too
     */
    public record Result(
            String name, long tarn, long valkey, long tarnWithSupport, WindowReport tarnPeak, WindowReport valkeyPeak) {
        public static final String HEADING = "shape                 Tarn     Valkey ratio  with log and controller"
                + "  client ns/key: Tarn Valkey\n";

        public String line() {
            return String.format(
                    Locale.ROOT,
                    "%-15s %,10d %,10d %5.2f %,24d %20d %6d",
                    name,
                    tarn,
                    valkey,
                    (double) tarn / valkey,
                    tarnWithSupport,
                    tarnPeak.clientNanosPerKey(),
                    valkeyPeak.clientNanosPerKey());
        }
    }

    private record Peak(WindowReport window, double supportCores) {}

    private Peers(Shape shape, long seed, Cores cores, Consumer<String> progress) {
        this.shape = shape;
        this.workload = shape.workload(seed);
        this.cores = cores;
        this.progress = progress;
    }

    public static boolean fitsThisMachine(Shape shape) throws IOException {
        return Cores.allowed().size() >= Cores.neededFor(shape.servers());
    }

    public static List<Result> compare(Shape shape, long seed, Path valkeyServer, Consumer<String> progress)
            throws IOException, InterruptedException {
        List<Integer> all = Cores.allowed();
        Peers peers = new Peers(shape, seed, Cores.divide(all, shape.servers()), progress);
        Path dir = Files.createTempDirectory("tarn-peers-");
        try {
            Cores.pinThisProcess(peers.cores.load());
            WindowReport valkey = peers.measureValkey(valkeyServer, dir);
            Peak tarn = peers.measureTarn(dir);
            List<Result> results = Lists.newArrayList(peers.result(tarn, valkey));
            if (shape.scores()) {
                Peers apart = new Peers(shape.embeddingsAlone(), seed, peers.cores, progress);
                results.add(apart.result(tarn, apart.measureValkey(valkeyServer, dir)));
            }
            return results;
        } finally {
            Cores.pinThisProcess(all);
            MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private Result result(Peak tarn, WindowReport valkey) {
        long keysPerSecond = tarn.window().keysPerSecond();
        return new Result(
                shape.name(),
                keysPerSecond / shape.servers(),
                valkey.keysPerSecond() / shape.servers(),
                Math.round(keysPerSecond / (shape.servers() + tarn.supportCores())),
                tarn.window(),
                valkey);
    }

    private Target fill(TarnTarget target) {
        if (shape.scores()) {
            return new ScoreTarget(target, workload);
        }
        target.create(workload.partitions());
        target.push(new Corpus(workload), 1);
        return target;
    }

    private Peak measureTarn(Path dir) {
        progress.accept(shape.name() + " on Tarn");
        try (PinnedCluster cluster = new PinnedCluster(dir, cores);
                TarnTarget target = cluster.startWithClients(clients())) {
            Target filled = fill(target);
            cluster.readyForReads();
            long startNanos = System.nanoTime();
            long cpuBefore = Cpu.nanosOf(cluster.support());
            WindowReport peak = new RateSearch(workload, filled, progress).peak(startRate());
            return new Peak(
                    peak, (Cpu.nanosOf(cluster.support()) - cpuBefore) / (double) (System.nanoTime() - startNanos));
        }
    }

    private WindowReport measureValkey(Path server, Path dir) throws IOException {
        progress.accept(shape.name() + " on Valkey");
        try (ValkeyTarget target = new ValkeyTarget(clients())) {
            target.start(server, cores.servers(), dir);
            target.load(new Corpus(workload));
            return new RateSearch(workload, target, progress).peak(startRate());
        }
    }

    private int clients() {
        return Math.clamp(cores.load().size() * 2L / 3, 1, MAX_CLIENTS_PER_SERVER * shape.servers());
    }

    private double startRate() {
        double readNanos =
                MESSAGE_NANOS * shape.servers() + shape.batchKeys() * (KEY_NANOS + shape.valueBytes() * BYTE_NANOS);
        return Math.min(shape.servers(), cores.load().size() / 4.0) * 1e9 / readNanos;
    }
}
