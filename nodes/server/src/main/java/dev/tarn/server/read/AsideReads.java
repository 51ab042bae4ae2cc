package dev.tarn.server.read;

import com.google.common.cache.CacheBuilder;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.get.Line;
import dev.tarn.server.rows.LargeMerges;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Shares memory and threads among the reads that have left the network thread, so that no dataset has them all. */
final class AsideReads {
    static final int THREADS = 16;

    /** Memory is set aside for so many times a large read's bytes: its parts, and buffers that double as they grow. */
    static final int COPIES = LargeMerges.COPIES;

    private static final long MAX_BYTES = 16 << 20;

    /** Must not throw, and must run {@code done} once, on any thread. */
    @FunctionalInterface
    interface Read {
        void start(Runnable done);
    }

    /** A read of the disk lane. Exactly one of its methods is called. */
    abstract static class DiskRead extends Line.Get {
        private final Executor networkThread;

        DiskRead(int keys, int priority, int timeoutMs, Executor networkThread) {
            super(keys, priority, timeoutMs);
            this.networkThread = networkThread;
        }

        /** As {@link Read#start}. */
        abstract void start(long waitedNanos, int cutoff, Runnable done);

        abstract void refuse(int cutoff);
    }

    /** One dataset's reads of the disk. They wait apart from the network thread, whose own queue then sees no overload. */
    private final class Disk {
        final Queue<DiskRead> refused = new ArrayDeque<>();
        final Line<DiskRead> line = new Line<>(refused::add, clock.getAsLong());
        int running;
    }

    private record Owner(long datasetId, ReadTier lane) {}

    private static final class Backlog {
        final Queue<Runnable> reads = new ArrayDeque<>();
        int running;
    }

    private final Executor threads;
    private final Map<Owner, Backlog> backlogs = new HashMap<>();
    private final Map<Long, Long> bytesByDataset = new HashMap<>();
    private final Queue<Runnable> awaitingTurn = new ArrayDeque<>();
    private final Map<Long, Disk> disks = CacheBuilder.newBuilder()
            .maximumSize(Quotas.MAX_DATASETS)
            .<Long, Disk>build()
            .asMap();
    private final AtomicInteger queuedAtDisk = new AtomicInteger();
    private final LongSupplier clock;
    private int largeTurns;
    private long bytes;

    AsideReads(Executor threads, long heapBytes, LongSupplier clockNanos) {
        clock = clockNanos;
        this.threads = threads;
        // Two thirds of the heap. Replies are built in direct memory, of which there is as much.
        largeTurns = Math.clamp(heapBytes * 2 / 3 / COPIES / Limits.REQUEST_BYTES, 1, THREADS);
    }

    /** False if there is no room. A dataset may hold as much as it leaves free; its last read may pass that. */
    synchronized boolean reserve(long datasetId, long size) {
        if (bytesByDataset.getOrDefault(datasetId, 0L) >= MAX_BYTES - bytes) {
            return false;
        }
        bytes += size;
        bytesByDataset.merge(datasetId, size, Long::sum);
        return true;
    }

    synchronized void release(long datasetId, long size) {
        bytes -= size;
        bytesByDataset.computeIfPresent(datasetId, (_, held) -> held == size ? null : held - size);
    }

    void run(long datasetId, ReadTier lane, Read read) {
        Owner owner = new Owner(datasetId, lane);
        if (admit(owner, () -> submit(owner, read))) {
            submit(owner, read);
        }
    }

    /**
     * Starts a read of the disk lane on this thread, or after a wait in the queue on its own network thread. All of their
     * work is thus on the threads that rest in an overload.
     */
    void runAtDisk(long datasetId, DiskRead read) {
        Runnable next;
        synchronized (this) {
            queuedAtDisk.incrementAndGet();
            Disk disk = disks.computeIfAbsent(datasetId, _ -> new Disk());
            disk.line.add(read, clock.getAsLong());
            next = nextAtDisk(disk, read);
        }
        next.run();
    }

    /** Returns what starts the read whose turn it is, if any. That must run without the lock. */
    private synchronized Runnable nextAtDisk(Disk disk, @Nullable DiskRead onItsThread) {
        long nowNanos = clock.getAsLong();
        DiskRead read = disk.running < ReadTier.DISK.readsPerDataset ? disk.line.poll(nowNanos) : null;
        int cutoff = disk.line.cutoff();
        while (!disk.refused.isEmpty()) {
            DiskRead refused = disk.refused.remove();
            queuedAtDisk.decrementAndGet();
            refused.networkThread.execute(() -> refused.refuse(cutoff));
        }
        if (read == null) {
            return () -> {};
        }
        disk.running++;
        queuedAtDisk.decrementAndGet();
        Runnable start = () -> read.start(
                read.waitedNanos(nowNanos),
                cutoff,
                () -> endAtDisk(disk, read, nowNanos).run());
        return read.equals(onItsThread) ? start : () -> read.networkThread.execute(start);
    }

    private synchronized Runnable endAtDisk(Disk disk, DiskRead read, long startNanos) {
        disk.running--;
        if (disk.line.size() == 0) {
            disk.line.noteCalmTurn(
                    read.work, (double) (clock.getAsLong() - startNanos) / ReadTier.DISK.readsPerDataset, 1);
        }
        return nextAtDisk(disk, null);
    }

    boolean hasQueueAtDisk() {
        return queuedAtDisk.get() > 0;
    }

    /** False if the read has to queue. */
    private synchronized boolean admit(Owner owner, Runnable startLater) {
        Backlog backlog = backlogs.computeIfAbsent(owner, _ -> new Backlog());
        if (backlog.running < owner.lane.readsPerDataset) {
            backlog.running++;
            return true;
        }
        backlog.reads.add(startLater);
        return false;
    }

    private void submit(Owner owner, Read read) {
        Runnable task = () -> start(owner, read);
        if (owner.lane != ReadTier.LARGE || takeTurn(task)) {
            threads.execute(task);
        }
    }

    private synchronized boolean takeTurn(Runnable task) {
        if (largeTurns == 0) {
            awaitingTurn.add(task);
            return false;
        }
        largeTurns--;
        return true;
    }

    private synchronized @Nullable Runnable passTurn() {
        Runnable next = awaitingTurn.poll();
        largeTurns += next == null ? 1 : 0;
        return next;
    }

    /** Each read queues for a thread anew, behind those of other datasets. */
    private void start(Owner owner, Read read) {
        read.start(() -> {
            Runnable waiting = owner.lane == ReadTier.LARGE ? passTurn() : null;
            if (waiting != null) {
                threads.execute(waiting);
            }
            Runnable next = takeNext(owner);
            if (next != null) {
                next.run();
            }
        });
    }

    private synchronized @Nullable Runnable takeNext(Owner owner) {
        Backlog backlog = backlogs.computeIfAbsent(owner, _ -> new Backlog());
        Runnable next = backlog.reads.poll();
        if (next == null && --backlog.running == 0) {
            backlogs.remove(owner);
        }
        return next;
    }
}
