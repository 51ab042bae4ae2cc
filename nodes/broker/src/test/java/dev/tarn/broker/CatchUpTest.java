package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatchUpTest {
    private static final long FLOOR = 1_000;

    @ParameterizedTest
    @ValueSource(longs = {0, 500, 990, 1_000, 20_000})
    void aCopyCatchesUpWithoutGoingFarAboveWhatIsWritten(long written) {
        long rate = FLOOR;
        long behind = 500 * FLOOR;
        for (int review = 0; behind > 0; review++) {
            assertThat(review).isLessThan(1_100);
            assertThat(rate).isBetween(FLOOR, Math.max(FLOOR, 4 * written));
            behind += written - rate;
            rate = CatchUp.review(rate, FLOOR, rate, written);
        }
        assertThat(CatchUp.review(2 * FLOOR, FLOOR, 0, 0)).isEqualTo(FLOOR);
    }
}
