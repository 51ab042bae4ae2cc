package dev.tarn.broker;

import static dev.tarn.proto.DiskPhase.DISK_COPIED;
import static dev.tarn.proto.DiskPhase.DISK_JOINED;
import static dev.tarn.proto.DiskPhase.DISK_LOST;
import static dev.tarn.proto.DiskPhase.DISK_NEW;
import static dev.tarn.proto.DiskPhase.DISK_REPLACED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.BrokerMetadata;
import dev.tarn.proto.BrokerSet;
import dev.tarn.proto.DiskPhase;
import dev.tarn.proto.DiskReport;
import dev.tarn.proto.DiskStamp;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Nodes 0 to 2 vote, and node 3 is a plain broker. */
class JudgeTest {
    private static final long TICK = 100;
    private static final long FOREVER = Long.MAX_VALUE;

    private final ClusterConfig cluster = LogNodes.cluster(Path.of("unused"), 12000, 4);
    private final Map<NodeConfig, DiskReport> reports = new LinkedHashMap<>();

    @Test
    void aNewLogNeedsEveryNodeToBeNewAndHasOneProposer() {
        hear(1, report(DISK_NEW).setDirectoryId("b"));
        hear(2, report(DISK_NEW).setDirectoryId("c"));
        assertThat(decide(0, DISK_NEW, FOREVER)).isInstanceOf(Verdict.Wait.class);
        hear(3, report(DISK_JOINED));
        assertThat(decide(0, DISK_NEW, FOREVER)).isInstanceOf(Verdict.Wait.class);
        hear(3, report(DISK_NEW));
        assertThat(decide(0, DISK_NEW, 0))
                .isEqualTo(new Verdict.Found(Map.of("log0", "own", "log1", "b", "log2", "c")));
        hear(0, report(DISK_NEW));
        assertThat(decide(1, DISK_NEW, FOREVER)).isInstanceOf(Verdict.Wait.class);
    }

    @Test
    void anEmptyDiskJoinsAsAFounderOnlyIfItIsNamedAndHasNeverRun() {
        hear(0, report(DISK_JOINED).putFounders("log1", "own"));
        assertThat(decide(1, DISK_NEW, FOREVER)).isInstanceOf(Verdict.Wait.class);
        hear(2, report(DISK_NEW));
        assertThat(decide(1, DISK_NEW, 0)).isInstanceOf(Verdict.Found.class);
        hear(2, report(DISK_JOINED).setWitnessed(1));
        assertThat(decide(1, DISK_NEW, 0)).isInstanceOf(Verdict.Condemn.class);
        hear(2, report(DISK_NEW));
        hear(0, report(DISK_JOINED).putFounders("log1", "former"));
        assertThat(decide(1, DISK_NEW, 0)).isInstanceOf(Verdict.Condemn.class);
    }

    @Test
    void oneWitnessOfALaterTickCondemnsADisk() {
        hear(1, report(DISK_JOINED).setWitnessed(TICK));
        hear(2, report(DISK_JOINED).setWitnessed(TICK - 5));
        assertThat(decide(0, DISK_JOINED, 0)).isInstanceOf(Verdict.Keep.class);
        hear(2, report(DISK_JOINED).setWitnessed(TICK + 1));
        assertThat(decide(0, DISK_JOINED, 0)).isInstanceOf(Verdict.Condemn.class);
        assertThat(decide(0, DISK_REPLACED, 0)).isInstanceOf(Verdict.Condemn.class);
    }

    @Test
    void serversAreAskedInPlaceOfASilentVoterOnlyAfterTheGraceAndWithAnotherWitness() {
        assertThat(decide(0, DISK_JOINED, FOREVER)).isInstanceOf(Verdict.Wait.class);
        hear(1, report(DISK_NEW));
        assertThat(decide(0, DISK_JOINED, FOREVER)).isInstanceOf(Verdict.Wait.class);
        hear(1, report(DISK_JOINED));
        assertThat(decide(0, DISK_JOINED, Judge.GRACE_MS - 1)).isInstanceOf(Verdict.Wait.class);
        assertThat(decide(0, DISK_JOINED, Judge.GRACE_MS)).isEqualTo(new Verdict.Doubt(List.of("log2")));
        assertThat(decide(3, DISK_JOINED, FOREVER)).isInstanceOf(Verdict.Wait.class);
    }

    @Test
    void anEmptyOrOldDiskIsNoWitness() {
        hear(1, report(DISK_JOINED));
        hear(2, report(DISK_NEW));
        assertThat(decide(0, DISK_JOINED, 0)).isInstanceOf(Verdict.Doubt.class);
        hear(1, report(DISK_LOST));
        assertThat(decide(0, DISK_JOINED, FOREVER)).isInstanceOf(Verdict.Wait.class);
    }

