package dev.tarn.verify.check;

import static dev.tarn.verify.history.Answer.EMPTY;
import static dev.tarn.verify.history.Change.PUT;
import static dev.tarn.verify.history.Change.SET_X;
import static dev.tarn.verify.history.Change.SET_Y;
import static dev.tarn.verify.history.Promise.FORWARD;
import static dev.tarn.verify.history.Promise.LAG;
import static dev.tarn.verify.history.Promise.ONE_VERSION;
import static dev.tarn.verify.history.Promise.WRITTEN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.verify.history.Answer;
import dev.tarn.verify.history.Event;
import dev.tarn.verify.history.Promise;
import org.junit.jupiter.api.Test;

/** Histories in which values expire and clocks are wrong. Each breaks nothing until one fault is planted in it. */
class ExpiryTest {
    private static final long TTL_MS = 5_000;
    private static final long PAST_EXPIRY_MS = TTL_MS + 500;

    private final Story story = new Story();
    private final long base = story.push();

    ExpiryTest() {
        story.history.add(new Event.TimeToLive(TTL_MS, 100, 100, Long.MIN_VALUE));
        story.lagMs = 0;
    }

    private void plant(Runnable fault, Promise... broken) {
        assertThat(story.broken()).isEmpty();
        fault.run();
        assertThat(story.broken()).containsExactly(broken);
    }

    @Test
    void aPutExpiresEarly() {
        story.read(1, story.save(1, PUT));
        story.nowMs += TTL_MS / 2;
        plant(() -> story.read(1, EMPTY), WRITTEN);
    }

    @Test
    void anUpdateExpiresEarly() {
        story.save(1, SET_X);
        story.nowMs += TTL_MS / 2;
        plant(() -> story.read(1, base), LAG);
    }

    @Test
    void aPutOutlivesItsTime() {
        long put = story.save(1, PUT);
        story.nowMs += PAST_EXPIRY_MS;
        story.read(1, EMPTY);
        story.lagMs = 1_000;
        story.read(1, put);
        story.lagMs = 0;
        plant(() -> story.read(1, put), LAG);
    }

    @Test
    void aPushedRowExpiresWithAnUpdate() {
        story.save(1, SET_X);
        story.nowMs += PAST_EXPIRY_MS;
        story.read(1, base);
        plant(() -> story.read(1, EMPTY), WRITTEN);
    }

    @Test
    void aPushedRowComesBackAfterAPut() {
        story.save(1, PUT);
        story.nowMs += PAST_EXPIRY_MS;
        long x = story.save(1, SET_X);
        story.read(false, new Answer(1, EMPTY, x, EMPTY));
        plant(() -> story.read(false, new Answer(1, base, x, base)), WRITTEN);
    }

    @Test
    void anUpdateFailsToRenew() {
        long put = story.save(1, PUT);
        story.nowMs += TTL_MS - 1_000;
        long x = story.save(1, SET_X);
        story.nowMs += TTL_MS - 1_000;
        story.read(false, new Answer(1, put, x, put));
        plant(() -> story.read(false, new Answer(1, EMPTY, x, EMPTY)), WRITTEN);
    }

    @Test
    void anUpdateRevivesWhatHadExpired() {
        long x = story.save(1, SET_X);
        story.nowMs += PAST_EXPIRY_MS;
        long y = story.save(1, SET_Y);
        story.read(false, new Answer(1, base, base, y));
        plant(() -> story.read(false, new Answer(1, base, x, y)), WRITTEN);
    }

    @Test
    void aSessionSeesAnExpiredValueAgain() {
        story.lagMs = Story.HONEST_LAG_MS;
        story.session = 7;
        long put = story.save(1, PUT);
        story.read(1, put);
        story.nowMs += PAST_EXPIRY_MS;
        story.read(1, EMPTY);
        plant(() -> story.read(1, put), FORWARD);
    }

    @Test
    void aSlowClockMovesACutPastAWrite() {
        plant(() -> pushAsOfATimeWithItsCutAt(2), ONE_VERSION);
    }

    @Test
    void aFastClockMovesACutBeforeAWrite() {
        plant(() -> pushAsOfATimeWithItsCutAt(0), ONE_VERSION);
    }

    @Test
    void aCutBetweenTheWritesIsRight() {
        plant(() -> pushAsOfATimeWithItsCutAt(1));
    }

    /** One write is saved well before the time, and one after it. */
    private void pushAsOfATimeWithItsCutAt(long cut) {
        story.save(1, PUT);
        story.nowMs += 3_000;
        story.history.add(new Event.PushBegun(99, Story.PUSHED_KEYS, story.nowMs - 1_500, story.nowMs));
        story.save(1, PUT);
        story.history.add(new Event.PushSealed(99));
        story.activate(99, cut);
    }
}
