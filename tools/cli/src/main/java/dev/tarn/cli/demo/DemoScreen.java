package dev.tarn.cli.demo;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.cli.Output;
import dev.tarn.client.ReadResult;
import dev.tarn.protocol.TarnException;
import java.util.Locale;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/** Counts the demo's requests, and shows a line of figures for each second. */
final class DemoScreen {
    private static final double NANOS_PER_MS = 1e6;

    private final Consumer<String> out;
    private final Histogram latencyThisSecond = new Histogram(2);
    private long lagThisSecondMs;
    private long version;
    private long reads;
    private long failedReads;
    private long wrongValues;
    private long savedWrites;

    DemoScreen(Consumer<String> out) {
        this.out = out;
    }

    synchronized void read(long nanos, ReadResult<?> result, long wrong) {
        latencyThisSecond.recordValue(nanos);
        lagThisSecondMs = Math.max(lagThisSecondMs, result.lagMs());
        version = result.version();
        reads++;
        wrongValues += wrong;
    }

    synchronized void readFailed(Throwable failure) {
        if (failedReads++ == 0) {
            out.accept("   A read failed: " + TarnException.from(failure).getMessage());
        }
    }

    synchronized void writeSaved() {
        savedWrites++;
    }

    synchronized void showSecond() {
        out.accept(String.format(
                Locale.ROOT,
                "   v%d  %3d reads  p50 %5.1f ms  p99 %6.1f ms  lag %4.1f s  %d failed  %d updates",
                version,
                latencyThisSecond.getTotalCount(),
                latencyThisSecond.getValueAtPercentile(50) / NANOS_PER_MS,
                latencyThisSecond.getValueAtPercentile(99) / NANOS_PER_MS,
                lagThisSecondMs / 1000.0,
                failedReads,
                savedWrites));
        latencyThisSecond.reset();
        lagThisSecondMs = 0;
    }

    synchronized long savedWrites() {
        return savedWrites;
    }

    synchronized boolean allWell() {
        return reads > 0 && failedReads == 0 && wrongValues == 0;
    }

    synchronized ObjectNode totals() {
        return Output.object()
                .put("version", version)
                .put("reads", reads)
                .put("failed_reads", failedReads)
                .put("wrong_values", wrongValues)
                .put("saved_writes", savedWrites);
    }

    synchronized String summary() {
        return "%d batch-gets answered, %d failed, %d wrong values; %d updates saved."
                .formatted(reads, failedReads, wrongValues, savedWrites);
    }
}
