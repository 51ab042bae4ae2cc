package dev.tarn.bench.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.bench.WindowReport;
import dev.tarn.bench.peers.RateSearch.Length;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RateSearchTest {
    private static Trial trial(double rate, boolean slow, double lateMs, long wrong) {
        WindowReport window =
                new WindowReport(0, 1, (long) rate, 1, slow ? 9 : 2, 9, lateMs, 0, 0, wrong, 0, 0, 0, 0, 0, 0, 0, 0);
        return new Trial(List.of(window));
    }

    @Test
    void aLaddersBracketEndsWithARateThatHeldAndOneThatFailed() {
        for (String start : List.of("100k", "115k")) {
            List<Trial> trials = Step.parse(start + ":bracket").run(rate -> trial(rate, rate > 107_000, 0, 0));
            assertThat(trials).hasSize(3);
            assertThat(trials.get(1).held()).isNotEqualTo(trials.get(2).held());
        }
        assertThat(Step.parse("100k:bracket").run(rate -> trial(rate, rate > 101_000, 9, 0)))
                .extracting(trial -> trial.worst().keysPerSecond() / 1000)
                .containsExactly(100L, 106L, 106L, 106L, 106L);
    }

    @Test
    void onlyWholeTrialsCountAndALoneFailureLowersNothing() {
        AtomicInteger trials = new AtomicInteger();
        RateSearch search = new RateSearch(1000, (rate, length) -> {
            boolean hiccup = trials.incrementAndGet() % 3 == 0;
            return trial(rate, hiccup || rate > (length == Length.WHOLE ? 3000 : 5000), 0, 0);
        });
        assertThat(search.peak().worst().keysPerSecond()).isBetween(2830L, 3000L);
        assertThat(search.limitedByVoids()).isFalse();
    }

    @Test
    void aQuickSearchEndsAtTheFirstWholeTrialThatHolds() {
        AtomicInteger held = new AtomicInteger();
        RateSearch search = new RateSearch(1000, RateSearch.Effort.QUICK, (rate, length) -> {
            boolean slow = rate > (length == Length.WHOLE ? 3000 : 3600);
            held.addAndGet(length == Length.WHOLE && !slow ? 1 : 0);
            return trial(rate, slow, 0, 0);
        });
        assertThat(search.peak().worst().keysPerSecond()).isBetween(2830L, 3000L);
        assertThat(search.lowestFailed()).isBetween(3000.0, 3180.0);
        assertThat(held).hasValue(1);
    }

    @Test
    void aQuickSearchStopsOnAHostThatKeepsMuchOfTheTime() {
        RateSearch search = new RateSearch(
                1000,
                RateSearch.Effort.QUICK,
                (rate, _) -> new Trial(trial(rate, true, 0, 0).windows(), 0.3, 0, true, 0, "", Usage.UNKNOWN));
        assertThatThrownBy(search::peak).hasMessageContaining("The host keeps 30%");
    }

    @Test
    void saysWhenTheGeneratorSetTheLimit() {
        RateSearch search = new RateSearch(1000, (rate, _) -> trial(rate, rate > 2000, rate > 2000 ? 4 : 0, 0));
        assertThat(search.peak().worst().keysPerSecond()).isBetween(1880L, 2000L);
        assertThat(search.limitedByVoids()).isTrue();
    }

    @Test
    void aWrongAnswerOrAStoreThatNeverHoldsGivesNoResult() {
        assertThatThrownBy(new RateSearch(1000, (rate, _) -> trial(rate, false, 0, 1))::peak)
                .hasMessageContaining("wrong answer");
        assertThatThrownBy(new RateSearch(1000, (rate, _) -> trial(rate, true, 0, 0))::peak)
                .hasMessageContaining("No rate held");
    }
}
