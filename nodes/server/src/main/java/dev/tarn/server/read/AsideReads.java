package dev.tarn.server.read;

import com.google.common.cache.CacheBuilder;
import dev.tarn.protocol.get.Line;
import dev.tarn.protocol.get.Tenants;
import dev.tarn.server.rows.LargeMerges;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares memory and threads among the reads that have left the network thread, so that no dataset has them all. Each dataset has a lane
 * for each tier, in which its {@link Tenants} take turns. A read waits in its tenant's {@link Line} until the lane has a place for it,
 * and the server has room for its {@link Claim}, or a turn if it is large. There is no other queue, so every overload sets a cutoff.
 */
final class AsideReads {
    static final int THREADS = LargeMerges.READ_THREADS;

    /** For the copies of requests. */
    private static final long WAITING_BYTES = 16 << 20;

    private static final int SMOOTHING = 8;

    /** The memory, on the heap and off it, that a read holds from its start until it is done. */
    static final class Claim {
        private final long datasetId;
        private long bytes;

        /** @param bytes as far as they are known before the start */
        Claim(long datasetId, long bytes) {
            this.datasetId = datasetId;
            this.bytes = bytes;
        }
    }

    /** Exactly one of its methods is called, and must not throw. */
    abstract static class Read extends Line.Get {
        private final Claim claim;
        private final long prefix;
        private final Executor networkThread;

        /** @param prefix as for {@link Tenants#of} */
        Read(Claim claim, long prefix, int keys, int priority, int timeoutMs, Executor networkThread) {
            super(keys, priority, timeoutMs);
            this.claim = claim;
            this.prefix = prefix;
            this.networkThread = networkThread;
        }

        /** Must run {@code done} once, on any thread. */
        abstract void start(long waitedNanos, int cutoff, boolean ofPrefix, Runnable done);

        abstract void refuse(int cutoff, boolean ofPrefix);
    }

    private static final class Tenant extends Tenants.Tenant<Read> {
        /** How long its latest reads took once they had started. */
        long usualNanos;

        Tenant(@Nullable Long datasetOfPrefix, long nowNanos) {
            super(datasetOfPrefix, nowNanos);
        }
    }

    private record Owner(long datasetId, ReadTier tier) {}

    /** One dataset's reads of one tier. Its methods need the lock, and what they add to {@code starts} must run without it. */
    private final class Lane {
        private final long datasetId;
        private final ReadTier tier;
        private final Tenants<Tenant> tenants = new Tenants<>(Tenant::new);
        /** Those whose lines aren't empty, in the order of their turns. */
        private final SequencedSet<Tenant> waiting = new LinkedHashSet<>();

        private int running;

        Lane(Owner owner) {
            datasetId = owner.datasetId;
            tier = owner.tier;
        }

        void add(Read read, List<Runnable> starts) {
            long nowNanos = clock.getAsLong();
            Tenant tenant = tenants.of(datasetId, read.prefix, nowNanos);
            countQueued(1);
            read.leaveTimeToWork(tenant.usualNanos);
            tenant.line.add(read, nowNanos);
            refuseAll(tenant, nowNanos, starts);
            if (tenant.line.size() > 0) {
                waiting.add(tenant);
            }
            startWhatFits(read, nowNanos, starts);
        }

        /** @param added the read whose network thread this is */
        private void startWhatFits(@Nullable Read added, long nowNanos, List<Runnable> starts) {
            while (!waiting.isEmpty() && running < tier.readsPerDataset) {
                if (tier == ReadTier.LARGE ? largeTurns == 0 : !memory.hasRoom(datasetId)) {
                    awaitingRoom.add(this);
                    return;
                }
                awaitingRoom.remove(this);
                Tenant tenant = waiting.removeFirst();
                Read read = tenant.line.poll(nowNanos);
                if (read != null) {
                    Runnable start = begin(tenant, read, nowNanos);
                    Executor thread = tier == ReadTier.DISK ? read.networkThread : threads;
                    starts.add(tier == ReadTier.DISK && read.equals(added) ? start : () -> thread.execute(start));
                }
                refuseAll(tenant, nowNanos, starts);
                if (tenant.line.size() > 0) {
                    waiting.add(tenant);
                }
            }
        }

