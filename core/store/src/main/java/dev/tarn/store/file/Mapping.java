package dev.tarn.store.file;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tarn.store.io.DirectFile;
import dev.tarn.store.io.EntryCache;
import dev.tarn.store.io.HugePages;
import dev.tarn.store.io.Libc;
import dev.tarn.store.memory.Arenas;
import dev.tarn.store.memory.MemoryPins;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A file mapped for random reads. Once it is closed, an access throws IllegalStateException. If the file is cut short
 * beneath it, an access throws InternalError.
 */
public final class Mapping implements AutoCloseable {
    private static final int READ_AHEAD_BYTES = 128 << 10;
    private static final AtomicLong LAST_ID = new AtomicLong();

    @SuppressWarnings("FieldCanBeFinal") // A constant would let the compiler remove the loop in raisePendingFault.
    private static volatile int pollRounds = 2;

    /** No other file of this process has had it. */
    public final long id;

    private final MemorySegment memory;
    private final @Nullable Backing backing;
    private volatile boolean closed;
    /** 0 once it is closed, and if it is empty. Taking a pin makes a change visible. */
    private long address;

    /**
     * @param recent for what has just been written
     * @param frames null for an index
     */
    private record Backing(
            Path path,
            Arena arena,
            DirectFile direct,
            DirectFile recent,
            @Nullable FrameFile frames) {}

    /** Stands for a part of a file that has been read into a buffer. It is never closed. */
    public Mapping(MemorySegment buffer) {
        id = 0;
        memory = buffer;
        address = buffer.isNative() ? buffer.address() : 0;
        backing = null;
    }

    /** Maps {@code capacity} bytes. Those past the file's end can be read once they have been appended. */
    public Mapping(FrameFile frames, long capacity) {
        this(frames, capacity, newId());
    }

    public Mapping(FrameFile frames, long capacity, long id) {
        this(frames.path(), capacity, frames, id);
    }

    public Mapping(Path path, long capacity) {
        this(path, capacity, null, newId());
    }

    @SuppressWarnings("MustBeClosedChecker") // The arena is closed with the mapping.
    private Mapping(Path path, long capacity, @Nullable FrameFile frames, long id) {
        this.id = id;
        try (FileChannel channel = FileChannel.open(path, READ, WRITE)) {
            long size = channel.size();
            Arena arena = Arenas.create();
            backing = new Backing(path, arena, new DirectFile(path), DirectFile.cached(path), frames);
            memory = channel.map(FileChannel.MapMode.READ_ONLY, 0, capacity, arena);
            address = memory.address();
            // The JDK extends the file to the mapping's size.
            channel.truncate(size);
        } catch (IOException e) {
            throw StoreErrors.io("map", path, e);
        }
        advise(0, capacity, Libc.MADV_RANDOM);
    }

    /**
     * Compiled code runs on after a faulting access, and gets its InternalError at the next safepoint poll. This loop
     * has such a poll, which brings the error into the caller's try block.
     */
    public static void raisePendingFault() {
        int round = 0;
        while (round < pollRounds) {
            round++;
        }
    }

    public static long newId() {
        return LAST_ID.incrementAndGet();
    }

    public MemorySegment memory() {
        return memory;
    }

    /** For a thread that holds a {@linkplain MemoryPins pin}, and that keeps within the mapping by itself. */
    public long address() {
        return MemoryPins.requireOpen(address);
    }

    public void copy(long position, byte[] target, int start, int length) {
        MemorySegment.copy(memory, JAVA_BYTE, position, target, start, length);
    }

    /** The bytes that the file has. */
    long size() {
        FrameFile frames = backing().frames();
        return frames == null ? memory.byteSize() : Math.min(frames.size(), memory.byteSize());
    }

    /** Null unless the file is cold, and its entries should be read {@linkplain #direct directly}. */
    public @Nullable EntryCache cache() {
        FrameFile frames = backing == null ? null : backing.frames();
        return frames == null ? null : frames.appender().cache();
    }

    public DirectFile direct() {
        return backing().direct();
    }

    public DirectFile recent() {
        return backing().recent();
    }

    /** Whether the bytes before a position may not be on the disk yet. A direct read would wait until they are. */
    public boolean isJustWritten(long end) {
        return end > Objects.requireNonNull(backing().frames()).appender().cachedFrom();
    }

    /** Costs a system call. A closed file has nothing left to load. */
    synchronized boolean isLoaded(long position) {
        return closed || memory.asSlice(position, 1).isLoaded();
    }

    /**
     * Reads a range into memory and maps its pages. It waits in native code, on Linux from 5.14 on: a page fault in Java
     * code would keep the whole JVM from a safepoint, and so stall all reads at the next collection.
     */
    public void load(long from, long to) {
        for (long huge = from & -Libc.HUGE_PAGE_BYTES; huge < to; huge += Libc.HUGE_PAGE_BYTES) {
            long end = Math.min(to, huge + Libc.HUGE_PAGE_BYTES);
            // The kernel caps the read-ahead of one call.
            for (long at = huge; at < end; at += READ_AHEAD_BYTES) {
                advise(at, Math.min(READ_AHEAD_BYTES, end - at), Libc.MADV_WILLNEED);
            }
            advise(huge, end - huge, Libc.MADV_POPULATE_READ);
            // A huge page, where the kernel has them for files: a random read's page walk costs as much as its data.
            if (end - huge == Libc.HUGE_PAGE_BYTES) {
                long whole = huge;
                HugePages.OF_PROCESS.tryStep(() -> advise(whole, Libc.HUGE_PAGE_BYTES, Libc.MADV_COLLAPSE));
            }
        }
    }

    /** Frees the pages of a file of entries. An index that doesn't fit keeps those that the kernel leaves it. */
    void unload() {
        if (backing().frames() != null) {
            advise(0, memory.byteSize(), Libc.MADV_DONTNEED);
            Libc.dropPages(backing().path(), 0, size());
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        address = 0;
        MemoryPins.awaitReaders();
        backing().direct().close();
        backing().recent().close();
        backing().arena().close();
    }

    /** Under the lock, since the addresses of a closed mapping may be anything's. */
    private synchronized void advise(long position, long length, int advice) {
        if (!closed && length > 0) {
            Libc.advise(memory.address() + position, length, advice);
        }
    }

    private Backing backing() {
        return Objects.requireNonNull(backing);
    }
}
