package dev.tarn.cli.node;

import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Notices TCP's slow start after idle, which no process can turn off for its own sockets. */
final class SlowStart {
    static final Path SETTING = Path.of("/proc/sys/net/ipv4/tcp_slow_start_after_idle");

    private SlowStart() {}

    /** Empty unless the node sends values over a network, and the setting is known to be on. */
    static Optional<String> warning(NodeConfig node, Path setting) {
        try {
            boolean costs = (node.role() == Role.SERVER || node.role() == Role.GATEWAY)
                    && !InetAddress.getByName(node.listen()).isLoopbackAddress()
                    && !Files.readAllLines(setting).contains("0");
            return costs
                    ? Optional.of(
                            "TCP's slow start after idle is on, so most large replies of " + node.name()
                                    + " will take a second round trip. Turn it off with `sysctl -w net.ipv4.tcp_slow_start_after_idle=0`")
                    : Optional.empty();
        } catch (IOException notLinux) {
            return Optional.empty();
        }
    }
}
