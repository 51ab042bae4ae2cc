package dev.tarn.verify.chaos.load;

import static dev.tarn.verify.chaos.load.Heavy.format;

import dev.tarn.bench.Load;
import dev.tarn.bench.WindowReport;
import dev.tarn.bench.Workload;
import dev.tarn.local.LocalNode;
import dev.tarn.proto.Quota;
import dev.tarn.protocol.config.Role;
import dev.tarn.verify.chaos.Run;
import dev.tarn.verify.chaos.bed.Testbed;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** More reads than the servers can take, and reads that all want the same. */
final class Overload {
    private static final int BATCH_KEYS = 100;
    private static final String DATA = """
            keys = 100_000
            partitions = 12
            value_bytes = 1024
            batch_keys = 100
            reads_per_second = 200
            warmup_seconds = 0
            """;

    /** Under Zipf's law with this exponent, the first key is half of all. */
    private static final String HALF_ON_ONE_KEY = "skew = 1.73";

    /** The first gets four fifths of the reads. */
    private static final String TWO_PREFIXES = "by_prefix = true\nkeys = 200\nskew = 2";

    private static final int CLIENTS = 8;
    private static final double FIRST_RATE = 1_000;
    private static final double GROWTH = 1.3;
    private static final int TRIAL_SECONDS = 2;
    private static final double LEAST_GOODPUT = 0.85;
    /** Of the first peak, whatever the second is. That one is low too if the overload has left the servers slow. */
    private static final double NO_COLLAPSE = 0.4;

    private static final double MOST_MEMORY_GROWTH = 1.25;

    private Overload() {}

    static void hotKey(Run run) {
        Workload workload = Workload.of(
                DATA,
                HALF_ON_ONE_KEY,
                "batch_keys = 1",
                "reads_per_second = " + run.fullOrShort(100_000, 10_000),
                "writes_per_second = 1000",
                "warmup_seconds = 10",
                "seconds = 20");
        try (Heavy hot = new Heavy(run, "hot", workload, CLIENTS / 2)) {
            hot.demandUnharmed("With a hot key", hot.finish(hot.start(workload)));
        }
    }

    /** The servers share one core, as below. Only the popular prefix's own reads may suffer. */
    static void hotPrefix(Run run) {
        Workload members = Workload.of(DATA, "by_prefix = true", "skew = 0", "warmup_seconds = 5", "seconds = 20");
        Workload others = Workload.of(DATA, "warmup_seconds = 5", "seconds = 20");
        try (Heavy placed = new Heavy(run, "placed", members, CLIENTS);
                Heavy quiet = new Heavy(run, "quiet", others, 1);
                Pinning pinning = new Pinning(run)) {
            pinning.serversShareOneCore(() -> placed.start(warmUp(run, members)).join());
            CompletableFuture<List<WindowReport>> bystander = quiet.start(others);
            Load unpopular = placed.prepare(members);
            unpopular.avoidKeysBelow(Workload.of(DATA, TWO_PREFIXES).keys());
            CompletableFuture<List<WindowReport>> otherMembers = placed.launch(unpopular);
            run.mark("The popular prefix");
            placed.finish(placed.start(Workload.of(
                    DATA, TWO_PREFIXES, "reads_per_second = " + run.fullOrShort(40_000, 10_000), "seconds = 25")));
            demandUnharmed(run, placed, "Other prefixes, through the same clients", placed.finish(otherMembers));
            demandUnharmed(run, quiet, "Another dataset", quiet.finish(bystander));
        }
    }

    /** The region's servers share one core meanwhile, or no generator on the same machine could overload them. */
    static void threefold(Run run) {
        threefold(run, CLIENTS);
    }

    static void threefold(Run run, int clients) {
        Workload data = Workload.of(DATA);
        try (Heavy loud = new Heavy(run, "loud", data, clients);
                Heavy quiet = new Heavy(run, "quiet", data, 1);
                Pinning pinning = new Pinning(run)) {
            pinning.serversShareOneCore(() -> loud.start(warmUp(run, data)).join());
            WindowReport sustainable = findSustainable(run, loud, data);
            WindowReport peak = findPeak(run, loud, sustainable);
            loud.demandAbroad("Under overload", 0.001, () -> withoutQuota(run, loud, sustainable, peak));
            withQuota(run, loud, quiet, sustainable, peak);
        }
    }

