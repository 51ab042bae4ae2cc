package dev.tarn.e2e.membership;

import static dev.tarn.e2e.support.SmallCluster.KEYS;
import static dev.tarn.e2e.support.SmallCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.RawDataset;
import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.SmallCluster;
import dev.tarn.local.LocalCluster;
import dev.tarn.local.LocalNode;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.ClusterFile;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the runbook to three voters a region, and then loses a region and one more of them. */
@Tag("long")
class NineLogNodesIT {
    @Test
    void commandsAndPushesOutlastARegionAndOneMoreNode(@TempDir Path dir) throws Exception {
        try (SmallCluster cluster = new SmallCluster()) {
            ClusterConfig nine = withNineLogNodes(cluster);
            ClusterFile.write(cluster.tarn.file(), nine);
            LocalCluster before = open(cluster);
            LocalCluster after = before;
            try {
                before.up();
                idlePartitionsStayFreshAndAddNothingToTheLog(cluster, before);

                before.kill(List.of(before.node("east-log-3")));
                ClusterFile.write(cluster.tarn.file(), nine.withVotersPerRegion(3));
                cluster.tarn.tarn("cluster", "apply", "--confirm");
                after = open(cluster);
                theChangeOutlastsARegion(cluster, after);
                for (String number : List.of("2", "3", "1")) {
                    for (String region : nine.regions()) {
                        List<LocalNode> next = List.of(after.node(region + "-log-" + number));
                        after.stop(next);
                        assertThat(after.start(next, Duration.ofMinutes(2))).isEmpty();
                    }
                }
                soon().until(() -> cluster.kafka
                                .describeMetadataQuorum()
                                .quorumInfo()
                                .get()
                                .voters()
                                .size()
                        == 9);
                soon().until(() -> controlCopiesInSync(cluster).size() == 6);

                int holder = controlCopiesInSync(cluster).stream()
                        .filter(broker -> broker.rack().equals("central"))
                        .findFirst()
                        .orElseThrow()
                        .id();
                after.kill(after.nodes(node -> node.region().equals("west")
                        || (node.role() == Role.LOG && KafkaLayout.brokerId(node) == holder)));
                soon().until(() -> controlCopiesInSync(cluster).size() == 3);
                cluster.tarn.tarn("dataset", "create", "late", "--key", "id", "--partitions", "3");
                cluster.tarn.tarn(
                        "push",
                        "late",
                        Files.writeString(dir.resolve("rows.csv"), "id,name\n1,a\n2,b\n")
                                .toString());
                assertThat(cluster.tarn.tarn("get", "late", "2").toString()).contains("\"b\"");

                // The two copies that are left in east are one region, which may save nothing.
                after.kill(after.nodes(
                        node -> node.role() == Role.LOG && node.region().equals("central")));
                try (TarnClient client = TarnClient.connect(nine, "east")) {
                    assertThat(client.log().append(Topic.CONTROL, 0, new byte[0]))
                            .failsWithin(Duration.ofSeconds(40));
                }
            } finally {
                after.kill(after.nodes());
            }
        }
    }

    /** One of its nodes was down already, so the change is still under way. */
    private static void theChangeOutlastsARegion(SmallCluster cluster, LocalCluster local) {
        local.kill(local.nodes(node -> node.role() == Role.LOG && node.region().equals("east")));
        try (TarnClient client = cluster.connect("central")) {
            KEYS.forEach(key -> soon().untilAsserted(() -> client.raw("idle").put(key, key)));
        }
        local.up();
    }

    private static void idlePartitionsStayFreshAndAddNothingToTheLog(SmallCluster cluster, LocalCluster local)
            throws Exception {
        ClusterConfig config = local.config();
        try (TarnClient client = TarnClient.connect(config, "east");
                KafkaLogAdmin admin = new KafkaLogAdmin(config)) {
            Dataset idle = cluster.createFilled(client, "idle");
            RawDataset rows = client.raw("idle");
            // Until five seconds pass without a record, and a read then shows that the lag didn't grow meanwhile.
            soon().untilAsserted(() -> {
                List<Long> ends = admin.endOffsets(Topic.stream(idle), 2).get();
                Thread.sleep(5_000);
                assertThat(rows.getAll(KEYS).lagMs()).isLessThan(3_000);
                assertThat(admin.endOffsets(Topic.stream(idle), 2).get()).isEqualTo(ends);
            });

            local.kill(local.nodes(node -> node.role() == Role.CONTROLLER));
            Thread.sleep(6_000);
            for (int read = 0; read < 50; read++) {
                var result = rows.getAll(KEYS);
                assertThat(result.lagMs()).isLessThan(3_000);
                assertThat(result.streamLagMs()).isLessThan(3_000);
                Thread.sleep(100);
            }
            local.up();
        }
    }

    private static List<Node> controlCopiesInSync(SmallCluster cluster) throws Exception {
        return cluster.describe(Topic.CONTROL).partitions().getFirst().isr();
    }

    private static LocalCluster open(SmallCluster cluster) {
        LocalCluster opened = LocalCluster.open(cluster.tarn.file().getParent());
        opened.tieToThisProcess();
        return opened;
    }

    private static ClusterConfig withNineLogNodes(SmallCluster cluster) {
        List<NodeConfig> nodes = new ArrayList<>(cluster.tarn.config().nodes());
        for (String region : cluster.layout.regions()) {
            nodes.add(SmallCluster.on(cluster.layout.node(region + "-controller-2"), region, Role.LOG, 2));
            nodes.add(SmallCluster.on(cluster.layout.node(region + "-gateway-1"), region, Role.LOG, 3));
        }
        return new ClusterConfig(cluster.layout.id(), nodes);
    }
}
