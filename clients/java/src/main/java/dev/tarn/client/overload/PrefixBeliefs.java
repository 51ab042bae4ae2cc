package dev.tarn.client.overload;

import dev.tarn.client.overload.Cutoff.Belief;
import java.util.HashMap;
import java.util.Map;

/** The cutoffs that hold for single prefixes. Threads that race may lose one, which costs a call. */
final class PrefixBeliefs {
    private static final int MOST = 32;

    private volatile Map<Long, Belief> beliefs = Map.of();

    int at(long prefix, long nowMs) {
        Map<Long, Belief> known = beliefs;
        return known.isEmpty() ? 0 : known.getOrDefault(prefix, Belief.NONE).at(nowMs);
    }

    boolean any(long nowMs) {
        return beliefs.values().stream().anyMatch(one -> one.at(nowMs) > 0);
    }

    void put(long prefix, Belief belief, long nowMs) {
        Map<Long, Belief> changed = new HashMap<>(beliefs.size() < MOST ? beliefs : Map.of());
        changed.put(prefix, belief);
        changed.values().removeIf(one -> one.at(nowMs) == 0);
        beliefs = changed;
    }

    void forget(long prefix, long nowMs) {
        if (at(prefix, nowMs) > 0) {
            put(prefix, Belief.NONE, nowMs);
        }
    }
}
