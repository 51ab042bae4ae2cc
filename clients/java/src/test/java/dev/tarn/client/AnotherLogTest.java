package dev.tarn.client;

import static dev.tarn.client.FakeCluster.keys;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.ClusterState;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.state.StateRelay;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The controllers have founded a new log, and the servers still hold the datasets of the old one. */
class AnotherLogTest {
    @Test
    void aClientThatStartedWhileTheServersWereDownReadsOnceTheyAreBack() {
        FakeCluster cluster = new FakeCluster();
        cluster.change(state -> state.setLogId(1));
        ClusterState empty =
                ControlFold.EMPTY.toBuilder().setLogId(2).setNextOffset(1_000).build();
        StateRelay newLog = new StateRelay(cluster.loop, empty);
        cluster.loop.repeat(100, () -> newLog.freshness().advanceTo(cluster.loop.nowMs()));
        cluster.nodes("").forEach(node -> node.failure = ErrorCode.UNAVAILABLE);
        cluster.nodes("controller").forEach(node -> {
            node.failure = null;
            node.ownState = newLog;
        });
        TarnClient client = cluster.connect();
        RawDataset dataset = client.raw("d");
        cluster.assertFails(dataset.getAllAsync(keys(1), ReadOptions.DEFAULT), ErrorCode.UNAVAILABLE);
        cluster.assertFails(client.prepare("d"), ErrorCode.UNAVAILABLE);
        cluster.assertFails(client.admin().describe("d"), ErrorCode.UNAVAILABLE);
        cluster.assertFails(client.admin().currentState(Duration.ofSeconds(5)), ErrorCode.UNAVAILABLE);
        cluster.assertFails(
                dataset.writeAsync(List.of(Write.put(new byte[1], new byte[1]))).thenAccept(WriteResult::requireSaved),
                ErrorCode.UNAVAILABLE);

        cluster.nodes("").forEach(node -> node.failure = null);
        cluster.loop.runFor(6_000);

        assertThat(cluster.await(dataset.getAllAsync(keys(1), ReadOptions.DEFAULT))
                        .values())
                .doesNotContainNull();
    }

    @Test
    void oneServerOfAnyRegionIsEnoughToDenyADataset() {
        FakeCluster cluster = new FakeCluster();
        cluster.nodes("").forEach(node -> node.failure = ErrorCode.UNAVAILABLE);
        cluster.nodes("controller").forEach(node -> node.failure = null);
        cluster.node("west-3").failure = null;

        cluster.assertFails(cluster.connect().admin().describe("absent"), ErrorCode.NOT_FOUND);
    }
}
