package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KafkaLayoutTest {
    private static final List<String> REGIONS = List.of("east", "central", "west");

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 6})
    void eachRegionGetsOneCopyAndEachBrokerAnEqualShare(int brokersPerRegion) {
        KafkaLayout layout = layout("a", brokersPerRegion);
        Map<Integer, String> regions = new HashMap<>();
        layout.brokers().forEach(node -> regions.put(KafkaLayout.brokerId(node), node.region()));
        Multiset<Integer> copies = HashMultiset.create();
        Multiset<Integer> leaders = HashMultiset.create();
        for (int partition = 0; partition < 720; partition++) {
            List<Integer> replicas = KafkaLayout.replicas(ids(layout), Topic.stream(-77), partition, -1);
            assertThat(replicas.stream().map(regions::get)).containsExactlyInAnyOrderElementsOf(REGIONS);
            copies.addAll(replicas);
            leaders.add(replicas.get(0));
        }
        for (int broker : regions.keySet()) {
            assertThat(copies.count(broker)).isBetween(720 / brokersPerRegion - 1, 720 / brokersPerRegion + 1);
            assertThat(leaders.count(broker)).isBetween(240 / brokersPerRegion - 1, 240 / brokersPerRegion + 1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 6})
    void aPushSharesNoPairOfBrokersWithAStream(int brokersPerRegion) {
        KafkaLayout layout = layout("a", brokersPerRegion);
        assertThat(pairs(layout, Topic.batch(-77, 1L << 40)))
                .doesNotContainAnyElementsOf(pairs(layout, Topic.stream(-77)));
    }

    @Test
    void aPushIsLedByAllBrokersOfItsOwnRegion() {
        KafkaLayout layout = layout("a", 4);
        List<List<Integer>> ids = ids(layout);
        int west = REGIONS.indexOf("west");
        Multiset<Integer> leaders = HashMultiset.create();
        for (int partition = 0; partition < 720; partition++) {
            List<Integer> replicas = KafkaLayout.replicas(ids, Topic.batch(5, 6), partition, west);
            assertThat(replicas)
                    .containsExactlyInAnyOrderElementsOf(KafkaLayout.replicas(ids, Topic.batch(5, 6), partition, -1));
            leaders.add(replicas.get(0));
        }
        for (NodeConfig broker : layout.brokers()) {
            assertThat(leaders.count(KafkaLayout.brokerId(broker)))
                    .isEqualTo(broker.region().equals("west") ? 180 : 0);
        }
    }

    private static List<List<Integer>> ids(KafkaLayout layout) {
        return REGIONS.stream()
                .map(region -> layout.brokers().stream()
                        .filter(node -> node.region().equals(region))
                        .map(KafkaLayout::brokerId)
                        .toList())
                .toList();
    }

    private static Set<Set<Integer>> pairs(KafkaLayout layout, Topic topic) {
        Set<Set<Integer>> pairs = new HashSet<>();
        for (int partition = 0; partition < 720; partition++) {
            List<Integer> replicas = KafkaLayout.replicas(ids(layout), topic, partition, -1);
            pairs.addAll(Sets.combinations(Set.copyOf(replicas), 2));
        }
        return pairs;
    }

    @Test
    void aClusterKnowsItsOwnTopicsAndNoOthers() {
        for (Topic topic : List.of(Topic.CONTROL, Topic.stream(-1), Topic.batch(5, Long.MIN_VALUE))) {
            String name = layout("a", 1).name(topic);
            assertThat(layout("a", 1).parse(name)).contains(topic);
            assertThat(layout("b", 1).parse(name)).isEmpty();
        }
    }

    private static KafkaLayout layout(String clusterId, int brokersPerRegion) {
        List<NodeConfig> nodes = new ArrayList<>();
        for (String region : REGIONS) {
            for (int i = 0; i < brokersPerRegion; i++) {
                nodes.add(new NodeConfig(region + i, Role.LOG, region, "a", "127.0.0.1", "127.0.0.1", 12000, "unused"));
            }
        }
        return new KafkaLayout(new ClusterConfig(clusterId, nodes));
    }
}
