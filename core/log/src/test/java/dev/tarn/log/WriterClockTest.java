package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WriterClockTest {
    private long nowMs;
    private final WriterClock clock = new WriterClock(() -> nowMs);

    @Test
    void aGuessThatIsAheadGivesWayToAServer() {
        clock.told(900_000, 0);
        clock.told(500_000, 500);
        nowMs += 10;
        assertThat(clock.nowMs()).hasValue(500_008);
    }

    @Test
    void aSlowAnswerTakesNoPatienceFromLaterWrites() {
        clock.told(500_000, 0);
        nowMs += 12_000;
        clock.saw(500_000, 12_000);
        assertThat(clock.nowMs()).hasValue(512_000);
    }

    /** S1893. */
    @Test
    void aFastClockNeverRunsAheadOfTheLogThoughAnswersAreSlow() {
        clock.told(502_000, 0);
        for (long logMs = 500_000; logMs < 600_000; logMs += 2_000) {
            clock.saw(logMs, 2_500);
            nowMs += 2_400;
            assertThat(clock.nowMs().orElseThrow()).isBetween(logMs + 1_900, logMs + 2_000);
        }
    }

    /** H2052. */
    @Test
    void afterAPauseWritesWaitAMomentForAReading() {
        clock.told(500_000, 0);
        clock.told(500_000, 500);
        assertThat(clock.awaitsReading()).isFalse();

        nowMs += 70_000;
        clock.told(500_400, 70_000);
        assertThat(clock.awaitsReading()).isTrue();
        clock.told(570_000, 500);
        assertThat(clock.awaitsReading()).isFalse();

        nowMs += 70_000;
        assertThat(clock.awaitsReading()).isTrue();
        nowMs += 1_500;
        assertThat(clock.awaitsReading()).as("when none comes").isFalse();
    }

    @Test
    void aServerThatHasMissedAStepDoesNotTakeItBack() {
        clock.told(500_000, 0);
        clock.saw(900_000, 20);
        clock.told(500_000, 500);
        assertThat(clock.nowMs()).hasValue(900_000);
    }
}
