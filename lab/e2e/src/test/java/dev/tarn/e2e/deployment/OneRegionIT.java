package dev.tarn.e2e.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.local.Layout;
import dev.tarn.local.LocalCluster;
import dev.tarn.local.LocalNode;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OneRegionIT {
    @TempDir
    Path dir;

    @AfterEach
    void stop() {
        if (LocalCluster.existsIn(dir)) {
            LocalCluster cluster = LocalCluster.open(dir);
            cluster.kill(cluster.nodes());
        }
    }

    @Test
    void aDevelopmentClusterStatesItsLimitAndKeepsItsWritesThroughAKill() {
        String port = String.valueOf(Layout.onFreePorts(1, 1).firstPort());
        assertThat(succeed("", "local", "up", "--regions", "1", "--port", port).stderr())
                .contains("can't survive a lost region");
        LocalCluster cluster = LocalCluster.open(dir);
        assertThat(cluster.nodes())
                .extracting(LocalNode::name)
                .containsExactly("east-log-1", "east-controller-1", "east-server-1", "east-gateway-1");
        succeed("", "dataset", "create", "users", "--key", "id");
        succeed("{\"id\": 1, \"name\": \"Ada\"}\n", "write", "users", "-");

        cluster.kill(cluster.nodes());
        assertThat(run("", "local", "up", "--regions", "3").stderr()).contains("exists, and has 1 region");
        assertThat(succeed("", "local", "up").stderr()).contains("can't survive a lost region");
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(
                        () -> assertThat(run("", "get", "users", "1").stdout()).contains("Ada"));
    }

    @Test
    void twoRegionsAreRefused() {
        CommandResult refused = run("", "local", "up", "--regions", "2");
        assertThat(refused.exitCode()).isEqualTo(2);
        assertThat(refused.stderr()).contains("1 or 3 regions");
        assertThat(dir).isEmptyDirectory();
    }

    private CommandResult succeed(String input, String... args) {
        CommandResult result = run(input, args);
        assertThat(result.exitCode()).as(result::toString).isZero();
        return result;
    }

    private CommandResult run(String input, String... args) {
        ProcessBuilder command = CommandRunner.tarn(args);
        command.environment()
                .put("TARN_CLUSTER", dir.resolve(LocalCluster.FILE_NAME).toString());
        return CommandRunner.run(command, input);
    }
}
