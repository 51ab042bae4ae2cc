package dev.tarn.broker.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.LogVitals;
import dev.tarn.protocol.config.LogNodes;
import dev.tarn.protocol.config.NodeConfig;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Broker 1 leads a partition that brokers 1, 2 and 3 hold. */
class StallsTest {
    static final Partition.Need ANY_TWO = new Partition.Need(2, 2, String::valueOf);

    private static final int[] ALL = {1, 2, 3};
    private static final int[] NONE = {};
    private static final Partition WHOLE = new Partition(1, ALL, ALL, NONE, ANY_TWO);
    private static final Partition ALONE = new Partition(1, ALL, new int[] {1}, new int[] {2}, ANY_TWO);
    private static final Stalls.Brokers SOUND = new Stalls.Brokers(Set.of(), Set.of(1, 2, 3), (_, _) -> true);

    private final Stalls stalls = new Stalls(0);
    private long nowMs;

    /** Returns those that it deposes. */
    private List<Integer> watch(long forMs, List<Partition> partitions, Stalls.Brokers brokers) {
        List<Integer> deposed = new ArrayList<>();
        for (long endMs = nowMs + forMs; nowMs < endMs; ) {
            nowMs += 500;
            stalls.observe(partitions, brokers, nowMs).ifPresent(deposed::add);
        }
        return deposed;
    }

    @Test
    void aLeaderThatNoSoundCopyCanJoinIsDeposedAndSitsOutForAWhile() {
        assertThat(watch(4_000, List.of(ALONE), SOUND)).isEmpty();
        assertThat(watch(2_000, List.of(ALONE), SOUND)).containsExactly(1);
        watch(5_000, List.of(WHOLE), SOUND);
        assertThat(stalls.deposed()).containsExactly(1);
        watch(6_000, List.of(WHOLE), SOUND);
        assertThat(stalls.deposed()).isEmpty();
    }

    @Test
    void soIsOneThatSavesNothingWithAllCopiesInSync() {
        assertThat(watch(60_000, List.of(WHOLE), SOUND)).isEmpty();
        assertThat(watch(6_000, List.of(WHOLE), new Stalls.Brokers(Set.of(1), Set.of(2, 3), SOUND.links())))
                .containsExactly(1);
    }

    @Test
    void aPushThatWaitsDeposesNobody() {
        Partition push = new Partition(1, ALL, ALONE.inSync(), ALONE.eligible(), ANY_TWO, true);
        assertThat(watch(60_000, List.of(push, WHOLE), SOUND)).isEmpty();
    }

    @Test
    void itStaysWhereNoOtherCouldSave() {
        Partition lastHolder = new Partition(1, ALL, new int[] {1}, NONE, ANY_TWO);
        Stalls.Brokers oneUnfit = new Stalls.Brokers(Set.of(), Set.of(1, 2), SOUND.links());
        Stalls.Brokers apart = new Stalls.Brokers(Set.of(), SOUND.fit(), (a, b) -> a == b || a == 1 || b == 1);

        assertThat(watch(60_000, List.of(lastHolder), SOUND)).isEmpty();
        assertThat(watch(60_000, List.of(ALONE), oneUnfit)).isEmpty();
        assertThat(watch(60_000, List.of(ALONE), apart)).isEmpty();
    }

    /** As during a move: brokers 1 and 4 are in one region. */
    @Test
    void copiesInOneRegionCountAsOne() {
        Partition.Need need = new Partition.Need(2, 2, broker -> String.valueOf(broker % 3));
        int[] moving = {1, 2, 3, 4};
        Partition inOneRegion = new Partition(1, moving, new int[] {1, 4}, NONE, need);
        Partition inTwo = new Partition(1, moving, new int[] {1, 2, 4}, NONE, need);

        assertThat(watch(6_000, List.of(inOneRegion), new Stalls.Brokers(Set.of(), Set.of(1, 2, 4), SOUND.links())))
                .containsExactly(1);
        assertThat(new Bench().choose(List.of(2), List.of(inTwo), Set.of(), SOUND.links(), nowMs))
                .as("the only copy in sync in a second region")
                .isEmpty();
    }

    @Test
    void onlyASoundNodeWithRoomIsFitToSucceed() {
        LogVitals sound = LogVitals.newBuilder()
                .setTotalBytes(1L << 40)
                .setFreeBytes(1L << 39)
                .build();
        Map<NodeConfig, LogVitals> heard = new HashMap<>();
        Map.of(
                        "sound", sound.toBuilder(),
                        "full", sound.toBuilder().setFreeBytes(0),
                        "refusing", sound.toBuilder().setRefusing(true),
                        "hung", sound.toBuilder().setSyncMicros(6_000_000),
                        "stalled", sound.toBuilder().setStalledMs(6_000),
                        "deaf", sound.toBuilder().setQuorumSilent(true))
                .forEach((name, vitals) -> heard.put(LogNodes.at(name, "east", "host", 1), vitals.build()));
        Survey survey = new Survey(List.of("east"), heard);

        assertThat(survey.fit()).map(NodeConfig::name).containsExactly("sound");
        assertThat(survey.stuck()).map(NodeConfig::name).containsExactlyInAnyOrder("hung", "stalled", "deaf");
    }

    @Test
    void leadersThatAreNotEachOthersSuccessorsDoNotWaitInLine() {
        List<Partition> rack = IntStream.of(4, 5, 6)
                .mapToObj(leader ->
                        new Partition(leader, new int[] {leader, 2, 3}, new int[] {leader}, new int[] {2}, ANY_TWO))
                .toList();

        assertThat(watch(7_000, rack, SOUND)).containsExactlyInAnyOrder(4, 5, 6);
    }

    @Test
    void itStaysWhileCopiesFallIn() {
        for (int left = 20; left > 0; left--) {
            assertThat(watch(3_000, Collections.nCopies(left, ALONE), SOUND)).isEmpty();
        }
    }

    @Test
    void eachChangeThatDoesNotHelpGivesTheNextLeaderLonger() {
        assertThat(watch(40_000, List.of(ALONE), SOUND)).hasSize(3);
        watch(11_000, List.of(WHOLE), SOUND);
        assertThat(watch(6_000, List.of(ALONE), SOUND)).hasSize(1);
    }
}
