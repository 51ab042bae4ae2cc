package dev.tarn.server.read;

import com.google.common.cache.CacheBuilder;
import dev.tarn.protocol.get.Line;
import dev.tarn.server.rows.LargeMerges;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares memory and threads among the reads that have left the network thread, so that no dataset has them all. A read waits in its
 * lane until that has a place for it, and the server has room for its {@link Claim}. Large reads take turns instead.
 */
final class AsideReads {
    static final int THREADS = LargeMerges.READ_THREADS;

    /** For the copies of requests. */
    private static final long WAITING_BYTES = 16 << 20;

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

    /** Must not throw, and must run {@code done} once, on any thread. */
    @FunctionalInterface
    interface Read {
        void start(Runnable done);
    }

    /** A read of the disk lane. Exactly one of its methods is called. */
    abstract static class DiskRead extends Line.Get {
        private final Claim claim;
        private final Executor networkThread;

        DiskRead(Claim claim, int keys, int priority, int timeoutMs, Executor networkThread) {
            super(keys, priority, timeoutMs);
            this.claim = claim;
            this.networkThread = networkThread;
        }

        /** As {@link Read#start}. */
        abstract void start(long waitedNanos, int cutoff, Runnable done);

        abstract void refuse(int cutoff);
    }

    /** One dataset's reads of one tier. Its methods need the lock, and what they add to {@code starts} must run without it. */
    private abstract class Lane {
        final long datasetId;
        final ReadTier tier;
        int running;

        Lane(long datasetId, ReadTier tier) {
            this.datasetId = datasetId;
            this.tier = tier;
        }

        abstract void startWhatFits(List<Runnable> starts);

        /** For a lane in which a read waits. */
        final boolean mayStart() {
            if (running == tier.readsPerDataset) {
                return false;
            }
            if (tier == ReadTier.LARGE || memory.hasRoom(datasetId)) {
                return true;
            }
            awaitingRoom.add(this);
            return false;
        }

        final void begin(Claim claim) {
            running++;
            if (tier != ReadTier.LARGE) {
                memory.take(datasetId, claim.bytes);
            }
        }

        /** The room goes first to the lanes that have waited for it. */
        final void end(Claim claim, List<Runnable> starts) {
            running--;
            if (tier != ReadTier.LARGE) {
                memory.give(datasetId, claim.bytes);
                for (int left = awaitingRoom.size(); left > 0; left--) {
                    awaitingRoom.removeFirst().startWhatFits(starts);
                }
            }
            startWhatFits(starts);
        }
    }

    /** Reads of the disk wait apart from the network thread, whose own queue then sees no overload. */
    private final class Disk extends Lane {
        final Queue<DiskRead> refused = new ArrayDeque<>();
        final Line<DiskRead> line = new Line<>(refused::add, clock.getAsLong());

        Disk(long datasetId) {
            super(datasetId, ReadTier.DISK);
        }

        @Override
        void startWhatFits(List<Runnable> starts) {
            startWhatFits(starts, null);
        }

        void startWhatFits(List<Runnable> starts, @Nullable DiskRead onItsThread) {
            long nowNanos = clock.getAsLong();
            while (line.size() > 0 && mayStart()) {
                DiskRead read = line.poll(nowNanos);
                if (read != null) {
                    begin(read.claim);
                    queuedAtDisk.decrementAndGet();
                    int cutoff = line.cutoff();
                    Runnable start = () -> read.start(read.waitedNanos(nowNanos), cutoff, () -> onEnd(read, nowNanos));
                    starts.add(read.equals(onItsThread) ? start : () -> read.networkThread.execute(start));
                }
            }
            while (!refused.isEmpty()) {
                DiskRead read = refused.remove();
                int cutoff = line.cutoff();
                queuedAtDisk.decrementAndGet();
                read.networkThread.execute(() -> read.refuse(cutoff));
            }
        }

        private void onEnd(DiskRead read, long startNanos) {
            locked(starts -> {
                long nowNanos = clock.getAsLong();
                line.noteEnd(read.work, nowNanos);
                if (line.size() == 0) {
                    line.noteCalmShare(read.work, (double) (nowNanos - startNanos) / tier.readsPerDataset);
                }
                end(read.claim, starts);
            });
        }
    }

    private record Owner(long datasetId, ReadTier tier) {}

    private record Queued(Claim claim, Read read) {}

    /** Each of its reads queues for a thread anew, behind those of other datasets. */
    private final class Backlog extends Lane {
        final Queue<Queued> reads = new ArrayDeque<>();

        Backlog(Owner owner) {
            super(owner.datasetId, owner.tier);
        }

        @Override
        void startWhatFits(List<Runnable> starts) {
            while (!reads.isEmpty() && mayStart()) {
                Queued next = reads.remove();
                begin(next.claim);
                Runnable task = () -> next.read.start(() -> onEnd(next.claim));
                Runnable start = () -> threads.execute(task);
                if (tier != ReadTier.LARGE) {
                    starts.add(start);
                } else if (largeTurns > 0) {
                    largeTurns--;
                    starts.add(start);
                } else {
                    awaitingTurn.add(start);
                }
            }
        }

        private void onEnd(Claim claim) {
            locked(starts -> {
                if (tier == ReadTier.LARGE && awaitingTurn.isEmpty()) {
                    largeTurns++;
                } else if (tier == ReadTier.LARGE) {
                    starts.add(awaitingTurn.remove());
                }
                end(claim, starts);
                if (running == 0 && reads.isEmpty()) {
                    backlogs.remove(new Owner(datasetId, tier));
                }
            });
        }
    }

    private final Executor threads;
    private final Map<Owner, Backlog> backlogs = new HashMap<>();
    private final Shares requests = new Shares(WAITING_BYTES);
    private final Shares memory;
    private final SequencedSet<Lane> awaitingRoom = new LinkedHashSet<>();
    private final Queue<Runnable> awaitingTurn = new ArrayDeque<>();
    private final Map<Long, Disk> disks = CacheBuilder.newBuilder()
            .maximumSize(Quotas.MAX_DATASETS)
            .<Long, Disk>build()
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

    void run(Claim claim, ReadTier tier, Read read) {
        locked(starts -> {
            Backlog backlog = backlogs.computeIfAbsent(new Owner(claim.datasetId, tier), Backlog::new);
            backlog.reads.add(new Queued(claim, read));
            backlog.startWhatFits(starts);
        });
    }

    /**
     * Starts a read of the disk lane on this thread, or after a wait in the queue on its own network thread. All of their
     * work is thus on the threads that rest in an overload.
     */
    void runAtDisk(DiskRead read) {
        locked(starts -> {
            queuedAtDisk.incrementAndGet();
            Disk disk = disks.computeIfAbsent(read.claim.datasetId, Disk::new);
            disk.line.add(read, clock.getAsLong());
            disk.startWhatFits(starts, read);
        });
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
