package dev.tarn.input.kafka;

import static dev.tarn.protocol.Check.MISSED_DELETES;
import static dev.tarn.protocol.Check.PASSED_GROWTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.Confirmed;
import java.util.List;
import org.junit.jupiter.api.Test;

class DoubtsTest {
    private final FeedInMemory store = new FeedInMemory();
    private final Doubts without = new Doubts(Confirmed.NONE, store);
    private final Doubts with = new Doubts(Confirmed.of(MISSED_DELETES, PASSED_GROWTH), store);

    @Test
    void aNameAnswersOnlyTheStopOfARunWithoutItHoweverOftenItIsRestarted() {
        for (String incident : List.of("first", "second")) {
            assertThat(with.stopAt(PASSED_GROWTH, incident)).isPresent();
            assertThat(with.stopAt(PASSED_GROWTH, incident)).isPresent();
            assertThat(without.stopAt(PASSED_GROWTH, incident)).contains("--confirm=passed-growth");
            assertThat(with.stopAt(PASSED_GROWTH, incident)).isEmpty();
        }
        store.era++;
        assertThat(with.stopAt(PASSED_GROWTH, "second")).isPresent();
    }

    @Test
    void itCoversWhatAllPartitionsHaveAtItsFirstUseUntilTheGroupIsMoved() {
        assertThat(without.stopAt(MISSED_DELETES, 0, 5)).isPresent();
        store.ends = List.of(10L, 20L);
        assertThat(with.stopAt(MISSED_DELETES, 0, 5)).isEmpty();
        store.ends = List.of(99L, 99L, 99L);

        assertThat(with.stopAt(MISSED_DELETES, 1, 19)).isEmpty();
        assertThat(with.stopAt(MISSED_DELETES, 1, 20)).isPresent();
        assertThat(with.stopAt(MISSED_DELETES, 2, 0)).isPresent();
        store.feed.setRounds(1);
        assertThat(with.stopAt(MISSED_DELETES, 0, 5)).isPresent();
    }

    @Test
    void aBareConfirmationKeepsItsMeaning() {
        assertThat(new Doubts(Confirmed.ALL, store).stopAt(MISSED_DELETES, 0, 5))
                .isEmpty();
    }
}
