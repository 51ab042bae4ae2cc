package dev.tarn.gateway.connection;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory for a gateway's large requests, or for its large replies. Thread-safe.
 *
 * <p>A connection gets at most half of what the others leave, so large holders leave room for smaller ones. One at a
 * time may go past that, or the largest message could never be held. The rest wait. While any waits, connections whose
 * clients are slow to send or to read are ended, so that the slow pay for a shortage and not the prompt.
 */
public final class BufferBudget {
    /** Each connection may hold this much outside the budget, so that small messages never wait. */
    public static final int OWN_BYTES = 32 << 10;
    /** A client is slow once it has taken the grace time, and this much more for each byte: 8 MB/s. */
    private static final long NANOS_PER_BYTE = 125;

    /** The turn is earlier for a small one, as in fair queueing. */
    private record Waiter(
            Account account,
            long bytes,
            long turnNanos,
            long number,
            long sinceNanos,
            CompletableFuture<Void> granted) {}

    private final long limitBytes;
    private final long graceNanos;
    private final long patienceNanos;
    private final Set<Account> holders = new HashSet<>();
    private final NavigableSet<Waiter> waiters =
            new TreeSet<>(Comparator.comparingLong(Waiter::turnNanos).thenComparingLong(Waiter::number));
    /** Without the overdraft. */
    private volatile long pooledBytes;

    private @Nullable Account overdrawn;
    private long waitersSoFar;

    public BufferBudget(GatewayLimits limits) {
        this(limits, limits.bufferBytes());
    }

    public BufferBudget(GatewayLimits limits, long limitBytes) {
        this.limitBytes = limitBytes;
        graceNanos = limits.graceWhenFull().toNanos();
        patienceNanos = limits.waitForRoom().toNanos();
    }

    /**
     * Opens one connection's account.
     *
     * @param awaitingClientNanos for how long the connection has been waiting on its client; any thread may ask
     * @param evict ends the connection
     */
    public Account open(LongSupplier awaitingClientNanos, Runnable evict) {
        return new Account(awaitingClientNanos, evict);
    }

    public synchronized long heldBytes() {
        return pooledBytes + (overdrawn == null ? 0 : overdrawn.bytes);
    }

    /** Whether half of it is taken. It takes no lock. */
    public boolean isTight() {
        return pooledBytes >= limitBytes / 2;
    }

    /** A fair size for the next piece of work that can be cut to any size. All such pieces take half the budget at most. */
    public long spareBytes() {
        return Math.max(OWN_BYTES, (limitBytes / 2 - pooledBytes) / 16);
    }

    /** Ends slow holders for those who wait, and refuses those who have waited too long. Call it every so often. */
    synchronized void sweep() {
        if (waiters.isEmpty()) {
            return;
        }
        List<Account> slow = new ArrayList<>(holders);
        slow.forEach(Account::measure);
        slow.removeIf(account -> account.overdueNanos <= 0);
        slow.sort(Comparator.comparingLong(account -> -account.overdueNanos));
        for (Account account : slow) {
            if (waiters.size() > (account.waiter == null ? 0 : 1)) {
                account.close();
                account.evict.run();
            }
        }
        long nowNanos = System.nanoTime();
        for (Waiter waiter : List.copyOf(waiters)) {
            if (nowNanos - waiter.sinceNanos() > patienceNanos) {
                waiter.account().stopWaiting();
                waiter.granted().completeExceptionally(noRoom());
            }
        }
        grant();
    }

    static TarnException noRoom() {
        return TarnException.remote(
                ErrorCode.OVERLOADED, "The gateway has no room for a large request or reply; try again later");
    }

    private void grant() {
        while (!waiters.isEmpty()
                && waiters.first().account().place(waiters.first().bytes(), false)) {
            Waiter first = waiters.first();
            first.account().stopWaiting();
            first.granted().complete(null);
        }
    }

    /** What one connection holds. Each call replaces the amount before, and ends an earlier wait without an answer. */
    public final class Account {
        private final LongSupplier awaitingClientNanos;
        private final Runnable evict;
        /** 0 while it is within its own allowance. */
        private volatile long bytes;

        private volatile @Nullable Waiter waiter;
        private long overdueNanos;
        private boolean closed;

        private Account(LongSupplier awaitingClientNanos, Runnable evict) {
            this.awaitingClientNanos = awaitingClientNanos;
            this.evict = evict;
        }

        long bytes() {
            return bytes;
        }

        /** Returns false, and changes nothing, if there is no room for more than it holds. */
        public boolean tryHold(long wanted) {
            return hold(wanted, false);
        }

        /** For memory that is in use already. */
        public void hold(long wanted) {
            hold(wanted, true);
        }

        /** Fails with OVERLOADED after a long wait. It completes under a lock, so go on with it elsewhere. */
        public CompletableFuture<Void> awaitHold(long wanted) {
            synchronized (BufferBudget.this) {
                if (closed) {
                    return CompletableFuture.failedFuture(noRoom());
                }
                if (tryHold(wanted)) {
                    return CompletableFuture.completedFuture(null);
                }
                long nowNanos = System.nanoTime();
                long turnNanos = nowNanos + (long) ((double) wanted / limitBytes * waiters.size() * graceNanos);
                Waiter added = new Waiter(this, wanted, turnNanos, waitersSoFar++, nowNanos, new CompletableFuture<>());
                waiter = added;
                waiters.add(added);
                return added.granted();
            }
        }

        /** It holds nothing from now on. A wait fails, so that its request lets go of what it holds in other budgets. */
        public void close() {
            synchronized (BufferBudget.this) {
                Waiter waiting = waiter;
                hold(0);
                closed = true;
                if (waiting != null) {
                    waiting.granted().completeExceptionally(noRoom());
                }
            }
        }

        private boolean hold(long wanted, boolean force) {
            if (wanted <= OWN_BYTES && waiter == null && bytes == 0) {
                return true;
            }
            synchronized (BufferBudget.this) {
                stopWaiting();
                boolean placed = place(wanted <= OWN_BYTES ? 0 : wanted, force);
                grant();
                return placed;
            }
        }

        private boolean place(long wanted, boolean force) {
            if (closed) {
                return wanted == 0;
            }
            boolean wasOverdrawn = equals(overdrawn);
            long others = pooledBytes - (wasOverdrawn ? 0 : bytes);
            boolean pooled = wanted == 0 || wanted <= (limitBytes - others) / 2 || (!wasOverdrawn && wanted <= bytes);
            if (!pooled && (wasOverdrawn || overdrawn == null)) {
                overdrawn = this;
                pooledBytes = others;
            } else if (pooled || force) {
                overdrawn = wasOverdrawn ? null : overdrawn;
                pooledBytes = others + wanted;
            } else {
                return false;
            }
            bytes = wanted;
            if (wanted == 0) {
                holders.remove(this);
            } else {
                holders.add(this);
            }
            return true;
        }

        private void stopWaiting() {
            Waiter waiting = waiter;
            if (waiting != null) {
                waiters.remove(waiting);
                waiter = null;
            }
        }

        private void measure() {
            overdueNanos = awaitingClientNanos.getAsLong() - graceNanos - bytes * NANOS_PER_BYTE;
        }
    }
}
