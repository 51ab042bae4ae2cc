package dev.tarn.bench.control;

import dev.tarn.bench.Corpus;
import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.log.Log;
import dev.tarn.net.NettyTransport;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.Transport;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** A real client that follows the state from a relay. Its gets are answered on the spot, so a read's time is its own. */
final class WatchedClient implements AutoCloseable {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final int BATCH_KEYS = 100;
    private static final int SESSION_KEYS = 10_000;

    private final NettyTransport sockets;
    private final TarnClient client;
    private final RawDataset large;
    private final List<byte[]> batch = keys(BATCH_KEYS);
    private long readCpuNanos;

    WatchedClient(ClusterConfig cluster, String region, Log log) {
        sockets = new NettyTransport(cluster, 1);
        String relay = cluster.nodes(Role.SERVER, region).getFirst().address();
        client = TarnClient.start(
                cluster, region, sockets.loop(), new NoData(sockets, relay), log, new SplittableRandom(1));
        large = client.raw(Datasets.LARGE);
    }

    ClusterState state() {
        return client.admin().state();
    }

    /** Of the reads, and of the thread that follows the state. */
    long cpuNanos() {
        return readCpuNanos
                + CompletableFuture.supplyAsync(THREADS::getCurrentThreadCpuTime, sockets.loop())
                        .join();
    }

    long timeReadMicros() {
        readCpuNanos -= THREADS.getCurrentThreadCpuTime();
        long startNanos = System.nanoTime();
        large.getAll(batch, ReadOptions.DEFAULT.withTimeout(Duration.ofMinutes(1)));
        long tookNanos = System.nanoTime() - startNanos;
        readCpuNanos += THREADS.getCurrentThreadCpuTime();
        return tookNanos / 1000;
    }

    /** After a session has read 10,000 keys, all last written by the stream. */
    int tokenLength() {
        Session session = new Session();
        large.getAll(keys(SESSION_KEYS), ReadOptions.in(session).withTimeout(Duration.ofMinutes(1)));
        return session.token().length();
    }

    private static List<byte[]> keys(int count) {
        return LongStream.range(0, count).mapToObj(Corpus::key).toList();
    }

    @Override
    public void close() {
        try (sockets) {
            client.close();
        }
    }

    private record NoData(Transport sockets, String relay) implements Transport {
        @Override
        public CompletableFuture<Reply> call(String address, Call call, long timeoutMs) {
            return sockets.call(relay, call, timeoutMs);
        }

        @Override
        public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
            int keys = request.keys().length;
            GetReply.Outcome[] outcomes = new GetReply.Outcome[keys];
            long[] positions = new long[keys];
            Arrays.fill(outcomes, GetReply.Outcome.ABSENT);
            Arrays.fill(positions, Datasets.STREAM_POSITION);
            return CompletableFuture.completedFuture(
                    GetReply.of(request.version(), 0, outcomes, new byte[keys][], positions));
        }
    }
}
