package dev.tarn.bench.clients;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.Workload;
import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * Sessions that have just written and read in another region. Whenever that region is ahead with a version or a write, a reader
 * that brings one here asks for what our servers don't have yet.
 */
final class SessionsAbroad implements Supplier<Session>, AutoCloseable {
    private static final Duration GAP = Duration.ofMillis(20);

    private final TarnClient client;
    private final RawDataset dataset;
    private final Corpus corpus;
    private final CompletableFuture<Void> reading;
    private volatile String token;
    private volatile boolean closed;

    /** Closes the client in the end. */
    SessionsAbroad(TarnClient client, Workload workload) {
        this.client = client;
        dataset = client.raw(ClientRig.DATASET);
        corpus = new Corpus(workload);
        token = begin();
        reading = CompletableFuture.runAsync(
                () -> {
                    while (!closed) {
                        token = begin();
                        Uninterruptibles.sleepUninterruptibly(GAP);
                    }
                },
                Thread.ofPlatform().daemon()::start);
    }

    private String begin() {
        Session session = new Session();
        long number = ThreadLocalRandom.current().nextLong(corpus.keys());
        byte[] key = corpus.keyOf(number);
        // A write's tag is negative.
        dataset.writeAsync(List.of(Write.put(key, corpus.value(number, -1))), session)
                .join()
                .requireSaved();
        dataset.getAllAsync(List.of(key), ReadOptions.in(session)).join();
        return session.token();
    }

    @Override
    public Session get() {
        return Session.fromToken(token);
    }

    /** Throws if a request there failed. */
    @Override
    public void close() {
        closed = true;
        try {
            reading.join();
        } finally {
            client.close();
        }
    }
}
