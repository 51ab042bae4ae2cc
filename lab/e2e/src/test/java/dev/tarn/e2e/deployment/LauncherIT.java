package dev.tarn.e2e.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.tarn.local.Installation;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
    void aServerStartsFromACacheOnlyIfThatFitsItsCodeAndElseFromTheClassArchiveOrWithout() throws IOException {
        Path launcher = Files.copy(Installation.launcher(), temp.resolve("tarn"), StandardCopyOption.COPY_ATTRIBUTES);
        Path lib = Files.createDirectory(temp.resolve("lib"));
        for (Path file : MoreFiles.listFiles(Installation.home().resolve("lib"))) {
            if (!file.toString().endsWith(".aot")) {
                Files.createSymbolicLink(lib.resolve(file.getFileName()), file);
            }
        }
        Files.deleteIfExists(lib.resolve("classes.jsa"));
        Path damaged = Files.writeString(lib.resolve("classes.jsa"), "No archive");

        String fromArchive = "-XX:SharedArchiveFile=" + damaged.toRealPath();
        assertThat(flagsOfServer(launcher, "", "")).contains(fromArchive);

        // The JVM prints its flags and stops, so nothing is trained.
        Matcher named = Pattern.compile("AOTCacheOutput=(\\S+)")
                .matcher(flagsOfServer(launcher, "" + lib.toRealPath(), " -XX:+PrintVMOptions -XX:+NoSuchFlag"));
        assertThat(named.find()).isTrue();
        Path cache = Files.writeString(Path.of(named.group(1).replace("'", "")), "No cache");
        assertThat(flagsOfServer(launcher, "", "")).contains("-XX:AOTCache=" + cache);

        // JDK 25 would run the old code from the cache.
        Path jar = MoreFiles.listFiles(lib).stream()
                .filter(file -> file.getFileName().toString().startsWith("tarn-server-"))
                .findFirst()
                .orElseThrow();
        byte[] code = Files.readAllBytes(jar);
        Files.delete(jar);
        Files.write(jar, Arrays.copyOf(code, code.length + 1));
        assertThat(flagsOfServer(launcher, "", "")).contains(fromArchive).doesNotContain("AOTCache");
    }

    private static String flagsOfServer(Path launcher, String training, String refusedFlags) {
        ProcessBuilder command = new ProcessBuilder(launcher.toString(), "server", "--help");
        command.environment().keySet().removeAll(Set.of("TARN_CROWDED", "TARN_CLASS_ARCHIVE"));
        command.environment().put("TARN_TRAINING", training);
        command.environment().put("TARN_JAVA_OPTS", "-Xmx64m -XX:+PrintCommandLineFlags" + refusedFlags);
        CommandResult result = CommandRunner.run(command, "");
        assertThat(result.exitCode()).isEqualTo(refusedFlags.isEmpty() ? 0 : 1);
        return result.stdout() + result.stderr();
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
