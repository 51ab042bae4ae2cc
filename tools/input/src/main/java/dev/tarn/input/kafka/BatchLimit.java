package dev.tarn.input.kafka;

/**
 * How many messages a feed gathers before it saves them. It reads nothing while it announces and saves a batch, so large batches
 * work a backlog off sooner. But under a quota one could outlast the consumer's membership of its group. See journal/ingestion.md.
 */
final class BatchLimit {
    static final int FEWEST = 10_000;
    static final int MOST = 80_000;
    private static final long QUICK_MS = 2_000;

    private int messages = FEWEST;

    int messages() {
        return messages;
    }

    void saved(int count, long tookMs) {
        messages = tookMs < QUICK_MS ? Math.clamp(2L * count, FEWEST, MOST) : FEWEST;
    }
}
