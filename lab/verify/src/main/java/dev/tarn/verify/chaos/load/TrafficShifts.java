package dev.tarn.verify.chaos.load;

import static dev.tarn.local.Layout.REGIONS;
import static dev.tarn.verify.chaos.load.Heavy.format;

import dev.tarn.bench.Load;
import dev.tarn.bench.Target;
import dev.tarn.bench.WindowReport;
import dev.tarn.bench.Workload;
import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.local.LocalNode;
import dev.tarn.verify.chaos.Run;
import dev.tarn.verify.chaos.bed.Testbed;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.DoubleSupplier;
import java.util.stream.Stream;

/** A busy region takes on the readers of one that is lost, and servers that come back take on traffic. */
final class TrafficShifts {
    private static final String DATA = """
            keys = 100_000
            partitions = 12
            value_bytes = 1024
            batch_keys = 100
            reads_per_second = 2000
            writes_per_second = 1000
            warmup_seconds = 0
            """;
    private static final Duration DEADLINE = Duration.ofMillis(100);
    private static final int CLIENTS = 6;
    private static final int MOVING_SESSIONS = 1000;
    private static final double SHARE_OF_PEAK = 0.6;
    /** Each of two regions takes half of the third's reads. */
    private static final double AFTER_LOSS = 1.5;
    /** So the first second ends the first window, which isn't judged. */
    private static final int LOSS_SECOND = Load.WINDOW_SECONDS - 1;

    private static final double MOST_FAILED = 1e-5;
    private static final double FIRST_RATE = 2_000;
    private static final double GROWTH = 1.3;
    private static final int TRIAL_SECONDS = 2;
    private static final int LEAD_SECONDS = 3;

    private TrafficShifts() {}

    static void regionLost(Run run) {
        String lost = REGIONS.getLast();
        try (Heavy heavy = new Heavy(run, "shifted", Workload.of(DATA), 0);
                Pinning pinning = new Pinning(run)) {
            pinning.separateMachines(1);
            List<ReadOptions> moving = Stream.generate(TrafficShifts::newSession)
                    .limit(MOVING_SESSIONS)
                    .toList();
            Arrivals arrivals = new Arrivals();
            List<HastyReader> staying = readers(heavy, Heavy.REGION, CLIENTS, moving, arrivals);
            String lead = "warmup_seconds = " + LEAD_SECONDS;
            String step = format("read_steps = [{at_second = %d, times = %f}]", LOSS_SECOND, AFTER_LOSS);
            Load here = heavy.prepare(
                    Workload.of(DATA, busyRate(run, heavy, staying), lead, "seconds = 30", step), staying);
            Load there = heavy.prepare(
                    Workload.of(DATA, lead, "writes_per_second = 0", "seconds = " + LOSS_SECOND),
                    readers(heavy, lost, 1, moving, () -> 1));

            CompletableFuture<List<WindowReport>> load = heavy.launch(here);
            CompletableFuture<List<WindowReport>> before = heavy.launch(there);
            run.sleep(1000L * (LEAD_SECONDS + LOSS_SECOND));
            arrivals.share = 1 - 1 / AFTER_LOSS;
            run.loseRegion(lost);

            List<WindowReport> after = heavy.finish(load).subList(1, 3);
            heavy.demandNone("No wrong answer in " + lost, before.join(), WindowReport::wrongReads);
            heavy.demandUnder("After the first second: read p99", Heavy.P99_LIMIT_MS, after, WindowReport::p99Ms);
            long failed = after.stream().mapToLong(WindowReport::failedReads).sum();
            long reads = after.stream().mapToLong(WindowReport::reads).sum();
            run.demand()
                    .that(
                            "After the first second: under 1 read in 100,000 fails",
                            failed < MOST_FAILED * reads,
                            format("%,d of %,d", failed, reads));
        }
    }

    static void comeBack(Run run) {
        try (Heavy heavy = new Heavy(run, "returned", Workload.of(DATA), 0);
                Pinning pinning = new Pinning(run)) {
            pinning.separateMachines(1);
            List<HastyReader> readers = readers(heavy, Heavy.REGION, CLIENTS, List.of(), () -> 0);
            String rate = busyRate(run, heavy, readers);

            List<LocalNode> restarted = Heavy.servers(run).subList(0, 1);
            CompletableFuture<List<WindowReport>> load =
                    heavy.launch(heavy.prepare(Workload.of(DATA, rate, "seconds = 40"), readers));
            run.sleep(1000);
            run.faults().stop(restarted);
            run.recover();
            heavy.demandUnharmed("While a server restarts", heavy.finish(load));
            double keys = Testbed.metric(restarted, "tarn_read_keys_total");
            run.demand().that("It takes traffic within the run", keys > 0, format("%,.0f keys", keys));

            Load atOnce = heavy.prepare(Workload.of(DATA, rate, "seconds = 20"), readers);
            run.loseRegion(Heavy.REGION);
            run.sleep(5000);
            run.recover();
            heavy.demandUnharmed("From when the region is back", heavy.finish(heavy.launch(atOnce)));
        }
    }

    /** A share of the last rate that kept p99 under its limit in one of two tries. */
    private static String busyRate(Run run, Heavy heavy, List<HastyReader> readers) {
        Workload data = Workload.of(DATA);
        heavy.launch(heavy.prepare(data.at(3 * FIRST_RATE, 10), readers)).join();
        run.mark(WindowReport.HEADING);
        double peak = FIRST_RATE;
        for (int misses = 0; misses < 2 && run.fullOrShort(true, false); ) {
            WindowReport trial = heavy.launch(heavy.prepare(data.at(peak * GROWTH, TRIAL_SECONDS), readers))
                    .join()
                    .getFirst();
            run.mark(trial.line());
            boolean held = trial.p99Ms() < Heavy.P99_LIMIT_MS;
            peak *= held ? GROWTH : 1;
            misses = held ? 0 : misses + 1;
        }
        run.mark(format("The peak is %,.0f reads a second", peak));
        return "reads_per_second = " + SHARE_OF_PEAK * peak;
    }

    private static ReadOptions newSession() {
        return ReadOptions.in(new Session()).withTimeout(DEADLINE);
    }

    private static List<HastyReader> readers(
            Heavy heavy, String region, int clients, List<ReadOptions> moving, DoubleSupplier movingShare) {
        return Stream.generate(() -> new HastyReader(heavy.connect(region).raw(heavy.name()), moving, movingShare))
                .limit(clients)
                .toList();
    }

    private static final class Arrivals implements DoubleSupplier {
        volatile double share;

        @Override
        public double getAsDouble() {
            return share;
        }
    }

    /** Reads with a short deadline, a share of them in sessions that other readers use too. */
    private static final class HastyReader implements Target.Reader {
        private final RawDataset dataset;
        private final List<ReadOptions> moving;
        private final DoubleSupplier movingShare;
        private ReadOptions own = newSession();

        HastyReader(RawDataset dataset, List<ReadOptions> moving, DoubleSupplier movingShare) {
            this.dataset = dataset;
            this.moving = moving;
            this.movingShare = movingShare;
        }

        @Override
        public CompletableFuture<Target.Answer> read(List<byte[]> keys) {
            ThreadLocalRandom random = ThreadLocalRandom.current();
            ReadOptions options =
                    random.nextDouble() < movingShare.getAsDouble() ? moving.get(random.nextInt(moving.size())) : own;
            return dataset.getViewsAsync(keys, options).thenApply(Target.Answer::of);
        }

        @Override
        public void startSession() {
            own = newSession();
        }
    }
}
