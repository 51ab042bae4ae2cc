package dev.tarn.server;

import com.google.common.io.Closer;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.log.KafkaLog;
import dev.tarn.net.Lender;
import dev.tarn.net.RpcServer;
import dev.tarn.net.ThreadLoop;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.get.GetService;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.RunningNode;
import dev.tarn.protocol.runtime.ThreadRank;
import dev.tarn.server.read.ReadService;
import dev.tarn.server.read.Rehearsal;
import dev.tarn.server.replica.Catalog;
import dev.tarn.server.send.ReplySlabs;
import dev.tarn.server.work.FairExecutor;
import dev.tarn.server.work.Resources;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server on real threads and sockets. */
public final class ServerNode implements RunningNode {
    /** In a server's environment, for one that shares its machine: the most that its directory may hold, in bytes. */
    public static final String DISK_VARIABLE = "TARN_SERVER_DISK_BYTES";

    /** The same for the memory that it may count on, its heap included. */
    public static final String MEMORY_VARIABLE = "TARN_SERVER_MEMORY_BYTES";

    private static final Logger LOG = LoggerFactory.getLogger(ServerNode.class);
    private static final int THREADS_PER_POOL = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8);
    private static final long CLOSE_SECONDS = 5;
    /** Replicas that take longer are being copied, or wait for the log. The others should answer, and peers may need the port. */
    private static final long MOST_MS_CLOSED = 4_000;

    /** A start that takes longer most likely copies replicas, or waits for the log. */
    private static final long LONGEST_START_MS = 30_000;

    private static final Duration CLIENTS_LEAVE = Duration.ofSeconds(2);
    // The launcher turns both on, but not for nodes that share their cores, which would only hold each other up. A cold
    // server failed 5,689 reads as it took 22,000 a second, and warming takes up to 20 s. See journal/warm-up.md.
    private static final boolean REHEARSES = Boolean.getBoolean("tarn.rehearse");
    private static final boolean WARMS_FIRST = REHEARSES && Boolean.getBoolean("tarn.warm.first");

    private final Closer parts;
    private final ServerCore core;

    private ServerNode(ClusterConfig cluster, NodeConfig node, MeterRegistry meters, Closer parts) {
        this.parts = parts;
        Scheduling.start();

        KafkaLog log = new KafkaLog(cluster, node.region());
        parts.register(log::close);
        Resources resources = new Threads(cluster, "tarn", THREADS_PER_POOL, UnaryOperator.identity(), parts)
                .resources(
                        ServerNode::exit,
                        log,
                        meters,
                        Threads.machine(bytesFrom(DISK_VARIABLE), bytesFrom(MEMORY_VARIABLE)));
        Loop loop = resources.loop();
        Catalog catalog = new Catalog();
        ReadService reads = new ReadService(catalog, loop, meters);
        CompletableFuture<Void> warm =
                WARMS_FIRST ? new CompletableFuture<>() : CompletableFuture.completedFuture(null);
        core = ServerCore.start(cluster, node, resources, catalog, reads::p99Micros, warm);
        parts.register(this::closeCore);
        core.keepWithin(Threads.memory(bytesFrom(MEMORY_VARIABLE)));
        Lender lender = ReplySlabs.forCores(Runtime.getRuntime().availableProcessors());
        UnaryOperator<GetService> wrapping = Scheduling.LOWERS_THREADS
                ? gets -> RestingGets.between(
                        CoreAlarm.between(gets, new DefaultThreadFactory("tarn-alarm", true)), reads::hasQueueAtDisk)
                : UnaryOperator.identity();
        GetService gets = wrapping.apply(reads);
        if (WARMS_FIRST) {
            // Refusing gets runs at the reads' rank, and would starve the start that ends the refusals.
            long startMs = loop.nowMs();
            core.whenServing(MOST_MS_CLOSED).join();
            LOG.info("Listens after waiting {} ms for its replicas", loop.nowMs() - startMs);
        }
        RpcServer listener = RpcServer.start(
                cluster,
                node.listen(),
                node.port(),
                new RpcServer.Services(core, gets, catalog::nameOf, lender),
                (ThreadLoop) loop);
        parts.register(listener::close);
        var _ = core.whenServing(LONGEST_START_MS)
                .thenRunAsync(Scheduling::endStart, resources.live().work());
        if (REHEARSES) {
            Rehearsal rehearsal = new Rehearsal(new Rehearsal.Stage(
                    cluster, node.host(), Path.of(node.dir(), "rehearsal"), loop, lender, wrapping));
            Thread.ofPlatform().daemon().name("tarn-rehearsal").start(ThreadRank.LIVE.runs(() -> {
                try {
                    rehearsal.run(catalog, reads, WARMS_FIRST, () -> FairExecutor.isBusy(resources.startWork()));
                } finally {
                    warm.complete(null);
                }
            }));
        }
    }

    public static ServerNode start(ClusterConfig cluster, NodeConfig node, MeterRegistry meters) {
        Closer parts = Closer.create();
        try {
            return new ServerNode(cluster, node, meters, parts);
        } catch (RuntimeException e) {
            Threads.close(parts);
            throw e;
        }
    }

    /** A replica's own faults halt that replica. After any other, only a new start gives a state to be trusted. */
    private static void exit(Throwable cause) {
        LOG.error("The server stops, since a task on its loop failed", cause);
        Runtime.getRuntime().halt(1);
    }

    private static Optional<Long> bytesFrom(String variable) {
        return Optional.ofNullable(System.getenv(variable)).map(text -> {
            Long bytes = Longs.tryParse(text);
            if (bytes == null || bytes <= 0) {
                throw new TarnException(ErrorCode.INVALID, variable + " must be a number of bytes, not '" + text + "'");
            }
            return bytes;
        });
    }

    /** Doesn't wait out a long job: the stores recover from being left at any point. */
    private void closeCore() {
        core.close()
                .copy()
                .completeOnTimeout(null, CLOSE_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    /** Whether the cluster knows this server to be warm, and all of its replicas serve. */
    @Override
    public boolean ready() {
        return core.ready();
    }

    @Override
    public void close() {
        if (WARMS_FIRST && core.ready()) {
            core.askToBeSpared();
            Uninterruptibles.sleepUninterruptibly(CLIENTS_LEAVE);
        }
        Threads.close(parts);
    }
}
