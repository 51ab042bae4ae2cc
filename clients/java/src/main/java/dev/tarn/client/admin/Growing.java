package dev.tarn.client.admin;

import dev.tarn.client.Admin;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The wait of {@link Admin#grow}. */
public final class Growing {
    private Growing() {}

    public static CompletableFuture<Dataset> await(Admin admin, Dataset begun, int partitions, Duration timeout) {
        String name = begun.getSpec().getName();
        Function<ClusterState, Dataset> in = state -> States.requireDataset(state, name, begun.getId());
        return admin.awaitState(
                        state -> Partitions.read(in.apply(state)) >= partitions
                                || Partitions.placed(in.apply(state)) < partitions,
                        timeout)
                .handle((state, failure) -> {
                    if (failure != null) {
                        TarnException cause = TarnException.from(failure);
                        throw cause.code() != ErrorCode.UNAVAILABLE
                                ? cause
                                : new TarnException(
                                        ErrorCode.OUTCOME_UNKNOWN,
                                        "The new partitions of " + name
                                                + " are still being built. Ask again to wait on",
                                        cause);
                    }
                    if (Partitions.read(in.apply(state)) < partitions) {
                        throw new TarnException(ErrorCode.CONFLICT, "The growth of " + name + " was called off");
                    }
                    return in.apply(state);
                });
    }
}
