package dev.tarn.input.kafka;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.client.Cut;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The log's clock, which judges a write's window, carried forward on this machine's monotonic one. */
final class LogTime {
    private static final Logger LOG = LoggerFactory.getLogger(LogTime.class);
    private static final Duration REFRESH = Duration.ofMinutes(1);
    private static final Duration RETRY = Duration.ofSeconds(1);

    private final TarnClient client;
    private final Dataset dataset;
    private final Stopwatch sinceAsked = Stopwatch.createUnstarted();
    private long askedMs;

    LogTime(TarnClient client, Dataset dataset) {
        this.client = client;
        this.dataset = dataset;
    }

    /** Waits while the log is away, when nothing can be written anyway. */
    long nowMs() {
        while (!sinceAsked.isRunning() || sinceAsked.elapsed().compareTo(REFRESH) > 0) {
            try {
                askedMs = TarnClient.await(Cut.logTime(client, dataset)).toEpochMilli();
                sinceAsked.reset().start();
            } catch (TarnException e) {
                if (e.code() != ErrorCode.UNAVAILABLE && e.code() != ErrorCode.OVERLOADED) {
                    throw e;
                }
                LOG.warn("Waiting for the log: {}", e.getMessage());
                Uninterruptibles.sleepUninterruptibly(RETRY);
            }
        }
        return askedMs + sinceAsked.elapsed().toMillis();
    }

    /** After a refused write, which a machine that was suspended would otherwise repeat until the next refresh. */
    void forget() {
        sinceAsked.reset();
    }
}
