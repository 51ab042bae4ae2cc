package dev.tarn.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.LogNodes;
import dev.tarn.protocol.runtime.FreshNames;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a JVM that takes its names from a file, and remembers each for ever. */
class LogNodeNamesTest {
    private static final String HOST = "lognode.test";
    private static final String FOUND = "It came to the new address";

    @ParameterizedTest
    @ValueSource(strings = {"producer", "reader", "admin", "sampler"})
    void aLogNodeIsFoundAtItsNewAddress(String client, @TempDir Path dir) throws Exception {
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-Djdk.net.hosts.file=" + dir.resolve("hosts"),
                "-Dsun.net.inetaddr.ttl=-1",
                LogNodeNamesTest.class.getName(),
                client);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        Process process = builder.redirectErrorStream(true).start();
        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains(FOUND);
    }

    public static void main(String[] args) {
        try (ServerSocket before = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.98"));
                ServerSocket after = new ServerSocket(before.getLocalPort(), 1, InetAddress.getByName("127.0.0.97"))) {
            moveTo(before);
            ClusterConfig cluster =
                    new ClusterConfig("test", List.of(LogNodes.at("log0", "east", HOST, before.getLocalPort())));
            Thread user = new Thread(() -> use(cluster, args[0]));
            user.start();
            try (before) {
                before.accept().close();
            }
            moveTo(after);
            after.accept().close();
            System.out.println(FOUND);
        } catch (IOException failure) {
            System.out.println(failure);
        } finally {
            Runtime.getRuntime().halt(0);
        }
    }

    private static Object use(ClusterConfig cluster, String client) {
        return switch (client) {
            case "producer" -> new KafkaLog(cluster, "east").append(Topic.batch(1, 2), 0, new byte[1]);
            case "reader" ->
                new KafkaLog(cluster, "east")
                        .open(Topic.batch(1, 2), 0, 0, LogRecord.NO_EPOCH)
                        .next();
            case "admin" -> new KafkaLogAdmin(cluster).topics();
            default -> new KafkaClients(cluster).sampler().listTopics();
        };
    }

    private static void moveTo(ServerSocket node) throws IOException {
        node.setSoTimeout(30_000);
        StringBuilder lines = new StringBuilder();
        for (int second = 0; second < 32; second++) {
            lines.append(FreshNames.<String>lookUp(
                    name -> node.getInetAddress().getHostAddress() + " " + name + "\n", HOST, second));
        }
        Path hosts = Path.of(System.getProperty("jdk.net.hosts.file"));
        Files.move(Files.writeString(hosts.resolveSibling("next"), lines), hosts, StandardCopyOption.ATOMIC_MOVE);
    }
}
