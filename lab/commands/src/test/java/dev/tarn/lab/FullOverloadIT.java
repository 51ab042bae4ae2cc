package dev.tarn.lab;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.known.KnownBug;
import dev.tarn.local.Layout;
import dev.tarn.verify.chaos.Chaos;
import dev.tarn.verify.chaos.Finding;
import dev.tarn.verify.chaos.Outcome;
import dev.tarn.verify.chaos.scenario.Scenarios;
import dev.tarn.verify.check.Verdict;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/**
 * The full forms of {@link OverloadIT}'s scenarios. Their servers run at full speed and rank their threads, so this is also
 * the test of Fresh while reads outrank the stream. Only the demands on speed are expected to fail.
 */
@EnabledOnOs(OS.LINUX)
@Tag("long")
class FullOverloadIT {
    private static final String SPEED = "the missed demands on speed";

    @AutoClose
    private static final Chaos CHAOS = new Chaos(
            new Chaos.Settings(Path.of("target", "clusters", "full-overload"), 1, false),
            Layout.onFreePorts(Layout.DEFAULT_SERVERS),
            System.out::println);

    @Test
    @KnownBug(value = "H1150", failsWith = SPEED, racy = true)
    void besideAHotPrefix() {
        judge(CHAOS.run(Scenarios.named("hot-prefix")));
    }

    @Test
    @KnownBug(value = "H1150", failsWith = SPEED, racy = true)
    void inAnOverload() {
        judge(CHAOS.run(Scenarios.named("overload")));
    }

    private static void judge(Outcome outcome) {
        System.out.println(outcome.text());
        List<Finding> missed = outcome.findings().stream()
                .filter(finding -> finding.status() != Finding.Status.MET)
                .toList();

        assertThat(outcome.verdicts()).as(outcome::text).isNotEmpty().allMatch(Verdict::kept);
        assertThat(missed).as(outcome::text).allMatch(FullOverloadIT::isOnSpeed);
        assertThat(missed).as(SPEED).isEmpty();
    }

    private static boolean isOnSpeed(Finding finding) {
        return finding.demand().contains("read p99") || finding.demand().startsWith("Goodput");
    }
}
