package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.LogNode;
import dev.tarn.proto.Members;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.PartitionReassignment;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

/** A node's name begins with the letter of its region. */
class MovesTest {
    private static final Topic STREAM = Topic.stream(7);

    @Test
    void aPartitionMovesInOneRegionAtATime() {
        Moves moves = new Moves(brokers("c2 e2 w1", "c1 c2 e1 e2 w1", ""));
        assertThat(moves.next(ids("e1 c1 w1"), ids("e1 c1 w1"), ids("w1 c2 e2")))
                .contains(ids("e1 c2 w1"));
        assertThat(moves.next(ids("e1 c2 w1"), ids("e1 c2 w1"), ids("c2 w1 e2")))
                .contains(ids("e2 c2 w1"));
    }

    @Test
    void aRetiredCopyCountsAndStaysUntilAllOthersAreInSync() {
        Brokers brokers = brokers("c1 e1 n1", "c1 e1 n1 w1", "");
        Moves moves = new Moves(brokers);
        assertThat(brokers.safe(ids("c1 e1 w1"))).isTrue();
        assertThat(moves.next(ids("c1 e1 w1"), ids("c1 e1"), ids("c1 e1 n1"))).contains(ids("c1 e1 w1 n1"));
        assertThat(moves.next(ids("c1 e1 w1 n1"), ids("c1 w1 n1"), ids("c1 e1 n1")))
                .isEmpty();
        assertThat(moves.next(ids("c1 e1 w1 n1"), ids("c1 e1 n1"), ids("c1 e1 n1")))
                .contains(ids("c1 e1 n1"));
    }

    @Test
    void aDeadBrokerGetsNoMoveAndHoldsUpNone() {
        PartitionReassignment move = new PartitionReassignment(ids("e2 c1 w1 e1"), ids("e2"), ids("e1"));
        Moves member = new Moves(brokers("c1 e1 e2 w1", "c1 e1 w1", "e2"));
        assertThat(member.next(ids("e1 c1 w1"), ids("e1 c1 w1"), ids("e2 c1 w1")))
                .isEqualTo(Optional.empty());
        assertThat(member.isCopying(move)).isFalse();
        assertThat(member.isAbandoned(move)).isFalse();
        assertThat(new Moves(brokers("c1 e1 w1", "c1 e1 w1", "e2")).isAbandoned(move))
                .isTrue();
    }

    @Test
    void theMinimumRisesOnlyOnceEveryPartitionHasItsNewCopy() {
        Brokers four = brokers("c1 e1 n1 w1", "c1 e1 n1 w1", "");
        assertThat(four.inSyncNeeded(STREAM, List.of(ids("c1 e1 n1 w1"), ids("c1 e1 w1"))))
                .isEqualTo(2);
        assertThat(four.inSyncNeeded(STREAM, List.of(ids("c1 e1 n1 w1")))).isEqualTo(3);
        assertThat(four.inSyncNeeded(STREAM, List.of(ids("c1")))).isEqualTo(2);
        assertThat(brokers("c1 e1 n1", "c1 e1 n1 w1", "").inSyncNeeded(STREAM, List.of(ids("c1 e1 n1 w1"))))
                .isEqualTo(2);

        Brokers six = brokers("c1 c2 e1 e2 w1 w2", "c1 c2 e1 e2 w1 w2", "");
        assertThat(six.inSyncNeeded(Topic.CONTROL, List.of(ids("c1 c2 e1 e2 w1"))))
                .isEqualTo(2);
        assertThat(six.inSyncNeeded(Topic.CONTROL, List.of(ids("c1 c2 e1 e2 w1 w2"))))
                .isEqualTo(3);
    }

    @Test
    void aNewTopicLeavesOutARegionWhoseNodesHaveNeverRun() {
        Brokers brokers = brokers("c1 e1 n1 w1", "c1 e1", "w1");
        assertThat(brokers.repair(STREAM, 0, brokers.place(STREAM, 0, "n")))
                .containsExactlyInAnyOrderElementsOf(ids("c1 e1 w1"));
    }

    @Test
    void nothingIsRetiredBeforeItsSuccessorRuns() {
        assertThatThrownBy(() -> change("c1 e1 w1", "c1 e2 w1", "c1 e1 w1", "")).hasMessageContaining("has ever run");
        assertThatThrownBy(() -> change("c1 e1 e2 w1", "c1 e2 w1", "c1 e1 w1", "e2"))
                .hasMessageContaining("is up");
        assertThatThrownBy(() -> change("c1 e1 w1", "c1 e1 n1", "c1 e1", "w1")).hasMessageContaining("only [c, e]");
        assertThatThrownBy(() -> change("c1 e1 n1 w1", "c1 e1 n1", "c1 n1 w1", "e1"))
                .hasMessageContaining("only [c, n]");
        change("c1 e1 w1", "c1 e1 n1 w1", "c1 e1", "w1");
        change("c1 e1 n1 w1", "c1 e1 n1", "c1 e1 n1", "w1");
        change("c1 e1 n1 w1", "c1 e1 w1", "c1 e1", "w1");
    }

    private static void change(String from, String to, String up, String down) {
        brokers(from, up, down).checkChangeTo(brokers(to, up, down), members(to).getLogRegionsList());
    }

    private static Brokers brokers(String members, String up, String down) {
        List<Node> registered = Stream.concat(
                        names(up).map(name -> node(name, false)), names(down).map(name -> node(name, true)))
                .toList();
        return Brokers.of(members(members), registered);
    }

    /** All of them vote. */
    private static Members members(String list) {
        Members.Builder members = Members.newBuilder()
                .addAllLogRegions(names(list).map(MovesTest::region).distinct().toList());
        names(list)
                .forEach(name -> members.addLogNodes(LogNode.newBuilder()
                        .setName(name)
                        .setRegion(region(name))
                        .setVoter(true)));
        return members.build();
    }

    private static Node node(String name, boolean fenced) {
        return new Node(KafkaLayout.brokerId(name), name, 7000, region(name), fenced);
    }

    private static String region(String name) {
        return name.substring(0, 1);
    }

    private static List<Integer> ids(String list) {
        return names(list).map(KafkaLayout::brokerId).toList();
    }

    private static Stream<String> names(String list) {
        return Stream.of(list.split(" ", -1)).filter(name -> !name.isEmpty());
    }
}
