package dev.tarn.e2e.membership;

import static dev.tarn.e2e.support.SmallCluster.on;
import static dev.tarn.e2e.support.SmallCluster.only;
import static dev.tarn.e2e.support.SmallCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.SmallCluster;
import dev.tarn.local.LocalCluster;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.ClusterFile;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Follows the runbook to add and retire a log node, and to put one region in another's place, with no restart of the rest. */
@Tag("long")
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
            addAndRetireALogNode(cluster, rows);

            List<NodeConfig> north = List.of(
                    on(cluster.layout.node("east-gateway-1"), "north", Role.LOG, 1),
                    on(cluster.layout.node("central-gateway-1"), "north", Role.CONTROLLER, 1),
                    on(cluster.layout.node("west-gateway-1"), "north", Role.SERVER, 1));
            ClusterConfig four = with(cluster.tarn.config(), north);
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

                // The retired node still runs, and must not take its vote back.
                soon().during(Duration.ofSeconds(6))
                        .until(() -> cluster.kafka
                                        .describeMetadataQuorum()
                                        .quorumInfo()
                                        .get()
                                        .voters()
                                        .size()
                                == 3);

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

    private static void addAndRetireALogNode(SmallCluster cluster, Dataset rows) throws IOException {
        NodeConfig added = on(cluster.layout.node("east-controller-2"), "east", Role.LOG, 2);
        ClusterConfig before = cluster.tarn.config();
        ClusterFile.write(cluster.tarn.file(), with(before, List.of(added)));
        cluster.tarn.tarn("cluster", "apply", "--confirm");
        LocalCluster grown = LocalCluster.open(cluster.tarn.file().getParent());
        grown.tieToThisProcess();
        try {
            grown.up();
            awaitEasternCopies(cluster, rows, "east-log-1", "east-log-2");
            ClusterFile.write(cluster.tarn.file(), before);
            cluster.tarn.tarn("cluster", "apply", "--confirm");
            awaitEasternCopies(cluster, rows, "east-log-1", "east-log-1");
        } finally {
            grown.stop(List.of(grown.node(added.name())));
        }
    }

    private static void awaitEasternCopies(SmallCluster cluster, Dataset rows, String... nodes) {
        soon().untilAsserted(() -> assertThat(
                        cluster.describe(Topic.stream(rows)).partitions())
                .flatMap(TopicPartitionInfo::replicas)
                .filteredOn(broker -> broker.rack().equals("east"))
                .map(Node::id)
                .containsExactlyInAnyOrderElementsOf(
                        Stream.of(nodes).map(KafkaLayout::brokerId).toList()));
    }

    private static ClusterConfig with(ClusterConfig cluster, List<NodeConfig> more) {
        return new ClusterConfig(
                cluster.id(),
                Stream.concat(cluster.nodes().stream(), more.stream()).toList());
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
}
