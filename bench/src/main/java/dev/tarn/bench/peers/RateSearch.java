package dev.tarn.bench.peers;

import dev.tarn.bench.Load;
import dev.tarn.bench.Target;
import dev.tarn.bench.WindowReport;
import dev.tarn.bench.Workload;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Finds the highest rate at which a store holds p99 under 5 ms, with no failed read, for a whole window. */
final class RateSearch {
    private static final double P99_LIMIT_MS = 5;
    private static final Duration PATIENCE = Duration.ofMillis(200);
    private static final int WARMUP_SECONDS = 7;
    private static final int TRIAL_SECONDS = 2;
    private static final int CHANCES = 3;
    private static final int OVERLOADS = 2;
    private static final double GROWTH = 1.5;
    private static final double PRECISION = 1.07;
    private static final double STEP_DOWN = 0.93;
    private static final int MAX_STEPS_DOWN = 16;

    private final Workload workload;
    private final Target target;
    private final Consumer<String> progress;

    RateSearch(Workload workload, Target target, Consumer<String> progress) {
        this.workload = workload;
        this.target = target;
        this.progress = progress;
    }

    /** Starts from a rate, in reads a second, that any store should hold. */
    WindowReport peak(double startRate) {
        progress.accept(WindowReport.HEADING);
        // Gently, since a server's compiler shares its one core.
        double good = startRate / 4;
        for (double rate = good; rate <= startRate * 2; rate *= 2) {
            if (holds(trial(rate, WARMUP_SECONDS))) {
                good = rate;
            }
        }
        while (holdsOnce(good * GROWTH)) {
            good *= GROWTH;
        }
        for (double bad = good * GROWTH; bad / good > PRECISION; ) {
            double middle = Math.sqrt(good * bad);
            if (holdsOnce(middle)) {
                good = middle;
            } else {
                bad = middle;
            }
        }
        // Short trials only steer the search. The result is a whole window that held.
        for (int step = 0; step < MAX_STEPS_DOWN; step++, good *= STEP_DOWN) {
            WindowReport window = trial(good, Load.WINDOW_SECONDS);
            if (holds(window)) {
                return window;
            }
        }
        throw new TarnException(ErrorCode.UNAVAILABLE, "No rate held p99 under 5 ms. Is the machine busy?");
    }

    /** Further chances keep a hiccup of the machine from ending the search early. */
    private boolean holdsOnce(double rate) {
        int overloads = 0;
        for (int chance = 0; chance < CHANCES; chance++) {
            WindowReport window = trial(rate, TRIAL_SECONDS);
            if (holds(window)) {
                return true;
            }
            if (window.p50Ms() >= P99_LIMIT_MS && ++overloads == OVERLOADS) {
                return false;
            }
        }
        return false;
    }

    private WindowReport trial(double rate, int seconds) {
        WindowReport window = new Load(workload.at(rate, seconds), target, PATIENCE)
                .run(List.of(), _ -> {})
                .getFirst();
        progress.accept(window.line());
        if (window.wrongReads() > 0) {
            throw new TarnException(ErrorCode.CORRUPT, window.wrongReads() + " reads gave a wrong answer");
        }
        return window;
    }

    private static boolean holds(WindowReport window) {
        return window.p99Ms() < P99_LIMIT_MS && window.failedReads() + window.failedWrites() == 0;
    }
}
