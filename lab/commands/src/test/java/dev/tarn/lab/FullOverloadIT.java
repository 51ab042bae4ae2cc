package dev.tarn.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tarn.known.KnownBug;
import dev.tarn.testing.CommandRunner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/**
 * The full forms of {@link OverloadIT}'s scenarios. Their servers run at full speed and rank their threads, so this is also
 * the test of Fresh while reads outrank the stream. Only the demands on p99 are expected to fail.
 */
@EnabledOnOs(OS.LINUX)
@Tag("long")
class FullOverloadIT {
    private static final String SPEED = "the missed demands on speed";

    @Test
    @KnownBug(value = "H1150", failsWith = SPEED, racy = true)
    void besideAHotPrefix() throws Exception {
        judge(
                run("hot-prefix"),
                "No wrong answer from placed",
                "No failed write to placed",
                "No wrong answer from quiet",
                "No failed write to quiet",
                "Other prefixes, through the same clients: no failed read",
                "Other prefixes, through the same clients: read p99 under 5 ms",
                "Another dataset: no failed read",
                "Another dataset: read p99 under 5 ms");
    }

    @Test
    @KnownBug(value = "H1150", failsWith = SPEED, racy = true)
    void inAnOverload() throws Exception {
        judge(
                run("overload"),
                "No wrong answer from loud",
                "No failed write to loud",
                "No wrong answer from quiet",
                "No failed write to quiet",
                "Goodput stays above 85% of its peak",
                "The servers' memory stays flat",
                "Under overload: under 0.1% of reads go abroad",
                "From 5 s after the overload: no failed read",
                "From 5 s after the overload: read p99 under 5 ms",
                "Another dataset: no failed read",
                "Another dataset: read p99 under 5 ms");
    }

    /** As a process, since the generator may have 200,000 reads under way, which is too many for a test's heap. */
    private static JsonNode run(String scenario) throws IOException, InterruptedException {
        Path dir = Path.of("target", "clusters", "full-overload").toAbsolutePath();
        ProcessBuilder command =
                CommandRunner.tarn("chaos", scenario, "--seed", "1", "--dir", dir.toString(), "--json");
        command.environment().remove("TARN_CROWDED");
        Process chaos = command.redirectError(ProcessBuilder.Redirect.INHERIT).start();
        byte[] output = chaos.getInputStream().readAllBytes();
        chaos.waitFor();
        return new ObjectMapper().readTree(output).at("/scenarios/0");
    }

    private static void judge(JsonNode outcome, String... demands) {
        List<JsonNode> missed = outcome.path("demands")
                .valueStream()
                .filter(finding -> !finding.get("status").asText().equals("MET"))
                .toList();

        assertThat(outcome.path("promises"))
                .isNotEmpty()
                .allMatch(verdict -> verdict.get("status").asText().equals("KEPT"));
        assertThat(outcome.path("demands").findValuesAsText("demand")).contains(demands);
        assertThat(missed).allMatch(finding -> isOnSpeed(finding.get("demand").asText()));
        assertThat(missed).as(SPEED).isEmpty();
    }

    private static boolean isOnSpeed(String demand) {
        return demand.contains("read p99");
    }
}
