package dev.tarn.push.write;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.migrate.OldPushes;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Origin;
import dev.tarn.records.StreamRecords;
import java.util.concurrent.atomic.AtomicLong;

/** Refuses beforehand a well-formed write that the client would refuse, with its whole batch, as it sends. Thread-safe. */
public final class Sendable {
    private final ClusterState state;
    private final String name;
    private final DatasetCodec codec;
    private final AtomicLong earliestAcceptedMs = new AtomicLong(Long.MAX_VALUE);

    public Sendable(ClusterState state, Dataset dataset) {
        this.state = state;
        name = dataset.getSpec().getName();
        codec = DatasetCodec.of(dataset);
    }

    /** Only what it needs of a state, for sending to another process. */
    public static ClusterState neededOf(ClusterState state, String name) {
        ClusterState.Builder needed = ClusterState.newBuilder().setFoundedOffset(state.getFoundedOffset());
        States.dataset(state, name)
                .ifPresent(dataset -> needed.putDatasets(
                        name, dataset.toBuilder().clearPlacements().build()));
        return needed.build();
    }

    public boolean goesBy(ClusterState other) {
        return state.getNextOffset() == other.getNextOffset();
    }

    public void require(Change change) {
        StreamRecord write = change.write().record();
        if (write.hasEventMs() && write.getEventMs() < earliestAcceptedMs.get()) {
            OldPushes.refusalOfEvent(state, name, write.getEventMs()).ifPresent(refusal -> {
                // As bad input, it gets its place in the file.
                throw new TarnException(ErrorCode.INVALID, String.valueOf(refusal.getMessage()), refusal);
            });
            earliestAcceptedMs.accumulateAndGet(write.getEventMs(), Math::min);
        }
        if (codec.isOrdered() && !write.getLabel().isEmpty()) {
            StreamRecords.validate(write, codec, Origin.NEW);
        }
    }
}
