package dev.tarn.log;

import dev.tarn.protocol.runtime.Drift;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What writers and log nodes agree on, so that a write which was given up can't undo a later one. A record's Kafka
 * timestamp, which the log replaces anyway, names the time on the log's clock from which its batch is refused.
 */
public final class AppendDeadlines {
    /** The least that a writer's patience lasts on the log's clock, less a second, since log nodes' times may be that far apart. */
    static final long LENGTH_MS = Drift.atLeast(Log.STREAM_PATIENCE_MS) - 1_000;

    /** Sets a deadline apart from the wall time that other producers send. */
    private static final long MARK = 1L << 60;

    private static final String REFUSAL = "It reached the log too late, or the log's time has stepped. That is now ";
    private static final Pattern TIME = Pattern.compile(Pattern.quote(REFUSAL) + "(\\d{1,18})");

    private AppendDeadlines() {}

    /** The timestamp of a record that is sent at this time of the log, or later. */
    public static long timestamp(long sentMs) {
        return MARK + sentMs + LENGTH_MS;
    }

    /** A producer reports a record's own timestamp as its append time if the log named none. */
    static boolean isTime(long timestamp) {
        return timestamp < MARK;
    }

    public static boolean hasPassed(long timestamp, long logMs) {
        return !isTime(timestamp) && timestamp - MARK <= logMs;
    }

    /** It tells the time, so that a writer who is wrong about it isn't refused again. */
    public static String refusal(long logMs) {
        return REFUSAL + logMs;
    }

    static OptionalLong timeIn(Exception failure) {
        Matcher time = TIME.matcher(String.valueOf(failure.getMessage()));
        return time.find() ? OptionalLong.of(Long.parseLong(time.group(1))) : OptionalLong.empty();
    }
}
