package dev.tarn.e2e.manual;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @TempDir
    Path temp;

    @Test
    void servesEveryReadAndLeavesNothingBehind() {
        CommandResult result = CommandRunner.run(demo(), "");
        assertThat(result.exitCode()).as(result.stderr()).isZero();
        JsonNode totals = result.json();
        assertThat(totals.get("version").asInt()).isEqualTo(2);
        assertThat(totals.get("reads").asInt()).isPositive();
        assertThat(totals.get("saved_writes").asInt()).isPositive();
        assertThat(totals.get("failed_reads").asInt()).isZero();
        assertThat(totals.get("wrong_values").asInt()).isZero();
        assertThat(result.stderr()).contains("p99", "lag");
        assertThat(nodes()).isEmpty();
        assertThat(temp).isDirectoryNotContaining("glob:**/tarn-demo*");
    }

    @Test
    void aSignalWhileNodesStartLeavesNothingBehind() throws Exception {
        Process demo = startDemo();
        demo.destroy();
        demo.waitFor();
        assertThat(nodes()).isEmpty();
        assertThat(temp).isDirectoryNotContaining("glob:**/tarn-demo*");
    }

    @Test
    void theNodesExitWhenTheDemoIsKilled() throws IOException {
        startDemo().destroyForcibly();
        await().atMost(PATIENCE).until(() -> nodes().findAny().isEmpty());
    }

    private Process startDemo() throws IOException {
        Process demo = demo().redirectError(Redirect.DISCARD).start();
        await().atMost(PATIENCE).until(() -> nodes().findAny().isPresent());
        return demo;
    }

    private ProcessBuilder demo() {
        ProcessBuilder demo = CommandRunner.tarn("demo", "--json");
        demo.environment().put("TARN_JAVA_OPTS", "-Djava.io.tmpdir=" + temp);
        // With the JVM flags that a user of this machine gets.
        demo.environment().remove("TARN_CROWDED");
        return demo;
    }

    private Stream<ProcessHandle> nodes() {
        return ProcessHandle.allProcesses()
                .filter(process -> process.info().commandLine().orElse("").contains(temp + "/tarn-demo"));
    }
}
