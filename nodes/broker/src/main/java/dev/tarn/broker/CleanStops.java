package dev.tarn.broker;

import dev.tarn.broker.kafka.Placement;
import dev.tarn.proto.CleanStop;
import dev.tarn.proto.DiskStamp;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Proves a disk whole without its partitions' other holders. A node that has stopped cleanly knows where its copies ended. Its
 * disk may be a snapshot from that stop, but to save anything since without the regions at hand, it would have left a later {@link Notes note}.
 */
final class CleanStops {
    private CleanStops() {}

    /** Once the broker has closed these logs. */
    static void record(Disk disk, Placement known, List<UnifiedLog> logs) throws IOException {
        disk.update(stamp -> {
            Disk.holding(stamp, known);
            CleanStop.Builder stop =
                    CleanStop.newBuilder().setAt(Notes.of(stamp.getMetadataEpoch(), stamp.getMetadataEnd()));
            logs.forEach(log -> stop.putEnds(log.topicPartition().toString(), log.logEndOffset()));
            return stamp.setCleanStop(stop);
        });
    }

    /** Before the broker starts. */
    static void forget(Disk disk) throws IOException {
        disk.update(DiskStamp.Builder::clearCleanStop);
    }

    /** Whether the servers show that the node has saved nothing since a clean stop that the other regions lack. */
    static boolean isLatest(NodeParts node) {
        DiskStamp stamp = node.disk().stamp();
        return stamp.hasCleanStop()
                && node.servers()
                        .showsNoNoteAfter(
                                node.self().region(), stamp.getCleanStop().getAt());
    }

    static boolean hasKeptAllEnds(NodeParts node) {
        Map<String, Long> ends = node.copies().ends();
        return node.disk().stamp().getCleanStop().getEndsMap().entrySet().stream()
                .allMatch(stopped -> stopped.getValue() <= ends.getOrDefault(stopped.getKey(), 0L));
    }

    static boolean hasKeptItsEnd(NodeParts node, TopicPartition partition) {
        return Optional.ofNullable(
                        node.disk().stamp().getCleanStop().getEndsMap().get(partition.toString()))
                .filter(end -> end <= node.copies().tail(partition).end())
                .isPresent();
    }
}
