package dev.tarn.store.io;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.Arena;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Aligned memory for direct reads. It holds none between uses, and one thread at a time uses it. */
public final class ReadBuffer {
    /** Their parts lie in huge pages, so that a read is one piece for the kernel and the disk. */
    private static final List<Pool> POOLS = List.of(new Pool(64 << 10), new Pool(512 << 10), new Pool(2 << 20));

    private MemorySegment memory = MemorySegment.NULL;
    private @Nullable Pool lender;
    private @Nullable Arena large;

    /** How much memory taking so many bytes holds. */
    public static long heldBytes(long bytes) {
        Pool pool = poolFor(bytes);
        return pool == null ? bytes : pool.partBytes;
    }

    /** At least so many bytes, which are valid until they are released. */
    @SuppressWarnings("MustBeClosedChecker") // The release closes it.
    public MemorySegment take(long bytes) {
        Pool pool = poolFor(bytes);
        if (pool == null) {
            large = Arena.ofShared();
            return NativeMemory.allocate(bytes, large);
        }
        memory = pool.take();
        lender = pool;
        return memory;
    }

    public void release() {
        if (lender != null) {
            lender.give(memory);
            lender = null;
        }
        if (large != null) {
            large.close();
            large = null;
        }
    }

    private static @Nullable Pool poolFor(long bytes) {
        for (Pool pool : POOLS) {
            if (bytes <= pool.partBytes) {
                return pool;
            }
        }
        return null;
    }

    /** It grows to the most parts that have been in use at once. */
    private static final class Pool {
        final int partBytes;
        private final Deque<MemorySegment> free = new ArrayDeque<>();

        Pool(int partBytes) {
            this.partBytes = partBytes;
        }

        synchronized MemorySegment take() {
            if (free.isEmpty()) {
                NativeMemory.allocate(Libc.HUGE_PAGE_BYTES, Arena.ofAuto())
                        .elements(MemoryLayout.sequenceLayout(partBytes, JAVA_BYTE))
                        .forEach(free::add);
            }
            return free.pop();
        }

        synchronized void give(MemorySegment part) {
            free.push(part);
        }
    }
}
