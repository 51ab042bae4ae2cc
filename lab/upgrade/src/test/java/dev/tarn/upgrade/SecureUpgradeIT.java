package dev.tarn.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** The last release founds and fills a cluster with its certificates on. The stored clusters were filled with them off. */
@Tag("long")
@EnabledIfEnvironmentVariable(
        named = RollingUpgradeIT.RELEASE,
        matches = ".+",
        disabledReason = "It needs that release")
class SecureUpgradeIT {
    @TempDir
    Path dir;

    @Test
    void aSecureClusterThatWasKilledOpensWhole() throws IOException {
        Path pushed = Files.write(
                dir.resolve("pushed.jsonl"),
                IntStream.range(0, Datasets.PUSHED_KEYS)
                        .mapToObj(key -> "{\"id\": %d, \"n\": %d, \"text\": \"pushed\"}".formatted(key, key))
                        .toList());
        Path streamed = Files.writeString(dir.resolve("one.jsonl"), "{\"id\": 7, \"n\": 7, \"text\": \"streamed\"}");
        try (TestCluster plain = TestCluster.create(1)) {
            old(plain, "security", "init");
            try (TestCluster cluster = plain.reopen()) {
                old(cluster, "local", "up", "--dir", cluster.file().getParent().toString());
                old(cluster, "dataset", "create", "rows", "--key=id", "--partitions=2");
                old(cluster, "push", "rows", pushed.toString());
                old(cluster, "write", "rows", streamed.toString());
                cluster.local().kill(cluster.local().nodes());

                cluster.local().up();
                assertThat(cluster.tarn("get", "rows", "7", "8").get("values"))
                        .hasToString("[{\"n\":7,\"text\":\"streamed\"},{\"n\":8,\"text\":\"pushed\"}]");
                cluster.tarn("verify", "rows");
            }
        }
    }

    private static void old(TestCluster cluster, String... args) {
        ProcessBuilder command = cluster.command(args);
        command.command()
                .set(
                        0,
                        Path.of(System.getenv(RollingUpgradeIT.RELEASE), "build", "tarn")
                                .toString());
        CommandResult result = CommandRunner.run(command, "");
        assertThat(result.exitCode()).as("%s", result).isZero();
    }
}
