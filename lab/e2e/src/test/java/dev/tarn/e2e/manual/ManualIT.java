package dev.tarn.e2e.manual;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.local.Layout;
import dev.tarn.local.LocalCluster;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a page's {@code console} blocks in one shell, and looks for the output that they show. */
class ManualIT {
    private static final Pattern BLOCK = Pattern.compile("```console\n(.*?)```", Pattern.DOTALL);
    private static final String PROMPT = "$ ";

    @TempDir
    Path home;

    @AfterEach
    void stop() {
        Path dir = home.resolve(".tarn/local");
        if (LocalCluster.existsIn(dir)) {
            LocalCluster cluster = LocalCluster.open(dir);
            cluster.kill(cluster.nodes());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"README.md", "docs/tutorial.md"})
    void aPagesCommandsPrintWhatItShows(String page) throws IOException {
        List<String> lines = BLOCK.matcher(Files.readString(Path.of("../..", page)))
                .results()
                .flatMap(block -> block.group(1).lines())
                .toList();
        String script = lines.stream()
                .filter(line -> line.startsWith(PROMPT))
                .map(line -> line.substring(PROMPT.length()))
                .collect(joining("\n"))
                .replace(
                        "local up",
                        "local up --port " + Layout.onFreePorts(1, 1).firstPort());
        List<String> shown =
                lines.stream().filter(line -> !line.startsWith(PROMPT)).toList();
        assertThat(shown).isNotEmpty();

        ProcessBuilder shell = CommandRunner.tarn().directory(home.toFile());
        Files.createSymbolicLink(home.resolve("tarn"), Path.of(shell.command().getFirst()));
        shell.command("bash", "-ec", "exec 2>&1\n" + script).environment().put("HOME", home.toString());
        shell.environment().remove("TARN_CLUSTER");
        CommandResult result = CommandRunner.run(shell, "");

        assertThat(result.exitCode()).as(result::toString).isZero();
        assertThat(result.stdout())
                .containsPattern(shown.stream().map(ManualIT::pattern).collect(joining("(?s:.*)")));
    }

    private static String pattern(String line) {
        return Arrays.stream(line.split("\\.\\.\\.", -1)).map(Pattern::quote).collect(joining(".*"));
    }
}
