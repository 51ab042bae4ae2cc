package dev.tarn.server;

import com.google.common.io.Closer;
import com.sun.management.OperatingSystemMXBean;
import dev.tarn.log.Log;
import dev.tarn.net.NettyTransport;
import dev.tarn.net.ThreadLoop;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.LogNodes;
import dev.tarn.protocol.runtime.ThreadRank;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.server.space.MemoryKeeper;
import dev.tarn.server.work.ClockWitness;
import dev.tarn.server.work.FairExecutor;
import dev.tarn.server.work.Resources;
import dev.tarn.server.work.Starvation;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Starts the real threads and sockets on which replicas run, in a server or in an application.
 *
 * @param name begins each thread's name
 * @param network stands between the replicas and their sockets
 * @param parts is given all that has to be closed
 */
public record Threads(ClusterConfig cluster, String name, int perPool, UnaryOperator<Transport> network, Closer parts) {
    /** The loop runs on the thread of the live sockets, and {@code onFailure} gets whatever its tasks throw. */
    public Resources resources(
            Consumer<Throwable> onFailure, Log log, MeterRegistry meters, Resources.Machine machine) {
        NettyTransport sockets = new NettyTransport(cluster, 1, name + "-server", ThreadRank.LIVE);
        parts.register(sockets::close);
        ThreadLoop loop = sockets.loopOnSockets(onFailure);
        parts.register(loop::close);
        Resources.Lane live = new Resources.Lane(network.apply(sockets), pool("live", ThreadRank.LIVE));
        return new Resources(
                loop,
                log,
                live,
                lane("bulk", perPool / 2, ThreadRank.SPARE),
                pool("slow", ThreadRank.SPARE),
                pool("start", ThreadRank.LIVE),
                meters,
                Boolean.parseBoolean(System.getenv(Limits.UNLIMITED_BUDGETS)),
                Resources.Sizes.forCores(Runtime.getRuntime().availableProcessors()),
                machine,
                ClockWitness.of(loop, new LogNodes(cluster), machine.processId(), live.transport()));
    }

    /** Half of the memory beside the heap is for indexes, which leaves the rest to buffers and the page cache. */
    public static Resources.Machine machine(Optional<Long> diskLimit, Optional<Long> memoryLimit) {
        long heapBytes = Runtime.getRuntime().maxMemory();
        long memoryBytes = memoryBytes(memoryLimit);
        return new Resources.Machine(
                new SecureRandom().nextLong(),
                diskLimit.orElse(0L),
                heapBytes,
                Math.max(memoryBytes / 16, (memoryBytes - heapBytes) / 2));
    }

    /** What files may take of the same memory. */
    public static MemoryKeeper.Memory memory(Optional<Long> limit) {
        return new MachineMemory(memoryBytes(limit));
    }

    public static void close(Closer parts) {
        try {
            parts.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long memoryBytes(Optional<Long> limit) {
        return limit.orElse(
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
    }

    private Resources.Lane lane(String job, int socketThreads, ThreadRank rank) {
        NettyTransport transport = new NettyTransport(cluster, socketThreads, name + "-caller", rank);
        parts.register(transport::close);
        return new Resources.Lane(network.apply(transport), pool(job, rank));
    }

    private Executor pool(String job, ThreadRank rank) {
        FairExecutor.Share share = rank == ThreadRank.SPARE
                ? new FairExecutor.Share(
                        threads("share-" + job, ThreadRank.LIVE, 1),
                        new Starvation(
                                ThreadRank.areLowered() ? threads("probe-" + job, rank, 1) : null, System::nanoTime),
                        System::nanoTime)
                : null;
        return new FairExecutor(threads(job, rank, perPool), perPool, share);
    }

    private Executor threads(String job, ThreadRank rank, int count) {
        ExecutorService pool = rank.pool(
                count,
                Thread.ofPlatform().daemon().name(name + "-" + job + "-", 1).factory());
        parts.register(pool::shutdown);
        return pool;
    }
}
