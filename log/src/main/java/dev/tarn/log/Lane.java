package dev.tarn.log;

/** Pushes get Kafka clients of their own, so that they never queue ahead of the stream. */
enum Lane {
    /** Gives up on a silent broker early, and outlasts one failover. */
    LIVE(2_000, 15_000, 1 << 20, 1),
    /** Waits for large requests on a busy link, and outlasts a restart of the whole log. */
    BULK(15_000, 180_000, 4 << 20, 4);

    final int requestTimeoutMs;
    final int deliveryTimeoutMs;
    final int batchBytes;
    final int requestsInFlight;

    Lane(int requestTimeoutMs, int deliveryTimeoutMs, int batchBytes, int requestsInFlight) {
        this.requestTimeoutMs = requestTimeoutMs;
        this.deliveryTimeoutMs = deliveryTimeoutMs;
        this.batchBytes = batchBytes;
        this.requestsInFlight = requestsInFlight;
    }

    static Lane of(Topic topic) {
        return topic.kind() == Topic.Kind.BATCH ? BULK : LIVE;
    }
}
