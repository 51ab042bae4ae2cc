package dev.tarn.client.session;

import dev.tarn.client.Session;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Horizon;

/**
 * Holds a dataset's new {@link Horizon} back from tokens until other clients know it too, as they would have to wait for
 * it. Thread-safe.
 */
public final class Horizons {
    private static final long SPREAD_MS = 3_000;

    private Horizon spread = Horizon.getDefaultInstance();
    private Horizon newest = spread;
    private long newestSinceMs;

    /** Lets the session shorten its next token. */
    public void offerTo(Session session, Dataset dataset, long nowMs) {
        if (dataset.hasHorizon()) {
            session.offer(dataset, usable(dataset.getHorizon(), nowMs));
        }
    }

    /** The latest that a token may name. */
    private synchronized Horizon usable(Horizon recorded, long nowMs) {
        if (nowMs - newestSinceMs >= SPREAD_MS) {
            spread = newest;
        }
        if (recorded.getOffset() > newest.getOffset()) {
            newest = recorded;
            newestSinceMs = nowMs;
        }
        return recorded.getResetOffset() > spread.getOffset() ? Horizon.getDefaultInstance() : spread;
    }
}
