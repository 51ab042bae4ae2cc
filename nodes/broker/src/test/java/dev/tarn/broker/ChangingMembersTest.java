package dev.tarn.broker;

import static dev.tarn.proto.DiskPhase.DISK_JOINED;
import static dev.tarn.proto.DiskPhase.DISK_LOST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.broker.kafka.KafkaQuorum;
import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.BrokerMetadata;
import dev.tarn.proto.BrokerSet;
import dev.tarn.proto.DiskPhase;
import dev.tarn.proto.DiskReport;
import dev.tarn.proto.DiskStamp;
import dev.tarn.proto.KnownBroker;
import dev.tarn.proto.LogNode;
import dev.tarn.proto.Members;
import dev.tarn.proto.VoterList;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.Memberships;
import dev.tarn.protocol.config.NodeConfig;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.apache.kafka.raft.LeaderAndEpoch;
import org.junit.jupiter.api.Test;

/** Whom a log node counts on while the members change. East has the nodes 0 and 3, and the file gives all six a vote. */
class ChangingMembersTest {
    private final ClusterConfig cluster = withNodes(6).withVotersPerRegion(2);
    private final List<NodeConfig> nodes = withNodes(7).nodes();
    private final Roster roster = new Roster(cluster, nodes.get(3), Optional::empty);
    private final Map<NodeConfig, DiskReport> reports = new HashMap<>();

    @Test
    void theQuorumIsThatOfTheNodesWhichDoVote() {
        hear(running(voters(0, 1, 2)), 1, 2);
        assertThat(decide(0, DISK_LOST)).isInstanceOf(Verdict.Rebuild.class);
        assertThat(decide(3, DISK_JOINED)).isInstanceOf(Verdict.Keep.class);
        assertThat(roster.majority()).isEqualTo(2);
    }

    @Test
    void aRetiredNodeThatHoldsACopyIsReachedAndWaitedFor() {
        DiskReport.Builder report = running(voters(0, 1, 2));
        report.getMetadataBuilder()
                .addHolders(known(6).setRegion("east"))
                .addOtherHolders(BrokerSet.newBuilder().addIds(id(6)));
        hear(report, 0, 1, 2);
        assertThat(decide(4, DISK_LOST).toString()).contains("it needs [broker " + id(6) + "]");

        NodeConfig retired = roster.nodes().getLast();
        assertThat(KafkaLayout.brokerId(retired)).isEqualTo(id(6));
        assertThat(retired.guardAddress()).isEqualTo(nodes.get(6).guardAddress());
        reports.put(retired, report.build());
        assertThat(decide(4, DISK_LOST)).isInstanceOf(Verdict.Rebuild.class);
    }

    @Test
    void aNodeThatWasAddedLaterIsSupervised() {
        roster.follow(Memberships.of(withNodes(7)));
        assertThat(roster.lineup().nodes())
                .extracting(NodeConfig::guardAddress)
                .isEqualTo(nodes.stream().map(NodeConfig::guardAddress).toList());
        assertThat(roster.wanted()).isEqualTo(nodes.subList(0, 3));
    }

    @Test
    void aNodeThatWasRetiredAndTakenBackKnowsItself() {
        roster.follow(Memberships.of(withNodes(3)));
        roster.follow(Memberships.of(cluster));
        assertThat(roster.wanted()).contains(nodes.get(3));
    }

    @Test
    void votesStayAsTheyAreWhileAMemberHasNoAddress() {
        Members.Builder recorded = Memberships.of(withNodes(7)).toBuilder();
        recorded.getLogNodesBuilderList().forEach(LogNode.Builder::clearHost);
        roster.follow(recorded.build());
        assertThat(roster.allWanted()).isEmpty();
        roster.follow(Memberships.of(withNodes(7)));
        assertThat(roster.allWanted()).contains(nodes.subList(0, 3));
    }

    @Test
    void aNodeThatKnowsOnlyTheEpochIsToldItsLeader() {
        assertThat(KafkaQuorum.lacksLeaderOf(new LeaderAndEpoch(OptionalInt.empty(), 5), 5))
                .isTrue();
        assertThat(KafkaQuorum.lacksLeaderOf(new LeaderAndEpoch(OptionalInt.of(1), 5), 5))
                .isFalse();
        assertThat(KafkaQuorum.lacksLeaderOf(new LeaderAndEpoch(OptionalInt.empty(), 6), 5))
                .isFalse();
    }

    @Test
    void justOneOfHalfTheVotersMayVoteWithNoMemory() {
        hear(running(voters(0, 1, 2, 3)), 1, 2, 4);
        assertThat(decide(0, DISK_LOST)).as("node 5 may know of a later change").isInstanceOf(Verdict.Wait.class);
        hear(running(voters(0, 1, 2, 3)), 5);
        assertThat(decide(0, DISK_LOST)).isEqualTo(new Verdict.LendVote("disk0"));
        assertThat(decide(3, DISK_LOST).toString()).contains("it needs [log0]");

        hear(running(voters(0, 1, 2)), 2);
        assertThat(decide(0, DISK_LOST)).as("it and node 2 would be a majority").isInstanceOf(Verdict.Wait.class);
        assertThat(decide(3, DISK_LOST)).isEqualTo(new Verdict.LendVote("disk3"));

        hear(running(voters(0, 1, 2, 3)), 2);
        hear(DiskReport.newBuilder().setPhase(DISK_LOST).setStandsIn(true), 3);
        assertThat(decide(0, DISK_LOST)).isInstanceOf(Verdict.Wait.class);
    }

    @Test
    void noneMayOfAnOddNumberOrWhereTwoRegionsAreLost() {
        hear(running(voters(0, 1, 2, 3, 4)), 1, 2, 5);
        assertThat(decide(0, DISK_LOST)).isInstanceOf(Verdict.Wait.class);
        reports.clear();
        hear(running(voters(0, 1, 2, 3)), 2, 3, 4, 5);
        assertThat(decide(0, DISK_LOST)).isInstanceOf(Verdict.Wait.class);
    }

    private Verdict decide(int index, DiskPhase phase) {
        roster.hear(reports.values());
        return new Judge(
                        roster,
                        nodes.get(index),
                        DiskStamp.newBuilder().setPhase(phase).build(),
                        reports)
                .decide(0);
    }

    private void hear(DiskReport.Builder report, int... indexes) {
        IntStream.of(indexes).forEach(index -> reports.put(nodes.get(index), report.build()));
    }

    private static DiskReport.Builder running(VoterList voters) {
        return DiskReport.newBuilder()
                .setPhase(DISK_JOINED)
                .setRunning(true)
                .setVoters(voters)
                .setMetadata(BrokerMetadata.getDefaultInstance());
    }

    /** A longer list is a later one. */
    private VoterList voters(int... indexes) {
        VoterList.Builder list = VoterList.newBuilder().setOffset(indexes.length);
        IntStream.of(indexes).forEach(index -> list.addVoters(known(index).setDirectoryId("disk" + index)));
        return list.build();
    }

    private KnownBroker.Builder known(int index) {
        NodeConfig node = nodes.get(index);
        return KnownBroker.newBuilder().setId(id(index)).setHost(node.host()).setPort(node.port());
    }

    private int id(int index) {
        return KafkaLayout.brokerId(nodes.get(index));
    }

    private static ClusterConfig withNodes(int count) {
        return LogNodes.cluster(Path.of("unused"), 12000, count);
    }
}
