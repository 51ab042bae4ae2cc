package dev.tarn.bench.clients;

import dev.tarn.bench.WindowReport;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What the crowd and the quiet reader got through one fault or overload.
 *
 * @param before what the survivors sustained just before it, unless the peak was given
 * @param microsPerGet see {@link GetCost#micros}
 * @param generatorBusy the share of its cores that the generator used, in its busiest window
 * @param stolen the share of the measured cores' time that the host kept
 */
public record Episode(
        String name,
        Reads crowd,
        Reads quiet,
        @Nullable Sustained before,
        double microsPerGet,
        double generatorBusy,
        double stolen) {
    private static final double MOST_BUSY = 0.5;
    private static final double MOST_STOLEN = 0.005;

    /**
     * One reader's run.
     *
     * @param p99Ms of its worst window
     * @param late how many were sent over 2.5 ms late
     */
    public record Reads(double p99Ms, long failed, long late, long count) {
        static Reads of(List<WindowReport> windows) {
            return new Reads(
                    windows.stream().mapToDouble(WindowReport::p99Ms).max().orElseThrow(),
                    windows.stream().mapToLong(WindowReport::failedReads).sum(),
                    windows.stream().mapToLong(WindowReport::lateReads).sum(),
                    windows.stream().mapToLong(WindowReport::reads).sum());
        }

        String text() {
            return String.format(
                    Locale.ROOT, "p99 %.1f ms (%d of %d sent late), %d failed", p99Ms, late, count, failed);
        }
    }

    /** Whether the generator or the host may be to blame for slow reads. They count all the same. */
    boolean doubtful() {
        return generatorBusy > MOST_BUSY || stolen > MOST_STOLEN || (before != null && before.doubtful());
    }

    /** All but the crowd's figures. */
    String surroundings() {
        return String.format(
                Locale.ROOT,
                "quiet reader: %s; %s us a get, generator %.0f%% busy, stolen %.1f%%%s",
                quiet.text(),
                microsPerGet == 0 ? "unknown" : Math.round(microsPerGet),
                100 * generatorBusy,
                100 * stolen,
                doubtful() ? "; doubtful" : "");
    }
}