    /** The last rate at which the region itself answers nearly all reads, with no queue that stands. */
    private static WindowReport findSustainable(Run run, Heavy loud, Workload data) {
        WindowReport best =
                loud.start(data.at(FIRST_RATE, TRIAL_SECONDS)).join().getFirst();
        run.mark(WindowReport.HEADING);
        for (double rate = FIRST_RATE * GROWTH; ; rate *= GROWTH) {
            double elsewhere = keysReadElsewhere(run);
            WindowReport trial = loud.start(data.at(rate, TRIAL_SECONDS)).join().getFirst();
            run.mark(trial.line());
            double missed = keysReadElsewhere(run) - elsewhere + trial.failedReads() * BATCH_KEYS;
            if (trial.p50Ms() > Heavy.P99_LIMIT_MS || missed > 0.05 * rate * BATCH_KEYS * TRIAL_SECONDS) {
                return best;
            }
            best = trial;
        }
    }

    /** The most that the servers answer. It is well over the sustainable rate, as queued reads share messages. */
    private static WindowReport findPeak(Run run, Heavy loud, WindowReport sustainable) {
        run.mark("Saturated");
        Workload saturating = Workload.of(DATA, rate(4, sustainable), "warmup_seconds = 5", "seconds = 5");
        return loud.finish(loud.start(saturating)).getFirst();
    }

    /** The overload ends at second 15, so the third window begins 5 s after it. */
    private static void withoutQuota(Run run, Heavy loud, WindowReport sustainable, WindowReport peak) {
        List<LocalNode> servers = Heavy.servers(run);
        double memoryBefore = Footprint.memoryMb(servers);
        double elsewhereBefore = keysReadElsewhere(run);
        run.mark("Three times the peak");
        String relief = format(
                "read_steps = [{at_second = 15, times = %f}]",
                0.1 * sustainable.keysPerSecond() / peak.keysPerSecond());
        List<WindowReport> windows = loud.finish(loud.start(Workload.of(DATA, rate(3, peak), "seconds = 30", relief)));
        double elsewhere = keysReadElsewhere(run) - elsewhereBefore;
        double memory = Footprint.memoryMb(servers);
        double answered = (double) windows.getFirst().keysPerSecond();
        long peakKeys = peak.keysPerSecond();
        if (answered <= LEAST_GOODPUT * peakKeys && answered > NO_COLLAPSE * peakKeys) {
            // A core of a busy machine can lose half of its speed between two measurements.
            peakKeys = Math.min(peakKeys, findPeak(run, loud, sustainable).keysPerSecond());
        }
        double goodput = answered / peakKeys;
        double keys = windows.stream()
                .mapToDouble(window -> 10.0 * window.keysPerSecond())
                .sum();
        String measured = format(
                "%.0f%% of %,d keys/s; other regions gave %.0f%% of the run's keys",
                100 * goodput, peakKeys, 100 * elsewhere / keys);
        run.demand()
                .that(
                        format("Goodput stays above %.0f%% of its peak", 100 * LEAST_GOODPUT),
                        goodput > LEAST_GOODPUT,
                        measured);
        run.demand()
                .that(
                        "The servers' memory stays flat",
                        memory <= MOST_MEMORY_GROWTH * memoryBefore,
                        format("%,.0f MB, then %,.0f", memoryBefore, memory));
        demandUnharmed(run, loud, "From 5 s after the overload", windows.subList(2, 3));
    }

    private static void withQuota(Run run, Heavy loud, Heavy quiet, WindowReport sustainable, WindowReport peak) {
        long share = sustainable.keysPerSecond() / 4 / Heavy.servers(run).size();
        Quota quota = Quota.newBuilder().setKeysPerSecond(share).build();
        run.await("The quota", run.client(Heavy.REGION).admin().setQuota(loud.name(), quota));
        run.mark("Three times the peak, against a quota of a quarter of the sustainable rate");
        String timing = "warmup_seconds = 3\nseconds = 10";
        CompletableFuture<List<WindowReport>> bystander = quiet.start(Workload.of(DATA, timing));
        loud.finish(loud.start(Workload.of(DATA, rate(3, peak), timing)));
        demandUnharmed(run, quiet, "Another dataset", quiet.finish(bystander));
    }

    /** The short form's servers are slowed on purpose, so it can't hold them to 5 ms. */
    private static void demandUnharmed(Run run, Heavy reads, String when, List<WindowReport> windows) {
        if (run.fullOrShort(true, false)) {
            reads.demandUnharmed(when, windows);
        } else {
            reads.demandNone(when + ": no failed read", windows, WindowReport::failedReads);
        }
    }

    private static Workload warmUp(Run run, Workload data) {
        return data.at(run.fullOrShort(5, 1) * FIRST_RATE, 10);
    }

    private static String rate(int times, WindowReport window) {
        return "reads_per_second = " + times * window.keysPerSecond() / BATCH_KEYS;
    }

    private static double keysReadElsewhere(Run run) {
        return Run.otherRegions(Heavy.REGION).stream()
                .mapToDouble(region -> Testbed.metric(run.bed().nodes(Role.SERVER, region), "tarn_read_keys_total"))
                .sum();
    }
}
