package dev.tarn.lab;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LabCommandsIT {
    @ParameterizedTest
    @ValueSource(strings = {"bench", "bench peers", "chaos", "history"})
    void theLauncherFindsThemAndTheyTakeTheCommonOptions(String command) {
        CommandResult result = run(("help " + command).split(" "));
        assertThat(result.exitCode()).isZero();
        assertThat(result.stdout())
                .contains("Usage: tarn " + command, "--cluster", "--json")
                .doesNotContain("tarn-lab");
    }

    @Test
    void echoDoesNotListenBeyondLoopbackUnasked(@TempDir Path dir) throws IOException {
        // An address that is reserved for documentation, so no machine has it.
        Path file = Files.writeString(dir.resolve("cluster.toml"), """
                format = 1
                id = "plain"

                [[nodes]]
                name = "s"
                role = "server"
                region = "east"
                host = "192.0.2.1"
                port = 7400
                """);
        CommandResult result = run("bench", "echo", "s", "--cluster", file.toString());
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stderr()).contains("would listen on 192.0.2.1", "--insecure");
    }

    private static CommandResult run(String... args) {
        ProcessBuilder command = CommandRunner.tarn(args);
        // A load generator would otherwise touch a tenth of the machine's memory.
        command.environment().put("TARN_JAVA_OPTS", "-Xms64m -Xmx256m");
        return CommandRunner.run(command, "");
    }
}
