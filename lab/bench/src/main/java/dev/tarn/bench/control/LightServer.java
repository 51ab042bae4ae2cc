package dev.tarn.bench.control;

import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.LogPosition;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.Region;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.Reply;
import dev.tarn.proto.Server;
import dev.tarn.proto.ServerReport;
import dev.tarn.proto.StateUpdate;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.rules.WitnessRules;
import dev.tarn.protocol.runtime.CallHandler;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.protocol.state.StateFollower;
import dev.tarn.protocol.state.StateRelay;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A server without data, which polls and reports as a real one does. A relay folds the state and serves it. Any other
 * receives every byte too, but keeps only the offset, since 4,500 copies of the state don't fit in one process.
 */
final class LightServer implements CallHandler {
    private static final long COPY_MS = 2_000;
    private static final long REPORT_TIMEOUT_MS = 2_000;
    private static final long FREE_DISK_BYTES = 1L << 40;

    private final NodeConfig node;
    private final Loop loop;
    private final Transport transport;
    private final Supplier<Holdings> holdings;
    private final StateFollower follower;
    private Map<ReplicaReport, Long> copiedAtMs = Map.of();
    private long reportedOffset;
    private volatile boolean silent;

    /** @param relayFold null unless it is a relay */
    LightServer(
            NodeConfig node,
            StateRelay.@Nullable Fold relayFold,
            List<String> sources,
            Loop loop,
            Transport transport,
            Supplier<Holdings> holdings) {
        this.node = node;
        this.loop = loop;
        this.transport = transport;
        this.holdings = holdings;
        follower = relayFold == null
                ? new StateFollower(loop, new OffsetsOnly(transport), () -> sources, ControlFold.EMPTY)
                : new StateFollower(loop, transport, () -> sources, new StateRelay(loop, ControlFold.EMPTY, relayFold));
    }

    /** @param phaseMs when in each period it reports */
    void start(long phaseMs) {
        follower.addListener(state -> {
            if (reportedOffset < holdings.get().awaitedOffset()) {
                report();
            }
        });
        follower.start();
        loop.schedule(phaseMs, () -> loop.repeat(States.REPORT_MS, this::report));
    }

    /** It says nothing more, and its connections stay open. */
    void silence() {
        silent = true;
        follower.close();
    }

    boolean silent() {
        return silent;
    }

    NodeConfig node() {
        return node;
    }

    String name() {
        return node.name();
    }

    long offset() {
        return follower.state().getNextOffset();
    }

    @Override
    public CompletableFuture<Reply> handle(Call call) {
        if (silent) {
            return new CompletableFuture<>();
        }
        return call.hasKeepNote()
                ? CompletableFuture.completedFuture(Reply.newBuilder()
                        .setWitnesses(WitnessRules.of(holdings.get().state(), node.region()))
                        .setDone(Nothing.getDefaultInstance())
                        .build())
                : follower.answer(call.getSyncState());
    }

    private void report() {
        Holdings held = holdings.get();
        String controller = held.state()
                .getRegionsOrDefault(node.region(), Region.getDefaultInstance())
                .getControllerAddress();
        if (silent || offset() == 0 || controller.isEmpty()) {
            return;
        }
        reportedOffset = offset();
        ServerReport.Builder report = ServerReport.newBuilder()
                .setServer(Server.newBuilder()
                        .setName(node.name())
                        .setRegion(node.region())
                        .setZone(node.zone())
                        .setAddress(node.address())
                        .setUp(true))
                .setControlOffset(reportedOffset)
                .setSavedControlOffset(reportedOffset)
                .setPosition(Lineage.position(held.state()))
                .setFreeDiskBytes(FREE_DISK_BYTES)
                .addAllReplicas(held.serving().get(node.name()));
        addCopies(held.joining().get(node.name()), report);
        transport.call(controller, Call.newBuilder().setReport(report).build(), REPORT_TIMEOUT_MS);
    }

    private void addCopies(List<ReplicaReport> joining, ServerReport.Builder report) {
        Map<ReplicaReport, Long> running = new HashMap<>();
        for (ReplicaReport replica : joining) {
            long doneMs = copiedAtMs.getOrDefault(replica, loop.nowMs() + COPY_MS);
            running.put(replica, doneMs);
            report.addReplicas(replica.toBuilder().setServing(loop.nowMs() >= doneMs));
        }
        copiedAtMs = running;
    }

    /** Replaces what an update holds with an empty state at the same position. */
    private record OffsetsOnly(Transport sockets) implements Transport {
        @Override
        public CompletableFuture<Reply> call(String address, Call call, long timeoutMs) {
            return sockets.call(address, call, timeoutMs).thenApply(reply -> {
                StateUpdate update = reply.getStateUpdate();
                LogPosition position = update.getPosition();
                ClusterState empty = ControlFold.EMPTY.toBuilder()
                        .setLogId(position.getLogId())
                        .addAllClaims(position.hasLastClaim() ? List.of(position.getLastClaim()) : List.of())
                        .setNextOffset(update.getNextOffset())
                        .build();
                return Reply.newBuilder()
                        .setStateUpdate(update.toBuilder().clearRecords().setSnapshot(empty.toByteString()))
                        .build();
            });
        }

        @Override
        public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
            return sockets.get(address, request, timeoutMs);
        }
    }
}
