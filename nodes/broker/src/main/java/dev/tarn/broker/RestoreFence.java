package dev.tarn.broker;

import dev.tarn.proto.Dataset;
import dev.tarn.protocol.rules.ResendRules;
import java.util.Optional;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * Keeps plain writes out of a stream while {@link ResendRules} has it closed, whatever the writer has heard. A restore puts a heartbeat
 * with its step into each partition before its cut, and so does an acceptance. So a node whose control state is older than that knows it, and refuses them too.
 */
final class RestoreFence {
    private RestoreFence() {}

    /**
     * The producer tries again, as a writer may hear a moment before this node that the dataset is open.
     *
     * @param notedSteps see {@link NotedHeartbeats#restoreSteps}
     */
    static Optional<ApiException> objection(Dataset dataset, long notedSteps, MemoryRecords records) {
        if (NotedHeartbeats.restoreStepsOf(records) > dataset.getRestoreSteps()) {
            return Optional.of(new NotEnoughReplicasException("This log node has not heard of that restore or loss"));
        }
        return (ResendRules.refusesWrites(dataset) || notedSteps > dataset.getRestoreSteps())
                        && !LostOffsets.areAll(records, record -> !ResendRules.isPlainWrite(record))
                ? Optional.of(new NotEnoughReplicasException("The dataset's feeds are catching up"))
                : Optional.empty();
    }
}
