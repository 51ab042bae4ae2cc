package dev.tarn.bench.peers;

import dev.tarn.bench.Load;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the highest rate that holds, one trial at a time, so that two stores can take turns. It warms the store up,
 * comes near with short trials, and ends with whole ones, which alone count. A rate has failed once it has failed twice,
 * or has plainly overloaded the store; a void trial is no failure, unless they keep coming.
 *
 * <p>A trial that fails ends early, so those that hold take most of the time. A quick search therefore comes down from
 * the lowest rate that failed a short trial, and ends at the first whole trial that holds.
 */
final class RateSearch {
    private static final double PRECISION = 1.06;
    private static final int WARMUP_TRIALS = 4;
    private static final int FAILURES = 2;
    private static final int VOIDS = 3;
    private static final double SHORT_STEP = 1.5;
    private static final double WHOLE_STEP = 1.12;
    private static final double LOWEST_SHARE = 0.1;

    /** A host that keeps this share of the cores' time in so many trials running leaves a quick search nothing to find. */
    private static final double HOPELESSLY_STOLEN = 0.05;

    private static final int HOPELESS_TRIALS = 4;

    enum Length {
        /** Long enough for a compiler that shares a server's one core. */
        WARMUP(8),
        SHORT(2),
        WHOLE(Load.WINDOW_SECONDS);

        final int seconds;

        Length(int seconds) {
            this.seconds = seconds;
        }
    }

    enum Effort {
        FULL,
        QUICK,
        /** Quick, and one failure of a whole trial is enough. That can only lower the result. */
        HASTY
    }

    private final Effort effort;
    private final BiFunction<Double, Length, Trial> trials;
    private final double startRate;
    private Length length = Length.WARMUP;
    private double rate;
    private double step = SHORT_STEP;
    private double highestHeld;
    private double lowestFailed = Double.POSITIVE_INFINITY;
    private int tries;
    private int failures;
    private int robbedInARow;
    private boolean limitedByVoids;
    private @Nullable Trial best;

    /** Starts from a rate, in reads a second, that any store should hold. */
    RateSearch(double startRate, BiFunction<Double, Length, Trial> trials) {
        this(startRate, Effort.FULL, trials);
    }

    RateSearch(double startRate, Effort effort, BiFunction<Double, Length, Trial> trials) {
        this.effort = effort;
        this.trials = trials;
        this.startRate = startRate;
        // Gently, since a server's compiler shares its one core.
        rate = startRate / (1 << (WARMUP_TRIALS - 1));
    }

    RateSearch alreadyWarm() {
        length = Length.SHORT;
        rate = startRate;
        return this;
    }

    boolean done() {
        return effort == Effort.FULL ? length == Length.WHOLE && isNarrow() : best != null;
    }

    /** The whole trial at the highest rate that held. */
    Trial peak() {
        while (!done() || best == null) {
            runNext();
        }
        return best;
    }

    /** In reads a second. */
    double lowestFailed() {
        return lowestFailed;
    }

    /** Whether the next higher rate gave only void trials, so that the store may be faster than its peak says. */
    boolean limitedByVoids() {
        return limitedByVoids;
    }

    void runNext() {
        Trial trial = trials.apply(rate, length);
        trial.requireRightAnswers();
        requireQuietHost(trial);
        if (length == Length.WARMUP) {
            length = rate < startRate ? Length.WARMUP : Length.SHORT;
            rate *= length == Length.WARMUP ? 2 : 1;
        } else if (trial.held()) {
            highestHeld = rate;
            best = length == Length.WHOLE ? trial : null;
            chooseRate();
        } else {
            boolean decides = trial.isOverloaded() || (effort == Effort.HASTY && length == Length.WHOLE);
            failures += trial.isVoid() ? 0 : decides ? FAILURES : 1;
            if (++tries == VOIDS || failures >= FAILURES) {
                lowestFailed = rate;
                limitedByVoids = failures == 0;
                chooseRate();
            }
        }
    }

    private void requireQuietHost(Trial trial) {
        robbedInARow =
                length != Length.WARMUP && trial.isVoid() && trial.stolen() > HOPELESSLY_STOLEN ? robbedInARow + 1 : 0;
        if (effort != Effort.FULL && robbedInARow == HOPELESS_TRIALS) {
            throw new TarnException(
                    ErrorCode.UNAVAILABLE,
                    "The host keeps " + Math.round(100 * trial.stolen())
                            + "% of this machine's CPU time, so tails say nothing."
                            + " Try later, or compare CPU time with tarn bench ladder");
        }
    }

    private boolean isNarrow() {
        return highestHeld * (length == Length.WHOLE ? PRECISION : WHOLE_STEP) >= lowestFailed;
    }

    private void chooseRate() {
        tries = 0;
        failures = 0;
        if (effort != Effort.FULL && (length == Length.WHOLE || isNarrow())) {
            length = Length.WHOLE;
            rate = lowestFailed / PRECISION;
        } else if (length == Length.SHORT && isNarrow()) {
            length = Length.WHOLE;
            step = WHOLE_STEP;
            rate = highestHeld / PRECISION;
            highestHeld = 0;
            lowestFailed = Double.POSITIVE_INFINITY;
        } else if (highestHeld == 0) {
            rate /= step;
            step *= WHOLE_STEP;
        } else {
            rate = Double.isFinite(lowestFailed) ? Math.sqrt(highestHeld * lowestFailed) : rate * step;
        }
        if (rate < startRate * LOWEST_SHARE) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "No rate held p99 under 5 ms. Is the machine busy?");
        }
    }
}
