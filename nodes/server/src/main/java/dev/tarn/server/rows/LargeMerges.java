package dev.tarn.server.rows;

import dev.tarn.protocol.Limits;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * Merging or unpacking a row holds several copies of it on the heap. Each thread has a share of the heap for small rows. Work on a
 * larger row takes a turn. Scans and checks have one of their own, since a full core starves their threads while they hold it.
 */
public final class LargeMerges {
    public static final int COPIES = 8;

    /** For the reads that have left their network thread. */
    public static final int READ_THREADS = 16;

    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    /** What a reading thread may hold without a turn. Together they have half of the heap. */
    public static final long THREAD_BYTES =
            HEAP_BYTES / 2 / (READ_THREADS + Runtime.getRuntime().availableProcessors());

    public static final long SMALL_ROW_BYTES = Math.min(2 << 20, THREAD_BYTES / COPIES);
    public static final long MOST_BYTES = HEAP_BYTES / COPIES;

    private static final Semaphore GETS_TURNS = new Semaphore(turns(HEAP_BYTES), true);
    private static final Semaphore OTHERS_TURN = new Semaphore(1, true);

    private LargeMerges() {}

    /** How many of the largest rows two thirds of a heap can merge at once. */
    public static int turns(long heapBytes) {
        return Math.clamp(heapBytes * 2 / 3 / COPIES / Limits.REQUEST_BYTES, 1, READ_THREADS);
    }

    public static void check(long bytes, long mostBytes) {
        Limits.check("For this server's heap, the size in bytes of a row that has updates", bytes, mostBytes);
    }

    /** Blocks if the row is large, so calls must not nest. Throws TOO_LARGE if it has updates and more than so many bytes. */
    public static <T> T inTurn(long mostBytes, Function<RowRoom, T> merge) {
        try (Turn turn = new Turn(OTHERS_TURN, mostBytes)) {
            return merge.apply(turn);
        }
    }

    /** Waits for a turn at the first large row, and keeps that until it is closed. */
    public static final class Turn implements RowRoom, AutoCloseable {
        private final Semaphore turns;
        private final long mostBytes;
        private boolean taken;

        /** For a get. */
        public Turn(long mostBytes) {
            this(GETS_TURNS, mostBytes);
        }

        private Turn(Semaphore turns, long mostBytes) {
            this.turns = turns;
            this.mostBytes = mostBytes;
        }

        @Override
        public void beforeCopying(int bytes) {
            takeFor(bytes);
        }

        @Override
        public void beforeMerging(long bytes) {
            check(bytes, mostBytes);
            takeFor(bytes);
        }

        private void takeFor(long bytes) {
            if (bytes > SMALL_ROW_BYTES && !taken) {
                turns.acquireUninterruptibly();
                taken = true;
            }
        }

        @Override
        public void close() {
            if (taken) {
                taken = false;
                turns.release();
            }
        }
    }
}
