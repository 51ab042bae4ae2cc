package dev.tarn.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.local.Installation;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LauncherIT {
    @TempDir
    Path temp;

    @Test
    void runsWithoutSourcesThroughALinkFromAnyFolderAndLocale() throws IOException {
        Path home = Files.createDirectory(temp.resolve("my tools"));
        Files.copy(Installation.launcher(), home.resolve("tarn"), StandardCopyOption.COPY_ATTRIBUTES);
        Files.createSymbolicLink(home.resolve("lib"), Installation.home().resolve("lib"));
        Path link = Files.createSymbolicLink(temp.resolve("link"), Path.of("my tools/tarn"));

        ProcessBuilder command =
                new ProcessBuilder(link.toString(), "status", "--cluster", "größe.toml").directory(temp.toFile());
        command.environment().put("LC_ALL", "C");
        CommandResult expected = new CommandResult(1, "", "tarn: There is no cluster file at größe.toml\n");
        assertThat(CommandRunner.run(command, "")).isEqualTo(expected);

        command.environment().keySet().removeIf(variable -> variable.startsWith("LC_"));
        command.environment().put("LANG", "xx_XX.UTF-8");
        assertThat(CommandRunner.run(command, "")).isEqualTo(expected);
    }

    @Test
    void theUsersJvmFlagsOverrideTheDefaults() {
        ProcessBuilder command = CommandRunner.tarn("status", "--help");
        command.environment().put("TARN_JAVA_OPTS", "-Xmx32m -XX:+UseParallelGC -XX:+PrintCommandLineFlags");
        CommandResult result = CommandRunner.run(command, "");
        assertThat(result.exitCode()).isZero();
        assertThat(result.stderr()).contains("-XX:MaxHeapSize=33554432", "-XX:+UseParallelGC");
    }
}
