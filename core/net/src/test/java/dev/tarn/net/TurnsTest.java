package dev.tarn.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TurnsTest {
    private static final long MS = 1_000_000;

    private final Turns turns = new Turns();
    private long nowNanos;

    /** Returns how long the turn's first get is taken to have queued. */
    private long turn(int gets, long nanosEach) {
        long first = 0;
        for (int i = 0; i < gets; i++, nowNanos += nanosEach) {
            turns.onGet(task -> {}, nowNanos);
            first = i == 0 ? turns.waitedNanos() : first;
        }
        turns.end(nowNanos);
        return first;
    }

    @Test
    void aGetHasWaitedForTheLastTurnUnlessTheLoopHasRestedSince() {
        assertThat(turn(50, MS)).isZero();
        assertThat(turn(30, MS)).isEqualTo(50 * MS);
        nowNanos += 100 * MS;
        assertThat(turn(20, MS)).isZero();
        assertThat(turns.workedNanos()).isEqualTo(100 * MS);
    }
}
