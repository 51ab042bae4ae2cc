package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.ClockStep;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ClockStepsTest {
    private static ClockStep step(long untilMs, long toMs) {
        return ClockStep.newBuilder().setUntilMs(untilMs).setToMs(toMs).build();
    }

    @Test
    void aCutReachesBackOverEveryStepInItsWindow() {
        ClockSteps steps = ClockSteps.NONE.with(List.of(step(100, 200), step(101, 202), step(205, 300), step(10, 20)));
        assertThat(steps.before(400, 10)).isEqualTo(390);
        assertThat(steps.before(302, 10)).isEqualTo(95);
        assertThat(steps.before(150, 10)).isEqualTo(90);
        assertThat(steps.before(50, 10)).isEqualTo(40);
    }

    @Test
    void oldStepsAreMergedAndNeverForgotten() {
        ClockSteps steps = ClockSteps.NONE.with(
                LongStream.range(0, 100).mapToObj(i -> step(10 * i, 10 * i + 5)).toList());
        assertThat(steps.toList()).hasSize(64);
        assertThat(LongStream.range(0, 100)).allMatch(i -> steps.skippedMs(10 * i, 10 * i + 5, 1_000) == 5);
    }
}
