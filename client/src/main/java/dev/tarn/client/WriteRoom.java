package dev.tarn.client;

import com.google.common.primitives.Longs;
import dev.tarn.protocol.Limits;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts one dataset's unsaved bytes. A write that the log's producer has taken can't be called back, and times out
 * with its outcome unknown. So the producer gets only what keeps it busy, and the rest waits where it can still be
 * refused. A batch fits while its limits are not yet passed, so one of any size gets through. Thread-safe.
 */
final class WriteRoom {
    static final long CLIENT_BYTES = 64 << 20;
    /** A dataset may always have this much, so that another's overload doesn't shut it out. */
    private static final long OWN_BYTES = 1 << 20;
    /** Holds 150,000 writes a second of 200 B through a failover of the log. */
    private static final long MOST_WAITING_BYTES = 448 << 20;

    /** The counts that all datasets of a client share. */
    static final class Totals {
        private final long maxWaitingBytes;
        private final AtomicLong waitingBytes = new AtomicLong();
        private final AtomicLong sentBytes = new AtomicLong();

        Totals(long heapBytes) {
            // A waiting write takes two to four times its size in heap, and millions of them swamp the collector.
            maxWaitingBytes = Longs.constrainToRange(heapBytes / 12, Limits.REQUEST_BYTES, MOST_WAITING_BYTES);
        }
    }

    private final Totals client;
    private final AtomicLong sentBytes = new AtomicLong();
    private final Map<Integer, AtomicLong> sentByPartition = new ConcurrentHashMap<>();

    WriteRoom(Totals client) {
        this.client = client;
    }

    boolean fits(EncodedWrites writes) {
        for (int partition : writes.partitions) {
            if (sentTo(partition).get() > Limits.UNSAVED_PARTITION_BYTES) {
                return false;
            }
        }
        return client.sentBytes.get() <= CLIENT_BYTES || sentBytes.get() <= OWN_BYTES;
    }

    void take(EncodedWrites writes) {
        for (int i = 0; i < writes.records.length; i++) {
            add(writes.partitions[i], writes.bytes(i));
        }
    }

    void giveBack(int partition, long bytes) {
        add(partition, -bytes);
    }

    /** Returns false if too much is waiting already. */
    boolean startWaiting(long bytes) {
        if (client.waitingBytes.get() > client.maxWaitingBytes) {
            return false;
        }
        client.waitingBytes.addAndGet(bytes);
        return true;
    }

    void stopWaiting(long bytes) {
        client.waitingBytes.addAndGet(-bytes);
    }

    private void add(int partition, long bytes) {
        sentTo(partition).addAndGet(bytes);
        sentBytes.addAndGet(bytes);
        client.sentBytes.addAndGet(bytes);
    }

    private AtomicLong sentTo(int partition) {
        return sentByPartition.computeIfAbsent(partition, unused -> new AtomicLong());
    }
}
