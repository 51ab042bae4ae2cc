package dev.tarn.input;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One pass over some files, with a thread for each receiver. Threads take turns to cut a chunk from an open file, and
 * decode it on their own, so one big file keeps them all busy. Large chunks are decoded fewer at a time. With one
 * receiver, rows arrive in order.
 */
final class Scan<T> {
    /** An open Parquet file holds several decoded pages of each column. */
    private static final long HEAP_PER_OPEN_FILE = 256 << 20;

    /** Decoded rows take many times the room of their chunk. */
    private static final int MAX_CHUNKS_KIB = (int) (Runtime.getRuntime().maxMemory() / 1024 / 32);

    private final Semaphore roomKib = new Semaphore(MAX_CHUNKS_KIB, true);
    private final Iterator<InputSource<T>> unopened;
    private final Deque<OpenFile> open = new ArrayDeque<>();
    private final long maxOpen;
    private final LongConsumer progress;
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

    private Scan(List<InputSource<T>> sources, int threads, LongConsumer progress) {
        this.unopened = sources.iterator();
        this.maxOpen = Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_PER_OPEN_FILE, 1, threads);
        this.progress = progress;
    }

    /** Stops at the first failure, and throws it. */
    static <T> void run(List<InputSource<T>> sources, List<? extends Receiver<T>> receivers, LongConsumer progress) {
        Scan<T> scan = new Scan<>(sources, receivers.size(), progress);
        List<Thread> threads = new ArrayList<>();
        for (Receiver<T> receiver : receivers) {
            threads.add(Thread.ofPlatform().name("tarn-input").daemon().start(() -> scan.work(receiver)));
        }
        threads.forEach(Uninterruptibles::joinUninterruptibly);
        scan.open.forEach(Scan.OpenFile::close);
        Throwable first = scan.failure.get();
        if (first != null) {
            Throwables.throwIfUnchecked(first);
        }
    }

    private void work(Receiver<T> receiver) {
        try {
            for (OpenFile file = nextInTurn(); file != null && receiver.wantsMore(); file = nextInTurn()) {
                take(file, receiver);
            }
        } catch (RuntimeException | Error e) {
            failure.compareAndSet(null, e);
        }
    }

    private void take(OpenFile file, Receiver<T> receiver) {
        Chunk<T> chunk = file.next();
        if (chunk == null) {
            forget(file);
            return;
        }
        try {
            chunk.decode(receiver);
        } finally {
            roomKib.release(weightKib(chunk));
        }
    }

    private static int weightKib(Chunk<?> chunk) {
        return (int) Math.min(chunk.bytes() >> 10, MAX_CHUNKS_KIB);
    }

    private synchronized @Nullable OpenFile nextInTurn() {
        if (failure.get() != null) {
            return null;
        }
        OpenFile file = open.size() < maxOpen && unopened.hasNext() ? new OpenFile(unopened.next()) : open.poll();
        if (file != null) {
            open.add(file);
        }
        return file;
    }

    private synchronized void forget(OpenFile file) {
        open.remove(file);
    }

    private final class OpenFile {
        private final InputSource<T> source;
        private @Nullable ChunkReader<T> reader;
        private long reportedBytes;
        private boolean closed;

        OpenFile(InputSource<T> source) {
            this.source = source;
        }

        synchronized @Nullable Chunk<T> next() {
            if (closed) {
                return null;
            }
            try {
                if (reader == null) {
                    reader = source.opener().open();
                }
                Chunk<T> chunk = reader.next();
                long bytes = reader.bytesRead();
                progress.accept(bytes - reportedBytes);
                reportedBytes = bytes;
                if (chunk == null) {
                    close();
                } else {
                    // With the file's lock held, so that other threads cut no more meanwhile.
                    roomKib.acquireUninterruptibly(weightKib(chunk));
                }
                return chunk;
            } catch (IOException | RuntimeException e) {
                failure.compareAndSet(null, InputSource.unreadable(source.name(), e));
                close();
                return null;
            }
        }

        synchronized void close() {
            try {
                if (reader != null && !closed) {
                    reader.close();
                }
            } catch (IOException | RuntimeException e) {
                failure.compareAndSet(null, InputSource.unreadable(source.name(), e));
            }
            closed = true;
            reader = null;
        }
    }
}
