package dev.tarn.bench;

import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.embedded.EmbeddedOptions;
import dev.tarn.embedded.EmbeddedReader;
import dev.tarn.embedded.EmbeddedStatus;
import dev.tarn.local.Poll;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * A dataset, read from an embedded reader in this process. What counts as the server's CPU time is the time inside its
 * read calls, and the CPU time of the threads that follow the feed and load versions.
 */
final class EmbeddedTarget implements Target, AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private final Target writes;
    private final TarnClient client;
    private final EmbeddedReader embedded;
    private final List<LocalReader> readers;
    private final LongAdder readNanos = new LongAdder();

    /** @param client is closed with this */
    EmbeddedTarget(TarnClient client, String name, Path dir, int threads, Target writes) {
        this.client = client;
        this.writes = writes;
        embedded = EmbeddedReader.open(client, EmbeddedOptions.of(name, dir), PATIENCE);
        readers = Stream.generate(LocalReader::new).limit(threads).toList();
    }

    EmbeddedStatus status() {
        return embedded.status();
    }

    @Override
    public List<? extends Reader> readers() {
        return readers;
    }

    @Override
    public void awaitVersion(long version) {
        if (!Poll.until(PATIENCE, () -> status().version() >= version)) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "The embedded reader has not loaded the push: " + status());
        }
    }

    @Override
    public boolean readsInCallersThread() {
        return true;
    }

    @Override
    public CompletableFuture<?> write(byte[] key, byte[] value) {
        return writes.write(key, value);
    }

    @Override
    public long serverCpuNanos() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        return readNanos.sum()
                + Stream.of(threads.getThreadInfo(threads.getAllThreadIds()))
                        .filter(thread ->
                                thread != null && thread.getThreadName().startsWith("tarn-embedded"))
                        .mapToLong(thread -> threads.getThreadCpuTime(thread.getThreadId()))
                        .sum();
    }

    @Override
    public void close() {
        embedded.close();
        client.close();
    }

    private final class LocalReader implements Reader {
        private final RawDataset dataset = embedded.raw();
        private ReadOptions options = ReadOptions.DEFAULT;

        @Override
        public CompletableFuture<Answer> read(List<byte[]> keys) {
            long startNanos = System.nanoTime();
            CompletableFuture<Answer> answer =
                    dataset.getViewsAsync(keys, options).thenApply(Answer::of);
            readNanos.add(System.nanoTime() - startNanos);
            return answer;
        }

        @Override
        public void startSession() {
            options = ReadOptions.in(new Session());
        }
    }
}
