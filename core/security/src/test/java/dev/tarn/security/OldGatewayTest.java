package dev.tarn.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.config.SecurityConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldGatewayTest {
    private Keyring keyring;
    private SecurityFolder folder;

    @BeforeEach
    void secureACluster(@TempDir Path dir) throws Exception {
        ClusterConfig plain =
                new ClusterConfig("test", List.of(node("server", Role.SERVER), node("gateway", Role.GATEWAY)));
        ClusterConfig cluster = new ClusterConfig(
                plain.id(), plain.nodes(), SecurityConfig.in(dir.toString()), plain.votersPerRegion());
        new Authority(cluster).init();
        folder = new Authority(cluster).folder();
        keyring = Keyring.of(cluster.asNode("server").security());
    }

    @Test
    void aGatewaysUnmarkedCertificateHasNoNodesRights() {
        assertThat(hasANodesRights("server")).isTrue();
        assertThat(hasANodesRights("gateway")).isFalse();
    }

    /** O9. Nothing tells such a certificate from that of a server which has yet to join. */
    @Test
    void afterTheUpgradeNoUnmarkedCertificateHasAnyRights() {
        Keyring kafkas = Keyring.of(new SecurityConfig(folder.dir().toString(), "server", true));

        keyring.requireStatedRoles();

        for (Keyring ring : List.of(keyring, kafkas)) {
            for (String name : List.of("unlisted-gateway", "gateway", "server")) {
                assertThat(ring.keys().access().withSubject(unmarked(name)))
                        .as(name)
                        .isEmpty();
            }
        }
    }

    @Test
    void newCertificatesKeepTheirRolesThen() throws Exception {
        keyring.requireStatedRoles();

        assertThat(holderOfFile("server").isNode()).isTrue();
        assertThat(holderOfFile("gateway").isNode()).isFalse();
        assertThat(holderOfFile("gateway").rights()).isEqualTo(Rights.ALL);
    }

    @Test
    void anUnmarkedCertificateThatEndsLikeAMarkStatesNothing() {
        assertThat(new Subject("server", true, "0123456789abcd01").statesRole()).isFalse();
        assertThat(new Subject("server", true, "0123456789abcd00").isGateway()).isFalse();
    }

    private Caller holderOfFile(String node) throws Exception {
        Identity identity = Identity.parse(Files.readString(folder.identity(node, true)));
        assertThat(identity.statesRole()).isTrue();
        return keyring.keys().holderOf(identity.certificate()).orElseThrow();
    }

    private boolean hasANodesRights(String name) {
        return keyring.keys()
                .access()
                .withSubject(unmarked(name))
                .filter(Caller::isNode)
                .isPresent();
    }

    /** As release 0.2.0 named every node. */
    private static String unmarked(String name) {
        return "CN=" + name + ",OU=node,UID=0123456789abcdef";
    }

    private static NodeConfig node(String name, Role role) {
        return new NodeConfig(name, role, "east", name, name, name, 1000, name);
    }
}
