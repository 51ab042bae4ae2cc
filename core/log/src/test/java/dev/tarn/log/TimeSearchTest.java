package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** The partition holds the offsets from 100 to 9,999. */
class TimeSearchTest {
    private static final long START = 100;
    private static final long END = 10_000;
    private static final long HOUR_MS = 3_600_000;

    private int reads;

    private static long oneASecond(long offset) {
        return 1_000 * offset;
    }

    private long search(LongUnaryOperator times, long timeMs, long guess) {
        return TimeSearch.run(List.of(new TimeSearch(0, timeMs, START, END, guess)), offsets -> {
                    reads++;
                    assertThat(offsets.get(0)).isBetween(START, END - 1);
                    return Maps.transformValues(offsets, times::applyAsLong);
                })
                .get(0);
    }

    @Test
    void aRightGuessCostsTwoRecords() {
        assertThat(search(TimeSearchTest::oneASecond, 4_999_500, 5_000)).isEqualTo(5_000);
        assertThat(reads).isEqualTo(2);
    }

    @Test
    void noGuessMovesTheAnswer() {
        for (long guess = 0; guess <= END; guess += 25) {
            assertThat(search(TimeSearchTest::oneASecond, 4_999_500, guess)).isEqualTo(5_000);
            assertThat(search(TimeSearchTest::oneASecond, 0, guess)).isEqualTo(START);
            assertThat(search(TimeSearchTest::oneASecond, 20_000_000, guess)).isEqualTo(END);
        }
    }

    @Test
    void findsTheFirstOfRecordsWithOneTime() {
        assertThat(search(offset -> offset / 50 * 100, 10_000, 5_030)).isEqualTo(5_000);
    }

    @Test
    void aQuietSpellIsNoDoubt() {
        LongUnaryOperator quiet = offset -> 1_000 * offset + (offset < 5_000 ? 0 : HOUR_MS);
        assertThat(search(quiet, 6_000_000, 5_000)).isEqualTo(5_000);
    }

    @Test
    void refusesWhereAClockWasAheadForAWhile() {
        LongUnaryOperator ahead = offset -> 1_000 * offset + (offset >= 3_000 && offset < 3_030 ? HOUR_MS : 0);
        assertThatThrownBy(() -> search(ahead, 4_800_000, 3_000)).hasMessageContaining("out of order");
        assertThat(search(ahead, 2_000_000, 2_000)).isEqualTo(2_000);
    }

    @Test
    void refusesWhereAClockWasBehindForAWhile() {
        LongUnaryOperator behind = offset -> 1_000 * offset - (offset >= 5_000 && offset < 5_030 ? HOUR_MS : 0);
        assertThatThrownBy(() -> search(behind, 5_010_000, 5_030)).hasMessageContaining("out of order");
    }
}
