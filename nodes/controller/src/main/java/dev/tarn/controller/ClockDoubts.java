package dev.tarn.controller;

import dev.tarn.log.StreamMarks;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClockReport;
import dev.tarn.proto.Nothing;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.runtime.Transport;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Tells in which spans of time the log may have stamped records wrongly, and by how much. */
public interface ClockDoubts {
    /** For a log that has no log nodes. */
    ClockDoubts NONE = () -> CompletableFuture.completedFuture(List.of());

    long TIMEOUT_MS = 1_500;

    /** The reports of the log nodes that answer. */
    CompletableFuture<List<ClockReport>> ask();

    /** Log nodes pass their doubts on to each other, so those that are down needn't answer. */
    static ClockDoubts of(Supplier<List<NodeConfig>> logNodes, Transport transport) {
        if (logNodes.get().isEmpty()) {
            return NONE;
        }
        return () -> StreamMarks.all(logNodes.get().stream()
                        .map(node -> report(node, transport))
                        .toList())
                .thenApply(answers -> {
                    if (answers.stream().allMatch(Optional::isEmpty)) {
                        throw new TarnException(ErrorCode.UNAVAILABLE, "No log node says how its clock stands");
                    }
                    return answers.stream().flatMap(Optional::stream).toList();
                });
    }

    private static CompletableFuture<Optional<ClockReport>> report(NodeConfig node, Transport transport) {
        Call call =
                Call.newBuilder().setDescribeNode(Nothing.getDefaultInstance()).build();
        return transport
                .call(node.guardAddress(), call, TIMEOUT_MS)
                .handle((reply, failure) ->
                        failure == null ? Optional.of(reply.getNodeReport().getClock()) : Optional.empty());
    }
}
