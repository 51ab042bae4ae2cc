package dev.tarn.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A thread that answers 10 reads a millisecond, and the queue before it. */
class HotPrefixTest {
    private static final int CAPACITY = 10;
    private static final int KEYS = 100;
    private static final long HOT = 7;

    private double queueMs;
    private long nowMs;
    private int hotPrefixes = 1;
    private long lastPrefix = 1000;
    private final HotPrefix guard = new HotPrefix(() -> (long) (queueMs * 1e6));

    private record Outcome(int hotAnswered, int othersRefused, double longestQueueMs) {}

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void popularPrefixesGetWhatTheOthersLeaveAndHoldNoneUp(int count) {
        hotPrefixes = count;
        run(3_000, 30, 2);
        Outcome settled = run(10_000, 30, 2);
        assertThat(settled.othersRefused()).isZero();
        assertThat(settled.longestQueueMs()).isLessThan(10);
        assertThat(settled.hotAnswered()).isGreaterThan(10_000 * (CAPACITY - 2) * 3 / 4);

        run(6_000, 1, 2);
        assertThat(run(100, 30, 2).hotAnswered()).as("The limit is lifted").isEqualTo(3_000);
    }

    @Test
    void aBurstAPrefixThatIsAloneAndAGeneralOverloadAreLeftAlone() {
        assertThat(run(2_000, 30, 0).hotAnswered()).isEqualTo(60_000);
        run(1_000, 0, 1);
        assertThat(run(300, 30, 2).hotAnswered()).isEqualTo(9_000);
        run(1_000, 0, 1);
        Outcome general = run(2_000, 5, 20);
        assertThat(general.hotAnswered()).isEqualTo(10_000);
        assertThat(general.othersRefused()).isZero();
    }

    /** Clients' own limits keep the queue under 30 ms. */
    private Outcome run(int ms, int hotPerMs, int othersPerMs) {
        int hot = 0;
        int refused = 0;
        double longest = 0;
        for (long endMs = nowMs + ms; nowMs < endMs; nowMs++) {
            int admitted = 0;
            for (int i = 0; i < hotPerMs; i++) {
                admitted += guard.admit(HOT + i % hotPrefixes, KEYS, 0, nowMs) ? 1 : 0;
            }
            hot += admitted;
            for (int i = 0; i < othersPerMs; i++) {
                refused += guard.admit(i % 2 == 0 ? ++lastPrefix : HotPrefix.NONE, KEYS, 0, nowMs) ? 0 : 1;
            }
            queueMs = Math.clamp(queueMs + (double) (admitted + othersPerMs) / CAPACITY - 1, 0, 30);
            longest = Math.max(longest, queueMs);
        }
        return new Outcome(hot, refused, longest);
    }
}
