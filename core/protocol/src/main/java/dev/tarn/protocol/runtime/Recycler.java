package dev.tarn.protocol.runtime;

import java.lang.ref.SoftReference;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Large buffers that are used again. Each new one would bring the next collection nearer, and be copied by it if it were
 * still in use. Their sizes are powers of two, and the collector may take idle ones. Thread-safe.
 */
public final class Recycler<T> {
    /** Smaller buffers aren't worth it. */
    public static final int SMALLEST_BYTES = 32 << 10;

    public static final Recycler<byte[]> ARRAYS = new Recycler<>(byte[]::new);

    private final IntFunction<T> allocate;
    private final List<Deque<SoftReference<T>>> bySize = Stream.<Deque<SoftReference<T>>>generate(
                    ConcurrentLinkedDeque::new)
            .limit(Integer.SIZE)
            .toList();

    public Recycler(IntFunction<T> allocate) {
        this.allocate = allocate;
    }

    /** Of at least this size, with any contents. */
    public T take(int bytes) {
        if (bytes < SMALLEST_BYTES) {
            return allocate.apply(bytes);
        }
        Deque<SoftReference<T>> idle = bySize.get(sizeClass(bytes));
        for (SoftReference<T> held = idle.poll(); held != null; held = idle.poll()) {
            T buffer = held.get();
            if (buffer != null) {
                return buffer;
            }
        }
        return allocate.apply(Math.max(bytes, 1 << sizeClass(bytes)));
    }

    /** For one that was taken, and to which nothing refers any more. */
    public void giveBack(T buffer, int capacity) {
        if (capacity >= SMALLEST_BYTES && Integer.bitCount(capacity) == 1) {
            bySize.get(sizeClass(capacity)).push(new SoftReference<>(buffer));
        }
    }

    private static int sizeClass(int bytes) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(bytes - 1);
    }
}
