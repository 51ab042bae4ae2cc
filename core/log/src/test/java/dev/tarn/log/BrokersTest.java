package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BrokersTest {
    private static final List<String> REGIONS = List.of("central", "east", "west");
    private static final List<List<Integer>> IDS = List.of(List.of(1, 2, 3), List.of(4, 5), List.of(6));

    @Test
    void aNewTopicAvoidsDeadBrokersButLeavesNoRegionOut() {
        Brokers brokers = brokers(IDS, Set.of(1, 3, 4), 1);
        assertThat(copies(place(brokers, 60)).elementSet()).containsExactlyInAnyOrder(1, 3, 4, 6);
        assertThat(place(brokers, 60)).allMatch(brokers::safe);
    }

    @Test
    void aBrokerThatWasAwayTakesItsShareAndNoMoreMoves() {
        List<List<Integer>> uneven = place(brokers(IDS, Set.of(1, 3, 4, 6), 1), 60);
        Brokers brokers = brokers(IDS, Set.of(1, 2, 3, 4, 6), 1);
        List<List<Integer>> balanced = brokers.balance(uneven);

        assertThat(List.of(1, 2, 3)).allMatch(broker -> copies(balanced).count(broker) == 20);
        assertThat(copies(balanced).count(5)).isZero();
        assertThat(IntStream.range(0, 60).filter(i -> !balanced.get(i).equals(uneven.get(i))))
                .hasSize(20);
        assertThat(brokers.balance(balanced)).isEqualTo(balanced);
    }

    @Test
    void aRepairKeepsTheCopiesThatAreOnMembers() {
        Brokers brokers = brokers(IDS, Set.of(1, 2, 3, 4, 6), 1);
        assertThat(brokers.safe(List.of(2, 3, 6))).isFalse();
        assertThat(brokers.repair(Topic.CONTROL, 0, List.of(6, 99, 2))).containsExactly(6, 2, 4);
    }

    @Test
    void theControlLogGainsAndLosesItsSecondCopies() {
        List<List<Integer>> nine = List.of(List.of(1, 2, 3), List.of(4, 5, 6), List.of(7, 8, 9));
        Set<Integer> up = Set.of(1, 3, 4, 5, 6);
        Brokers doubled = brokers(nine, up, 2);
        List<Integer> six = doubled.repair(Topic.CONTROL, 0, List.of(4, 7, 1));
        assertThat(six).containsExactly(4, 7, 1, 3, 5, 8);
        assertThat(doubled.repair(Topic.CONTROL, 0, six)).isEqualTo(six);
        assertThat(doubled.repair(Topic.stream(7), 0, List.of(4, 7, 1))).containsExactly(4, 7, 1);
        assertThat(brokers(nine, up, 1).repair(Topic.CONTROL, 0, six)).containsExactly(4, 7, 1);
    }

    private static Brokers brokers(List<List<Integer>> ids, Set<Integer> up, int controlCopies) {
        Map<Integer, String> racks = new HashMap<>();
        IntStream.range(0, 3).forEach(region -> ids.get(region).forEach(id -> racks.put(id, REGIONS.get(region))));
        return new Brokers(REGIONS, ids, racks, up, 3, controlCopies);
    }

    private static List<List<Integer>> place(Brokers brokers, int partitions) {
        return IntStream.range(0, partitions)
                .mapToObj(partition -> brokers.place(Topic.stream(7), partition, ""))
                .toList();
    }

    private static Multiset<Integer> copies(List<List<Integer>> partitions) {
        Multiset<Integer> copies = HashMultiset.create();
        partitions.forEach(copies::addAll);
        return copies;
    }
}
