package dev.tarn.log;

import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How a writer tells a partition's leader when it sent an attempt, by that node's monotonic clock. The stamp travels in the
 * batch's leader epoch, which no checksum covers and every leader replaces. Other producers send -1 there.
 */
public final class AttemptStamps {
    /** From a writer that has yet to hear the node's time. */
    public static final int UNTIMED = -2;

    /** Stamps repeat after about 12 days. */
    public static final int PERIOD_MS = 1 << 30;

    /** No attempt that is older meets its {@linkplain AppendDeadlines deadline}. */
    private static final long OLDEST_MS = Log.STREAM_PATIENCE_MS + 1_000;

    private static final String PUT_OFF =
            "Another writer may have a newer write to one of these keys, so send them again if they are still wanted."
                    + " This node's clock shows ";
    private static final Pattern TIME = Pattern.compile(Pattern.quote(PUT_OFF) + "(\\d{1,10})");

    private AttemptStamps() {}

    /** For an attempt that is sent at this time of the node, or later. */
    public static int of(long nodeMs) {
        return UNTIMED - 1 - Math.floorMod(nodeMs, PERIOD_MS);
    }

    public static boolean isStamp(int leaderEpoch) {
        return leaderEpoch <= UNTIMED;
    }

    /** The earliest that the attempt can have been sent. A stamp by the clock of a node's earlier run tells nothing. */
    public static long sentMs(int stamp, long nodeMs) {
        long ageMs = stamp == UNTIMED ? OLDEST_MS : Math.floorMod((long) stamp - of(nodeMs), PERIOD_MS);
        return nodeMs - Math.min(ageMs, OLDEST_MS);
    }

    /** The answer to an attempt that must be made again. */
    public static String putOff(long nodeMs) {
        return PUT_OFF + Math.floorMod(nodeMs, PERIOD_MS);
    }

    /** The node's time, if this is such an answer. */
    public static OptionalLong timeIn(@Nullable String answer) {
        Matcher time = TIME.matcher(String.valueOf(answer));
        return time.matches() ? OptionalLong.of(Long.parseLong(time.group(1))) : OptionalLong.empty();
    }
}
