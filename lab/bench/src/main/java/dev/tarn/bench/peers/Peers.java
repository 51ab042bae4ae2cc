package dev.tarn.bench.peers;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.WindowReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Measures Tarn and Valkey in turns, on the same cores, with the same data and the same driver. */
public final class Peers {
    private static final int MAX_CLIENTS_PER_SERVER = 8;

    /** As much as each of Tarn's clients holds. */
    private static final long TRACKED_BYTES = 64 << 20;
    /** A rough cost of a read, from which the search starts at a rate well under any store's peak. */
    private static final double MESSAGE_NANOS = 30_000;

    private static final double KEY_NANOS = 1200;
    private static final double BYTE_NANOS = 0.7;

    private final Shape shape;
    private final long seed;
    private final Cores cores;
    private final Consumer<String> progress;
    private final Closer stores;

    /**
     * One comparison of Tarn with a peer.
     *
     * @param tarn keys a second per server core, at the highest rate that held
     * @param tarnWithSupport the same with the cores that the log and the region's controller used counted too
     * @param tarnPeak the worst window at that rate
     * @param spoiled whether the host or the load generator set the limit of either store
     */
    public record Result(
            String name,
            long tarn,
            long valkey,
            long tarnWithSupport,
            WindowReport tarnPeak,
            WindowReport valkeyPeak,
            boolean spoiled) {
        public static final String HEADING =
                "shape                           Tarn     Valkey ratio  with log and controller"
                        + "  client ns/key: Tarn Valkey\n";

        public String line() {
            return String.format(
                    Locale.ROOT,
                    "%-25s %,10d %,10d %5.2f %,24d %20d %6d%s",
                    name,
                    tarn,
                    valkey,
                    (double) tarn / valkey,
                    tarnWithSupport,
                    tarnPeak.clientNanosPerKey(),
                    valkeyPeak.clientNanosPerKey(),
                    spoiled ? "  void: the host or the generator set a limit" : "");
        }
    }

    private record Entry(Shape shape, Trials trials, RateSearch search) {}

    private Peers(Shape shape, long seed, Cores cores, Consumer<String> progress, Closer stores) {
        this.shape = shape;
        this.seed = seed;
        this.cores = cores;
        this.progress = progress;
        this.stores = stores;
    }

    public static boolean fitsThisMachine(Shape shape) {
        return Cores.allowed().size() >= Cores.neededFor(shape.servers());
    }

    public static List<Result> compare(Shape shape, long seed, Path valkeyServer, Consumer<String> progress)
            throws IOException {
        return with(shape, seed, progress, (peers, dir) -> peers.compare(valkeyServer, dir));
    }

    /** Runs Tarn alone at each rate, in keys a second per server core, as for a profile. Returns a line for each. */
    public static List<String> runAt(Shape shape, long seed, List<Long> rates, Consumer<String> progress)
            throws IOException {
        return with(shape, seed, progress, (peers, dir) -> peers.runAt(rates, dir));
    }

    private interface Job<T> {
        T run(Peers peers, Path dir) throws IOException;
    }

    private static <T> T with(Shape shape, long seed, Consumer<String> progress, Job<T> job) throws IOException {
        List<Integer> all = Cores.allowed();
        Path dir = Files.createTempDirectory("tarn-peers-");
        try (Closer stores = Closer.create()) {
            Cores cores = Cores.divide(all, shape.servers());
            Cores.pinThisProcess(cores.load());
            progress.accept(shape.name());
            return job.run(new Peers(shape, seed, cores, progress, stores), dir);
        } finally {
            Cores.pinThisProcess(all);
            MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private List<Result> compare(Path valkeyServer, Path dir) throws IOException {
        List<Entry> entries = new ArrayList<>();
        TarnContender tarn = tarn(dir.resolve("tarn"));
        entries.add(enter(shape, tarn));
        ValkeySetup setup = new ValkeySetup(shape.has(Shape.Trait.TRACKING) ? TRACKED_BYTES : 0, tarn.certificate());
        entries.add(
                shape.has(Shape.Trait.AGAINST_ITSELF)
                        ? enter(shape, tarn(dir.resolve("twin")))
                        : valkey(shape, setup, valkeyServer, dir));
        if (shape.has(Shape.Trait.SCORES)) {
            entries.add(valkey(shape.embeddingsAlone(), setup, valkeyServer, dir));
        }
        // The collector, the writers and the pusher keep off the readers' cores.
        Cores.pinThisProcess(cores.background());
        while (entries.stream().anyMatch(entry -> !entry.search.done())) {
            entries.stream().map(Entry::search).filter(search -> !search.done()).forEach(RateSearch::runNext);
        }
        return entries.stream()
                .skip(1)
                .map(peer -> result(entries.getFirst().search, peer))
                .toList();
    }

    private List<String> runAt(List<Long> rates, Path dir) throws IOException {
        Entry tarn = enter(shape, tarn(dir.resolve("tarn")));
        Cores.pinThisProcess(cores.background());
        tarn.search.warmUp();
        return rates.stream()
                .map(keys -> (double) keys * shape.servers() / shape.batchKeys())
                .map(reads -> tarn.trials.run(reads, RateSearch.Length.WHOLE).line(shape.servers()))
                .toList();
    }

    private TarnContender tarn(Path dir) throws IOException {
        Path inMemory = Files.createTempDirectory(Path.of("/dev/shm"), "tarn-peers-");
        stores.register(() -> MoreFiles.deleteRecursively(inMemory, RecursiveDeleteOption.ALLOW_INSECURE));
        TarnContender tarn = new TarnContender(shape, shape.workload(seed), cores, clients(), dir, inMemory);
        stores.register(tarn::close);
        return tarn;
    }

    private Entry valkey(Shape layout, ValkeySetup setup, Path server, Path dir) throws IOException {
        ValkeyTarget valkey =
                new ValkeyTarget(clients(), new Corpus(layout.workload(seed)), layout.valueBytes(), setup);
        stores.register(valkey::close);
        valkey.start(server, cores.servers(), dir);
        valkey.reload(Double.POSITIVE_INFINITY);
        return enter(layout, valkey);
    }

    private Entry enter(Shape layout, Contender store) {
        Trials trials = new Trials(store, layout, layout.workload(seed), cores, progress);
        return new Entry(layout, trials, new RateSearch(startRate(layout), trials::run));
    }

    private Result result(RateSearch tarn, Entry peer) {
        Trial ours = tarn.peak();
        WindowReport theirs = peer.search.peak().worst();
        long keysPerSecond = ours.worst().keysPerSecond();
        return new Result(
                peer.shape.name(),
                keysPerSecond / shape.servers(),
                theirs.keysPerSecond() / shape.servers(),
                Math.round(keysPerSecond / (shape.servers() + ours.supportCores())),
                ours.worst(),
                theirs,
                tarn.limitedByVoids() || peer.search.limitedByVoids());
    }

    private int clients() {
        return Math.min(cores.readers().size(), MAX_CLIENTS_PER_SERVER * shape.servers());
    }

    private double startRate(Shape layout) {
        double readNanos = MESSAGE_NANOS * Math.ceilDiv(layout.servers(), ValkeyTarget.COPIES)
                + layout.batchKeys() * (KEY_NANOS + layout.valueBytes() * BYTE_NANOS);
        return Math.min(layout.servers(), cores.readers().size() / 2.0) * 1e9 / readNanos;
    }
}
