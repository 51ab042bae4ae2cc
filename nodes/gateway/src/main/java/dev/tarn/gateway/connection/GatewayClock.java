package dev.tarn.gateway.connection;

import com.google.common.primitives.Longs;
import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The wall clock from which HTTP callers count their deadlines. An answer also names the clock's setting, which is how far it is
 * ahead of this process's monotonic clock. A caller that sends the setting back gets no more time if the clock is stepped back.
 */
public final class GatewayClock {
    public static final String SETTING = "tarn-clock";

    /** Another gateway may share the address, and its settings mean nothing here. */
    private static final String PROCESS = Long.toHexString(new SecureRandom().nextLong()) + ":";

    private GatewayClock() {}

    public static String headers() {
        long monotonicMs = monotonicMs();
        long wallMs = System.currentTimeMillis();
        return "tarn-time: " + wallMs + "\r\n" + SETTING + ": " + PROCESS + (wallMs - monotonicMs) + "\r\n";
    }

    /** The same moment by the clock as it is set now. */
    public static long corrected(long deadlineMs, @Nullable String setting) {
        Long aheadMs = setting != null && setting.startsWith(PROCESS)
                ? Longs.tryParse(setting.substring(PROCESS.length()))
                : null;
        return aheadMs == null ? deadlineMs : deadlineMs - aheadMs + System.currentTimeMillis() - monotonicMs();
    }

    private static long monotonicMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
