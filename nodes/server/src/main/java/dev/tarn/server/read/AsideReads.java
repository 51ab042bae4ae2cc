package dev.tarn.server.read;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.tarn.protocol.Limits;
import dev.tarn.server.rows.LargeMerges;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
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

    private record Owner(long datasetId, ReadTier lane) {}

    private static final class Backlog {
        final Queue<Runnable> reads = new ArrayDeque<>();
        int running;
    }

    private final Executor threads;
    private final Map<Owner, Backlog> backlogs = new HashMap<>();
    private final Map<Long, Long> bytesByDataset = new HashMap<>();
    private final Queue<Runnable> awaitingTurn = new ArrayDeque<>();
    private final LoadingCache<Long, DiskAdmission> disks =
            CacheBuilder.newBuilder().maximumSize(Quotas.MAX_DATASETS).build(CacheLoader.from(DiskAdmission::new));
    private volatile int queuedAtDisk;
    private int largeTurns;
    private long bytes;

    AsideReads(Executor threads, long heapBytes) {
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

    DiskAdmission diskOf(long datasetId) {
        return disks.getUnchecked(datasetId);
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
    void runAtDisk(long datasetId, Executor networkThread, Read read) {
        Owner owner = new Owner(datasetId, ReadTier.DISK);
        if (admit(owner, () -> networkThread.execute(() -> start(owner, read)))) {
            start(owner, read);
        }
    }

    boolean hasQueueAtDisk() {
        return queuedAtDisk > 0;
    }

    /** False if the read has to queue. */
    private synchronized boolean admit(Owner owner, Runnable startLater) {
        Backlog backlog = backlogs.computeIfAbsent(owner, _ -> new Backlog());
        if (backlog.running < owner.lane.readsPerDataset) {
            backlog.running++;
            return true;
        }
        backlog.reads.add(startLater);
        queuedAtDisk += owner.lane == ReadTier.DISK ? 1 : 0;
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
        queuedAtDisk -= next != null && owner.lane == ReadTier.DISK ? 1 : 0;
        if (next == null && --backlog.running == 0) {
            backlogs.remove(owner);
        }
        return next;
    }
}
