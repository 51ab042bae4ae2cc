package dev.tarn.broker;

import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Push;
import dev.tarn.protocol.control.States;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.LoggerFactory;

/** A start reads each copy's last segment twice. So a finished push's copies each get an empty last segment. */
final class FinishedPushes {
    /** Less is read sooner than another segment's files are made. */
    static final int SMALLEST_BYTES = 1 << 20;

    private FinishedPushes() {}

    static void closeSegments(NodeParts node, List<UnifiedLog> logs) {
        ClusterState state = node.state().get();
        for (UnifiedLog log : logs) {
            try {
                if (log.activeSegment().size() >= SMALLEST_BYTES
                        && node.layout()
                                .parse(log.topicPartition().topic())
                                .filter(topic -> holdsAll(log, topic, state))
                                .isPresent()
                        && node.room().hasSegmentsToSpare()) {
                    log.roll();
                }
            } catch (IOException | RuntimeException deleted) {
                LoggerFactory.getLogger(FinishedPushes.class)
                        .debug("Can't close the last segment of {}: {}", log.topicPartition(), deleted.toString());
            }
        }
    }

    private static boolean holdsAll(UnifiedLog log, Topic topic, ClusterState state) {
        int partition = log.topicPartition().partition();
        return topic.kind() == Topic.Kind.BATCH
                && States.dataset(state, topic.datasetId())
                        .flatMap(dataset -> States.push(dataset, topic.pushId()))
                        .map(Push::getManifest)
                        .filter(manifest -> partition < manifest.getPartitionsCount()
                                && log.highWatermark()
                                        >= manifest.getPartitions(partition).getEndOffset())
                        .isPresent();
    }
}
