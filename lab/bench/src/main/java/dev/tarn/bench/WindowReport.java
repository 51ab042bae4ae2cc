package dev.tarn.bench;

import java.util.Locale;
import org.HdrHistogram.Histogram;

/**
 * The figures of one window. Latency runs from when a request was due, and a failed or wrong read counts as a minute.
 *
 * @param lateP99Ms how long after they were due the generator sent its reads; 0 in a report of several machines
 * @param lateReads how many it sent over 2.5 ms late, which is half of the limit on p99; likewise
 * @param serverNanosPerKey CPU time; 0 when the servers run on other machines
 * @param clientNanosPerKey CPU time of the whole load generator, checks included
 * @param readableP99Ms from a write's acknowledgement until every region has shown it
 */
public record WindowReport(
        int fromSecond,
        long reads,
        long keysPerSecond,
        double p50Ms,
        double p99Ms,
        double p999Ms,
        double lateP99Ms,
        long lateReads,
        long failedReads,
        long wrongReads,
        long maxLagMs,
        long serverNanosPerKey,
        long clientNanosPerKey,
        long writesPerSecond,
        long failedWrites,
        double saveP99Ms,
        double readableP99Ms,
        double readableMaxMs) {

    public static final String HEADING = "from s     keys/s  p50 ms  p99 ms p99.9 ms failed wrong lag ms"
            + " server ns/key client ns/key writes/s save p99 readable p99";

    /** Of a window of single-key reads that no {@link Load} made. */
    public static WindowReport ofSingleReads(Histogram micros, long wrong, long serverCpuNanos, long clientCpuNanos) {
        Window window = new Window();
        window.readMicros.add(micros);
        window.keys.add(micros.getTotalCount());
        window.wrongReads.add(wrong);
        window.serverCpuNanos = serverCpuNanos;
        window.clientCpuNanos = clientCpuNanos;
        return window.report(0, Load.WINDOW_SECONDS);
    }

    public String line() {
        return String.format(
                Locale.ROOT,
                "%6d %,10d %7.2f %7.2f %8.2f %6d %5d %6d %13d %13d %,8d %8.0f %12.0f",
                fromSecond,
                keysPerSecond,
                p50Ms,
                p99Ms,
                p999Ms,
                failedReads + failedWrites,
                wrongReads,
                maxLagMs,
                serverNanosPerKey,
                clientNanosPerKey,
                writesPerSecond,
                saveP99Ms,
                readableP99Ms);
    }
}
