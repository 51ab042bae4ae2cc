package dev.tarn.store.file;

import static dev.tarn.store.io.DirectInput.PIECE_BYTES;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tarn.store.io.DiskPace;
import dev.tarn.store.io.EntryCache;
import dev.tarn.store.io.Libc;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Appends to a file, which it opens for each write. While it {@linkplain #gather gathers}, bytes wait in memory until
 * they fill a huge page. Linux then caches the file in huge pages, which are cheaper to write, sync, map and read.
 *
 * <p>A file that doesn't fit in memory is written behind instead: each piece goes to the disk as soon as it is full, at
 * an even pace, and soon leaves the page cache. Thread-safe.
 */
public final class FileAppender {
    public static final int PAGE_BYTES = 2 << 20;

    private static final Semaphore PAGES =
            new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() / 16 / PAGE_BYTES, 1, 64));
    private static final Queue<ByteBuffer> SPARE_PAGES = new ConcurrentLinkedQueue<>();

    /** So much of the end of a file that is written behind stays in memory, for the followers that are about to ask. */
    private static final long KEPT_BYTES = 2 << 20;

    private final Path path;
    private volatile @Nullable Residence residence;

    /** The file has been sent to the disk below this. */
    private long sent;

    private volatile long cachedFrom;
    private volatile long written;
    /** Holds the bytes that follow those written. */
    private @Nullable ByteBuffer page;

    public FileAppender(Path path, long size) {
        this.path = path;
        written = size;
        sent = size;
        cachedFrom = size == 0 ? 0 : Long.MAX_VALUE;
    }

    public void resideIn(Residence where) {
        residence = where;
    }

    /** Null unless the file is cold. */
    @Nullable
    EntryCache cache() {
        Residence where = residence;
        return where == null ? null : where.cache();
    }

    public boolean isDirect() {
        Residence where = residence;
        return where != null && where.state() == Residence.State.DIRECT;
    }

    /** From here on the file has just been written, and is in the page cache. */
    long cachedFrom() {
        return cachedFrom;
    }

    /** Never while it is appended to, since the writer then frees the pages. */
    boolean keepsTooMuch() {
        return written - cachedFrom >= 2 * KEPT_BYTES;
    }

    /** Sends the full pieces to the disk, or all of a finished file, and frees the pages of earlier ones. */
    synchronized void writeBehind(boolean finished) {
        if (cachedFrom == Long.MAX_VALUE) {
            return;
        }
        long end = finished ? written : written & -PIECE_BYTES;
        boolean onDisk = sent >= end;
        while (sent < end) {
            long next = Math.min(end, (sent & -PIECE_BYTES) + PIECE_BYTES);
            DiskPace.write(path, sent, next);
            sent = next;
        }
        if (finished && onDisk) {
            finish();
        } else if (end - cachedFrom >= KEPT_BYTES * 3 / 2) {
            long kept = (end - KEPT_BYTES) & -PIECE_BYTES;
            long dropped = cachedFrom;
            // First, or a read would look for those pages, and wait for the disk on a network thread.
            cachedFrom = kept;
            Libc.dropPages(path, dropped, kept);
        }
    }

    /** At once, for a file that was written through the page cache. Most of that is on the disk already. */
    synchronized void sendAll() {
        Libc.startWriting(path, sent, written);
        sent = written;
    }

    /** For a file that is all on the disk. */
    public synchronized void finish() {
        cachedFrom = Long.MAX_VALUE;
        if (isDirect()) {
            Libc.dropPages(path, 0, written);
        }
    }

    /** Does nothing while other files hold all the memory that the process has for this. */
    public synchronized void gather() {
        if (page == null && !isDirect() && PAGES.tryAcquire()) {
            ByteBuffer spare = SPARE_PAGES.poll();
            page = spare != null ? spare.clear() : ByteBuffer.allocateDirect(PAGE_BYTES);
        }
    }

    /** Loses what is waiting, unless that has been {@linkplain #writeUpTo written}. */
    public synchronized void stopGathering() {
        if (page != null) {
            SPARE_PAGES.add(page);
            PAGES.release();
            page = null;
        }
    }

    /** Appends all of the parts or none, without syncing. */
    public synchronized void append(List<ByteBuffer> parts) {
        change(channel -> {
            for (ByteBuffer part : parts) {
                if (page == null) {
                    write(channel, part);
                } else {
                    fill(page, part, channel);
                }
            }
        });
    }

    /** What the file has from here on is not yet its own: a spare's zeros, or nothing. */
    public long written() {
        return written;
    }

    /** Makes sure that the file holds the bytes below a position. */
    public void writeUpTo(long position) {
        if (position > written) {
            synchronized (this) {
                ByteBuffer waiting = page;
                if (waiting != null) {
                    change(channel -> empty(waiting, channel));
                }
            }
        }
    }

    private void fill(ByteBuffer target, ByteBuffer part, FileChannel channel) throws IOException {
        while (part.hasRemaining()) {
            int room = PAGE_BYTES - (int) (written % PAGE_BYTES) - target.position();
            int length = Math.min(room, part.remaining());
            target.put(part.slice(part.position(), length));
            part.position(part.position() + length);
            if (length == room) {
                empty(target, channel);
            }
        }
    }

    private void empty(ByteBuffer waiting, FileChannel channel) throws IOException {
        write(channel, waiting.slice(0, waiting.position()));
        waiting.clear();
    }

    private void write(FileChannel channel, ByteBuffer bytes) throws IOException {
        cachedFrom = Math.min(cachedFrom, written & -PIECE_BYTES);
        if (!isDirect()) {
            written = StoreFiles.write(channel, bytes, written);
            return;
        }
        // One write may fill one large page, which the kernel would send whole.
        while (bytes.hasRemaining()) {
            int length = (int) Math.min(bytes.remaining(), PIECE_BYTES - written % PIECE_BYTES);
            written = StoreFiles.write(channel, bytes.slice(bytes.position(), length), written);
            bytes.position(bytes.position() + length);
            writeBehind(false);
        }
    }

    private void change(Change change) {
        long size = written + (page == null ? 0 : page.position());
        try (FileChannel channel =
                written == 0 ? FileChannel.open(path, WRITE, CREATE) : FileChannel.open(path, WRITE)) {
            if (channel.size() < written) {
                throw StoreErrors.damaged(path);
            }
            try {
                change.make(channel);
            } catch (IOException e) {
                undo(size, channel);
                throw e;
            }
        } catch (IOException e) {
            throw StoreErrors.io("write", path, e);
        }
    }

    /** The bytes that were waiting are either still at the page's start, or all in the file. */
    private void undo(long size, FileChannel channel) throws IOException {
        written = Math.min(written, size);
        sent = Math.min(sent, written);
        if (page != null) {
            page.position((int) (size - written));
        }
        channel.truncate(written);
    }

    @FunctionalInterface
    private interface Change {
        void make(FileChannel channel) throws IOException;
    }
}