        private Runnable begin(Tenant tenant, Read read, long nowNanos) {
            countQueued(-1);
            running++;
            if (tier == ReadTier.LARGE) {
                largeTurns--;
            } else {
                memory.take(datasetId, read.claim.bytes);
            }
            int own = tenant.line.cutoff();
            int general = tenants.datasetsCutoff(tenant, nowNanos);
            return () -> read.start(
                    read.waitedNanos(nowNanos),
                    Math.max(own, general),
                    tenant.isPrefix() && own > general,
                    () -> locked(starts -> end(tenant, read, nowNanos, starts)));
        }

        private void refuseAll(Tenant tenant, long nowNanos, List<Runnable> starts) {
            while (!tenant.refused.isEmpty()) {
                Read read = tenant.refused.remove();
                countQueued(-1);
                int own = tenant.line.cutoff();
                int general = tenants.datasetsCutoff(tenant, nowNanos);
                Runnable refuse = () -> read.refuse(Math.max(own, general), tenant.isPrefix() && own > general);
                starts.add(tier == ReadTier.DISK ? () -> read.networkThread.execute(refuse) : refuse);
            }
        }

        /** The room goes first to the lanes that have waited for it. */
        private void end(Tenant tenant, Read read, long startNanos, List<Runnable> starts) {
            long nowNanos = clock.getAsLong();
            tenant.line.noteEnd(read.work, nowNanos);
            if (tenant.line.size() == 0) {
                tenant.line.noteCalmShare(read.work, (double) (nowNanos - startNanos) / tier.readsPerDataset);
            }
            // A read of the disk tier is brief unless the disk stalls, which says nothing of the next.
            tenant.usualNanos += tier == ReadTier.DISK ? 0 : (nowNanos - startNanos - tenant.usualNanos) / SMOOTHING;
            running--;
            if (tier == ReadTier.LARGE) {
                largeTurns++;
            } else {
                memory.give(datasetId, read.claim.bytes);
            }
            for (Lane lane : List.copyOf(awaitingRoom)) {
                lane.startWhatFits(null, nowNanos, starts);
            }
            startWhatFits(null, nowNanos, starts);
        }

        private void countQueued(int change) {
            if (tier == ReadTier.DISK) {
                queuedAtDisk.addAndGet(change);
            }
        }
    }

    private final Executor threads;
    private final Shares requests = new Shares(WAITING_BYTES);
    private final Shares memory;
    /** In the order in which they began to wait, or last started a read. */
    private final SequencedSet<Lane> awaitingRoom = new LinkedHashSet<>();

    private final Map<Owner, Lane> lanes = CacheBuilder.newBuilder()
            .maximumSize((long) Quotas.MAX_DATASETS * ReadTier.values().length)
            .<Owner, Lane>build()
            .asMap();
    private final AtomicInteger queuedAtDisk = new AtomicInteger();
    private final LongSupplier clock;
    private int largeTurns;

    AsideReads(Executor threads, long heapBytes, LongSupplier clockNanos) {
        clock = clockNanos;
        this.threads = threads;
        memory = new Shares(heapBytes / 4);
        largeTurns = LargeMerges.turns(heapBytes);
    }

    /** For the copy of a request. False if there is no room. */
    synchronized boolean reserve(long datasetId, long size) {
        boolean fits = requests.hasRoom(datasetId);
        if (fits) {
            requests.take(datasetId, size);
        }
        return fits;
    }

    synchronized void release(long datasetId, long size) {
        requests.give(datasetId, size);
    }

    /**
     * Raises the claim of a read that has started, and is not a large one. If that returns false, the read must end before it
     * takes the memory, and may wait again with the same claim.
     */
    synchronized boolean raise(Claim claim, long bytes) {
        if (bytes <= claim.bytes) {
            return true;
        }
        memory.give(claim.datasetId, claim.bytes);
        boolean fits = memory.hasRoom(claim.datasetId);
        claim.bytes = bytes;
        memory.take(claim.datasetId, bytes);
        return fits;
    }

    /**
     * Starts a read now or after a wait, or refuses it. One of the disk tier starts on this thread, or else on its own network thread.
     * All of their work is thus on the threads that rest in an overload.
     */
    void run(ReadTier tier, Read read) {
        locked(starts -> lanes.computeIfAbsent(new Owner(read.claim.datasetId, tier), Lane::new)
                .add(read, starts));
    }

    boolean hasQueueAtDisk() {
        return queuedAtDisk.get() > 0;
    }

    /** Makes a change under the lock, and then starts the reads that it has listed. */
    private void locked(Consumer<List<Runnable>> change) {
        List<Runnable> starts = new ArrayList<>();
        synchronized (this) {
            change.accept(starts);
        }
        starts.forEach(Runnable::run);
    }
}
