package dev.tarn.protocol.get;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A server's answer to a {@link GetRequest}. The arrays follow its keys.
 *
 * @param currentVersion the newest version that the server knows of
 * @param lagMs the worst lag among the answered keys as the server replied; the client adds the time in flight.
 *     If no key is answered because the request is ahead of the server, it is the lag of what is behind
 * @param streamLagMs the same for streamed writes alone, leaving out that a newer version may be current
 * @param body holds each value that was FOUND, at its start and with its length
 * @param positions the position that a replica needs to show this answer or a later one; 0 if the base gave it
 * @param pool where the body came from
 * @param trial set if the answer depends on where the caller is. Use {@link #seenFrom} then
 * @param label that of the version which was read
 */
public record GetReply(
        long currentVersion,
        long lagMs,
        long streamLagMs,
        Outcome[] outcomes,
        byte[] body,
        int[] starts,
        int[] lengths,
        long[] positions,
        ArrayPool pool,
        @Nullable Trial trial,
        ServerLoad load,
        @Nullable String label) {

    /** Reported when a server has no bound on its lag. */
    public static final long UNKNOWN_LAG_MS = Integer.MAX_VALUE;

    /**
     * A canary has replaced the version that was read in a region other than the server's, and the caller may be there.
     * The reply's own lag counts it.
     *
     * @param lagElsewhereMs the lag for callers of all other regions
     */
    public record Trial(String region, long version, long lagElsewhereMs) {}

    public enum Outcome {
        FOUND,
        ABSENT,
        /** The server has no replica of the key that has caught up. */
        NOT_SERVING,
        /** The replica doesn't hold that version, yet or any more. */
        NO_VERSION,
        /** The replica is behind the session. */
        BEHIND,
        /** The value that the caller holds is still right. */
        UNCHANGED;

        public boolean isRefusal() {
            return this == NOT_SERVING || this == NO_VERSION || this == BEHIND;
        }
    }

    /** From values that are set where the outcome is FOUND. */
    public static GetReply of(
            long currentVersion, long lagMs, Outcome[] outcomes, byte[] @Nullable [] values, long[] positions) {
        int[] starts = new int[values.length];
        int[] lengths = new int[values.length];
        Arrays.setAll(lengths, key -> values[key] == null ? 0 : values[key].length);
        byte[] body = new byte[Arrays.stream(lengths).sum()];
        for (int key = 0, at = 0; key < values.length; at += lengths[key++]) {
            starts[key] = at;
            if (values[key] != null) {
                System.arraycopy(values[key], 0, body, at, lengths[key]);
            }
        }
        return new GetReply(
                currentVersion,
                lagMs,
                lagMs,
                outcomes,
                body,
                starts,
                lengths,
                positions,
                ArrayPool.NONE,
                null,
                ServerLoad.IDLE,
                null);
    }

    /** The same answer, with the current version and the lag that hold for a caller in this region. */
    public GetReply seenFrom(String region) {
        if (trial == null) {
            return this;
        }
        boolean tries = trial.region().equals(region);
        long current = tries ? Math.max(currentVersion, trial.version()) : currentVersion;
        long lag = tries ? lagMs : trial.lagElsewhereMs();
        return new GetReply(
                current, lag, streamLagMs, outcomes, body, starts, lengths, positions, pool, null, load, label);
    }

    /** The same answer, for a caller who has named its version and so misses no newer one. */
    public GetReply withStreamLagAlone() {
        return new GetReply(
                currentVersion,
                streamLagMs,
                streamLagMs,
                outcomes,
                body,
                starts,
                lengths,
                positions,
                pool,
                null,
                load,
                label);
    }

    /** A copy of each value that was FOUND, and null for the other keys. */
    public byte[] @Nullable [] values() {
        byte[][] values = new byte[outcomes.length][];
        for (int key = 0; key < values.length; key++) {
            if (outcomes[key] == Outcome.FOUND) {
                values[key] = Arrays.copyOfRange(body, starts[key], starts[key] + lengths[key]);
            }
        }
        return values;
    }

    /** Lets a later reply overwrite the body. Call it at most once; without it the body is simply garbage. */
    public void recycle() {
        pool.giveBack(body);
    }
}
