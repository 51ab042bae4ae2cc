package dev.tarn.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.config.SecurityConfig;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldGatewayTest {
    @Test
    void aGatewaysUnmarkedCertificateHasNoNodesRights(@TempDir Path dir) throws Exception {
        ClusterConfig plain =
                new ClusterConfig("test", List.of(node("server", Role.SERVER), node("gateway", Role.GATEWAY)));
        ClusterConfig cluster = new ClusterConfig(
                plain.id(), plain.nodes(), SecurityConfig.in(dir.toString()), plain.kafka(), plain.votersPerRegion());
        new Authority(cluster).init();
        Access access = Keyring.of(cluster.asNode("server").security()).keys().access();

        // As release 0.2.0 named every node.
        String subject = "CN=%s,OU=node,UID=0123456789abcdef";
        assertThat(access.withSubject(subject.formatted("server")).orElseThrow().isNode())
                .isTrue();
        assertThat(access.withSubject(subject.formatted("gateway"))
                        .orElseThrow()
                        .isNode())
                .isFalse();
    }

    private static NodeConfig node(String name, Role role) {
        return new NodeConfig(name, role, "east", name, name, name, 1000, name);
    }
}
