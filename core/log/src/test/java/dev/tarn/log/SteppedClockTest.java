package dev.tarn.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.Producer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A producer whose broker hangs up on it, in a process whose wall clock is stepped. */
class SteppedClockTest {
    @Test
    void itGoesOnConnectingAfterAStepBack(@TempDir Path dir) throws IOException {
        Path offset = Files.writeString(dir.resolve("offset"), "+0");
        ProcessBuilder application = new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx128m",
                "-XX:ActiveProcessorCount=2",
                Application.class.getName(),
                offset.toString());
        application
                .environment()
                .putAll(Map.of(
                        "CLASSPATH",
                        System.getProperty("java.class.path"),
                        "LD_PRELOAD",
                        faketimeLibrary(),
                        "FAKETIME_TIMESTAMP_FILE",
                        offset.toString(),
                        "FAKETIME_CACHE_DURATION",
                        "1",
                        "FAKETIME_DONT_FAKE_MONOTONIC",
                        "1",
                        "FAKETIME_FORCE_MONOTONIC_FIX",
                        "0"));
        assertThat(output(application)).contains("Still connecting");
    }

    private static String faketimeLibrary() throws IOException {
        if (output(new ProcessBuilder("sh", "-c", "command -v faketime")).isBlank()) {
            return abort("Skipped, since faketime isn't installed");
        }
        // It fails on a semaphore that a killed process of the same id has left.
        return output(new ProcessBuilder(
                        "sh", "-c", "rm -f /dev/shm/*faketime_s[eh]m_$$; exec faketime -f +0 printenv LD_PRELOAD"))
                .strip();
    }

    private static String output(ProcessBuilder command) throws IOException {
        return new String(
                command.redirectErrorStream(true).start().getInputStream().readAllBytes(), UTF_8);
    }

    static final class Application {
        public static void main(String[] args) throws IOException {
            try (ServerSocket broker = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
                broker.setSoTimeout(60_000);
                NodeConfig node = new NodeConfig(
                        "log", Role.LOG, "east", "a", "127.0.0.1", "127.0.0.1", broker.getLocalPort(), "unused");
                Producer<byte[], byte[]> producer = new KafkaClients(new ClusterConfig("test", List.of(node)))
                        .producer(TrafficClass.LIVE, new ProducerHooks());
                try {
                    broker.accept().close();
                    long startMs = System.currentTimeMillis();
                    Files.writeString(Path.of(args[0]), "-3600");
                    for (int after = 0; after < 3; after += System.currentTimeMillis() < startMs ? 1 : 0) {
                        broker.accept().close();
                    }
                    System.out.println("Still connecting");
                } finally {
                    producer.close(Duration.ZERO);
                }
            }
        }
    }
}
