package dev.tarn.log;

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
final class Recycler<T> {
    /** Smaller buffers aren't worth it. */
    static final int SMALLEST_BYTES = 32 << 10;

    private final IntFunction<T> allocate;
    private final List<Deque<SoftReference<T>>> bySize = Stream.<Deque<SoftReference<T>>>generate(
                    ConcurrentLinkedDeque::new)
            .limit(Integer.SIZE)
            .toList();

    Recycler(IntFunction<T> allocate) {
        this.allocate = allocate;
    }

    /** Of at least this size, with any contents. */
    T take(int bytes) {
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
    void giveBack(T buffer, int capacity) {
        bySize.get(sizeClass(capacity)).push(new SoftReference<>(buffer));
    }

    private static int sizeClass(int bytes) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(bytes - 1);
    }
}
