package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import dev.tarn.broker.LossFence.End;
import dev.tarn.broker.copy.Tail;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.RegionPlacement;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.Server;
import dev.tarn.proto.ServerReport;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.control.Servers;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** The log goes on at the time 1,000 with 20 records, and servers a and b have the replicas. */
class LossFenceTest {
    private static final StreamRecord HEARTBEAT =
            StreamRecord.newBuilder().setHeartbeat(true).build();
    private static final Server A = Server.newBuilder().setName("a").build();
    private static final Server B = Server.newBuilder().setName("b").build();

    private final KafkaLayout layout = new KafkaLayout(LogNodes.cluster(Path.of("unused"), 12000, 3));
    private final Dataset.Builder dataset = Dataset.newBuilder()
            .setId(1)
            .setSpec(DatasetSpec.newBuilder().setName("d").setPartitions(1))
            .setStreamed(true)
            .putPlacements(
                    "east",
                    RegionPlacement.newBuilder()
                            .addPartitions(dev.tarn.proto.Placement.newBuilder()
                                    .addReplicas("a")
                                    .addJoining("b"))
                            .build());
    private final ClusterState.Builder state =
            Servers.putAll(ClusterState.newBuilder().setNextOffset(100), ImmutableMap.of("a", A, "b", B));
    private final Map<Server, ServerReport> reports = new HashMap<>();
    private final LossFence fence =
            new LossFence(layout, () -> state.putDatasets("d", dataset.build()).build(), 1_000);
    private long lastTimeMs = 999;
    private final End copy = end(Topic.stream(1));

    LossFenceTest() {
        answer(A, replica -> replica);
    }

    @Test
    void notEvenAHeartbeatIsTakenUntilEveryReplicaHasAnswered() {
        assertThat(objection(HEARTBEAT)).isPresent();
        assertThat(review()).contains("waits for [b]");
        answer(B, replica -> replica.setState("opening").setPosition(0));
        assertThat(review()).contains("waits for [b]");
        assertThat(fence.describe()).containsOnlyKeys("d");

        answer(B, replica -> replica);
        assertThat(review()).isEmpty();
        assertThat(fence.possibleLossMs()).isZero();
    }

    @Test
    void aReplicaWithMoreHoldsTheStreamUntilTheLossIsAccepted() {
        for (UnaryOperator<ReplicaReport.Builder> more : List.<UnaryOperator<ReplicaReport.Builder>>of(
                replica -> replica.setPosition(21),
                replica -> replica.setEpoch(4),
                replica -> replica.setLogLost(true))) {
            answer(B, more);
            assertThat(review()).contains("b has records");
        }
        reports.clear();
        assertThat(review()).as("once the servers fall silent").isNotEmpty();

        assertThat(objection(HEARTBEAT.toBuilder().setAcceptsLoss(true).build()))
                .isEmpty();
        lastTimeMs = 1_500;
        assertThat(objection(HEARTBEAT)).isEmpty();
        assertThat(review()).isEmpty();
        assertThat(fence.describe()).isEmpty();
    }

    @Test
    void recordsThatWereGivenUpHoldNothing() {
        dataset.setLossesAccepted(1);
        answer(B, replica -> replica.setPosition(21).setLossesAccepted(0));
        assertThat(review()).isEmpty();
    }

    @Test
    void aControlStateThatIsBehindTheServersReleasesNothing() {
        dataset.setStreamed(false);
        state.setNextOffset(99);
        assertThat(review()).contains("control state");
        state.setNextOffset(100);
        assertThat(review()).isEmpty();
    }

    @Test
    void onlyANewerLossHoldsAReleasedStreamAgain() {
        Servers.removeIf(state, B::equals);
        assertThat(review()).isEmpty();
        fence.raise(1_000);
        assertThat(fence.holds(copy)).isFalse();
        fence.raise(2_000);
        assertThat(fence.holds(copy)).isTrue();
    }

    @Test
    void theControlLogAndNewDatasetsAreNotHeld() {
        assertThat(review()).isNotEmpty();
        assertThat(fence.holds(end(Topic.CONTROL))).isFalse();
        assertThat(fence.holds(end(Topic.stream(2)))).isFalse();
    }

    private End end(Topic topic) {
        return new End(new TopicPartition(layout.name(topic), 0), () -> new Tail(3, 20), () -> lastTimeMs);
    }

    private void answer(Server server, UnaryOperator<ReplicaReport.Builder> change) {
        reports.put(
                server,
                ServerReport.newBuilder()
                        .setControlOffset(100)
                        .addReplicas(change.apply(ReplicaReport.newBuilder()
                                .setDatasetId(1)
                                .setPosition(20)
                                .setEpoch(3)))
                        .build());
    }

    /** Why it takes no heartbeat after two rounds, or nothing. */
    private String review() {
        for (int round = 0; round < 2; round++) {
            fence.review(
                    Set.of(copy.partition().topic(), layout.name(Topic.CONTROL)),
                    List.of(copy),
                    () -> new Testimony(layout, KnownWitnesses.View.of(List.of(A, B), Map.of()), reports));
        }
        return objection(HEARTBEAT).orElse("");
    }

    private Optional<String> objection(StreamRecord record) {
        return fence.objection(
                copy, MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(record.toByteArray())));
    }
}
