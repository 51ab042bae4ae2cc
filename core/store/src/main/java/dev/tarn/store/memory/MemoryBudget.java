package dev.tarn.store.memory;

import java.util.concurrent.atomic.AtomicLong;

/** Memory that all of a process's stores share for something that they can also do without. Thread-safe. */
public final class MemoryBudget {
    private final AtomicLong leftBytes;

    private MemoryBudget(long bytes) {
        leftBytes = new AtomicLong(bytes);
    }

    public static MemoryBudget shareOfHeap(int divisor) {
        return new MemoryBudget(Runtime.getRuntime().maxMemory() / divisor);
    }

    /** Takes all of the bytes or none. */
    public boolean take(long bytes) {
        return leftBytes.getAndUpdate(left -> left >= bytes ? left - bytes : left) >= bytes;
    }

    public void giveBack(long bytes) {
        leftBytes.addAndGet(bytes);
    }
}
