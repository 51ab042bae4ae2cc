package dev.tarn.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.config.SecurityConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyringTest {
    @Test
    void aRenewedPasswordWorksAtOnce(@TempDir Path dir) throws Exception {
        ClusterConfig plain =
                new ClusterConfig("test", List.of(new NodeConfig("g", Role.GATEWAY, "east", "a", "g", "g", 1000, "g")));
        ClusterConfig cluster = new ClusterConfig(
                plain.id(), plain.nodes(), SecurityConfig.in(dir.toString()), plain.votersPerRegion());
        Authority authority = new Authority(cluster);
        authority.init();
        Keyring keyring = Keyring.of(cluster.asNode("g").security());

        for (int round = 0; round < 3; round++) {
            Thread.sleep(50);
            authority.renew(List.of("admin"), Duration.ofDays(1));
            String password =
                    Files.readString(new SecurityFolder(dir).password("admin")).strip();
            assertThat(keyring.newestKeys()
                            .access()
                            .withPassword(password)
                            .orElseThrow()
                            .name())
                    .isEqualTo("admin");
        }
    }
}
