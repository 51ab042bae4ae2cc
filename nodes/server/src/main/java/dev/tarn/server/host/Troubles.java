package dev.tarn.server.host;

import com.google.common.base.Ascii;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What last went wrong for a replica, so that it can say why it is stuck, and warn without flooding the log. */
public final class Troubles {
    private static final Logger LOG = LoggerFactory.getLogger(Troubles.class);
    private static final long REPEAT_WARNING_MS = 60_000;

    /** Whatever keeps a replica stuck fails again sooner than this. */
    private static final long RECENT_MS = 15_000;

    private static final int LONGEST_CHARS = 500;

    private final Host host;
    private final Object replica;
    private final Map<String, Long> warnedMs = new HashMap<>();
    private String latest = "";
    private long latestMs;

    Troubles(Host host, Object replica) {
        this.host = host;
        this.replica = replica;
    }

    /** For a failure that is routine unless it lasts. */
    public void note(String what, String cause) {
        latest = shorten("It " + what + ": " + cause);
        latestMs = host.nowMs();
    }

    /** {@code what} is one of a few fixed phrases. */
    void warn(String what, String cause) {
        note(what, cause);
        log(what, cause);
    }

    void log(String what, String cause) {
        Long lastMs = warnedMs.get(what);
        if (lastMs == null || host.nowMs() - lastMs >= REPEAT_WARNING_MS) {
            warnedMs.put(what, host.nowMs());
            LOG.warn("{} {}: {}", replica, what, cause);
        }
    }

    /** Empty if nothing has gone wrong lately. */
    String recent() {
        return host.nowMs() - latestMs <= RECENT_MS ? latest : "";
    }

    /** Each report carries it. */
    static String shorten(String trouble) {
        return Ascii.truncate(trouble, LONGEST_CHARS, "...");
    }
}
