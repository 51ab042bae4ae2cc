package dev.tarn.broker;

import dev.tarn.log.BrokerDisk;
import java.io.File;
import java.util.concurrent.TimeUnit;

/**
 * Keeps records from filling a log node's disk. Kafka ends on a full one and can't start there, and freeing space needs the
 * log. Controllers refuse writes sooner, but they may be down, and they let one region fill. Any thread may call.
 */
final class Room {
    private static final long MEASURE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Each leaves a smaller part of the reserve than the one before. The rest is for metadata and the stamp. */
    enum Use {
        LEADING(2),
        /** So that of equal disks the leader's is full first, and it can tell the writer why. */
        FOLLOWING(4),
        /** A dataset can then still be deleted. */
        CONTROL(8);

        private final int share;

        Use(int share) {
            this.share = share;
        }
    }

    private final File dir;
    private long measuredNanos = System.nanoTime() - MEASURE_NANOS;
    private long freeBytes;
    private long reserveBytes;

    Room(File dir) {
        this.dir = dir;
    }

    /** Whether so many bytes may be appended. If so, they count as written. */
    synchronized boolean take(int bytes, Use use) {
        if (System.nanoTime() - measuredNanos >= MEASURE_NANOS) {
            measuredNanos = System.nanoTime();
            freeBytes = dir.getUsableSpace();
            reserveBytes = BrokerDisk.writeReserveBytes(dir.getTotalSpace());
        }
        if (freeBytes - bytes < reserveBytes / use.share) {
            return false;
        }
        freeBytes -= bytes;
        return true;
    }
}
