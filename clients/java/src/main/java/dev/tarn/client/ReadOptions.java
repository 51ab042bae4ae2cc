package dev.tarn.client;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How to read. Start from {@link #DEFAULT}, {@link #in} or {@link #ofHeldPush}.
 *
 * @param heldPush 0 to read what is served
 * @param trace see {@link #withTrace}
 * @param kept null to read what is served
 */
public record ReadOptions(
        @Nullable Session session,
        Duration timeout,
        @Nullable ReadCache cache,
        long heldPush,
        @Nullable ReadTrace trace,
        @Nullable KeptVersion kept) {
    private static final Duration MAX_TIMEOUT = Duration.ofHours(1);

    /** No session, and a timeout that outlasts a failover of the log. */
    public static final ReadOptions DEFAULT = new ReadOptions(null, Duration.ofSeconds(10), null);

    public ReadOptions(@Nullable Session session, Duration timeout, @Nullable ReadCache cache) {
        this(session, timeout, cache, 0);
    }

    public ReadOptions(@Nullable Session session, Duration timeout, @Nullable ReadCache cache, long heldPush) {
        this(session, timeout, cache, heldPush, null);
    }

    public ReadOptions(
            @Nullable Session session,
            Duration timeout,
            @Nullable ReadCache cache,
            long heldPush,
            @Nullable ReadTrace trace) {
        this(session, timeout, cache, heldPush, trace, null);
    }

    public ReadOptions {
        if (heldPush != 0 && kept != null) {
            throw new TarnException(ErrorCode.INVALID, "A held push is read without a version or a label");
        }
        if (heldPush != 0 && (session != null || cache != null)) {
            throw new TarnException(ErrorCode.INVALID, "A held push is read without a session or a cache");
        }
        if (timeout.compareTo(Duration.ofMillis(1)) < 0 || timeout.compareTo(MAX_TIMEOUT) > 0) {
            throw new TarnException(ErrorCode.INVALID, "A read's timeout must be from 1 ms to 1 hour, not " + timeout);
        }
    }

    /** Reads never go back on what the session has seen. */
    public static ReadOptions in(Session session) {
        return new ReadOptions(session, DEFAULT.timeout, null);
    }

    /** Reads what a held push would read as if it were served, streamed writes included. The result's version is 0. */
    public static ReadOptions ofHeldPush(long pushId) {
        return new ReadOptions(null, DEFAULT.timeout, null, pushId);
    }

    /**
     * Reads exactly this kept version, with the stream on top, or fails with NOT_FOUND. The session's stream positions apply,
     * and its version floor is neither applied nor changed. It takes nothing from the options' cache.
     */
    public ReadOptions withVersion(long number) {
        return withKept(new KeptVersion(number, null));
    }

    /** As {@link #withVersion}, for the newest kept version that has this label. */
    public ReadOptions withLabel(String label) {
        return withKept(new KeptVersion(0, Objects.requireNonNull(label)));
    }

    ReadOptions withKept(KeptVersion named) {
        return new ReadOptions(session, timeout, cache, heldPush, trace, named);
    }

    /** Has each call to a server noted in the trace, with that server's own times. */
    public ReadOptions withTrace(ReadTrace trace) {
        return new ReadOptions(session, timeout, cache, heldPush, trace, kept);
    }

    ReadOptions withSession(Session session) {
        return new ReadOptions(session, timeout, cache, heldPush, trace, kept);
    }

    public ReadOptions withTimeout(Duration timeout) {
        return new ReadOptions(session, timeout, cache, heldPush, trace, kept);
    }

    /**
     * See {@link TarnClient#newCache}. Scores never come from a cache.
     *
     * <p>It spares servers the keys that it holds, but hardly any messages of large batches, and it costs the client CPU and
     * lag. So it is off by default. Turn it on for small reads of popular keys. See journal/client-cache.md, which leads to
     * the figures.
     */
    public ReadOptions withCache(ReadCache cache) {
        return new ReadOptions(session, timeout, cache, heldPush, trace, kept);
    }
}
