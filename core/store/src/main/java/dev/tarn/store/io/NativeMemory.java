package dev.tarn.store.io;

import static dev.tarn.store.io.Libc.HUGE_PAGE_BYTES;
import static dev.tarn.store.io.Libc.PAGE_BYTES;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Memory off the heap that is aligned to a page. Both methods throw OutOfMemoryError. */
@SuppressWarnings("restricted")
public final class NativeMemory {
    /** Larger blocks come from the kernel. The C library would keep them once freed, and they would count against us. */
    private static final long LARGEST_MALLOC_BYTES = DirectInput.PIECE_BYTES;

    private NativeMemory() {}

    /** Its pages are not touched, and may hold anything. They are huge ones where the kernel has some. */
    public static MemorySegment allocate(long bytes, Arena arena) {
        if (!isMapped(bytes)) {
            long start = checked(Libc.malloc(bytes + PAGE_BYTES), bytes);
            return MemorySegment.ofAddress(alignUp(start, PAGE_BYTES)).reinterpret(bytes, arena, _ -> Libc.free(start));
        }
        long length = alignUp(bytes, PAGE_BYTES);
        long start = bytes < HUGE_PAGE_BYTES ? checked(Libc.map(length), bytes) : mapHuge(length);
        return MemorySegment.ofAddress(start).reinterpret(bytes, arena, _ -> Libc.unmap(start, length));
    }

    /**
     * The same, but zeroed and with its pages in place. A page fault or a long fill in Java code keeps its thread from a
     * safepoint, and all other threads then wait for it. So this goes a piece at a time, in native code where it can.
     */
    public static MemorySegment allocateZeroed(long bytes, Arena arena) {
        MemorySegment memory = allocate(bytes, arena);
        for (long at = 0; at < bytes; at += HUGE_PAGE_BYTES) {
            MemorySegment piece = memory.asSlice(at, Math.min(HUGE_PAGE_BYTES, bytes - at));
            if (!isMapped(bytes)) {
                piece.fill((byte) 0);
            } else if (!HugePages.OF_PROCESS.tryStep(() -> populate(piece))) {
                Libc.advise(piece.address(), piece.byteSize(), Libc.MADV_NOHUGEPAGE);
                populate(piece);
            }
        }
        return memory;
    }

    private static void populate(MemorySegment mapped) {
        if (!Libc.advise(mapped.address(), mapped.byteSize(), Libc.MADV_POPULATE_WRITE)) {
            mapped.fill((byte) 0);
        }
    }

    private static boolean isMapped(long bytes) {
        return Libc.LINUX && bytes > LARGEST_MALLOC_BYTES;
    }

    private static long mapHuge(long length) {
        long mapped = checked(Libc.map(length + HUGE_PAGE_BYTES), length);
        long start = alignUp(mapped, HUGE_PAGE_BYTES);
        Libc.unmap(mapped, start - mapped);
        Libc.unmap(start + length, mapped + HUGE_PAGE_BYTES - start);
        Libc.advise(start, length, Libc.MADV_HUGEPAGE);
        return start;
    }

    private static long checked(long address, long bytes) {
        if (address <= 0) {
            throw new OutOfMemoryError("Can't allocate " + bytes + " bytes");
        }
        return address;
    }

    private static long alignUp(long value, long alignment) {
        return (value + alignment - 1) & -alignment;
    }
}
