package dev.tarn.net;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Bounds the open connections. At the limit, a new one takes the place of the one that has been idle longest. */
public final class Seats {
    private final int limit;
    private final long minIdleNanos;
    private final Map<Channel, LongSupplier> taken = new HashMap<>();

    /** A connection that was used within {@code minIdle} keeps its place. */
    public Seats(int limit, Duration minIdle) {
        this.limit = limit;
        minIdleNanos = minIdle.toNanos();
    }

    /**
     * Returns false if there is no room. The seat is free again once the channel closes.
     *
     * @param lastUsedNanos any thread may ask it
     */
    public synchronized boolean take(Channel channel, LongSupplier lastUsedNanos) {
        if (taken.size() >= limit && !closeIdlest()) {
            return false;
        }
        taken.put(channel, lastUsedNanos);
        channel.closeFuture().addListener(closed -> leave(channel));
        return true;
    }

    public synchronized int count() {
        return taken.size();
    }

    private synchronized void leave(Channel channel) {
        taken.remove(channel);
    }

    private boolean closeIdlest() {
        long nowNanos = System.nanoTime();
        long longestNanos = minIdleNanos;
        Channel idlest = null;
        for (Map.Entry<Channel, LongSupplier> seat : taken.entrySet()) {
            long idleNanos = nowNanos - seat.getValue().getAsLong();
            if (idleNanos > longestNanos) {
                longestNanos = idleNanos;
                idlest = seat.getKey();
            }
        }
        if (idlest == null) {
            return false;
        }
        taken.remove(idlest);
        idlest.close();
        return true;
    }
}
