package dev.tarn.gateway.connection;

import dev.tarn.gateway.datasets.SessionTable;
import dev.tarn.net.ConnectionLimit;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.security.Keyring;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the connections of one gateway share. Thread-safe. */
public final class GatewayResources implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayResources.class);

    private record Series(String protocol, String call, String outcome) {}

    private static final int LARGE_REQUEST_BYTES = 128 << 10;

    public final GatewayLimits limits;
    /** Null on a plain cluster, where nobody logs in. */
    public final @Nullable Keyring keyring;

    public final ConnectionLimit connections;
    public final BufferBudget requests;
    /** For parsed JSON. A call takes from each budget after the one before, so no two calls can wait for each other. */
    public final BufferBudget trees;

    public final BufferBudget replies;
    /** Writes have their own, since they hold them for as long as the log stalls. */
    public final BufferBudget writeTrees;

    final BufferBudget rows;
    /** Of all connections' {@link Spill}s. */
    public final AtomicLong spilledBytes = new AtomicLong();
    /** By user. */
    public final Map<String, SessionTable> redisSessions = new ConcurrentHashMap<>();

    final ExecutorService largeReplies = Executors.newFixedThreadPool(
            Runtime.getRuntime().availableProcessors(), new DefaultThreadFactory("tarn-gateway-encoder", true));

    /** One at a time, since a parsed request can take many times its size in heap. */
    private final ExecutorService largeRequests =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("tarn-gateway-parser", true));

    private final MeterRegistry metrics;
    private final Map<Series, Timer> timers = new ConcurrentHashMap<>();

    public GatewayResources(GatewayLimits limits, @Nullable Keyring keyring, MeterRegistry metrics) {
        this.limits = limits;
        this.metrics = metrics;
        this.keyring = keyring;
        connections = new ConnectionLimit(limits.connections(), limits.idleWhenFull());
        requests = new BufferBudget(limits);
        trees = new BufferBudget(limits, limits.bufferBytes() / 2);
        writeTrees = new BufferBudget(limits);
        rows = new BufferBudget(limits, limits.bufferBytes() / 2);
        replies = new BufferBudget(limits);
        metrics.gauge("tarn.gateway.connections", connections, ConnectionLimit::count);
        metrics.gauge(
                "tarn.gateway.buffered.bytes",
                this,
                all -> all.requests.heldBytes()
                        + all.trees.heldBytes()
                        + all.writeTrees.heldBytes()
                        + all.rows.heldBytes()
                        + all.replies.heldBytes());
    }

    /** A large request is parsed off the event loop, which other connections share. */
    public Executor parserFor(long requestBytes) {
        return requestBytes > LARGE_REQUEST_BYTES ? largeRequests : Runnable::run;
    }

    public void sweep() {
        requests.sweep();
        trees.sweep();
        writeTrees.sweep();
        rows.sweep();
        replies.sweep();
    }

    @Override
    public void close() {
        largeRequests.shutdownNow();
        largeReplies.shutdownNow();
    }

    /** The call's name must come from a fixed set. */
    public void record(String protocol, String call, long startNanos, @Nullable TarnException failure) {
        if (failure != null && failure.code() == ErrorCode.INTERNAL) {
            LOG.error("The {} call {} failed", protocol, call, failure);
        }
        timers.computeIfAbsent(
                        new Series(
                                protocol,
                                call,
                                failure == null ? "OK" : failure.code().name()),
                        this::timer)
                .record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
    }

    private Timer timer(Series series) {
        return Timer.builder("tarn.gateway.requests")
                .tags("protocol", series.protocol(), "call", series.call(), "outcome", series.outcome())
                .publishPercentileHistogram()
                .register(metrics);
    }
}
