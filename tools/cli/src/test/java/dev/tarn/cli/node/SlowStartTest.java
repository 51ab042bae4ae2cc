package dev.tarn.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowStartTest {
    @Test
    void onlyANodeThatSendsValuesOverANetworkWarnsOfIt(@TempDir Path dir) throws IOException {
        Path on = Files.writeString(dir.resolve("on"), "1\n");
        NodeConfig server = node(Role.SERVER, "0.0.0.0");

        assertThat(SlowStart.warning(server, on).orElseThrow()).contains("net.ipv4.tcp_slow_start_after_idle=0");
        assertThat(SlowStart.warning(node(Role.GATEWAY, "0.0.0.0"), on)).isPresent();
        assertThat(SlowStart.warning(node(Role.CONTROLLER, "0.0.0.0"), on)).isEmpty();
        assertThat(SlowStart.warning(node(Role.SERVER, "127.0.0.1"), on)).isEmpty();
        assertThat(SlowStart.warning(server, Files.writeString(dir.resolve("off"), "0\n")))
                .isEmpty();
        assertThat(SlowStart.warning(server, dir.resolve("missing"))).isEmpty();
    }

    private static NodeConfig node(Role role, String listen) {
        return new NodeConfig("node", role, "east", "zone", "127.0.0.1", listen, 1000, "dir");
    }
}
