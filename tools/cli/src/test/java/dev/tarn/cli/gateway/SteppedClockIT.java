package dev.tarn.cli.gateway;

import static dev.tarn.cli.gateway.GatewayFixture.assumeInstalled;
import static dev.tarn.cli.gateway.GatewayFixture.run;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.TarnClient;
import dev.tarn.protocol.config.ClusterFile;
import dev.tarn.testing.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An application that writes, in a process of its own whose wall clock is stepped. */
class SteppedClockIT {
    private static final String BEFORE = "before-the-step";
    private static final String AFTER = "after-the-step";

    @Test
    void writesAreSavedAfterAStepBack(@TempDir Path dir) throws IOException {
        assumeInstalled("faketime", "-f", "+0", "true");
        TestCluster cluster = TestCluster.shared();
        cluster.tarn("dataset", "create", BEFORE, "--bytes", "--partitions=1");
        cluster.tarn("dataset", "create", AFTER, "--bytes", "--partitions=1");
        Path offset = Files.writeString(dir.resolve("offset"), "+0");
        // A log node's jar replaces Kafka's clock, and an application doesn't have it.
        String classes = Pattern.compile(File.pathSeparator)
                .splitAsStream(System.getProperty("java.class.path"))
                .filter(entry -> !entry.contains("tarn-broker") && !entry.contains("nodes/broker"))
                .collect(joining(File.pathSeparator));
        ProcessBuilder application = new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx256m",
                "-XX:ActiveProcessorCount=2",
                Application.class.getName(),
                cluster.file().toString(),
                offset.toString());
        application
                .environment()
                .putAll(Map.of(
                        "CLASSPATH",
                        classes,
                        "LD_PRELOAD",
                        run("faketime", "-f", "+0", "printenv", "LD_PRELOAD").strip(),
                        "FAKETIME_TIMESTAMP_FILE",
                        offset.toString(),
                        "FAKETIME_CACHE_DURATION",
                        "1",
                        "FAKETIME_DONT_FAKE_MONOTONIC",
                        "1",
                        "FAKETIME_FORCE_MONOTONIC_FIX",
                        "0"));
        assertThat(run(application)).contains("All saved");
    }

    static final class Application {
        /** A new dataset makes its producer ask for metadata, as a new leader would. */
        public static void main(String[] args) throws IOException {
            try (TarnClient client = TarnClient.connect(ClusterFile.read(Path.of(args[0])), "east")) {
                client.raw(BEFORE).put(new byte[1], new byte[1]);
                long startMs = System.currentTimeMillis();
                Files.writeString(Path.of(args[1]), "-3600");
                while (System.currentTimeMillis() >= startMs) {
                    client.raw(BEFORE).put(new byte[1], new byte[1]);
                }
                client.raw(AFTER).put(new byte[1], new byte[1]);
                System.out.println("All saved");
            }
        }
    }
}
