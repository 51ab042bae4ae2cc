package dev.tarn.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.Topic;
import dev.tarn.log.memory.MemoryConnection;
import dev.tarn.log.memory.MemoryLog;
import dev.tarn.log.memory.VirtualLoop;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.ProvenEnd;
import dev.tarn.proto.ProvenEnds;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.protocol.state.StateFollower;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.Resources;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No controller answers. One log node proves where the control log ends. */
class ControlWatchTest implements Transport {
    private final VirtualLoop loop = new VirtualLoop();
    private final MemoryConnection log = new MemoryLog(loop).connect();
    private StateFollower control;
    private StateFollower behindIt;
    private long end;
    private boolean logNodeAnswers = true;

    @BeforeEach
    void start() {
        loop.runUntilDone(1000, log.create(Topic.CONTROL, 1));
        append(ControlFold.NO_CHANGE);
        append(ControlFold.NO_CHANGE);
        ClusterState state =
                ControlFold.EMPTY.toBuilder().setLogId(1).setNextOffset(end).build();
        control = new StateFollower(loop, this, List::of, state);
        behindIt = new StateFollower(loop, this, () -> List.of("relay"), state);
        behindIt.start();
        Resources.Lane lane = new Resources.Lane(this, loop);
        Resources resources = new Resources(
                loop,
                log,
                lane,
                lane,
                loop,
                new SimpleMeterRegistry(),
                false,
                Resources.Sizes.DEFAULT,
                Resources.Machine.roomy(1));
        NodeConfig logNode = new NodeConfig("east-log-1", Role.LOG, "east", "z", "log", "", 1, "");
        new ControlWatch(resources, control, new LogEnds(resources, "", List.of(logNode)), new Activity(loop)).start();
        loop.runFor(30_000);
        assertThat(lagMs(control)).isLessThan(1000);
    }

    @Test
    void recordsThatChangeNoDatasetRaiseNoLag() {
        append(ControlFold.NO_CHANGE);
        loop.runFor(30_000);
        assertThat(lagMs(control)).isLessThan(1000);
        assertThat(lagMs(behindIt)).isLessThan(1500);
        assertThat(control.freshness().known())
                .as("the whole state's freshness")
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a change", "a lost end", "no proof"})
    void lagCountsFromBefore(String event) {
        switch (event) {
            case "a change" ->
                append(ControlFold.record(Command.newBuilder()
                        .setDataset("d")
                        .setDatasetId(1)
                        .setCreateDataset(CreateDataset.newBuilder()
                                .setSpec(DatasetSpec.newBuilder().setName("d").setPartitions(1)))
                        .build()));
            case "a lost end" -> end--;
            default -> logNodeAnswers = false;
        }
        loop.runFor(5_000);
        append(ControlFold.NO_CHANGE);
        loop.runFor(5_000);
        assertThat(List.of(lagMs(control), lagMs(behindIt))).allMatch(lagMs -> lagMs >= 10_000);
    }

    private long lagMs(StateFollower follower) {
        return loop.nowMs() - follower.datasetsFreshness().asOfMs();
    }

    private void append(ControlRecord record) {
        CompletableFuture<Long> offset = log.append(Topic.CONTROL, 0, record.toByteArray());
        loop.runUntilDone(1000, offset);
        end = offset.join() + 1;
    }

    @Override
    public CompletableFuture<Reply> call(String address, Call call, long timeoutMs) {
        if (call.hasSyncState()) {
            return control.answer(call.getSyncState());
        }
        ProvenEnds.Builder proof =
                ProvenEnds.newBuilder().addEnds(ProvenEnd.newBuilder().setEnd(end));
        return logNodeAnswers
                ? CompletableFuture.completedFuture(
                        Reply.newBuilder().setProvenEnds(proof).build())
                : new CompletableFuture<>();
    }

    @Override
    public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
        throw new UnsupportedOperationException();
    }
}
