package dev.tarn.log;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How a writer tells a partition's leader when it sent an attempt, by that node's monotonic clock. The stamp may also ask for
 * a grace: an attempt that is no older than that passes, whatever was written meanwhile. It travels in the batch's leader
 * epoch, which no checksum covers and every leader replaces. Other producers send -1 there.
 */
public final class AttemptStamps {
    /** From a writer that has yet to hear the node's time. */
    public static final int UNTIMED = -2;

    /** Stamps repeat after about 37 hours. */
    public static final int PERIOD_MS = 1 << 27;

    private static final int GRACE_STEP_MS = 200;
    private static final int MOST_GRACE_STEPS = 14;

    /** No attempt that is older meets its {@linkplain AppendDeadlines deadline}. */
    private static final long OLDEST_MS = Log.STREAM_PATIENCE_MS + 1_000;

    private AttemptStamps() {}

    /** For an attempt that is sent at this time of the node, or later. */
    public static int of(long nodeMs) {
        return of(nodeMs, 0);
    }

    /** The grace is rounded up, and is at most 2.8 s. */
    public static int of(long nodeMs, long graceMs) {
        int steps = (int) Math.min((graceMs + GRACE_STEP_MS - 1) / GRACE_STEP_MS, MOST_GRACE_STEPS);
        return UNTIMED - 1 - steps * PERIOD_MS - Math.floorMod(nodeMs, PERIOD_MS);
    }

    public static boolean isStamp(int leaderEpoch) {
        return leaderEpoch <= UNTIMED;
    }

    /** The earliest that the attempt can have been sent. A stamp by the clock of a node's earlier run tells nothing. */
    public static long sentMs(int stamp, long nodeMs) {
        long ageMs = stamp == UNTIMED ? OLDEST_MS : Math.floorMod((long) stamp - of(nodeMs), PERIOD_MS);
        return nodeMs - Math.min(ageMs, OLDEST_MS);
    }

    public static boolean isWithinGrace(int stamp, long nodeMs) {
        long graceMs = (long) ((UNTIMED - 1 - stamp) / PERIOD_MS) * GRACE_STEP_MS;
        return nodeMs - sentMs(stamp, nodeMs) < graceMs;
    }

    /**
     * The answer to an attempt that must be made again.
     *
     * @param overtaken whether another writer has changed one of its keys. If not, it is that writer's turn
     */
    public record PutOff(long nodeMs, boolean overtaken) {
        private static final String OVERTAKEN = "Another writer may have a newer write to one of these keys";
        private static final String WAITS = "Another writer has its turn at one of these keys";
        private static final String ADVICE = ", so send them again if they are still wanted. This node's clock shows ";
        private static final Pattern MESSAGE =
                Pattern.compile("(" + OVERTAKEN + "|" + WAITS + ")" + Pattern.quote(ADVICE) + "(\\d{1,10})");

        public String message() {
            return (overtaken ? OVERTAKEN : WAITS) + ADVICE + Math.floorMod(nodeMs, PERIOD_MS);
        }

        public static Optional<PutOff> in(@Nullable String message) {
            Matcher parts = MESSAGE.matcher(String.valueOf(message));
            return parts.matches()
                    ? Optional.of(new PutOff(Long.parseLong(parts.group(2)), OVERTAKEN.equals(parts.group(1))))
                    : Optional.empty();
        }
    }
}
