package dev.tarn.bench.peers;

import dev.tarn.bench.WindowReport;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * One run at one rate.
 *
 * @param stolen the share of the servers' and the readers' CPU time that the host kept
 * @param supportCores what the log and the controller used meanwhile
 * @param complete whether the run went to its end, a reload ended within it, and only the counted servers answered
 * @param reloadSeconds until the new rows were served; 0 without a reload
 */
record Trial(
        List<WindowReport> windows,
        double stolen,
        double supportCores,
        boolean complete,
        double reloadSeconds,
        String slowReads,
        Usage usage) {
    static final double P99_LIMIT_MS = 5;
    private static final double MOST_STOLEN = 0.005;

    /** Of a run about which only its windows are known. */
    Trial(List<WindowReport> windows) {
        this(windows, 0, 0, true, 0, "", Usage.UNKNOWN);
    }

    void requireRightAnswers() {
        if (windows.stream().anyMatch(window -> window.wrongReads() > 0)) {
            throw new TarnException(ErrorCode.CORRUPT, "A read gave a wrong answer");
        }
    }

    WindowReport worst() {
        return windows.stream()
                .max(Comparator.comparingDouble(WindowReport::p99Ms))
                .orElseThrow();
    }

    double worstP999Ms() {
        return windows.stream().mapToDouble(WindowReport::p999Ms).max().orElseThrow();
    }

    boolean held() {
        return complete
                && worst().p99Ms() < P99_LIMIT_MS
                && windows.stream().allMatch(window -> window.failedReads() + window.failedWrites() == 0);
    }

    /** Whether most reads of every window were late, which no hiccup explains. */
    boolean isOverloaded() {
        return windows.stream().allMatch(window -> window.p50Ms() >= P99_LIMIT_MS);
    }

    /** Whether its failure says nothing about the store, as the host or the generator was to blame. */
    boolean isVoid() {
        return !held()
                && (stolen > MOST_STOLEN || usage.readersWereSaturated() || worst().lateP99Ms() >= P99_LIMIT_MS / 2);
    }

    String line(int servers) {
        WindowReport worst = worst();
        long failed = windows.stream()
                .mapToLong(window -> window.failedReads() + window.failedWrites())
                .sum();
        return String.format(
                Locale.ROOT,
                "%,d keys/s a core %s: p50 %.2f, p99 %s, p99.9 %.1f ms; late %.1f ms, stolen %.1f%%; ns a key: server %.0f, client %.0f%s%s%s%s",
                worst.keysPerSecond() / servers,
                held() ? "held" : isVoid() ? "void" : "failed",
                worst.p50Ms(),
                windows.stream()
                        .map(window -> String.format(Locale.ROOT, "%.2f", window.p99Ms()))
                        .collect(Collectors.joining("/")),
                worstP999Ms(),
                worst.lateP99Ms(),
                100 * stolen,
                windows.stream().collect(Collectors.averagingLong(WindowReport::serverNanosPerKey)),
                windows.stream().collect(Collectors.averagingLong(WindowReport::clientNanosPerKey)),
                usage.summary(),
                reloadSeconds > 0 ? "; pushed in " + Math.round(reloadSeconds) + " s" : "",
                failed > 0 ? "; " + failed + " requests failed" : "",
                complete ? "" : "; incomplete");
    }
}
