package dev.tarn.verify.chaos.load;

import static dev.tarn.local.Layout.REGIONS;

import com.google.errorprone.annotations.FormatMethod;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.FreshnessProbe;
import dev.tarn.bench.Load;
import dev.tarn.bench.Target;
import dev.tarn.bench.TarnTarget;
import dev.tarn.bench.WindowReport;
import dev.tarn.bench.Workload;
import dev.tarn.bench.clients.ClientCrowd;
import dev.tarn.client.TarnClient;
import dev.tarn.local.LocalNode;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.config.Role;
import dev.tarn.push.PushResult;
import dev.tarn.verify.chaos.Run;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** A dataset under the benchmarks' load generator, which reads it from the first region and checks every answer. */
final class Heavy implements AutoCloseable {
    static final String REGION = REGIONS.getFirst();
    static final double P99_LIMIT_MS = 5;

    /** Longer than the client's own, so that it is Tarn that sheds, and not the generator. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Run run;
    private final String name;
    private final Corpus corpus;
    private final TarnTarget target;
    private final List<TarnClient> localClients = new CopyOnWriteArrayList<>();
    private long pushes;

    /** Creates the dataset, and pushes to it once. */
    Heavy(Run run, String name, Workload data, int clients, DatasetSpec.Builder spec) {
        this.run = run;
        this.name = name;
        corpus = new Corpus(data);
        target = new TarnTarget(() -> connect(REGION), () -> run.bed().newLog(REGION), name, clients, servers(run));
        target.create(data, spec);
        run.withoutTraffic(() -> run.bed().withoutDelay(this::push));
    }

    Heavy(Run run, String name, Workload data, int clients) {
        this(run, name, data, clients, DatasetSpec.newBuilder());
    }

    static List<LocalNode> servers(Run run) {
        return run.bed().nodes(Role.SERVER, REGION);
    }

    TarnClient connect(String region) {
        TarnClient client =
                run.await("Connecting", run.newClient(region).client().connected());
        if (region.equals(REGION)) {
            localClients.add(client);
        }
        return client;
    }

    String name() {
        return name;
    }

    PushResult push() {
        return target.push(corpus, ++pushes);
    }

    CompletableFuture<List<WindowReport>> start(Workload workload) {
        return launch(prepare(workload));
    }

    /** Also measures how soon the writes are readable in every region. */
    CompletableFuture<List<WindowReport>> startWithProbe(Workload workload) {
        Load load = new Load(workload, target, PATIENCE);
        FreshnessProbe probe =
                new FreshnessProbe(REGIONS.stream().map(this::connect).toList(), name);
        return launch(load, List.of(() -> probe.run(load, target)));
    }

    Load prepare(Workload workload) {
        return new Load(workload, target, PATIENCE);
    }

    /** A load whose reads go through other readers. Making it takes a while, so it is launched apart. */
    Load prepare(Workload workload, List<? extends Target.Reader> readers) {
        return new Load(workload, target.readBy(readers), PATIENCE);
    }

    CompletableFuture<List<WindowReport>> launch(Load load) {
        return launch(load, List.of());
    }

    private CompletableFuture<List<WindowReport>> launch(Load load, List<Runnable> alongside) {
        return inBackground(() -> {
            List<WindowReport> windows = load.run(alongside, window -> {});
            load.errors().forEach(error -> run.mark("A request to " + name + " failed: " + error));
            return windows;
        });
    }

    /** Waits for a load's end, and puts its windows in the timeline. */
    List<WindowReport> finish(CompletableFuture<List<WindowReport>> load) {
        List<WindowReport> windows = load.join();
        run.mark(WindowReport.HEADING);
        windows.forEach(window -> run.mark(window.line()));
        demandNone("No wrong answer from " + name, windows, WindowReport::wrongReads);
        demandNone("No failed write to " + name, windows, WindowReport::failedWrites);
        return windows;
    }

    /** No failed read, and p99 under 5 ms in every window. */
    void demandUnharmed(String when, List<WindowReport> windows) {
        demandNone(when + ": no failed read", windows, WindowReport::failedReads);
        demandUnder(when + ": read p99", P99_LIMIT_MS, windows, WindowReport::p99Ms);
    }

    /** Bounds the calls that the first region's clients send abroad during the work, for each of their reads. */
    void demandAbroad(String when, double mostPerRead, Runnable work) {
        ClientCrowd.Calls before = ClientCrowd.callsOf(localClients, name);
        work.run();
        ClientCrowd.Calls calls = ClientCrowd.callsOf(localClients, name).minus(before);
        run.demand()
                .that(
                        format("%s: under %.1f%% of reads go abroad", when, 100 * mostPerRead),
                        calls.reads() > 0 && calls.perRead(calls.abroad()) < mostPerRead,
                        format("%,d calls for %,d reads", calls.abroad(), calls.reads()));
    }

    void demandNone(String what, List<WindowReport> windows, ToLongFunction<WindowReport> count) {
        long total = windows.stream().mapToLong(count).sum();
        run.demand().none(what, figures -> total);
    }

    void demandUnder(String what, double limitMs, List<WindowReport> windows, ToDoubleFunction<WindowReport> ms) {
        double worst = windows.stream().mapToDouble(ms).max().orElseThrow();
        run.demand().that(format("%s under %,.0f ms", what, limitMs), worst < limitMs, format("%,.2f ms", worst));
    }

    static <T> CompletableFuture<T> inBackground(Supplier<T> work) {
        return CompletableFuture.supplyAsync(
                work, task -> Thread.ofPlatform().daemon().start(task));
    }

    @FormatMethod
    static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }

    /** Its clients close with the run. */
    @Override
    public void close() {
        target.delete();
    }
}
