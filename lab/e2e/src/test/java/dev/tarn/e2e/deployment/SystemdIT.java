package dev.tarn.e2e.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tarn.local.Installation;
import dev.tarn.local.LocalNode;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The node's side of the systemd unit. The test takes systemd's place, since booting that needs a machine's cgroups. */
@Tag("long")
class SystemdIT {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Path UNIT = Installation.home().resolveSibling("deploy/systemd/tarn-server@.service");
    /** Prints the first message. The second is systemd-notify's barrier. */
    private static final String LISTENER = """
            import socket, sys
            listener = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
            listener.bind(sys.argv[1])
            print(listener.recv(4096).decode())
            listener.recv(4096)
            """;

    @TempDir
    Path dir;

    @BeforeEach
    void requireSystemd() {
        assumeTrue(run("bash", "-c", "command -v systemd-notify && command -v python3")
                        .exitCode()
                == 0);
    }

    @Test
    void theUnitIsValid() throws IOException {
        Path unit = Files.writeString(
                dir.resolve("tarn-gateway@east-1.service"),
                Files.readString(UNIT).replace("/opt/tarn", Installation.home().toString()));
        CommandResult verified = run("systemd-analyze", "verify", unit.toString());
        assertThat(verified.exitCode()).as("%s", verified).isZero();
        assertThat(verified.stderr()).doesNotContain("tarn-gateway");
    }

    @Test
    void aNodeSaysThatItIsReadyOnlyOnceItIsAndAWrongNameEndsItForGood() throws Exception {
        try (TestCluster cluster = TestCluster.createOneRegion(1)) {
            LocalNode gateway =
                    cluster.local().nodes(node -> node.role() == Role.GATEWAY).getFirst();
            for (String name : new String[] {"misspelt", gateway.name()}) {
                assertThat(Files.readAllLines(UNIT))
                        .contains(
                                "Type=notify",
                                "RestartPreventExitStatus="
                                        + cluster.run("server", name).exitCode());
            }

            Path socket = dir.resolve("notify");
            Process systemd = new ProcessBuilder("python3", "-c", LISTENER, socket.toString()).start();
            ProcessBuilder command = cluster.command("gateway", gateway.name()).redirectError(Redirect.INHERIT);
            command.environment().put("NOTIFY_SOCKET", socket.toString());
            await().atMost(PATIENCE).until(() -> Files.exists(socket));
            Process node = command.start();
            try {
                await().atMost(PATIENCE).ignoreExceptions().until(() -> readiness(gateway) == 503);
                await().atMost(PATIENCE)
                        .ignoreExceptions()
                        .until(() -> status(cluster.gateway("east").resolve("/")) == 200);
                await().during(Duration.ofSeconds(2)).until(systemd::isAlive);

                assertThat(cluster.local()
                                .start(cluster.local().nodes(other -> other.role() != Role.GATEWAY), PATIENCE))
                        .isEmpty();
                await().atMost(PATIENCE).until(() -> !systemd.isAlive());
                assertThat(new String(systemd.getInputStream().readAllBytes(), UTF_8))
                        .contains("READY=1");
                assertThat(readiness(gateway)).isEqualTo(200);
            } finally {
                node.destroyForcibly().waitFor();
                systemd.destroyForcibly().waitFor();
            }
        }
    }

    private static int readiness(LocalNode node) throws IOException {
        return status(URI.create("http://127.0.0.1:" + node.config().metricsPort() + "/ready"));
    }

    private static int status(URI page) throws IOException {
        return ((HttpURLConnection) page.toURL().openConnection()).getResponseCode();
    }

    private static CommandResult run(String... command) {
        return CommandRunner.run(new ProcessBuilder(command), "");
    }
}
