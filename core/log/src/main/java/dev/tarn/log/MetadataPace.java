package dev.tarn.log;

import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * How soon a client may ask for Kafka's metadata again. A broker describes only whole topics, and Kafka's clients ask many times a
 * second while any request is slow, which keeps a busy broker overloaded. So the larger and slower the last answer was, the longer
 * the next question waits. Small topics are not held back.
 */
final class MetadataPace {
    static final int LARGE_TOPIC_PARTITIONS = 512;
    private static final int ROUTINE_MS_PER_PARTITION = 10;
    private static final int URGENT_PARTITIONS_PER_MS = 10;
    private static final int LONGEST_GAP_FOR_SIZE_MS = 1_000;
    private static final int GAP_PER_WAIT = 4;
    private static final int LONGEST_GAP_FOR_WAIT_MS = 5_000;

    private static final int LEISURE = 10;

    private final boolean leisurely;
    private long partitions;
    private long askedMs;
    private long answeredMs;
    private long waitedMs;

    /** @param leisurely for the readers of a push. All of them start at once, while the brokers are still making its partitions */
    MetadataPace(boolean leisurely) {
        this.leisurely = leisurely;
    }

    static boolean isLarge(MetadataResponseTopic topic) {
        return topic.partitions().size() > LARGE_TOPIC_PARTITIONS;
    }

    void asked(long nowMs) {
        askedMs = nowMs;
    }

    void answered(MetadataResponse response, long nowMs) {
        answeredMs = nowMs;
        waitedMs = askedMs == 0 ? 0 : nowMs - askedMs;
        partitions = response.data().topics().stream()
                .filter(MetadataPace::isLarge)
                .mapToLong(topic -> topic.partitions().size())
                .sum();
    }

    long untilNextMs(boolean urgent, long nowMs) {
        return partitions == 0
                ? 0
                : answeredMs + (urgent ? urgentGapMs() : partitions * ROUTINE_MS_PER_PARTITION) - nowMs;
    }

    long urgentGapMs() {
        long forSizeMs = leisurely
                ? Math.min(LEISURE * partitions / URGENT_PARTITIONS_PER_MS, LONGEST_GAP_FOR_WAIT_MS)
                : Math.min(partitions / URGENT_PARTITIONS_PER_MS, LONGEST_GAP_FOR_SIZE_MS);
        return partitions == 0 ? 0 : Math.max(forSizeMs, Math.min(waitedMs * GAP_PER_WAIT, LONGEST_GAP_FOR_WAIT_MS));
    }
}
