package dev.tarn.lab;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class DrillIT {
    private static final String PLAN =
            Path.of("../verify/drills/small.toml").toAbsolutePath().toString();

    @Test
    void theSmallDrillKeepsEveryPromise(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        CommandResult drill = tarn("bench", "drill", "local", PLAN, "--dir=" + dir);
        assertThat(drill.exitCode()).as("%s%s", drill.stderr(), drill.stdout()).isZero();

        String[] check = {"--json", "--cluster", dir + "/cluster.toml", "bench", "drill", "check", PLAN, dir.toString()
        };
        assertThat(tarn(check).json().get("promises").findValuesAsText("status"))
                .hasSize(8)
                .containsOnly("KEPT");

        Files.delete(dir.resolve("records/generator-2.history.jsonl"));
        assertThat(tarn(check).toString()).contains("exitCode=1", "has 3 history files, where a whole drill leaves 4");
    }

    @Test
    void aWrongPlanIsRefusedBeforeAnythingStarts() {
        CommandResult refused = tarn("bench", "drill", "local", PLAN, "--set", "seconds.pause = 10");

        assertThat(refused.exitCode()).isEqualTo(2);
        assertThat(refused.stderr()).contains("pause must be at least 20");
    }

    private static CommandResult tarn(String... arguments) {
        return CommandRunner.run(CommandRunner.tarn(arguments), "");
    }
}
