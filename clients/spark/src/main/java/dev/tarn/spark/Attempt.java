package dev.tarn.spark;

import dev.tarn.protocol.Limits;
import java.io.Serializable;
import java.util.Collection;
import java.util.Optional;

/** A try at writing a micro-batch. Its writes count only if the log takes them between these times, on its clock. */
record Attempt(long fromMs, long untilMs) implements Serializable {
    /** Under half of the id window, so that an attempt has ended before its ids can be forgotten. */
    private static final long LENGTH_MS = Limits.ID_WINDOW_MS * 2 / 5;

    private static final long CLOCK_SLACK_MS = 20_000;

    static Attempt startingAt(long nowMs) {
        return new Attempt(nowMs - CLOCK_SLACK_MS, nowMs + LENGTH_MS);
    }

    /** The span of the earlier attempts whose ids the replicas may have forgotten before this one ends. */
    Optional<Attempt> forgotten(Collection<Attempt> earlier) {
        return earlier.stream()
                .filter(other -> untilMs - other.fromMs >= Limits.ID_WINDOW_MS)
                .reduce((one, other) ->
                        new Attempt(Math.min(one.fromMs, other.fromMs), Math.max(one.untilMs, other.untilMs)));
    }
}
