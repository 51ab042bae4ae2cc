package dev.tarn.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.known.KnownBug;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.config.SecurityConfig;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldGatewayTest {
    private Access access;

    @BeforeEach
    void secureACluster(@TempDir Path dir) throws Exception {
        ClusterConfig plain =
                new ClusterConfig("test", List.of(node("server", Role.SERVER), node("gateway", Role.GATEWAY)));
        ClusterConfig cluster = new ClusterConfig(
                plain.id(), plain.nodes(), SecurityConfig.in(dir.toString()), plain.votersPerRegion());
        new Authority(cluster).init();
        access = Keyring.of(cluster.asNode("server").security()).keys().access();
    }

    @Test
    void aGatewaysUnmarkedCertificateHasNoNodesRights() {
        assertThat(hasANodesRights("server")).isTrue();
        assertThat(hasANodesRights("gateway")).isFalse();
    }

    @Test
    @KnownBug(value = "O9", failsWith = "a node's rights")
    void norHasThatOfAGatewayWhichTheFileLeavesOut() {
        assertThat(hasANodesRights("unlisted-gateway")).as("a node's rights").isFalse();
    }

    /** The subject is as release 0.2.0 named every node. */
    private boolean hasANodesRights(String name) {
        return access.withSubject("CN=" + name + ",OU=node,UID=0123456789abcdef")
                .filter(Caller::isNode)
                .isPresent();
    }

    private static NodeConfig node(String name, Role role) {
        return new NodeConfig(name, role, "east", name, name, name, 1000, name);
    }
}
