package dev.tarn.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ElapsedClockTest {
    private long monotonicMs = 777;
    private long wallMs = 1_800_000_000_000L;
    private long uptimeMs = 5_003;

    private ElapsedClock clock(boolean hasUptime) {
        return new ElapsedClock(
                () -> monotonicMs * 1_000_000,
                () -> wallMs,
                () -> hasUptime ? OptionalLong.of(uptimeMs / 10 * 10_000_000) : OptionalLong.empty());
    }

    private void suspend(long ms) {
        wallMs += ms;
        uptimeMs += ms;
    }

    private void run(long ms) {
        suspend(ms);
        monotonicMs += ms;
    }

    private static long readMs(ElapsedClock clock) {
        return clock.read() / 1_000_000;
    }

    @Test
    void theFirstReadingAfterASuspensionCountsIt() {
        ElapsedClock clock = clock(true);
        run(1_000);
        assertThat(readMs(clock)).isEqualTo(1_000);
        suspend(30_004);
        assertThat(readMs(clock)).isBetween(31_004L, 31_050L);
        run(1_000);
        suspend(5_000);
        assertThat(readMs(clock)).isBetween(37_004L, 37_050L);
    }

    @Test
    void settingTheWallClockCountsForNothingAndHidesNoSuspension() {
        ElapsedClock clock = clock(true);
        for (long stepMs : new long[] {3_600_000, -7_200_000, 50}) {
            long beforeMs = readMs(clock);
            wallMs += stepMs;
            run(7);
            assertThat(readMs(clock)).isEqualTo(beforeMs + 7);
        }
        wallMs -= 60_000;
        suspend(30_000);
        assertThat(readMs(clock)).isBetween(30_021L, 30_070L);
    }

    @Test
    void withoutAnUptimeEveryGainOfTheWallClockCounts() {
        ElapsedClock clock = clock(false);
        wallMs -= 60_000;
        assertThat(readMs(clock)).isZero();
        suspend(30_000);
        assertThat(readMs(clock)).isBetween(30_000L, 30_050L);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void anInterruptedThreadReadsTheUptime() {
        Thread.currentThread().interrupt();
        OptionalLong uptime = ElapsedClock.uptimeNanos();
        assertThat(Thread.interrupted()).isTrue();
        assertThat(uptime.orElseThrow()).isPositive();
    }
}
