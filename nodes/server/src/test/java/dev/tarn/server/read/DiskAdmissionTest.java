package dev.tarn.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.get.Priority;
import dev.tarn.protocol.get.ShedException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DiskAdmissionTest {
    private static final long READ_NANOS = 100_000;
    private static final long SECOND = 1_000_000_000;

    /** The disk takes 10,000 reads a second, and gets 30,000 from clients that keep nothing back. */
    @Test
    void anOverloadedDiskStaysBusyWithAShortQueueAndSaysSo() {
        DiskAdmission disk = new DiskAdmission();
        Random random = new Random(1);
        List<Long> waits = new ArrayList<>();
        LoadReport last = null;
        long freeNanos = 0;
        for (long arrivedNanos = 0; arrivedNanos < 4 * SECOND; arrivedNanos += READ_NANOS / 3) {
            freeNanos = Math.max(freeNanos, arrivedNanos);
            try {
                last = disk.admit(Priority.draw(random.nextInt()), 100, null, freeNanos - arrivedNanos, freeNanos);
            } catch (ShedException _) {
                continue;
            }
            if (arrivedNanos >= 2 * SECOND) {
                waits.add(freeNanos - arrivedNanos);
            }
            disk.onFetched(READ_NANOS * ReadTier.DISK.readsPerDataset);
            freeNanos += READ_NANOS;
        }
        assertThat(waits.size()).isGreaterThan(19_000);
        assertThat(Collections.max(waits)).isLessThan(30_000_000);
        assertThat(last.worked().cutoff()).isBetween(Priority.HALVING, 2 * Priority.HALVING);
    }
}
