package dev.tarn.bench.clients;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Futures;
import dev.tarn.bench.Load;
import dev.tarn.bench.Target;
import dev.tarn.bench.TarnTarget;
import dev.tarn.bench.WindowReport;
import dev.tarn.bench.Workload;
import dev.tarn.bench.clients.ClientCrowd.Calls;
import dev.tarn.bench.clients.WidePrograms.StandIns;
import dev.tarn.bench.peers.Cores;
import dev.tarn.bench.peers.CpuSample;
import dev.tarn.bench.peers.Linux;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.security.Authority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * One real client reads 100 values of 15 KB at a time over TLS, from hundreds of stand-in servers. Its CPU is set beside that of a
 * C client, and its tail is measured while the servers stall.
 */
public final class WideReads {
    public static final List<Integer> SIZES = List.of(150, 501, 1500);

    private static final String DATA = """
            keys = 10_000
            value_bytes = 15360
            batch_keys = 100
            reads_per_second = 0
            """;
    private static final int BATCH_KEYS = 100;
    private static final int USUAL_SIZE = 501;
    private static final int READS_PER_SECOND = 100;
    private static final int WARM_UP_READS_PER_SECOND = 250;
    private static final int STALL_MS = 10;
    private static final int STALL_EVERY_MS = 5000;
    private static final int MOST_CLIENT_CORES = 4;
    private static final int MOST_SERVER_CORES = 12;
    /** The driver's thread ends with the run, and takes its CPU time with it. */
    private static final Duration LAST_SAMPLE_LEAD = Duration.ofMillis(200);

    /**
     * What to run.
     *
     * @param sizes numbers of servers, each a multiple of three
     * @param scattered false for slices
     * @param threads the client's network threads
     * @param seconds with stalls, for each size. The other phases are shares of that
     */
    public record Plan(List<Integer> sizes, boolean scattered, int threads, int seconds, long seed) {}

    /** The CPU figures are those of 501 servers, or else of the first size. The p99 is the worst of all sizes. */
    public record Result(double usPerKey, double floorUsPerKey, double stalledP99Ms, List<Size> sizes) {}

    public record Size(int servers, double floorUsPerKey, Phase calm, Phase stalled) {}

    /**
     * One run of the Java client. Its percentiles are those of the whole run.
     *
     * @param usPerKey the process's CPU, without its compilers and the check of the answers
     * @param late the reads that were sent over 2.5 ms late
     * @param stolen the share of the cores' time that the host kept
     */
    public record Phase(
            double usPerKey,
            double messagesPerRead,
            double repeatsPerRead,
            double p50Ms,
            double p99Ms,
            long reads,
            long failed,
            long late,
            double stolen) {
        String text() {
            return String.format(
                    Locale.ROOT,
                    "%.1f us a key, %.1f messages (%.2f repeats), p50 %.2f, p99 %.2f ms; of %d reads %d failed, %d sent late; stolen %.1f%%",
                    usPerKey,
                    messagesPerRead,
                    repeatsPerRead,
                    p50Ms,
                    p99Ms,
                    reads,
                    failed,
                    late,
                    100 * stolen);
        }
    }

    private final Plan plan;
    private final Workload data;
    private final ClusterConfig cluster;
    private final WidePrograms programs;
    private final List<Integer> serverCpus;
    private final List<Integer> clientCpus;
    private int runs;

    private WideReads(Path dir, Plan plan, List<Integer> cpus) throws IOException, GeneralSecurityException {
        this.plan = plan;
        data = Workload.of(DATA, "seed = " + plan.seed());
        cluster = DictatedClient.config(Files.createDirectories(dir));
        new Authority(cluster).init();
        programs = new WidePrograms(dir, data);
        // The first cores take the devices' interrupts.
        List<Integer> lastFirst = cpus.reversed();
        clientCpus = lastFirst.subList(0, Math.min(MOST_CLIENT_CORES, cpus.size() / 2));
        serverCpus = lastFirst.subList(
                clientCpus.size(),
                Math.min(
                        cpus.size(),
                        clientCpus.size()
                                + Math.min(MOST_SERVER_CORES, plan.sizes().getFirst() / WideRegion.COPIES)));
    }

    public static Result measure(Path dir, Plan plan, Consumer<String> out)
            throws IOException, GeneralSecurityException {
        List<Integer> cpus = Cores.allowed();
        WideReads bench = new WideReads(dir, plan, cpus);
        TarnTarget.holdValues(false);
        List<Size> sizes = new ArrayList<>();
        Cores.pin(ProcessHandle.current(), bench.clientCpus);
        try {
            for (int servers : plan.sizes()) {
                Size size = bench.measure(servers, sizes.isEmpty());
                sizes.add(size);
                out.accept(String.format(
                        Locale.ROOT,
                        "%d servers: %.2f times the %.1f us a key of C with %s%n  calm: %s%n  stalls: %s",
                        servers,
                        size.calm.usPerKey / size.floorUsPerKey,
                        size.floorUsPerKey,
                        bench.programs.library(),
                        size.calm.text(),
                        size.stalled.text()));
            }
        } finally {
            Cores.pin(ProcessHandle.current(), cpus);
        }
        Size usual = sizes.get(Math.max(0, plan.sizes().indexOf(USUAL_SIZE)));
        double worst =
                sizes.stream().mapToDouble(size -> size.stalled.p99Ms).max().orElseThrow();
        return new Result(usual.calm.usPerKey, usual.floorUsPerKey, worst, sizes);
    }

