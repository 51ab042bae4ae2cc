package dev.tarn.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.ClusterFile;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
    @TempDir
    Path dir;

    @Test
    void theDefaultLayoutHasThreeRegionsOnLoopback() {
        ClusterConfig config = new Layout(Layout.DEFAULT_SERVERS, 9000).toConfig(dir);
        assertThat(config.regions()).containsExactly("east", "central", "west");
        assertThat(config.nodes()).hasSize(24).allSatisfy(node -> {
            assertThat(node.listen()).isEqualTo("127.0.0.1");
            assertThat(node.metricsPort()).isBetween(9000, 9999);
        });
        assertThat(config.nodes(Role.SERVER, "west"))
                .extracting(NodeConfig::zone)
                .doesNotHaveDuplicates();
    }

    @Test
    void serversOfALargeClusterShareProcessesOnlyWithinTheirZone() throws IOException {
        ClusterFile.write(dir.resolve(LocalCluster.FILE_NAME), new Layout(300, 9000).toConfig(dir));
        LocalCluster cluster = LocalCluster.open(dir);
        cluster.node("west-server-200").setOptions(NodeOptions.DEFAULT);

        List<List<LocalNode>> processes = Processes.of(cluster.nodes());

        assertThat(processes.stream().flatMap(List::stream)).containsExactlyInAnyOrderElementsOf(cluster.nodes());
        assertThat(processes)
                .hasSize(106)
                .allMatch(nodes -> nodes.size() <= 33)
                .contains(List.of(cluster.node("east-server-12")), List.of(cluster.node("west-server-200")))
                .allMatch(nodes -> nodes.stream()
                                .map(node -> node.config().zone())
                                .distinct()
                                .count()
                        == 1);
    }

    @Test
    void theHeaviestProcessesGetACoreEachOnlyWhereTheyFillTheMachine() throws IOException {
        ClusterFile.write(dir.resolve(LocalCluster.FILE_NAME), new Layout(200, 9000).toConfig(dir));
        List<List<LocalNode>> processes = LocalCluster.open(dir).processes();

        assertThat(HomeCores.pinned(processes, 32)).hasSize(18).allMatch(process -> process.size() > 1);
        assertThat(HomeCores.pinned(processes, 16)).isEmpty();
        assertThat(HomeCores.pinned(processes, 64)).isEmpty();
    }

    @Test
    void aBusyPortIsNamedAndNothingIsWritten() throws IOException {
        Layout layout = Layout.onFreePorts(1);
        try (ServerSocket taken = new ServerSocket(layout.firstPort() + 5, 1, InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(() -> LocalCluster.create(dir, layout))
                    .hasMessageContaining("Port " + taken.getLocalPort() + ", which east-controller-1 needs");
        }
        assertThat(dir).isEmptyDirectory();
    }

    @Test
    void aReusedPidIsNeverSignalled() throws IOException {
        LocalCluster cluster = LocalCluster.create(dir, Layout.onFreePorts(1));
        Process stranger = new ProcessBuilder("sleep", "60").start();
        try {
            Files.writeString(dir.resolve("pids/east-server-1.pid"), stranger.pid() + "\n");
            assertThat(cluster.node("east-server-1").isUp()).isFalse();
            cluster.down();
            assertThat(stranger.isAlive()).isTrue();
        } finally {
            stranger.destroy();
        }
    }

    @Test
    void anExistingClusterIsNeverReplaced() {
        String id = LocalCluster.create(dir, Layout.onFreePorts(1)).config().id();
        assertThatThrownBy(() -> LocalCluster.create(dir, Layout.onFreePorts(2)))
                .hasMessageContaining("already holds a cluster");
        assertThat(LocalCluster.open(dir).config().id()).isEqualTo(id);
    }
}
