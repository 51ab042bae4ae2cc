package dev.tarn.server.rows;

import dev.tarn.protocol.Limits;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** Merging a row holds several copies of it on the heap. So scans and checks merge large rows one at a time, as gets do in their own lane. */
public final class LargeMerges {
    public static final int COPIES = 8;
    public static final int SMALL_ROW_BYTES = 2 << 20;
    public static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / COPIES;

    /** The process's, as the heap is. */
    private static final ReentrantLock TURN = new ReentrantLock(true);

    private LargeMerges() {}

    public static void check(int bytes, long mostBytes) {
        Limits.check("For this server's heap, the size in bytes of a row that has updates", bytes, mostBytes);
    }

    /**
     * Blocks if the row is large. Throws TOO_LARGE if it has more than so many bytes.
     *
     * @param merge is given what it must call before it reads so many bytes
     */
    public static <T> T inTurn(long mostBytes, Function<IntConsumer, T> merge) {
        try {
            return merge.apply(bytes -> {
                check(bytes, mostBytes);
                if (bytes > SMALL_ROW_BYTES && !TURN.isHeldByCurrentThread()) {
                    TURN.lock();
                }
            });
        } finally {
            if (TURN.isHeldByCurrentThread()) {
                TURN.unlock();
            }
        }
    }
}
