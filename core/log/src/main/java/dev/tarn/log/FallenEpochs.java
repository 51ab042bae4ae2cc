package dev.tarn.log;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Kafka's client ignores a partition's leader if it has seen a higher epoch. But a log that loses its end goes back to earlier epochs for good.
 * So once the brokers keep naming a lower one, this takes the epoch out of their answer, which makes the client forget its own.
 */
final class FallenEpochs {
    private static final long PATIENCE_MS = 5_000;
    private static final int ANSWERS = 3;

    private record Doubt(long sinceMs, int answers) {}

    private final Map<TopicPartition, Doubt> doubts = new HashMap<>();

    /** Call it before the metadata takes the answer. */
    MetadataResponse screen(MetadataResponse answer, Metadata known, long nowMs) {
        boolean changed = false;
        for (MetadataResponseTopic topic : answer.data().topics()) {
            for (MetadataResponsePartition partition : topic.partitions()) {
                TopicPartition name = new TopicPartition(topic.name(), partition.partitionIndex());
                Doubt doubt = doubts.remove(name);
                if (partition.leaderEpoch() >= known.lastSeenLeaderEpoch(name).orElse(Integer.MIN_VALUE)) {
                    continue;
                }
                doubt = doubt == null ? new Doubt(nowMs, 1) : new Doubt(doubt.sinceMs, doubt.answers + 1);
                if (doubt.answers >= ANSWERS && nowMs - doubt.sinceMs >= PATIENCE_MS) {
                    partition.setLeaderEpoch(RecordBatch.NO_PARTITION_LEADER_EPOCH);
                    changed = true;
                } else {
                    doubts.put(name, doubt);
                }
            }
        }
        return changed ? new MetadataResponse(answer.data(), ApiKeys.METADATA.latestVersion()) : answer;
    }
}
