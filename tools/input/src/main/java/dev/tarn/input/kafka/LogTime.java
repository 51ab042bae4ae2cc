package dev.tarn.input.kafka;

import com.google.common.base.Stopwatch;
import dev.tarn.client.Cut;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.push.feed.Resender;
import java.time.Duration;

/** The log's clock, which dates a feed's notes, carried forward on this machine's monotonic one. */
final class LogTime {

    private static final Duration REFRESH = Duration.ofMinutes(1);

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
        if (!sinceAsked.isRunning() || sinceAsked.elapsed().compareTo(REFRESH) > 0) {
            askedMs = Resender.patiently(() -> TarnClient.await(Cut.logTime(client, dataset)))
                    .toEpochMilli();
            sinceAsked.reset().start();
        }
        return askedMs + sinceAsked.elapsed().toMillis();
    }
}
