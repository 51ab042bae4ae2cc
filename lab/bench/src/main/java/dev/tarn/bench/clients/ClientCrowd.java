package dev.tarn.bench.clients;

import dev.tarn.bench.Target;
import dev.tarn.client.ReadMetrics;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.client.ValueViews;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Many clients behind a few of a load's drivers. Each read goes to one of them at random. */
public final class ClientCrowd {
    private final List<TarnClient> clients;
    private final String dataset;
    private final Duration timeout;
    private volatile Moments moments = new Moments();
    private volatile Supplier<Session> sessions = Session::new;

    public ClientCrowd(List<TarnClient> clients, String dataset, Duration timeout) {
        this.clients = clients;
        this.dataset = dataset;
        this.timeout = timeout;
    }

    ClientCrowd with(ClientCrowd others) {
        return new ClientCrowd(
                Stream.concat(clients.stream(), others.clients.stream()).toList(), dataset, timeout);
    }

    void takeSessionsFrom(Supplier<Session> source) {
        sessions = source;
    }

    /** Starts to count its reads anew. */
    Moments watch() {
        moments = new Moments();
        return moments;
    }

    /** Since the last {@link #watch}. */
    Moments moments() {
        return moments;
    }

    public List<Target.Reader> readers(int drivers) {
        return Stream.<Target.Reader>generate(Driver::new).limit(drivers).toList();
    }

    void close() {
        clients.forEach(TarnClient::close);
    }

    /** Totals since the clients started. */
    public record Calls(long reads, long calls, long repeated, long abroad) {
        public Calls minus(Calls earlier) {
            return new Calls(
                    reads - earlier.reads, calls - earlier.calls, repeated - earlier.repeated, abroad - earlier.abroad);
        }

        /** For each read that ended, be it answered or not. */
        public double perRead(long count) {
            return (double) count / Math.max(1, reads);
        }
    }

    public Calls calls() {
        return callsOf(clients, dataset);
    }

    public static Calls callsOf(List<TarnClient> clients, String dataset) {
        List<ReadMetrics> all = clients.stream()
                .map(client -> client.metrics().get(dataset))
                .filter(Objects::nonNull)
                .toList();
        return new Calls(
                all.stream()
                        .mapToLong(one -> one.failures().values().stream().reduce(one.reads(), Long::sum))
                        .sum(),
                all.stream().mapToLong(ReadMetrics::calls).sum(),
                all.stream().mapToLong(ReadMetrics::repeatedCalls).sum(),
                all.stream().mapToLong(ReadMetrics::remoteCalls).sum());
    }

    private final class Driver implements Target.Reader {
        private ReadOptions options = ReadOptions.DEFAULT.withTimeout(timeout);

        @Override
        public CompletableFuture<Target.Answer> read(List<byte[]> keys) {
            TarnClient any = clients.get(ThreadLocalRandom.current().nextInt(clients.size()));
            long sentNanos = System.nanoTime();
            CompletableFuture<ValueViews> read = any.raw(dataset).getViewsAsync(keys, options);
            var _ = read.handle((views, failure) -> moments.count(sentNanos, failure));
            return Target.Answer.when(read);
        }

        @Override
        public void startSession() {
            options = ReadOptions.in(sessions.get()).withTimeout(timeout);
        }
    }
}
