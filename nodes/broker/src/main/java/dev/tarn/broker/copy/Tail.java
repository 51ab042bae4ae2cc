package dev.tarn.broker.copy;

import dev.tarn.proto.DiskReport;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Where a whole copy ends, and the epoch of its last record, unless it has none or that is trimmed. */
public record Tail(int epoch, long end) {
    public static final int NO_EPOCH = RecordBatch.NO_PARTITION_LEADER_EPOCH;
    public static final Tail EMPTY = new Tail(NO_EPOCH, 0);

    /** Empty if the node's copy is damaged. */
    public static Optional<Tail> in(DiskReport report, TopicPartition partition) {
        String folder = partition.toString();
        if (!report.containsEnds(folder)) {
            return Optional.of(EMPTY);
        }
        return report.containsLastEpochs(folder)
                ? Optional.of(new Tail(report.getLastEpochsOrThrow(folder), report.getEndsOrThrow(folder)))
                : Optional.empty();
    }

    public boolean isBehind(Tail other) {
        return (epoch == other.epoch || epoch == NO_EPOCH || other.epoch == NO_EPOCH)
                ? end < other.end
                : epoch < other.epoch;
    }
}
