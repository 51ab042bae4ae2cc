package dev.tarn.bench;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.client.TarnClient;
import dev.tarn.embedded.EmbeddedCore;
import dev.tarn.embedded.EmbeddedOptions;
import dev.tarn.embedded.EmbeddedStatus;
import dev.tarn.net.NettyTransport;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.server.Threads;
import dev.tarn.server.work.Resources;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Starts many embedded readers of one dataset at once, to show beside a load what they do to the servers. Each has its own
 * files and connections, and they share a few threads and one client.
 */
public final class Crowd {
    private static final int LOOPS = 4;
    private static final int THREADS_PER_POOL = 2;
    private static final int REPORT_SECONDS = 5;

    /** The lags are of the readers that are ready. */
    public record Report(int second, int ready, long medianLagMs, long worstLagMs, long diskBytes) {
        public String line() {
            return String.format(
                    Locale.ROOT,
                    "After %3d s: %,d readers are ready, with a median lag of %,d ms and %,d ms at worst; %,d MiB",
                    second,
                    ready,
                    medianLagMs,
                    worstLagMs,
                    diskBytes >> 20);
        }
    }

    private Crowd() {}

    public static List<Report> run(
            TarnClient client, String dataset, int count, int seconds, Path dir, Consumer<String> progress)
            throws IOException {
        try (Closer parts = Closer.create()) {
            List<EmbeddedCore> readers = start(client, dataset, count, dir, parts);
            List<Report> reports = new ArrayList<>();
            for (int second = REPORT_SECONDS; second < seconds + REPORT_SECONDS; second += REPORT_SECONDS) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(REPORT_SECONDS));
                reports.add(report(second, readers));
                progress.accept(reports.getLast().line());
            }
            readers.stream().map(EmbeddedCore::close).toList().forEach(CompletableFuture::join);
            return reports;
        }
    }

    private static List<EmbeddedCore> start(TarnClient client, String dataset, int count, Path dir, Closer parts) {
        NettyTransport sockets = new NettyTransport(client.cluster(), LOOPS);
        parts.register(sockets::close);
        Threads threads = new Threads(client.cluster(), "crowd", THREADS_PER_POOL, UnaryOperator.identity(), parts);
        Resources.Machine machine = Threads.machine(Optional.empty(), Optional.empty());
        CompletableFuture<Void> allMade = new CompletableFuture<>();
        List<Resources> shared = new ArrayList<>();
        for (int i = 0; i < LOOPS; i++) {
            Resources resources =
                    threads.resources(Throwable::printStackTrace, client.log(), new SimpleMeterRegistry(), machine);
            resources.loop().execute(allMade::join);
            shared.add(resources);
        }
        List<EmbeddedCore> readers = new ArrayList<>();
        SplittableRandom random = new SplittableRandom(1);
        try {
            for (int i = 0; i < count; i++) {
                Resources own = over(shared.get(i % LOOPS), sockets.sibling(), sockets.sibling());
                EmbeddedOptions options = EmbeddedOptions.of(dataset, dir.resolve("reader-" + i));
                readers.add(new EmbeddedCore(client, options, own, null, own.slowWork(), random));
            }
        } finally {
            allMade.complete(null);
        }
        return readers;
    }

    private static Resources over(Resources shared, Transport live, Transport bulk) {
        return new Resources(
                shared.loop(),
                shared.log(),
                new Resources.Lane(live, shared.live().work()),
                new Resources.Lane(bulk, shared.bulk().work()),
                shared.slowWork(),
                shared.meters(),
                shared.unlimitedBudgets(),
                shared.sizes(),
                shared.machine());
    }

    private static Report report(int second, List<EmbeddedCore> readers) {
        List<EmbeddedStatus> all = readers.stream().map(EmbeddedCore::status).toList();
        long[] lags = all.stream()
                .filter(EmbeddedStatus::ready)
                .mapToLong(EmbeddedStatus::lagMs)
                .sorted()
                .toArray();
        return new Report(
                second,
                lags.length,
                lags.length == 0 ? 0 : lags[lags.length / 2],
                lags.length == 0 ? 0 : lags[lags.length - 1],
                all.stream().mapToLong(EmbeddedStatus::diskBytes).sum());
    }
}
