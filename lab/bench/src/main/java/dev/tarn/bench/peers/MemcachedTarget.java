package dev.tarn.bench.peers;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.bench.Corpus;
import dev.tarn.net.Sockets;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.store.io.Libc;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** memcached with extstore, which keeps on the disk the values that its memory doesn't hold. */
final class MemcachedTarget extends DensePeer {
    /** Any faster, and it drops values that it hasn't written to the disk yet. */
    private static final int LOAD_BYTES_PER_CORE_SECOND = 60_000_000;
    /** What it keeps in memory of each value on the disk. */
    private static final int HEADER_BYTES = 128;

    private final DenseShape shape;
    private final Path file;
    private final int port;
    private final List<MemcachedConnection> connections = new ArrayList<>();

    MemcachedTarget(Path program, DenseShape shape, Cores cores, Path dir, int port) throws IOException {
        super(
                List.of(
                        program.toString(),
                        "--user=" + System.getProperty("user.name"),
                        "--listen=127.0.0.1",
                        "--port=" + port,
                        "--threads=" + shape.cores(),
                        "--memory-limit=" + ((memoryBytes(shape) >> 20) + 64),
                        "--extended=ext_path=" + dir.resolve("values") + ":" + ((2 * (shape.dataBytes() >> 20)) + 1024)
                                + "m,ext_threads=16,ext_max_sleep=10000,ext_recache_rate=10,slab_automove_freeratio=0.05"),
                cores,
                dir);
        this.shape = shape;
        this.port = port;
        file = dir.resolve("values");
    }

    /** It can't put small rows on the disk, so it gets the memory for all of them. */
    private static long memoryBytes(DenseShape shape) {
        return (shape.hasSmallRows() ? 2 * shape.dataBytes() : shape.cacheBytes()) + (long) HEADER_BYTES * shape.keys();
    }

    @Override
    void load() {
        EventLoopGroup loops = Sockets.eventLoops("memcached-client", DenseShape.CLIENTS + 1);
        parts.register(() -> Sockets.stop(loops));
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
        for (int i = 0; i <= DenseShape.CLIENTS; i++) {
            connections.add(new MemcachedConnection());
            connections.getLast().connect(loops.next(), port, null);
        }
        // It reads through the page cache, where a large machine would hold all of its data.
        Thread.ofPlatform().daemon().start(() -> {
            while (server.isAlive()) {
                Libc.startWriting(file, 0, Long.MAX_VALUE);
                Libc.dropPages(file, 0, Long.MAX_VALUE);
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
            }
        });
        Corpus corpus = new Corpus(shape.workload(0, 1));
        RateLimiter pace = RateLimiter.create((double) LOAD_BYTES_PER_CORE_SECOND * shape.cores() / shape.valueBytes());
        Queue<CompletableFuture<?>> pipeline = new ArrayDeque<>();
        for (int number = 0; number < shape.keys(); number++) {
            pace.acquire();
            pipeline.add(write(Corpus.key(number), corpus.value(number, 1)));
            if (pipeline.size() > 64) {
                pipeline.remove().join();
            }
        }
        pipeline.forEach(CompletableFuture::join);
    }

    @Override
    public List<? extends Reader> readers() {
        return connections.stream()
                .limit(DenseShape.CLIENTS)
                .<Reader>map(connection -> keys -> connection.get(keys).thenApply(MemcachedTarget::answer))
                .toList();
    }

    private static Answer answer(byte[][] values) {
        if (values[values.length - 1] == null) {
            throw new TarnException(ErrorCode.NOT_FOUND, "memcached has dropped a value");
        }
        return new Answer(Arrays.asList(values), 1, 0);
    }

    @Override
    public CompletableFuture<?> write(byte[] key, byte[] value) {
        return connections.getLast().set(List.of(key, value));
    }
}
