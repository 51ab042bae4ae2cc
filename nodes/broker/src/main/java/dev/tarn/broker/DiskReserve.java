package dev.tarn.broker;

import dev.tarn.broker.kafka.DescriptorGuard;
import dev.tarn.log.BrokerDisk;
import java.io.File;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Keeps records from filling a log node's disk. Kafka ends on a full one and can't start there, and freeing space needs the
 * log. Controllers refuse writes sooner, but they may be down, and they let one region fill. The same goes for its descriptors and memory mappings, which each segment takes. Any thread may call.
 */
final class DiskReserve {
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
    private final Supplier<List<UnifiedLog>> logs;
    private long measuredNanos = System.nanoTime() - MEASURE_NANOS;
    private long freeBytes;
    private long reserveBytes;
    private int spareSegments;
    private int copies;

    DiskReserve(File dir, Supplier<List<UnifiedLog>> logs) {
        this.dir = dir;
        this.logs = logs;
    }

    /** Whether the append needs no new segment, or can have one. If so, that counts as made. */
    synchronized boolean takeSegment(BooleanSupplier needsOne) {
        measure();
        return spareSegments > copies || !needsOne.getAsBoolean() || spareSegments-- > 0;
    }

    synchronized boolean hasSegmentsToSpare() {
        measure();
        return spareSegments > copies + DescriptorGuard.SEGMENTS_FOR_GROWTH;
    }

    private void measure() {
        if (System.nanoTime() - measuredNanos >= MEASURE_NANOS) {
            measuredNanos = System.nanoTime();
            freeBytes = dir.getUsableSpace();
            reserveBytes = BrokerDisk.writeReserveBytes(dir.getTotalSpace());
            List<UnifiedLog> open = logs.get();
            copies = open.size();
            spareSegments = DescriptorGuard.spareSegments(open);
        }
    }

    /** Whether so many bytes may be appended. If so, they count as written. */
    synchronized boolean take(int bytes, Use use) {
        measure();
        if (freeBytes - bytes < reserveBytes / use.share) {
            return false;
        }
        freeBytes -= bytes;
        return true;
    }
}