    private Size measure(int servers, boolean cold) throws IOException {
        WideRegion region = new WideRegion(servers, plan.scattered());
        int calmSeconds = Math.ceilDiv(plan.seconds(), 3);
        try (StandIns standIns = programs.start(servers, serverCpus)) {
            double floor = programs.runFloor(standIns, region, data.at(READS_PER_SECOND, calmSeconds));
            try (DictatedClient dictated = new DictatedClient(
                    cluster,
                    DictatedClient.state(List.of("east"), region, 1),
                    plan.threads(),
                    server -> "127.0.0.1:"
                            + standIns.ports().get(Integer.parseInt(server.replaceAll("^east-|:1$", ""))))) {
                TarnClient.await(dictated.client.prepare(DictatedClient.DATASET));
                // With stalls, so that the hedges' code is compiled too.
                standIns.stall(STALL_MS, STALL_EVERY_MS);
                var _ = run(dictated.client, WARM_UP_READS_PER_SECOND, Math.ceilDiv(plan.seconds(), cold ? 1 : 5));
                Phase stalled = run(dictated.client, READS_PER_SECOND, plan.seconds());
                standIns.stall(0, STALL_EVERY_MS);
                return new Size(servers, floor, run(dictated.client, READS_PER_SECOND, calmSeconds), stalled);
            }
        }
    }

    private record Sample(CpuSample cpu, long reads, long checkNanos) {}

    private Phase run(TarnClient client, int rate, int seconds) {
        TimedReader reader = new TimedReader(client);
        // Each run has a rate of its own by a hair, since a load's requests follow from its rate.
        Load load = new Load(data.at(rate + 1e-6 * ++runs, seconds), reader, Duration.ofSeconds(1));
        // At random moments, reads of milliseconds queue on the client's thread, and that hides the servers' stalls.
        load.spaceEvenly();
        FutureTask<Sample> first = load.at(Duration.ZERO, reader::sample);
        FutureTask<Sample> last = load.at(Duration.ofSeconds(seconds).minus(LAST_SAMPLE_LEAD), reader::sample);
        List<Integer> cpus = new ArrayList<>(clientCpus);
        cpus.addAll(serverCpus);
        double stolenBefore = Linux.stolenSeconds(cpus);
        Calls before = ClientCrowd.callsOf(List.of(client), DictatedClient.DATASET);

        var _ = ClientRig.run(load, List.of(first, last));

        Calls calls =
                ClientCrowd.callsOf(List.of(client), DictatedClient.DATASET).minus(before);
        Sample from = requireNonNull(Futures.getUnchecked(first));
        Sample to = requireNonNull(Futures.getUnchecked(last));
        double nanos = to.cpu.ownNanosSince(from.cpu) - (to.checkNanos - from.checkNanos);
        WindowReport whole = load.whole();
        return new Phase(
                Math.round(nanos / Math.max(1, to.reads - from.reads) / BATCH_KEYS) / 1000.0,
                calls.perRead(calls.calls()),
                calls.perRead(calls.repeated()),
                whole.p50Ms(),
                whole.p99Ms(),
                whole.reads(),
                whole.failedReads(),
                whole.lateReads(),
                (Linux.stolenSeconds(cpus) - stolenBefore) / (seconds + 1) / cpus.size());
    }

    /** Notes the CPU time that the load takes to check each answer, which it does as the answer is handed over. */
    private static final class TimedReader implements Target, Target.Reader {
        private final TarnClient client;
        private final LongAdder reads = new LongAdder();
        private final LongAdder checkNanos = new LongAdder();
        private ReadOptions options = ReadOptions.DEFAULT;

        TimedReader(TarnClient client) {
            this.client = client;
        }

        Sample sample() {
            return new Sample(CpuSample.take(List.of()), reads.sum(), checkNanos.sum());
        }

        @Override
        public CompletableFuture<Answer> read(List<byte[]> keys) {
            CompletableFuture<Answer> answer = new CompletableFuture<>();
            var _ = client.raw(DictatedClient.DATASET)
                    .getViewsAsync(keys, options)
                    .whenComplete((views, failure) -> {
                        long before = ReadCost.threadCpuNanos();
                        var _ = failure == null
                                ? answer.complete(Answer.of(views))
                                : answer.completeExceptionally(failure);
                        checkNanos.add(ReadCost.threadCpuNanos() - before);
                        reads.increment();
                    });
            return answer;
        }

        @Override
        public void startSession() {
            options = ReadOptions.in(new Session());
        }

        @Override
        public List<? extends Reader> readers() {
            return List.of(this);
        }

        @Override
        public CompletableFuture<?> write(byte[] key, byte[] value) {
            throw new UnsupportedOperationException("Stand-ins take no writes");
        }

        @Override
        public long serverCpuNanos() {
            return 0;
        }
    }
}
