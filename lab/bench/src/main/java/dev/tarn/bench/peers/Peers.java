package dev.tarn.bench.peers;

import dev.tarn.bench.WindowReport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Measures Tarn and its peers in turns, on the same cores, with the same data and the same driver. */
public final class Peers {
    /** A rough cost of a read, from which the search starts at a rate well under any store's peak. */
    private static final double MESSAGE_NANOS = 30_000;

    private static final double LONE_MESSAGE_NANOS = 150_000;
    private static final double KEY_NANOS = 1200;
    private static final double BYTE_NANOS = 0.7;

    /**
     * One comparison of Tarn with a peer.
     *
     * @param tarn keys a second per server core, at the highest rate that held
     * @param memcached null if it was not run
     * @param tarnFailed the lowest rate that did not hold
     * @param tarnWithSupport the rate that held, with the cores that the log and the region's controller used counted too
     * @param tarnPeak the worst window at that rate
     * @param halfPeak only for the shapes that fan out
     * @param spoiled whether the host or the load generator set the limit of either store
     */
    public record Result(
            String name,
            long tarn,
            long valkey,
            @Nullable Long memcached,
            long tarnFailed,
            long valkeyFailed,
            long tarnWithSupport,
            WindowReport tarnPeak,
            WindowReport valkeyPeak,
            @Nullable Tails halfPeak,
            boolean spoiled) {
        public static final String HEADING =
                "shape                           Tarn     Valkey ratio  failed: Tarn     Valkey  with log and controller"
                        + "  client ns/key: Tarn Valkey\n";

        public String line() {
            return String.format(
                    Locale.ROOT,
                    "%-25s %,10d %,10d %5.2f %,13d %,10d %,24d %20d %6d%s%s%s",
                    name,
                    tarn,
                    valkey,
                    (double) tarn / valkey,
                    tarnFailed,
                    valkeyFailed,
                    tarnWithSupport,
                    tarnPeak.clientNanosPerKey(),
                    valkeyPeak.clientNanosPerKey(),
                    memcached == null
                            ? ""
                            : String.format(
                                    Locale.ROOT, "  memcached %,d, ratio %.2f", memcached, (double) tarn / memcached),
                    halfPeak == null ? "" : halfPeak.text(),
                    spoiled ? "  void: the host or the generator set a limit" : "");
        }
    }

    /** The worst window's p99.9 of single messages, with each store at half of its own peak. A wide read waits for such ones. */
    public record Tails(double tarnP999Ms, double valkeyP999Ms) {
        String text() {
            return String.format(
                    Locale.ROOT, "  p99.9 at half the peak: %.2f ms, Valkey %.2f", tarnP999Ms, valkeyP999Ms);
        }
    }

    private record Entry(Shape shape, Trials trials, RateSearch search) {
        double p999AtHalfPeak() {
            return trials.runToEnd(search.peak().worst().keysPerSecond() / 2.0 / shape.batchKeys())
                    .worstP999Ms();
        }
    }

    private Peers() {}

    public static List<Result> compare(Stage stage, boolean quick, boolean withMemcached) throws IOException {
        Shape shape = stage.shape();
        List<Entry> entries = new ArrayList<>();
        // Only Tarn does without second tries, since a peer that fails by chance would flatter it.
        RateSearch.Effort effort = quick ? RateSearch.Effort.QUICK : RateSearch.Effort.FULL;
        entries.add(enter(stage, Store.TARN, shape, quick ? RateSearch.Effort.HASTY : effort));
        entries.add(enter(stage, shape.has(Shape.Trait.AGAINST_ITSELF) ? Store.TARN : Store.VALKEY, shape, effort));
        if (shape.has(Shape.Trait.SCORES)) {
            entries.add(enter(stage, Store.VALKEY, shape.embeddingsAlone(), effort));
        }
        List<Entry> valkeys = List.copyOf(entries.subList(1, entries.size()));
        if (withMemcached) {
            entries.add(enter(stage, Store.MEMCACHED, shape, effort));
        }
        stage.clearReadersCores();
        while (entries.stream().anyMatch(entry -> !entry.search.done())) {
            entries.stream().map(Entry::search).filter(search -> !search.done()).forEach(RateSearch::runNext);
        }
        Long memcached =
                withMemcached ? entries.getLast().search.peak().worst().keysPerSecond() / shape.servers() : null;
        return valkeys.stream()
                .map(peer -> result(entries.getFirst(), peer, peer.shape.equals(shape) ? memcached : null))
                .toList();
    }

    private static Entry enter(Stage stage, Store store, Shape layout, RateSearch.Effort effort) throws IOException {
        Trials trials = stage.start(store, layout);
        return new Entry(layout, trials, new RateSearch(startRate(layout, stage.cores()), effort, trials::run));
    }

    private static Result result(Entry own, Entry peer, @Nullable Long memcached) {
        RateSearch tarn = own.search;
        Shape shape = peer.shape;
        Trial ours = tarn.peak();
        WindowReport theirs = peer.search.peak().worst();
        long keysPerSecond = ours.worst().keysPerSecond();
        return new Result(
                peer.shape.name(),
                keysPerSecond / shape.servers(),
                theirs.keysPerSecond() / shape.servers(),
                memcached,
                Math.round(tarn.lowestFailed() / shape.readsPerSecond(1)),
                Math.round(peer.search.lowestFailed() / shape.readsPerSecond(1)),
                Math.round(keysPerSecond / (shape.servers() + ours.supportCores())),
                ours.worst(),
                theirs,
                shape.has(Shape.Trait.FAN_OUT) ? new Tails(own.p999AtHalfPeak(), peer.p999AtHalfPeak()) : null,
                tarn.limitedByVoids() || peer.search.limitedByVoids());
    }

    static double startRate(Shape layout, Cores cores) {
        double readNanos = (layout.has(Shape.Trait.FAN_OUT) ? LONE_MESSAGE_NANOS : MESSAGE_NANOS)
                        * layout.servers()
                        / PeerTarget.copiesOn(layout.servers())
                + layout.batchKeys() * (KEY_NANOS + layout.valueBytes() * BYTE_NANOS);
        return Math.min(layout.servers(), cores.readers().size() / 2.0) * 1e9 / readNanos;
    }
}
