package dev.tarn.verify.check;

import static dev.tarn.verify.history.Promise.FORWARD;
import static dev.tarn.verify.history.Promise.LAG;
import static dev.tarn.verify.history.Promise.SAVED;
import static dev.tarn.verify.history.Promise.WRITTEN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.verify.history.Event;
import dev.tarn.verify.history.Promise;
import dev.tarn.verify.history.Tallies;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each key takes one merge before a push and two after it. Each history breaks nothing until one fault is planted. */
class MergesTest {
    private static final long COUNTER = -2;
    private static final long LIST = -1;
    private static final long PUSH = 1L << 40;
    private static final long PUSHED = Tallies.pushedCount(PUSH);

    private final Story story = new Story();

    MergesTest() {
        merge(1, COUNTER);
        merge(2, LIST);
        story.history.add(new Event.PushSealed(PUSH));
        story.activate(PUSH, story.nextOffset);
        merge(3, COUNTER);
        merge(4, LIST);
        merge(5, COUNTER);
        merge(6, LIST);
        story.nowMs += 1_000;
    }

    private void merge(long id, long key) {
        long offset = story.nextOffset++;
        story.history.add(new Event.Merge(id, key, story.nowMs, story.nowMs + 1, offset, offset));
    }

    private void read(long key, long count, boolean settled, Long... items) {
        story.history.add(
                new Event.TallyRead(key, story.nowMs, story.nowMs, 1, story.lagMs, count, List.of(items), settled));
    }

    private void plant(Runnable fault, Promise... broken) {
        assertThat(story.broken()).isEmpty();
        fault.run();
        assertThat(story.broken()).containsExactly(broken);
    }

    @Test
    void anAdditionCountsTwice() {
        read(COUNTER, PUSHED + 2, false, -PUSH);
        plant(() -> read(COUNTER, PUSHED + 3, false, -PUSH), WRITTEN);
    }

    @Test
    void anAdditionIsLost() {
        read(COUNTER, PUSHED + 1, false, -PUSH);
        plant(() -> read(COUNTER, PUSHED + 1, true, -PUSH), SAVED);
    }

    @Test
    void theNightlyTotalIsLost() {
        plant(() -> read(COUNTER, 2, false, -PUSH), WRITTEN);
    }

    @Test
    void aCounterUnderstatesItsLag() {
        story.lagMs = 0;
        plant(() -> read(COUNTER, PUSHED + 1, false, -PUSH), LAG);
    }

    @Test
    void aCounterGoesBack() {
        read(COUNTER, PUSHED + 2, false, -PUSH);
        plant(() -> read(COUNTER, PUSHED + 1, false, -PUSH), FORWARD);
    }

    @Test
    void aListHasAnItemFromBeforeTheCut() {
        read(LIST, PUSHED, false, -PUSH, 4L, 6L);
        plant(() -> read(LIST, PUSHED, false, -PUSH, 2L, 4L, 6L), WRITTEN);
    }

    @Test
    void aListSkipsAnItem() {
        plant(() -> read(LIST, PUSHED, false, -PUSH, 6L), WRITTEN);
    }

    @Test
    void aListKeepsTooMany() {
        merge(7, LIST);
        merge(8, LIST);
        read(LIST, PUSHED, true, 4L, 6L, 7L, 8L);
        plant(() -> read(LIST, PUSHED, false, -PUSH, 4L, 6L, 7L, 8L), WRITTEN);
    }
}
