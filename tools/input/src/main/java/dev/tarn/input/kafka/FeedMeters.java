package dev.tarn.input.kafka;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running feed's metrics. A thread of their own asks Kafka for the {@link FeedLag}, since the feed's may be the one that is stuck. */
final class FeedMeters implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FeedMeters.class);
    private static final Duration ASK_EVERY = Duration.ofSeconds(5);

    private final Thread asker;
    private volatile Ingest.Counts counts = new Ingest.Counts(0, 0, 0);
    private volatile double backlog = Double.NaN;
    /** The process's start stands in until the group has been caught up. It stays put while Kafka doesn't answer. */
    private volatile long caughtUpMs = System.currentTimeMillis();

    FeedMeters(MeterRegistry registry, Supplier<Optional<FeedLag>> lag) {
        FunctionCounter.builder("tarn.ingest.messages", this, meters -> (double) meters.counts.messages())
                .register(registry);
        FunctionCounter.builder("tarn.ingest.skipped", this, meters -> (double) meters.counts.skipped())
                .register(registry);
        FunctionCounter.builder("tarn.ingest.writes", this, meters -> (double) meters.counts.writes())
                .register(registry);
        Gauge.builder("tarn.ingest.backlog.messages", () -> backlog).register(registry);
        Gauge.builder("tarn.ingest.behind.seconds", () -> Math.max(0, System.currentTimeMillis() - caughtUpMs) / 1e3)
                .register(registry);
        asker = Thread.ofPlatform().daemon().name("tarn-feed-lag").start(() -> keepAsking(lag));
    }

    void show(Ingest.Counts latest) {
        counts = latest;
    }

    private void keepAsking(Supplier<Optional<FeedLag>> lag) {
        try {
            while (true) {
                ask(lag);
                Thread.sleep(ASK_EVERY);
            }
        } catch (InterruptedException _) {
            // The feed has ended.
        }
    }

    private void ask(Supplier<Optional<FeedLag>> lag) {
        try {
            Optional<FeedLag> now = lag.get();
            backlog = now.map(known -> (double) known.messages()).orElse(Double.NaN);
            now.ifPresent(known -> caughtUpMs = known.caughtUpMs().orElse(caughtUpMs));
        } catch (RuntimeException e) {
            backlog = Double.NaN;
            LOG.debug("The feed's backlog is unknown", e);
        }
    }

    @Override
    public void close() {
        asker.interrupt();
    }
}
