package dev.tarn.controller;

import static dev.tarn.controller.FakeCluster.command;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.SealPush;
import dev.tarn.proto.TryPush;
import dev.tarn.protocol.control.Partitions;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GrowthReadinessTest {
    private static final long PUSH = 5;

    private final FakeCluster cluster = new FakeCluster();

    @ParameterizedTest
    @ValueSource(strings = {"canary", "patch"})
    void readsMoveToNoPartitionThatLacksAServedPush(String kind) {
        cluster.run(command()
                .setCreateDataset(CreateDataset.newBuilder()
                        .setSpec(DatasetSpec.newBuilder().setPartitions(1))));
        cluster.run(command().setBeginPush(cluster.atCut().setPushId(PUSH).setPatch(kind.equals("patch"))));
        SealPush.Builder seal = SealPush.newBuilder().setPushId(PUSH).setHold(kind.equals("canary"));
        seal.getManifestBuilder().addPartitionsBuilder().setKeys(1);
        cluster.run(command().setSealPush(seal));
        if (kind.equals("canary")) {
            cluster.run(
                    command().setTryPush(TryPush.newBuilder().setPushId(PUSH).setRegion("east")));
        }
        cluster.loop.runFor(5_000);

        cluster.servers
                .values()
                .forEach(server -> server.standing =
                        replica -> replica.getPartition() == 0 ? replica : replica.clearReadyPushes());
        cluster.run(command().setGrowTo(2));
        cluster.loop.runFor(20_000);
        assertThat(Partitions.read(cluster.dataset())).isOne();

        cluster.servers.values().forEach(server -> server.standing = UnaryOperator.identity());
        cluster.loop.runFor(20_000);
        assertThat(Partitions.read(cluster.dataset())).isEqualTo(2);
    }
}
