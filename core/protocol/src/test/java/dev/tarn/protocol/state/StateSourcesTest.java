package dev.tarn.protocol.state;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StateSourcesTest {
    @Test
    void aSmallRegionAsksControllersAndThenEveryPeer() {
        ClusterConfig cluster = cluster(2);
        assertThat(StateSources.of(cluster, cluster.node("west-1")))
                .containsExactly("west-c:1", "east-c:1", "west-0:1", "east-0:1", "east-1:1");
    }

    @Test
    void noNodeOfALargeRegionIsFollowedByMoreThanForty() {
        ClusterConfig cluster = cluster(1500);
        Map<String, Long> followers = cluster.nodes(Role.SERVER, "east").stream()
                .collect(groupingBy(server -> StateSources.of(cluster, server).get(0), counting()));
        assertThat(followers).hasSize(41).containsEntry("east-c:1", 40L);
        assertThat(followers.values()).allMatch(count -> count <= 40);
        assertThat(StateSources.of(cluster, cluster.node("east-79")))
                .containsExactly("east-39:1", "east-0:1", "east-1:1", "east-c:1");
    }

    private static ClusterConfig cluster(int servers) {
        List<NodeConfig> nodes = new ArrayList<>();
        for (String region : List.of("east", "west")) {
            nodes.add(node(region + "-c", Role.CONTROLLER, region));
            for (int i = 0; i < servers; i++) {
                nodes.add(node(region + "-" + i, Role.SERVER, region));
            }
        }
        return new ClusterConfig("test", nodes);
    }

    private static NodeConfig node(String name, Role role, String region) {
        return new NodeConfig(name, role, region, name, name, name, 1, name);
    }
}
