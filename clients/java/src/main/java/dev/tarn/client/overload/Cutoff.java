package dev.tarn.client.overload;

import dev.tarn.protocol.get.Priority;
import dev.tarn.protocol.get.ServerLoad;

/** The lowest {@link Priority} that one server is believed to take for one dataset. Thread-safe. */
public final class Cutoff {
    /** A client that has kept everything back hears nothing new, so a cutoff fades over the end of this time. */
    private static final long MEMORY_MS = 1600;

    private static final long FADING_MS = 1000;

    private static final long GUESS_MEMORY_MS = 250;
    private static final int GUESS_STEP = Priority.HALVING / 2;

    record Belief(int cutoff, long untilMs, long fadingMs) {
        static final Belief NONE = new Belief(0, Long.MIN_VALUE, 1);

        static Belief told(int cutoff, long fromMs) {
            return new Belief(cutoff, fromMs + (cutoff > 0 ? MEMORY_MS : GUESS_MEMORY_MS), FADING_MS);
        }

        int at(long nowMs) {
            return nowMs < untilMs ? (int) (cutoff * Math.min(fadingMs, untilMs - nowMs) / fadingMs) : 0;
        }
    }

    private final CommonCutoff common;
    private volatile Belief general = Belief.NONE;
    private final PrefixBeliefs ofPrefix = new PrefixBeliefs();

    public Cutoff(CommonCutoff common) {
        this.common = common;
    }

    /** The prefix is a hash of the read's prefix, or 0 if its dataset isn't placed by one */
    public int at(long prefix, long nowMs) {
        Belief own = general;
        return Math.max(
                nowMs + own.fadingMs < own.untilMs ? own.cutoff : Math.max(own.at(nowMs), common.at(nowMs)),
                ofPrefix.at(prefix, nowMs));
    }

    public boolean isSet(long nowMs) {
        return general.at(nowMs) > 0 || ofPrefix.any(nowMs);
    }

    /** Whether the server's last word was that gets queue there, or are shed. */
    public boolean isBusy(long nowMs) {
        return nowMs < general.untilMs || common.at(nowMs) > 0;
    }

    /** A cutoff whose reply took long is remembered for as much longer, since the next news will be late too. */
    public void learn(ServerLoad load, long prefix, long tookMs, long nowMs) {
        if (!load.isBusy() && !common.anyKnown(nowMs)) {
            return;
        }
        Belief heard = load.isBusy() ? Belief.told(load.cutoff(), nowMs + tookMs) : Belief.NONE;
        common.knownUntil(heard.untilMs);
        if (load.ofPrefix()) {
            ofPrefix.put(prefix, heard, nowMs);
            common.limited.put(prefix, heard, nowMs);
            return;
        }
        general = heard;
        common.learn(this, load.cutoff(), tookMs, nowMs);
        ofPrefix.forget(prefix, nowMs);
    }

    /** For a refusal that no cutoff explains. A few such guesses close the server for a moment. */
    public void guessAbove(int priority, long prefix, long nowMs) {
        if (priority >= at(prefix, nowMs)) {
            Belief guess = new Belief(priority + GUESS_STEP, nowMs + GUESS_MEMORY_MS, 1);
            common.knownUntil(guess.untilMs);
            if (prefix == 0) {
                general = guess;
            } else {
                ofPrefix.put(prefix, guess, nowMs);
            }
        }
    }
}
