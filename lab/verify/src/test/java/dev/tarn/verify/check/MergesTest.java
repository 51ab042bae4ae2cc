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
    /** Its ids that end in 0 are puts, in 1 sets and in 4 deletes. */
    private static final long REGISTER = -13;

    private static final long AS_OF = 100;
    private static final long PUSH = 1L << 40;
    private static final long PUSHED = Tallies.pushedCount(PUSH);

    private final Story story = new Story();

    MergesTest() {
        merge(1, COUNTER);
        merge(2, LIST);
        story.history.add(new Event.PushSealed(PUSH));
        story.history.add(new Event.PushTimed(PUSH, AS_OF));
        story.activate(PUSH, story.nextOffset);
        merge(3, COUNTER);
        merge(4, LIST);
        merge(5, COUNTER);
        merge(6, LIST);
        story.nowMs += 1_000;
    }

    private void merge(long id, long key) {
        merge(id, key, 0);
    }

    private void merge(long id, long key, long time) {
        long offset = story.nextOffset++;
        story.history.add(new Event.Merge(id, key, story.nowMs, story.nowMs + 1, offset, offset, time));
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
    void anEventThatThePushHasCountsAgain() {
        merge(7, COUNTER, AS_OF - 1);
        merge(8, COUNTER, AS_OF);
        read(COUNTER, PUSHED + 3, true, -PUSH);
        plant(() -> read(COUNTER, PUSHED + 4, false, -PUSH), WRITTEN);
    }

    @Test
    void aPutThatIsOlderThanThePushedRowWins() {
        merge(10, REGISTER, AS_OF - 1);
        read(REGISTER, PUSHED, true, -PUSH);
        plant(() -> read(REGISTER, 10, false, 10L), WRITTEN);
    }

    @Test
    void aLateSetBringsADeletedKeyBack() {
        merge(14, REGISTER, AS_OF + 5);
        merge(21, REGISTER, AS_OF + 4);
        read(REGISTER, 0, true);
        plant(() -> read(REGISTER, 21, false), WRITTEN);
    }

    @Test
    void theLaterWriteLosesATie() {
        merge(10, REGISTER, AS_OF);
        merge(11, REGISTER, AS_OF);
        plant(() -> read(REGISTER, 10, true, 10L), SAVED);
    }

    @Test
    void aRepeatShowsAnOldValueAgain() {
        merge(10, REGISTER, AS_OF);
        merge(20, REGISTER, AS_OF);
        read(REGISTER, 20, false, 20L);
        plant(() -> read(REGISTER, 10, false, 10L), FORWARD);
    }

    @Test
    void aListKeepsTooMany() {
        merge(7, LIST);
        merge(8, LIST);
        read(LIST, PUSHED, true, 4L, 6L, 7L, 8L);
        plant(() -> read(LIST, PUSHED, false, -PUSH, 4L, 6L, 7L, 8L), WRITTEN);
    }
}
