package dev.tarn.client.overload;

import dev.tarn.client.overload.Cutoff.Belief;
import java.util.HashSet;
import java.util.Set;

/**
 * The cutoff to expect of a dataset's servers that haven't answered lately. Among a thousand servers that is most of them, and
 * a client that learned each one's by a refusal would keep nothing back. It is the lowest that a few different servers have
 * given in a row. Thread-safe.
 */
public final class CommonCutoff {
    private final Set<Cutoff> witnesses = new HashSet<>();
    private int needed = Integer.MAX_VALUE;
    private int lowest;
    private volatile Belief belief = Belief.NONE;
    private volatile long anyKnownUntilMs = Long.MIN_VALUE;
    /** The latest that any server has set for each prefix alone. */
    final PrefixBeliefs limited = new PrefixBeliefs();

    CommonCutoff() {}

    /** Whether a server has lately set a cutoff for this prefix alone. */
    public boolean isLimited(long prefix, long nowMs) {
        return limited.at(prefix, nowMs) > 0;
    }

    /** False, as nearly always, if no server of the dataset is believed to be busy or stalled. */
    public boolean anyKnown(long nowMs) {
        return nowMs < anyKnownUntilMs;
    }

    public synchronized void knownUntil(long untilMs) {
        anyKnownUntilMs = Math.max(anyKnownUntilMs, untilMs);
    }

    synchronized void needWitnesses(int count) {
        needed = count;
    }

    int at(long nowMs) {
        return belief.at(nowMs);
    }

    synchronized void learn(Cutoff server, int cutoff, long tookMs, long nowMs) {
        lowest = witnesses.isEmpty() ? cutoff : Math.min(lowest, cutoff);
        witnesses.add(server);
        if (witnesses.size() >= needed || cutoff <= at(nowMs)) {
            belief = Belief.told(lowest, nowMs + tookMs);
            witnesses.clear();
        }
    }
}
