package dev.tarn.cli;

import static dev.tarn.cli.SmallCluster.only;
import static dev.tarn.cli.SmallCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.TarnClient;
import dev.tarn.local.LocalCluster;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.ClusterFile;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

/** Follows the runbook to put one region in another's place, with no restart of the rest. */
class RegionChangeIT {
    private static final byte[] LATER = {1};

    @Test
    void copiesAndVotesFollowTheMembers() throws Exception {
        try (SmallCluster cluster = new SmallCluster()) {
            cluster.tarn.local().up();
            Dataset rows;
            try (TarnClient client = cluster.connect("east")) {
                rows = cluster.createFilled(client, "rows");
            }
            List<NodeConfig> north = List.of(
                    inNorth(cluster.layout.node("east-gateway-1"), Role.LOG),
                    inNorth(cluster.layout.node("central-gateway-1"), Role.CONTROLLER),
                    inNorth(cluster.layout.node("west-gateway-1"), Role.SERVER));
            ClusterConfig four = new ClusterConfig(
                    cluster.layout.id(),
                    Stream.concat(cluster.tarn.config().nodes().stream(), north.stream())
                            .toList());
            ClusterFile.write(cluster.tarn.file(), four);
            assertThat(cluster.tarn.run("cluster", "apply").stderr()).contains("adds a copy of the log in north");
            LocalCluster grown = LocalCluster.open(cluster.tarn.file().getParent());
            grown.tieToThisProcess();
            try {
                cluster.tarn.tarn("cluster", "apply", "--confirm");
                grown.up();
                awaitMembers(cluster, rows, "east", "central", "west", "north");

                cluster.tarn.tarn("region", "drain", "west");
                ClusterConfig three = only(four, node -> !node.region().equals("west"));
                ClusterFile.write(cluster.tarn.file(), three);
                cluster.tarn.tarn("cluster", "apply", "--confirm");
                awaitMembers(cluster, rows, "east", "central", "north");
                soon().until(() -> cluster.metric("tarn_controller_topics_moving") == 0);

                // The new region now stands in for a lost one.
                grown.kill(grown.nodes(
                        node -> node.region().equals("west") || node.region().equals("central")));
                try (TarnClient client = TarnClient.connect(three, "north")) {
                    soon().untilAsserted(() -> client.raw("rows").put(LATER, LATER));
                    soon().until(() -> client.raw("rows").get(LATER).value() != null);
                    assertThat(client.raw("rows").getAll(SmallCluster.KEYS).values())
                            .containsExactlyElementsOf(SmallCluster.KEYS);
                    assertThat(client.admin().state().getRegionsMap()).containsOnlyKeys("east", "central", "north");
                }
            } finally {
                grown.kill(grown.nodes());
            }
        }
    }

    private static void awaitMembers(SmallCluster cluster, Dataset rows, String... regions) {
        for (Topic topic : List.of(Topic.CONTROL, Topic.stream(rows))) {
            soon().untilAsserted(() -> assertThat(cluster.describe(topic).partitions())
                    .allSatisfy(partition ->
                            assertThat(partition.isr()).extracting(Node::rack).containsExactlyInAnyOrder(regions)));
        }
        List<Integer> voters = Stream.of(regions)
                .map(region -> KafkaLayout.brokerId(region + "-log-1"))
                .toList();
        soon().untilAsserted(() -> assertThat(cluster.kafka
                        .describeMetadataQuorum()
                        .quorumInfo()
                        .get()
                        .voters())
                .extracting(QuorumInfo.ReplicaState::replicaId)
                .containsExactlyInAnyOrderElementsOf(voters));
    }

    /** On the ports of a node that doesn't run. */
    private static NodeConfig inNorth(NodeConfig unused, Role role) {
        String name = "north-" + role + "-1";
        String dir = Path.of(unused.dir()).resolveSibling(name).toString();
        return new NodeConfig(name, role, "north", name, unused.host(), unused.listen(), unused.port(), dir);
    }
}
