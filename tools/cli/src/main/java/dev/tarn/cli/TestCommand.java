package dev.tarn.cli;

import dev.tarn.local.Installation;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "test", description = "Run the linters and tests. TARN_LONG_TESTS=1 adds the long scenarios.")
final class TestCommand extends Subcommand {
    @Parameters(paramLabel = "CLASS", description = "Run only these test classes, and no linter.")
    List<String> classes = new ArrayList<>();

    @Override
    protected void run() throws IOException, InterruptedException {
        Path script = Installation.home().resolveSibling("scripts/test.sh");
        if (!Files.exists(script)) {
            throw new TarnException(ErrorCode.NOT_FOUND, "The tests need a checkout of Tarn's sources");
        }
        ProcessBuilder tests = new ProcessBuilder(script.toString()).inheritIO();
        if (json()) {
            tests.command().add("--json");
        }
        tests.command().addAll(classes);
        if (tests.start().waitFor() != 0) {
            markFailed();
        }
    }
}
