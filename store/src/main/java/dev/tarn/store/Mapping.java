package dev.tarn.store;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * A file mapped for random reads. Once it is closed, an access throws IllegalStateException. If the file is cut short
 * beneath it, an access throws InternalError.
 */
final class Mapping implements AutoCloseable {
    private static final int MADV_RANDOM = 1;
    private static final int MADV_WILLNEED = 3;
    private static final int MADV_POPULATE_READ = 22;
    private static final int MADV_COLLAPSE = 25;
    private static final long HUGE_PAGE_BYTES = 2 << 20;
    /** A multiple of every page size in use. */
    private static final int LOAD_BYTES = 128 << 10;

    private static final MethodHandle MADVISE =
            libc("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final long PAGE_BYTES = pageBytes();

    @SuppressWarnings("FieldCanBeFinal") // A constant would let the compiler remove the loop in raisePendingFault.
    private static volatile int pollRounds = 2;

    private final Arena arena;
    private final MemorySegment memory;
    private volatile boolean closed;

    /** Maps {@code capacity} bytes. Those past the file's end can be read once they have been appended. */
    @SuppressWarnings("MustBeClosedChecker") // The arena is closed with the mapping.
    Mapping(Path path, long capacity) {
        try (FileChannel channel = FileChannel.open(path, READ, WRITE)) {
            long size = channel.size();
            arena = Arenas.create();
            memory = channel.map(FileChannel.MapMode.READ_ONLY, 0, capacity, arena);
            // The JDK extends the file to the mapping's size.
            channel.truncate(size);
        } catch (IOException e) {
            throw Failures.io("map", path, e);
        }
        advise(0, capacity, MADV_RANDOM);
    }

    /**
     * Compiled code runs on after a faulting access, and gets its InternalError at the next safepoint poll. This loop
     * has such a poll, which brings the error into the caller's try block.
     */
    static void raisePendingFault() {
        int round = 0;
        while (round < pollRounds) {
            round++;
        }
    }

    MemorySegment memory() {
        return memory;
    }

    /** For a {@link Prefetcher}: 0 if the mapping is closed or doesn't hold the range. */
    long addressIfOpen(long position, int length) {
        return closed || position < 0 || length <= 0 || position > memory.byteSize() - length
                ? 0
                : memory.address() + position;
    }

    void copy(long position, byte[] target, int start, int length) {
        MemorySegment.copy(memory, JAVA_BYTE, position, target, start, length);
    }

    boolean isResident(long position, long length) {
        return memory.asSlice(position, length).isLoaded();
    }

    /** Has the kernel read a range in one go, and doesn't wait for it. */
    void startLoading(long position, long length) {
        advise(position, length, MADV_WILLNEED);
    }

    /**
     * Waits until a range is in memory and mapped, on Linux from 5.14 on. It waits in native code: a page fault in Java
     * code would keep the whole JVM from a safepoint, and so stall all reads at the next collection.
     */
    void awaitLoading(long position, long length) {
        advise(position, length, MADV_POPULATE_READ);
    }

    /** Reads the first bytes into memory and maps their pages. */
    void load(long length) {
        // The kernel caps the read-ahead of one call.
        for (long at = 0; at < length; at += LOAD_BYTES) {
            memory.asSlice(at, Math.min(LOAD_BYTES, length - at)).load();
        }
        // Huge pages, where the kernel has them for files: a random read's page walk costs as much as its data.
        for (long at = 0; at + HUGE_PAGE_BYTES <= length; at += HUGE_PAGE_BYTES) {
            advise(at, HUGE_PAGE_BYTES, MADV_COLLAPSE);
        }
    }

    @Override
    public void close() {
        closed = true;
        Prefetcher.awaitLists();
        arena.close();
    }

    /** Advice is only a hint, so its result is ignored. */
    private void advise(long position, long length, int advice) {
        long start = position & -PAGE_BYTES;
        try {
            int _ = (int) MADVISE.invokeExact(memory.address() + start, position + length - start, advice);
        } catch (Throwable e) {
            throw new IllegalStateException("madvise failed", e);
        }
    }

    private static long pageBytes() {
        try {
            return (int) libc("getpagesize", FunctionDescriptor.of(JAVA_INT)).invokeExact();
        } catch (Throwable e) {
            throw new IllegalStateException("getpagesize failed", e);
        }
    }

    @SuppressWarnings("restricted")
    static MethodHandle libc(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }
}
