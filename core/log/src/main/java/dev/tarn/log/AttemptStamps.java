package dev.tarn.log;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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

    private static final String CLOCK = "This node's clock shows ";
    private static final Pattern TIME = Pattern.compile(CLOCK + "(\\d{1,10})$");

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

    /** How a node tells its time. With an attempt that it has taken, this is a note on the first record. */
    public static String timeNote(long nodeMs) {
        return CLOCK + Math.floorMod(nodeMs, PERIOD_MS);
    }

    /** Of such a note, or of a {@link PutOff}'s message. */
    public static OptionalLong timeIn(@Nullable String text) {
        Matcher time = TIME.matcher(String.valueOf(text));
        return time.find() ? OptionalLong.of(Long.parseLong(time.group(1))) : OptionalLong.empty();
    }

    /** Why an attempt must be made again. */
    public enum PutOff {
        OVERTAKEN("Another writer may have a newer write to one of these keys"),
        OTHERS_TURN("Another writer has its turn at one of these keys");

        private final String reason;

        PutOff(String reason) {
            this.reason = reason;
        }

        public String message(long nodeMs) {
            return reason + ", so send them again if they are still wanted. " + timeNote(nodeMs);
        }

        public static Optional<PutOff> in(@Nullable String message) {
            return Stream.of(values())
                    .filter(why -> message != null && message.startsWith(why.reason))
                    .findAny();
        }
    }
}
