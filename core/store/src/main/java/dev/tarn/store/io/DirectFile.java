package dev.tarn.store.io;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that is read past the page cache where the system allows that, and through it otherwise. It holds a
 * descriptor from its first read until it is closed and its last read has ended. Thread-safe.
 */
public final class DirectFile implements AutoCloseable {
    /** Positions, lengths and buffers that are multiples of this suit every disk. */
    public static final int BLOCK_BYTES = 4096;

    /** Most disks take this too, which saves a fifth of the bytes of a 15 KB read. */
    private static final int SECTOR_BYTES = 512;

    static final int NONE = -1;

    private static final Logger LOG = LoggerFactory.getLogger(DirectFile.class);
    private static final AtomicBoolean WARNED = new AtomicBoolean();

    private final Path path;
    private final boolean direct;
    private int descriptor = NONE;
    private int users;
    private boolean closed;
    private volatile int alignment = SECTOR_BYTES;
    private volatile boolean unsupported;

    public DirectFile(Path path) {
        this(path, true);
    }

    private DirectFile(Path path, boolean direct) {
        this.path = path;
        this.direct = direct;
    }

    /** One that always reads through the page cache. */
    public static DirectFile cached(Path path) {
        return new DirectFile(path, false);
    }

    /** What reads must be aligned to, as far as is known. One that isn't still succeeds, but slowly. */
    public int alignment() {
        return alignment;
    }

    /** Blocks. Returns how many bytes it read, which is fewer at the file's end. */
    public int read(MemorySegment target, long position) throws IOException {
        int open = acquire();
        if (open != NONE) {
            long read = Libc.pread(open, target, position);
            release();
            if (read >= 0) {
                return (int) read;
            }
            noteFailedRead(-read, ((position | target.byteSize() | target.address()) & (BLOCK_BYTES - 1)) == 0);
        }
        return readCached(target, position);
    }

    /** A passing error, such as EIO or ENOMEM, changes nothing for later reads. */
    void noteFailedRead(long errno, boolean wholeBlocks) {
        if (errno == Libc.EINVAL && !wholeBlocks) {
            alignment = BLOCK_BYTES;
        } else if (Libc.isRefusal(errno)) {
            giveUp(errno);
        }
    }

    private void giveUp(long errno) {
        unsupported = true;
        if (direct && Libc.LINUX && WARNED.compareAndSet(false, true)) {
            LOG.warn(
                    "The system refuses direct reads of {}, with errno {}. Cold reads of such files go through the page cache, where they can evict the data that should stay in memory",
                    path,
                    errno);
        }
    }

    /** The same through the page cache. */
    public int readCached(MemorySegment target, long position) throws IOException {
        ByteBuffer buffer = target.asByteBuffer();
        try (FileChannel channel = FileChannel.open(path)) {
            int read = 0;
            while (buffer.hasRemaining() && read >= 0) {
                read = channel.read(buffer, position + buffer.position());
            }
        }
        return buffer.position();
    }

    /** A descriptor that stays open until it is {@linkplain #release released}, or {@link #NONE}. */
    synchronized int acquire() {
        if (closed || unsupported) {
            return NONE;
        }
        if (descriptor == NONE) {
            int opened = Libc.openForReads(path, direct);
            descriptor = Math.max(NONE, opened);
            if (opened < 0 && Libc.isRefusal(-opened)) {
                giveUp(-opened);
            }
        }
        users += descriptor == NONE ? 0 : 1;
        return descriptor;
    }

    synchronized void release() {
        users--;
        closeIfUnused();
    }

    @Override
    public synchronized void close() {
        closed = true;
        closeIfUnused();
    }

    private void closeIfUnused() {
        if (closed && users == 0 && descriptor != NONE) {
            Libc.close(descriptor);
            descriptor = NONE;
        }
    }
}
