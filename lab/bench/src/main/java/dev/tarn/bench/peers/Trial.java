package dev.tarn.bench.peers;

import dev.tarn.bench.WindowReport;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * One run at one rate.
 *
 * @param stolen the share of the servers' and the readers' CPU time that the host kept
 * @param supportCores what the log and the controller used meanwhile
 * @param complete whether a reload, if any, ended within the run, and only the counted servers answered
 */
record Trial(List<WindowReport> windows, double stolen, double supportCores, boolean complete) {
    private static final double P99_LIMIT_MS = 5;
    private static final double MOST_STOLEN = 0.005;

    WindowReport worst() {
        return windows.stream()
                .max(Comparator.comparingDouble(WindowReport::p99Ms))
                .orElseThrow();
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
        return !held() && (stolen > MOST_STOLEN || worst().lateP99Ms() >= P99_LIMIT_MS / 2);
    }

    String line(int servers) {
        WindowReport worst = worst();
        return String.format(
                Locale.ROOT,
                "%,10d keys/s a core %-6s p50 %.2f, p99 %s ms; late %.2f ms, stolen %.1f%%; ns a key: server %d, client %d%s",
                worst.keysPerSecond() / servers,
                held() ? "held" : isVoid() ? "void" : "failed",
                worst.p50Ms(),
                windows.stream().map(WindowReport::p99Ms).toList(),
                worst.lateP99Ms(),
                100 * stolen,
                worst.serverNanosPerKey(),
                worst.clientNanosPerKey(),
                complete ? "" : "; incomplete");
    }
}
