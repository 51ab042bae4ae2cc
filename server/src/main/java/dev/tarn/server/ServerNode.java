package dev.tarn.server;

import com.google.common.io.Closer;
import dev.tarn.log.KafkaLog;
import dev.tarn.net.NettyTransport;
import dev.tarn.net.RpcServer;
import dev.tarn.net.ThreadLoop;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.get.GetService;
import dev.tarn.protocol.runtime.RunningNode;
import dev.tarn.server.read.ReadService;
import dev.tarn.server.read.Rehearsal;
import dev.tarn.server.replica.Catalog;
import dev.tarn.server.work.Resources;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** A server on real threads and sockets. */
public final class ServerNode implements RunningNode {
    private static final int THREADS_PER_POOL = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8);
    private static final long CLOSE_SECONDS = 5;

    private final Closer parts;
    private final ServerCore core;

    private ServerNode(ClusterConfig cluster, NodeConfig node, MeterRegistry meters, Closer parts) {
        this.parts = parts;
        ThreadLoop loop = new ThreadLoop("tarn-server");
        parts.register(loop::close);
        KafkaLog log = new KafkaLog(cluster, node.region());
        parts.register(log::close);
        Resources resources = new Resources(
                loop,
                log,
                lane(cluster, "live", 1, Thread.NORM_PRIORITY),
                lane(cluster, "bulk", THREADS_PER_POOL / 2, Thread.MIN_PRIORITY),
                pool("slow", Thread.MIN_PRIORITY),
                meters,
                Boolean.parseBoolean(System.getenv(Limits.UNLIMITED_BUDGETS)),
                Resources.Sizes.forCores(Runtime.getRuntime().availableProcessors()));
        Catalog catalog = new Catalog();
        ReadService reads = new ReadService(catalog, loop, meters);
        CoreWait delay = new CoreWait(loop, System::nanoTime, reads::p99Micros);
        core = ServerCore.start(cluster, node, resources, catalog, delay::readDelayMicros);
        parts.register(this::closeCore);
        if (Boolean.getBoolean("tarn.rehearse")) {
            Thread.ofPlatform()
                    .daemon()
                    .name("tarn-rehearsal")
                    .start(() -> Rehearsal.run(loop, UUID.randomUUID().toString(), reads));
        }
        GetService gets = LoneCore.share(reads);
        RpcServer listener = Scheduling.withShortSlices(() -> RpcServer.start(
                cluster, node.listen(), node.port(), new RpcServer.Services(core, gets, catalog::nameOf)));
        parts.register(listener::close);
    }

    public static ServerNode start(ClusterConfig cluster, NodeConfig node, MeterRegistry meters) {
        Closer parts = Closer.create();
        try {
            return new ServerNode(cluster, node, meters, parts);
        } catch (RuntimeException e) {
            close(parts);
            throw e;
        }
    }

    private Resources.Lane lane(ClusterConfig cluster, String name, int socketThreads, int priority) {
        NettyTransport transport = new NettyTransport(cluster, socketThreads);
        parts.register(transport::close);
        return new Resources.Lane(transport, pool(name, priority));
    }

    @SuppressWarnings("ThreadPriorityCheck") // Only the reads' latency depends on it.
    private ExecutorService pool(String name, int priority) {
        ExecutorService pool = Executors.newFixedThreadPool(
                THREADS_PER_POOL,
                Thread.ofPlatform()
                        .daemon()
                        .priority(priority)
                        .name("tarn-" + name + "-", 1)
                        .factory());
        parts.register(pool::shutdown);
        return pool;
    }

    /** Doesn't wait out a long job: the stores recover from being left at any point. */
    private void closeCore() {
        core.close()
                .copy()
                .completeOnTimeout(null, CLOSE_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    /** Whether the cluster knows this server, and all of its replicas serve. */
    @Override
    public boolean ready() {
        return core.ready();
    }

    @Override
    public void close() {
        close(parts);
    }

    private static void close(Closer parts) {
        try {
            parts.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
