package dev.tarn.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IntervalsTest {
    private long nowMs;

    @Test
    void aRehearsalWaitsThroughTheGapsOfAStartAndLosesNoTime() {
        Intervals intervals = new Intervals(() -> nowMs < 5_000 && nowMs % 100 < 50, () -> nowMs, ms -> nowMs += ms);
        intervals.sitOut();
        assertThat(nowMs).isBetween(5_000L, 5_100L);

        long resumedMs = nowMs;
        intervals.sitOut();
        assertThat(nowMs).isEqualTo(resumedMs);
        assertThat(intervals.nowMs()).isZero();
    }

    @Test
    void aStartThatNeverEndsDelaysItOnlySoLong() {
        Intervals intervals = new Intervals(() -> true, () -> nowMs, ms -> nowMs += ms);
        intervals.sitOut();
        intervals.sitOut();
        assertThat(nowMs).isEqualTo(Intervals.LONGEST_MS);
    }
}
