package dev.tarn.store.io;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads from the disk without blocking the caller: by Linux's AIO, or else on a pool of threads, which costs about half
 * as much again. Its threads last as long as the process, so there is one, made at its first use.
 */
public final class DiskReader {
    private static final Logger LOG = LoggerFactory.getLogger(DiskReader.class);
    private static final int THREADS = 32;
    private static final int CORES_PER_RING = 4;
    private static final int MAX_RINGS = 16;
    private static final int OWN_DEPTH = Math.clamp(
            2L * AioRing.DEPTH / Runtime.getRuntime().availableProcessors(),
            AioRing.DEPTH / CORES_PER_RING,
            AioRing.DEPTH);

    private static final Supplier<DiskReader> SHARED = Suppliers.memoize(() ->
            new DiskReader(Math.clamp(Runtime.getRuntime().availableProcessors() / CORES_PER_RING, 1, MAX_RINGS)));

    private final Executor threads = Executors.newFixedThreadPool(
            THREADS,
            new ThreadFactoryBuilder()
                    .setDaemon(true)
                    .setNameFormat("tarn-disk-read-%d")
                    .build());
    private final List<AioRing> rings;

    @SuppressWarnings("ThreadLocalUsage") // There is one reader.
    private final ThreadLocal<@Nullable AioRing> ownRing = new ThreadLocal<>();

    DiskReader(int wantedRings) {
        rings = Stream.generate(() -> AioRing.open(this::onThread))
                .limit(wantedRings)
                .flatMap(Optional::stream)
                .toList();
        if (rings.isEmpty()) {
            LOG.info("This system offers no asynchronous reads, so threads wait for the disk");
        }
    }

    public static DiskReader shared() {
        return SHARED.get();
    }

    /**
     * Has the reads that this thread submits from now on end on it too, which spares waking two threads for each get. Empty
     * if the system refuses.
     *
     * @param eventDescriptor an eventfd, which is signalled whenever there are reads to end
     */
    public Optional<OwnReads> takeOwnReads(int eventDescriptor) {
        return AioRing.openSignalling(OWN_DEPTH, eventDescriptor, this::onThread)
                .map(OwnReads::new);
    }

    /** Only its own thread may call it. */
    public final class OwnReads implements AutoCloseable {
        private final AioRing ring;

        private OwnReads(AioRing ring) {
            this.ring = ring;
            ownRing.set(ring);
        }

        /** Doesn't block. */
        public void endArrived() {
            ring.reap(0);
        }

        /** Waits for those that are under way. */
        @Override
        public void close() {
            ownRing.remove();
            ring.close();
        }
    }

    /** Each read ends on one of this reader's threads, or on this one if it {@linkplain #takeOwnReads takes its own}. */
    public void submit(List<DiskRead> reads) {
        DiskPace.readsBegin(reads.size());
        AioRing own = ownRing.get();
        if (own != null) {
            own.submit(reads);
        } else if (rings.isEmpty()) {
            reads.forEach(this::onThread);
        } else {
            rings.get((int) (Thread.currentThread().threadId() % rings.size())).submit(reads);
        }
    }

    private void onThread(DiskRead read) {
        threads.execute(read::perform);
    }
}
