package dev.tarn.e2e.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.local.Layout;
import dev.tarn.local.LocalCluster;
import dev.tarn.local.LocalNode;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedProcessIT {
    @Test
    void serversThatShareAProcessAreFoundKilledAndStartedAgainTogether(@TempDir Path dir) {
        LocalCluster cluster = LocalCluster.create(dir, Layout.onFreePorts(1, 33), SharedProcessIT::inOneZone);
        cluster.tieToThisProcess();
        try {
            cluster.up();
            LocalCluster found = LocalCluster.open(dir);
            List<LocalNode> servers = found.nodes(node -> node.role() == Role.SERVER);
            assertThat(servers.stream()
                            .map(server -> server.process().orElseThrow())
                            .distinct())
                    .hasSize(3);
            assertThat(found.node("east-server-20").metrics().orElseThrow())
                    .contains("east-server-20")
                    .doesNotContain("east-server-21");

            found.node("east-server-20").kill();
            assertThat(servers).filteredOn(LocalNode::isUp).hasSize(2);

            cluster.up();
            assertThat(servers).allMatch(LocalNode::isReady);
        } finally {
            cluster.kill(cluster.nodes());
        }
    }

    private static ClusterConfig inOneZone(ClusterConfig config) {
        return new ClusterConfig(
                config.id(),
                config.nodes().stream()
                        .map(node -> new NodeConfig(
                                node.name(),
                                node.role(),
                                node.region(),
                                "one",
                                node.host(),
                                node.listen(),
                                node.port(),
                                node.dir()))
                        .toList());
    }
}
