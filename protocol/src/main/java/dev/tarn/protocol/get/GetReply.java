package dev.tarn.protocol.get;

import org.jspecify.annotations.Nullable;

/**
 * A server's answer to a {@link GetRequest}. The arrays follow its keys.
 *
 * @param currentVersion the newest version that the server knows of
 * @param lagMs the worst lag among the answered keys as the server replied; the client adds the time in flight.
 *     If no key is answered because the request is ahead of the server, it is the lag of what is behind
 * @param values set where the outcome is FOUND
 * @param positions the position that a replica needs to show this answer or a later one; 0 if the base gave it
 */
public record GetReply(
        long currentVersion, long lagMs, Outcome[] outcomes, byte[] @Nullable [] values, long[] positions) {

    /** Reported when a server has no bound on its lag. */
    public static final long UNKNOWN_LAG_MS = Integer.MAX_VALUE;

    public enum Outcome {
        FOUND,
        ABSENT,
        /** The server has no replica of the key that has caught up. */
        NOT_SERVING,
        /** The replica doesn't hold that version, yet or any more. */
        NO_VERSION,
        /** The replica is behind the session. */
        BEHIND
    }
}
