package dev.tarn.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.VerifyReport.Finding;
import dev.tarn.log.memory.VirtualLoop;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Quota;
import dev.tarn.proto.Region;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.control.Servers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdminTest {
    private static final Quota QUOTA = Quota.newBuilder().setKeysPerSecond(5).build();

    private final FakeCluster cluster = new FakeCluster();
    private final VirtualLoop loop = cluster.loop;
    private final Admin admin = cluster.connect().admin();

    @Test
    void triesEachControllerAndReturnsOnceItsOwnStateHasTheChange() {
        cluster.node("east-controller").silent = true;
        cluster.node("central-controller").failure = ErrorCode.OUTCOME_UNKNOWN;
        cluster.await(admin.setQuota("d", QUOTA));
        assertThat(admin.state().getDatasetsOrThrow("d").getQuota()).isEqualTo(QUOTA);
    }

    @Test
    void aRejectionIsFinalAndSilenceIsUnknown() {
        cluster.assertFails(
                admin.createDataset(
                        DatasetSpec.newBuilder().setName("d").setPartitions(1).build(), null),
                ErrorCode.CONFLICT);
        assertThat(cluster.commands).hasSize(1);
        cluster.nodes("controller").forEach(node -> node.silent = true);
        cluster.assertFails(admin.deleteDataset("d"), ErrorCode.OUTCOME_UNKNOWN);
    }

    @Test
    void waitsOnlyForHealthyRegionsToServe() {
        cluster.change(state -> state.putRegions(
                "west",
                state.getRegionsOrThrow("west").toBuilder().clearProgress().build()));
        cluster.activate(2);
        CompletableFuture<?> served = admin.awaitServed("d", 2, Duration.ofMinutes(1));
        loop.runFor(5000);
        assertThat(served).isNotDone();
        cluster.change(state -> state.putRegions("west", Region.getDefaultInstance()));
        cluster.await(served);
    }

    @Test
    void anAbortWaitsUntilARegionHasHeardOfItButNotUntilThatServes() {
        Region.Builder west = admin.state().getRegionsOrThrow("west").toBuilder();
        west.getProgressBuilder().addBehindDatasets(1);
        for (boolean heard : new boolean[] {false, true}) {
            west.getProgressBuilder().setAppliedOffset(heard ? Long.MAX_VALUE : 0);
            cluster.change(state -> state.putRegions("west", west.build()));
            loop.runFor(1000);
            CompletableFuture<?> gone =
                    admin.awaitCanaryGone(admin.state().getDatasetsOrThrow("d"), Duration.ofMinutes(1));
            loop.runFor(10_000);
            assertThat(gone.isDone()).isEqualTo(heard);
        }
    }

    @Test
    void statusNamesTheFirstLiveReplicaAsLeader() {
        cluster.change(state -> Servers.put(
                state,
                "west-0",
                Servers.named(state, "west-0").toBuilder().setUp(false).build()));
        assertThat(cluster.await(admin.status("d"))
                        .partitions()
                        .get(0)
                        .regions()
                        .get("west"))
                .isEqualTo(new DatasetStatus.Replicas("west-1", List.of("west-0", "west-1", "west-2")));
    }

    @Test
    void verifyGetsAheadOfWritesSkipsTheDeadAndNamesWhoDiffers() {
        cluster.writeRate = 300;
        cluster.node("central-1").silent = true;
        cluster.change(state -> Servers.put(
                state,
                "central-1",
                Servers.named(state, "central-1").toBuilder().setUp(false).build()));
        VerifyReport clean = cluster.await(admin.verify("d"));
        assertThat(clean).isEqualTo(new VerifyReport(1, 80, 9 * 8 - 6, List.of(), List.of(), List.of("central-1")));

        cluster.node("west-3").digest++;
        cluster.node("west-2").failure = ErrorCode.INTERNAL;
        VerifyReport report = cluster.await(admin.verify("d"));
        assertThat(report.differing()).hasSize(6).extracting(Finding::server).containsOnly("west-3");
        assertThat(report.unchecked()).hasSize(6).extracting(Finding::server).containsOnly("west-2");
    }
}