    @Test
    void aRunningQuorumIsWitnessEnough() {
        hear(0, running(holders()));
        hear(1, running(holders()));
        assertThat(decide(3, DISK_JOINED, 0)).isInstanceOf(Verdict.Keep.class);
    }

    @Test
    void aNodeWithoutAVoteIsAWitnessToo() {
        hear(1, report(DISK_JOINED));
        hear(3, report(DISK_JOINED).setWitnessed(TICK + 1));
        assertThat(decide(0, DISK_JOINED, FOREVER)).isInstanceOf(Verdict.Condemn.class);
    }

    @Test
    void aDiskThatKnowsMoreThanTheQuorumIsNeitherUsedNorRebuilt() {
        hear(1, running(holders(1, 2)));
        hear(2, running(holders(1, 2)).setMetadata(BrokerMetadata.newBuilder().setForgotten(true)));
        assertThat(decide(0, DISK_JOINED, 0)).isInstanceOf(Verdict.Forgotten.class);
        assertThat(decide(0, DISK_LOST, 0)).isInstanceOf(Verdict.Forgotten.class);
    }

    @Test
    void aCopyGetsNoGraceAndIsKeptOnlyIfTheClusterWasMoved() {
        hear(1, report(DISK_JOINED));
        assertThat(decide(0, DISK_COPIED, FOREVER)).isInstanceOf(Verdict.Wait.class);
        hear(2, report(DISK_LOST));
        assertThat(decide(0, DISK_COPIED, FOREVER)).isInstanceOf(Verdict.Wait.class);
        hear(2, report(DISK_JOINED));
        hear(3, report(DISK_COPIED).setCopied(true));
        assertThat(decide(0, DISK_COPIED, 0)).isInstanceOf(Verdict.Condemn.class);
        hear(2, report(DISK_COPIED).setCopied(true));
        assertThat(decide(0, DISK_COPIED, 0)).isInstanceOf(Verdict.Keep.class);
    }

    @Test
    void aCopyThatNoVoterAccusesIsKeptIfItCouldNotBeRebuilt() {
        for (int voter = 0; voter < 3; voter++) {
            hear(voter, running(holders(1)));
        }
        assertThat(decide(3, DISK_COPIED, 0)).isInstanceOf(Verdict.Condemn.class);
        hear(0, running(holders()));
        assertThat(decide(3, DISK_COPIED, 0)).isInstanceOf(Verdict.Keep.class);
        hear(1, running(holders()).setWitnessed(TICK + 1));
        assertThat(decide(3, DISK_COPIED, 0)).isInstanceOf(Verdict.Condemn.class);
    }

    @Test
    void aDiskIsErasedOnlyWhileEachOfItsPartitionsIsWholeOnASoundOne() {
        hear(1, running(holders(1, 2)));
        assertThat(decide(0, DISK_LOST, FOREVER)).isInstanceOf(Verdict.Wait.class);
        hear(2, running(holders(1, 2)));
        assertThat(decide(0, DISK_LOST, 0)).isInstanceOf(Verdict.Rebuild.class);
        hear(2, running(holders()));
        assertThat(decide(0, DISK_LOST, FOREVER)).isInstanceOf(Verdict.Wait.class);

        hear(0, running(holders(3)));
        hear(2, running(holders(3)));
        hear(3, report(DISK_REPLACED).setRunning(true));
        assertThat(decide(1, DISK_LOST, FOREVER)).isInstanceOf(Verdict.Wait.class);
        hear(3, report(DISK_JOINED).setRunning(true));
        assertThat(decide(1, DISK_LOST, 0)).isInstanceOf(Verdict.Rebuild.class);
    }

    private Verdict decide(int index, DiskPhase phase, long waitedMs) {
        NodeConfig self = cluster.nodes().get(index);
        DiskStamp stamp = DiskStamp.newBuilder()
                .setPhase(phase)
                .setDirectoryId("own")
                .setTick(phase == DISK_NEW ? 0 : TICK)
                .build();
        Map<NodeConfig, DiskReport> others = new LinkedHashMap<>(reports);
        others.remove(self);
        Roster roster = new Roster(cluster, self, Optional::empty);
        roster.hear(others.values());
        return new Judge(roster, self, stamp, others).decide(waitedMs);
    }

    private void hear(int index, DiskReport.Builder report) {
        reports.put(cluster.nodes().get(index), report.build());
    }

    private static DiskReport.Builder report(DiskPhase phase) {
        return DiskReport.newBuilder().setPhase(phase);
    }

    private static DiskReport.Builder running(BrokerSet holders) {
        return report(DISK_JOINED)
                .setRunning(true)
                .setMetadata(BrokerMetadata.newBuilder().addOtherHolders(holders));
    }

    private BrokerSet holders(int... indexes) {
        BrokerSet.Builder set = BrokerSet.newBuilder();
        for (int index : indexes) {
            set.addIds(KafkaLayout.brokerId(cluster.nodes().get(index)));
        }
        return set.build();
    }
}
