package dev.tarn.broker.kafka;

/**
 * How much of a log node's heap its callers may fill. Kafka's own limits are counts or times, which know nothing of the
 * heap. See journal/log-bounds.md.
 */
record HeapShares(long heapBytes) {
    static final HeapShares OWN = new HeapShares(Runtime.getRuntime().maxMemory());

    /** With TLS one holds up to 100 KB while its caller is slow, and without it about 3 KB. Each may also hold a small request. */
    private static final int HEAP_PER_SECURE_CONNECTION = 256 << 10;

    private static final int HEAP_PER_PLAIN_CONNECTION = 64 << 10;
    private static final int FEWEST_CONNECTIONS = 128;

    private static final int PRODUCER_BYTES = 256;
    private static final int SESSION_PARTITION_BYTES = 512;

    int brokerConnections(boolean secure) {
        return connections(heapBytes, secure, DescriptorGuard.FOR_BROKER);
    }

    /** Only log nodes and commands call the quorum. */
    int quorumConnections(boolean secure) {
        return connections(heapBytes / 4, secure, DescriptorGuard.FOR_VOTER);
    }

    private static int connections(long bytes, boolean secure, int descriptors) {
        long fitting = bytes / (secure ? HEAP_PER_SECURE_CONNECTION : HEAP_PER_PLAIN_CONNECTION);
        return (int) Math.min(Math.max(fitting, FEWEST_CONNECTIONS), descriptors);
    }

    long brokerRequestBytes() {
        return heapBytes / 6;
    }

    long quorumRequestBytes() {
        return heapBytes / 32;
    }

    /** A producer counts once in each partition that it has written. */
    long streamProducers() {
        return heapBytes / 16 / PRODUCER_BYTES;
    }

    long pushProducers() {
        return heapBytes / 8 / PRODUCER_BYTES;
    }

    long sessionPartitions() {
        return heapBytes / 16 / SESSION_PARTITION_BYTES;
    }
}
