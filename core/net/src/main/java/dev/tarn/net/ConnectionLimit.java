package dev.tarn.net;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the open connections. At the limit, a new one takes the place of the one that has been idle longest, or else of
 * one from the machine that has the most, so that no caller can keep the others out by staying busy.
 */
public final class ConnectionLimit {
    private record Open(Channel channel, @Nullable InetAddress machine, LongSupplier lastUsedNanos) {}

    private final int limit;
    private final long minIdleNanos;
    private final Map<Channel, Open> open = new HashMap<>();
    private final Multiset<@Nullable InetAddress> byMachine = HashMultiset.create();

    /** A connection that was used within {@code minIdle} doesn't count as idle. */
    public ConnectionLimit(int limit, Duration minIdle) {
        this.limit = limit;
        minIdleNanos = minIdle.toNanos();
    }

    /** So many connections, unless that is more than one part in {@code parts} of the process's file descriptors. */
    public static int withinDescriptors(int wanted, int parts) {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                        && unix.getMaxFileDescriptorCount() > 0
                ? (int) Math.min(wanted, unix.getMaxFileDescriptorCount() / parts)
                : wanted;
    }

    /**
     * Returns false if there is no room. The place is free again once the channel closes.
     *
     * @param lastUsedNanos any thread may ask it
     */
    public synchronized boolean admit(Channel channel, LongSupplier lastUsedNanos) {
        InetAddress machine = channel.remoteAddress() instanceof InetSocketAddress from ? from.getAddress() : null;
        if (open.size() >= limit) {
            Open victim = victimFor(machine);
            if (victim == null) {
                return false;
            }
            forget(victim.channel());
            Sockets.close(victim.channel());
        }
        open.put(channel, new Open(channel, machine, lastUsedNanos));
        byMachine.add(machine);
        channel.closeFuture().addListener(closed -> forget(channel));
        return true;
    }

    public synchronized int count() {
        return open.size();
    }

    private synchronized void forget(Channel channel) {
        Open closed = open.remove(channel);
        if (closed != null) {
            byMachine.remove(closed.machine());
        }
    }

    private @Nullable Open victimFor(@Nullable InetAddress newcomer) {
        long nowNanos = System.nanoTime();
        long longestNanos = minIdleNanos;
        int most = byMachine.count(newcomer) + 1;
        Open idlest = null;
        Open ofGreediest = null;
        for (Open candidate : open.values()) {
            long idleNanos = nowNanos - candidate.lastUsedNanos().getAsLong();
            if (idleNanos > longestNanos) {
                longestNanos = idleNanos;
                idlest = candidate;
            }
            if (byMachine.count(candidate.machine()) > most) {
                most = byMachine.count(candidate.machine());
                ofGreediest = candidate;
            }
        }
        return idlest != null ? idlest : ofGreediest;
    }
}
