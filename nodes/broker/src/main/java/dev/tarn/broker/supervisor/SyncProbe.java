package dev.tarn.broker.supervisor;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.EvictingQueue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Times an fsync on a log node's disk about five times a second, on a thread of its own. */
final class SyncProbe implements AutoCloseable {
    private static final int PERIOD_MS = 200;
    private static final int SAMPLES = 5;

    private final Path file;
    private final Thread thread;
    private final Queue<Long> lastNanos = EvictingQueue.create(SAMPLES);
    private @Nullable Long beganNanos;

    SyncProbe(Path file) {
        this.file = file;
        thread = Thread.ofPlatform().name("tarn-log-sync-probe").daemon().unstarted(this::run);
    }

    void start() {
        thread.start();
    }

    /** The mean of the last few, or the age of the one under way if that is more. It is 0 before the first. */
    synchronized long micros() {
        long meanNanos = (long) lastNanos.stream().mapToLong(n -> n).average().orElse(0);
        return Math.ceilDiv(Math.max(meanNanos, beganNanos == null ? 0 : System.nanoTime() - beganNanos), 1000);
    }

    private void run() {
        try {
            while (true) {
                // A throttled disk refills on a beat. A probe that kept time with it would find it fast.
                Thread.sleep(ThreadLocalRandom.current().nextInt(PERIOD_MS / 2, 3 * PERIOD_MS / 2));
                probe();
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    private void probe() {
        long startNanos = System.nanoTime();
        synchronized (this) {
            beganNanos = startNanos;
        }
        try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
            channel.write(ByteBuffer.allocate(Long.BYTES).putLong(0, startNanos), 0);
            channel.force(true);
        } catch (IOException failed) {
            // A disk that fails is not slow. The guard's stamp reports it, and Kafka stops.
        }
        synchronized (this) {
            lastNanos.add(System.nanoTime() - startNanos);
            beganNanos = null;
        }
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
