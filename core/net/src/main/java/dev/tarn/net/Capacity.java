package dev.tarn.net;

import com.google.common.primitives.Longs;
import java.time.Duration;

/** What callers may take of one listener. */
record Capacity(ConnectionLimit connections, Buffers buffers) {
    private static final int HEAP_BYTES_PER_CONNECTION = 256 << 10;

    /**
     * Netty's buffers are outside the heap, but the JVM allows them as much as the heap.
     *
     * @param descriptorParts the listener gets one of so many parts of the file descriptors
     */
    static Capacity forThisProcess(int descriptorParts) {
        long heap = Runtime.getRuntime().maxMemory();
        int connections = (int) Longs.constrainToRange(heap / HEAP_BYTES_PER_CONNECTION, 256, 20_000);
        return new Capacity(
                new ConnectionLimit(
                        ConnectionLimit.withinDescriptors(connections, descriptorParts), Duration.ofSeconds(5)),
                new Buffers(heap / 4));
    }
}
