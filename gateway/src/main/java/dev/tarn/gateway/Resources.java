package dev.tarn.gateway;

import dev.tarn.net.ConnectionLimit;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.security.Keyring;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the connections of one gateway share. Thread-safe. */
final class Resources {
    private static final Logger LOG = LoggerFactory.getLogger(Resources.class);

    private record Series(String protocol, String call, String outcome) {}

    final GatewayLimits limits;
    /** Parses large requests one at a time, which bounds the heap and keeps the event loops free for small ones. */
    final Executor largeRequests;

    /** Null on a plain cluster, where nobody logs in. */
    final @Nullable Keyring keyring;

    final ConnectionLimit connections;
    final AtomicLong bufferedBytes = new AtomicLong();

    private final MeterRegistry metrics;
    private final Map<Series, Timer> timers = new ConcurrentHashMap<>();

    Resources(GatewayLimits limits, @Nullable Keyring keyring, Executor largeRequests, MeterRegistry metrics) {
        this.limits = limits;
        this.largeRequests = largeRequests;
        this.metrics = metrics;
        this.keyring = keyring;
        connections = new ConnectionLimit(limits.connections(), limits.idleWhenFull());
        metrics.gauge("tarn.gateway.connections", connections, ConnectionLimit::count);
        metrics.gauge("tarn.gateway.buffered.bytes", bufferedBytes);
    }

    boolean buffersFull() {
        return bufferedBytes.get() > limits.bufferBytes();
    }

    /** One holder may go past the budget, or the largest reply could never be made. */
    boolean tryHold(long bytes) {
        long limit = limits.bufferBytes();
        return bufferedBytes.getAndUpdate(held -> held > limit ? held : held + bytes) <= limit;
    }

    /** The call's name must come from a fixed set. */
    void record(String protocol, String call, long startNanos, @Nullable TarnException failure) {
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
