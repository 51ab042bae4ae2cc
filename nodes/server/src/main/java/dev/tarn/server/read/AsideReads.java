package dev.tarn.server.read;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.tarn.protocol.Limits;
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
    static final int COPIES = 8;

    private static final long MAX_BYTES = 16 << 20;

    /** Must not throw, and must run {@code done} once, on any thread. */
    @FunctionalInterface
    interface Read {
        void start(Runnable done);
    }

    private record Owner(long datasetId, Lane lane) {}

    private static final class Backlog {
        final Queue<Read> reads = new ArrayDeque<>();
        int running;
    }

    private final Executor threads;
    private final Map<Owner, Backlog> backlogs = new HashMap<>();
    private final Map<Long, Long> bytesByDataset = new HashMap<>();
    private final Queue<Runnable> awaitingTurn = new ArrayDeque<>();
    private final LoadingCache<Long, DiskAdmission> disks =
            CacheBuilder.newBuilder().maximumSize(Quotas.MAX_DATASETS).build(CacheLoader.from(DiskAdmission::new));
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

    /** A read of the disk lane starts on this thread, if it needn't queue. */
    void run(long datasetId, Lane lane, Read read) {
        Owner owner = new Owner(datasetId, lane);
        synchronized (this) {
            Backlog backlog = backlogs.computeIfAbsent(owner, _ -> new Backlog());
            if (backlog.running == lane.readsPerDataset) {
                backlog.reads.add(read);
                return;
            }
            backlog.running++;
        }
        if (lane == Lane.DISK) {
            start(owner, read);
        } else {
            submit(owner, read);
        }
    }

    private void submit(Owner owner, Read read) {
        Runnable task = () -> start(owner, read);
        if (owner.lane != Lane.LARGE || takeTurn(task)) {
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
            Runnable waiting = owner.lane == Lane.LARGE ? passTurn() : null;
            if (waiting != null) {
                threads.execute(waiting);
            }
            Read next = takeNext(owner);
            if (next != null) {
                submit(owner, next);
            }
        });
    }

    private synchronized @Nullable Read takeNext(Owner owner) {
        Backlog backlog = backlogs.computeIfAbsent(owner, _ -> new Backlog());
        Read next = backlog.reads.poll();
        if (next == null && --backlog.running == 0) {
            backlogs.remove(owner);
        }
        return next;
    }
}
