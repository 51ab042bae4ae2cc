package dev.tarn.bench.clients;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.Workload;
import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Sessions that have just read the busiest keys in another region. Whenever that region is ahead with a version or a write, a reader
 * that brings one here asks for what our servers don't have yet.
 */
final class SessionsAbroad implements Supplier<Session>, AutoCloseable {
    private static final Duration GAP = Duration.ofMillis(20);
    private static final int KEYS = 50;

    private final TarnClient client;
    private final RawDataset dataset;
    private final List<byte[]> keys;
    private final CompletableFuture<Void> reading;
    private volatile String token;
    private volatile boolean closed;

    /** Closes the client in the end. */
    SessionsAbroad(TarnClient client, Workload workload) {
        this.client = client;
        dataset = client.raw(ClientRig.DATASET);
        keys = LongStream.range(0, KEYS).mapToObj(new Corpus(workload)::keyOf).toList();
        token = read();
        reading = CompletableFuture.runAsync(
                () -> {
                    while (!closed) {
                        token = read();
                        Uninterruptibles.sleepUninterruptibly(GAP);
                    }
                },
                Thread.ofPlatform().daemon()::start);
    }

    private String read() {
        Session session = new Session();
        dataset.getAllAsync(keys, ReadOptions.in(session)).join();
        return session.token();
    }

    @Override
    public Session get() {
        return Session.fromToken(token);
    }

    /** Throws if a read there failed. */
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
