package dev.tarn.log;

/** Pushes get Kafka clients of their own, so that they never queue ahead of the stream. */
enum TrafficClass {
    /** As patient as LIVE, but each record is fetched at once. */
    CONTROL(2_000, 15_000, 1 << 20, 1, 1_000),
    /**
     * Gives up on a silent broker early, and outlasts one failover. The broker gathers a batch's worth of records, or
     * until a fetch's wait is up, since a fetch and its trip down the feed cost a server far more than a record does.
     */
    LIVE(2_000, Log.STREAM_PATIENCE_MS, 4 << 20, 1 << 20, 1_000),
    /** Waits for large requests on a busy link, and outlasts a restart of the whole log. Its readers wait for a budget. */
    BULK(15_000, 180_000, 4 << 20, 2 << 20, 5_000);

    /** Counted from the last bytes that moved: see {@link TransferSelector}. */
    final int requestTimeoutMs;

    final int deliveryTimeoutMs;
    /** The most that one process can append to one partition in the time of one save. */
    final int batchBytes;

    final int minFetchBytes;

    /** A caller that keeps its records longer than this is waiting for something else, and must not stop the rest. */
    final int busyMs;

    TrafficClass(int requestTimeoutMs, int deliveryTimeoutMs, int batchBytes, int minFetchBytes, int busyMs) {
        this.requestTimeoutMs = requestTimeoutMs;
        this.deliveryTimeoutMs = deliveryTimeoutMs;
        this.batchBytes = batchBytes;
        this.minFetchBytes = minFetchBytes;
        this.busyMs = busyMs;
    }

    static TrafficClass of(Topic topic) {
        return switch (topic.kind()) {
            case CONTROL, LEDGER -> CONTROL;
            case STREAM -> LIVE;
            case BATCH -> BULK;
        };
    }
}
