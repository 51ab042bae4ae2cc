package dev.tarn.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShedderTest {
    private static final long REQUEST_NANOS = 3_125_000;

    private final Shedder shedder = new Shedder();
    private long nowNanos;

    /** Returns how many of the turn's requests were served. */
    private int turn(int requests, long nanosEach) {
        List<Runnable> tasks = new ArrayList<>();
        int served = 0;
        for (int i = 0; i < requests; i++) {
            if (shedder.admit(tasks::add, nowNanos)) {
                served++;
                nowNanos += nanosEach;
            }
        }
        tasks.forEach(Runnable::run);
        return served;
    }

    @Test
    void aBurstAndAStarvedProcessLoseNothing() {
        assertThat(turn(3000, 1_000_000)).isEqualTo(3000);
        for (int i = 0; i < 100; i++) {
            assertThat(turn(20, 100_000_000)).isEqualTo(20);
        }
    }

    @Test
    void theQueueThatClientsKeepByThemselvesIsNotCut() {
        for (int i = 0; i < 400; i++) {
            assertThat(turn(1000, 100_000)).isEqualTo(1000);
        }
    }

    @Test
    void aStandingQueueIsCutToTheBudgetUntilItIsGone() {
        for (int i = 0; i < 400; i++) {
            turn(240, REQUEST_NANOS);
        }
        assertThat(turn(240, REQUEST_NANOS)).isBetween(78, 82);
        turn(10, REQUEST_NANOS);
        assertThat(turn(240, REQUEST_NANOS)).isEqualTo(240);
    }
}
