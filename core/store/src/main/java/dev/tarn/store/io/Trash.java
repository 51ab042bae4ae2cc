package dev.tarn.store.io;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.tarn.protocol.runtime.ThreadRank;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes files without holding up reads, which wait tens of milliseconds while a file system frees gigabytes at once.
 * A large file loses its name at once, and one thread then shrinks it in steps. If the process ends meanwhile, the
 * system frees the rest.
 */
public final class Trash {
    private static final Logger LOG = LoggerFactory.getLogger(Trash.class);
    private static final long STEP_BYTES = 4 << 20;

    /** Freeing a mebibyte can hold a disk for half a millisecond. */
    private static final long STEP_BYTES_BESIDE_READS = 1 << 20;

    private static final int FEWEST_STEPS = 4;
    private static final long BYTES_PER_SECOND = 256 << 20;

    /** The pace rises as far as it takes for each file to be gone by then. */
    private static final long LONGEST_NANOS = MINUTES.toNanos(10);

    /** There are no pauses on a disk that has less than this share free. */
    private static final int SCARCE_DIVISOR = 10;

    /** Each holds a descriptor. Any more are deleted whole. */
    private static final Semaphore SHRINKING = new Semaphore(1024);

    private static final AtomicLong BACKLOG_BYTES = new AtomicLong();
    private static final Executor THREAD =
            Executors.newSingleThreadExecutor(ThreadRank.SPARE.of(new ThreadFactoryBuilder()
                    .setDaemon(true)
                    .setNameFormat("tarn-trash")
                    .build()));

    private Trash() {}

    /** Deletes a file, or a directory with all in it, if it is there. No store may have them open. */
    public static void delete(Path top) throws IOException {
        if (!Files.exists(top, NOFOLLOW_LINKS)) {
            return;
        }
        File disk = top.toAbsolutePath().resolveSibling("").toFile();
        try (Stream<Path> paths = Files.walk(top)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                if (isLarge(path) && SHRINKING.tryAcquire()) {
                    deleteSlowly(path, disk);
                } else {
                    Files.delete(path);
                }
            }
        }
    }

    /** Whether every deleted file's blocks are free. */
    public static boolean isEmpty() {
        return BACKLOG_BYTES.get() == 0;
    }

    /** One that has a second name, as in a backup, must stay whole. */
    private static boolean isLarge(Path path) throws IOException {
        return Files.isRegularFile(path, NOFOLLOW_LINKS)
                && Files.size(path) > FEWEST_STEPS * stepBytes()
                && Files.getAttribute(path, "unix:nlink").equals(1);
    }

    private static void deleteSlowly(Path path, File disk) throws IOException {
        FileChannel file = null;
        try {
            file = FileChannel.open(path, WRITE);
            long bytes = file.size();
            Files.delete(path);
            FileChannel nameless = file;
            BACKLOG_BYTES.addAndGet(bytes);
            long dueNanos = System.nanoTime() + LONGEST_NANOS;
            THREAD.execute(() -> shrink(nameless, bytes, disk, dueNanos));
        } catch (IOException e) {
            SHRINKING.release();
            if (file != null) {
                file.close();
            }
            throw e;
        }
    }

    private static long stepBytes() {
        return DiskPace.isReading() ? STEP_BYTES_BESIDE_READS : STEP_BYTES;
    }

    private static void pause(long freedBytes, long longestNanos) {
        long nanos = SECONDS.toNanos(freedBytes) / (DiskPace.isReading() ? BYTES_PER_SECOND / 2 : BYTES_PER_SECOND);
        LockSupport.parkNanos(Math.min(nanos, longestNanos));
        if (nanos < longestNanos) {
            DiskPace.awaitLull();
        }
    }

    private static void shrink(FileChannel file, long bytes, File disk, long dueNanos) {
        long left = bytes;
        try (file) {
            while (left > 0) {
                long step = Math.min(stepBytes(), left);
                file.truncate(left - step);
                left -= step;
                long backlog = BACKLOG_BYTES.addAndGet(-step) + step;
                if (disk.getUsableSpace() >= disk.getTotalSpace() / SCARCE_DIVISOR) {
                    double share = (double) step / backlog;
                    long leftNanos = dueNanos - System.nanoTime();
                    pause(step, (long) (share * leftNanos));
                }
            }
        } catch (IOException e) {
            LOG.warn("A deleted file is freed at once, as it can't be shrunk: {}", e.toString());
        } finally {
            BACKLOG_BYTES.addAndGet(-left);
            SHRINKING.release();
        }
    }
}
