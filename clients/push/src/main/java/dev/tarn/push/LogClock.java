package dev.tarn.push;

import dev.tarn.client.Cut;
import dev.tarn.client.TarnClient;
import dev.tarn.log.ClockReading;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/** Compares the log's clock with this machine's. */
final class LogClock {
    private static final ClockReading SAME = new ClockReading(0, 0);

    /** A cut by time allows for clocks that are this far apart. */
    private static final long TOLERANCE_MS = 1_000;

    private LogClock() {}

    /** How far the log's clock is ahead. It asks twice, since the first question also waits for a connection. */
    private static CompletableFuture<ClockReading> ahead(TarnClient client, Dataset dataset) {
        return read(client, dataset)
                .thenCompose(first ->
                        read(client, dataset).thenApply(second -> first.errorMs() < second.errorMs() ? first : second));
    }

    /** The log can't tell wrong clocks from a longer or shorter outage of all its machines, so it needs a witness from outside. */
    static CompletableFuture<Void> requireAgreement(TarnClient client, Dataset dataset) {
        return ahead(client, dataset).thenAccept(ahead -> {
            if (ahead.distanceMs(SAME) > TOLERANCE_MS) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        String.format(
                                Locale.ROOT,
                                "The cut is in doubt: the log took its time from its machines' clocks when all of them had"
                                        + " restarted, and it is %.1f s %s this machine's. Set the wrong clocks right. Or run"
                                        + " `tarn cut`, let the job's input catch up with every write before it, and give its"
                                        + " text to --as-of; that needs no clock",
                                Math.abs(ahead.offsetMs()) / 1000.0,
                                ahead.offsetMs() > 0 ? "ahead of" : "behind"));
            }
        });
    }

    private static CompletableFuture<ClockReading> read(TarnClient client, Dataset dataset) {
        long askedMs = System.currentTimeMillis();
        return Cut.logTime(client, dataset)
                .thenApply(time -> ClockReading.of(time.toEpochMilli(), askedMs, System.currentTimeMillis()));
    }
}
