package dev.tarn.server.read;

import dev.tarn.protocol.get.Priority;
import dev.tarn.protocol.get.ShedException;
import dev.tarn.protocol.get.Shedder;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of one dataset's reads get the disk. They queue for it apart from the network thread, whose own {@link
 * Admission} then sees no overload. Thread-safe.
 */
final class DiskAdmission {
    private final Shedder shedder = new Shedder();
    private final AtomicLong fetchingNanos = new AtomicLong();

    /** For a read whose turn has come. Throws a {@link ShedException}, or returns the report with this queue's part added. */
    synchronized @Nullable LoadReport admit(
            int priority, int timeoutMs, @Nullable LoadReport report, long waitedNanos, long nowNanos) {
        if (!shedder.admit(
                priority, timeoutMs, waitedNanos, fetchingNanos.get() / ReadTier.DISK.readsPerDataset, nowNanos)) {
            throw new ShedException("The server's disk has more reads than it can finish", shedder.cutoff(), false);
        }
        if (priority == Priority.NONE || (shedder.cutoff() == 0 && waitedNanos <= Shedder.TARGET_NANOS)) {
            return report;
        }
        return report == null
                ? new LoadReport(shedder.cutoff(), false, waitedNanos, () -> 0)
                : report.withCutoff(shedder.cutoff());
    }

    void onFetched(long tookNanos) {
        fetchingNanos.addAndGet(tookNanos);
    }
}
