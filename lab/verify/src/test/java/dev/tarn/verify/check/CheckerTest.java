package dev.tarn.verify.check;

import static dev.tarn.client.WriteResult.Outcome.REFUSED;
import static dev.tarn.client.WriteResult.Outcome.UNKNOWN;
import static dev.tarn.verify.history.Answer.EMPTY;
import static dev.tarn.verify.history.Change.DELETE;
import static dev.tarn.verify.history.Change.PUT;
import static dev.tarn.verify.history.Change.SET_X;
import static dev.tarn.verify.history.Change.SET_Y;
import static dev.tarn.verify.history.Promise.CONVERGED;
import static dev.tarn.verify.history.Promise.FORWARD;
import static dev.tarn.verify.history.Promise.FRESH;
import static dev.tarn.verify.history.Promise.LAG;
import static dev.tarn.verify.history.Promise.ONE_VERSION;
import static dev.tarn.verify.history.Promise.SAVED;
import static dev.tarn.verify.history.Promise.SERVED;
import static dev.tarn.verify.history.Promise.WRITTEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.verify.check.Checker.Minimum;
import dev.tarn.verify.check.Verdict.Status;
import dev.tarn.verify.history.Answer;
import dev.tarn.verify.history.Event;
import dev.tarn.verify.history.History;
import dev.tarn.verify.history.Promise;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test tells a story that breaks nothing, and then plants one fault in it. */
class CheckerTest {
    private final Story story = new Story();

    private void plant(Runnable fault, Promise... broken) {
        assertThat(story.broken()).isEmpty();
        fault.run();
        assertThat(story.broken()).containsExactly(broken);
    }

    @Test
    void lostWriteOnceKey() {
        story.save(500, PUT);
        story.read(500, EMPTY);
        plant(() -> story.read(true, Answer.all(500, EMPTY)), SAVED);
    }

    @Test
    void lostOverwrite() {
        long first = story.save(1, PUT);
        story.save(1, PUT);
        plant(() -> story.read(true, Answer.all(1, first)), SAVED);
    }

    @Test
    void lostDelete() {
        long base = story.push();
        story.save(1, DELETE);
        plant(() -> story.read(true, Answer.all(1, base)), SAVED);
    }

    @Test
    void lostPartialUpdate() {
        long put = story.save(1, PUT);
        long x = story.save(1, SET_X);
        story.save(1, SET_Y);
        plant(() -> story.read(true, new Answer(1, put, x, put)), SAVED);
    }

    @Test
    void truncatedLog() {
        story.save(1, PUT);
        story.nextOffset--;
        plant(() -> story.save(2, PUT), SAVED);
    }

    @Test
    void reorderedWrites() {
        story.nextOffset = 5;
        story.save(1, PUT);
        story.nextOffset = 2;
        plant(() -> story.save(1, PUT), SAVED);
    }

    @Test
    void valueOfAnotherKey() {
        long put = story.save(1, PUT);
        plant(() -> story.read(2, put), WRITTEN);
    }

    @Test
    void garbledValue() {
        plant(() -> story.read(1, Answer.GARBLED), WRITTEN);
    }

    @Test
    void refusedWriteThatShows() {
        long refused = story.write(1, PUT, REFUSED, Event.NO_OFFSET);
        plant(() -> story.read(1, refused), WRITTEN);
    }

    @Test
    void absentThoughNeverDeleted() {
        story.save(1, DELETE);
        story.push();
        story.read(2, EMPTY);
        plant(() -> story.read(1, EMPTY), WRITTEN);
    }

    @Test
    void absentBeforeItsDeleteWasSent() {
        story.push();
        plant(
                () -> {
                    story.read(1, EMPTY);
                    story.save(1, DELETE);
                },
                WRITTEN);
    }

    @Test
    void updateWithoutTheOneBeforeIt() {
        long base = story.push();
        long x = story.save(1, SET_X);
        long y = story.save(1, SET_Y);
        story.read(false, new Answer(1, base, x, base));
        story.read(false, new Answer(1, base, x, y));
        plant(() -> story.read(false, new Answer(1, base, base, y)), WRITTEN);
    }

    @Test
    void deadPushThatIsServed() {
        long dead = story.begin();
        plant(() -> story.activate(dead, 0), WRITTEN);
    }

    @Test
    void rowOfADeadPush() {
        story.push();
        long dead = story.begin();
        plant(() -> story.read(1, -dead), WRITTEN);
    }

    @Test
    void sessionGoesBackInAnotherRegion() {
        long first = story.save(1, PUT);
        long second = story.save(1, PUT);
        story.read(1, second);
        story.session = 7;
        story.read(1, first);
        story.read(1, second);
        story.region = "west";
        plant(() -> story.read(1, first), FORWARD);
    }

    @Test
    void sessionSeesADeletedKeyAgain() {
        long base = story.push();
        story.save(1, DELETE);
        story.session = 7;
        story.read(1, EMPTY);
        plant(() -> story.read(1, base), FORWARD);
    }

    @Test
    void sessionSeesAnEarlierAbsence() {
        long first = story.save(1, PUT);
        story.save(1, DELETE);
        long second = story.save(1, PUT);
        story.session = 7;
        List.of(EMPTY, first, EMPTY, second).forEach(stamp -> story.read(1, stamp));
        plant(() -> story.read(1, EMPTY), FORWARD);
    }

    @Test
    void sessionMissesItsOwnWrite() {
        story.session = 7;
        story.save(1, PUT);
        plant(() -> story.read(1, EMPTY), FORWARD);
    }

    @Test
    void sessionGoesBackAVersion() {
        long first = story.push();
        long second = story.push();
        story.session = 7;
        story.read(1, second);
        story.version--;
        plant(() -> story.read(1, first), FORWARD);
    }

    @Test
    void unknownWriteMayLandLateButOnlyOnce() {
        long unknown = story.write(1, PUT, UNKNOWN, Event.NO_OFFSET);
        long later = story.save(1, PUT);
        story.session = 7;
        story.read(1, later);
        story.read(true, Answer.all(1, unknown));
        plant(() -> story.read(1, later), FORWARD);
    }

    @Test
    void unknownWriteThatWasSeenCannotOutliveALaterOne() {
        long unknown = story.write(1, PUT, UNKNOWN, Event.NO_OFFSET);
        story.nextOffset++;
        story.read(1, unknown);
        story.save(1, PUT);
        plant(() -> story.read(true, Answer.all(1, unknown)), SAVED);
    }

    @Test
    void mixedBatch() {
        long first = story.push();
        story.push();
        plant(() -> story.read(false, Answer.all(2, EMPTY), Answer.all(1, first)), ONE_VERSION);
    }

    @Test
    void writeOnTheWrongBase() {
        long x = story.save(1, SET_X);
        long base = story.push();
        story.read(1, base);
        plant(() -> story.read(false, new Answer(1, base, x, base)), ONE_VERSION);
    }

    @Test
    void cutThatDropsALaterWrite() {
        long push = story.begin();
        story.history.add(new Event.PushSealed(push));
        story.save(1, PUT);
        plant(() -> story.activate(push, story.nextOffset), ONE_VERSION);
    }

    @Test
    void rollbackThatDropsAWrite() {
        long first = story.push();
        long put = story.save(1, PUT);
        story.push();
        story.activate(-first, 0);
        story.read(1, put);
        plant(() -> story.read(1, first), ONE_VERSION);
    }

    @Test
    void failedReadOutsideAnExcuse() {
        story.history.add(new Event.Excuse(SERVED, "west", 0, 100));
        story.history.add(new Event.FailedRead("west", 50, 60, "UNAVAILABLE"));
        plant(() -> story.history.add(new Event.FailedRead("east", 50, 60, "UNAVAILABLE")), SERVED);
    }

    @Test
    void understatedLag() {
        story.save(1, PUT);
        story.nowMs += 500;
        story.lagMs = 600;
        story.read(1, EMPTY);
        story.lagMs = 400;
        plant(() -> story.read(1, EMPTY), LAG);
    }

    @Test
    void lagThatHidesAnActivation() {
        story.push();
        story.version--;
        story.nowMs += 500;
        story.read(1, EMPTY);
        story.lagMs = 400;
        plant(() -> story.read(1, EMPTY), LAG);
    }

    @Test
    void staleReadLongAfterAnExcuse() {
        story.save(1, PUT);
        story.history.add(new Event.Excuse(FRESH, null, 0, 20_000));
        story.nowMs = 29_000;
        story.read(1, EMPTY);
        story.nowMs = 31_000;
        plant(() -> story.read(1, EMPTY), FRESH);
    }

    @Test
    void regionsThatDisagreeOnAnUnknownWrite() {
        long unknown = story.write(1, PUT, UNKNOWN, Event.NO_OFFSET);
        story.read(true, Answer.all(1, unknown));
        story.region = "west";
        plant(() -> story.read(true, Answer.all(1, EMPTY)), CONVERGED);
    }

    @Test
    void replicasThatDiffer() {
        plant(() -> story.history.add(new Event.Compared(9, List.of("east-server-1 differs"))), CONVERGED);
    }

    @Test
    void recordersShareNoClock(@TempDir Path dir) {
        story.nowMs = 1_000_000;
        long first = story.save(1, PUT);
        long second = story.save(1, PUT);
        story.history.write(dir.resolve("writer"));
        History writer = History.read(dir.resolve("writer"));
        assertThat(writer.events()).isEqualTo(story.history.events());

        Story reader = new Story();
        reader.lagMs = 0;
        reader.session = 7;
        reader.read(1, second);
        assertThat(Story.broken(List.of(reader.history, writer))).isEmpty();
        reader.read(1, first);
        assertThat(Story.broken(List.of(reader.history, writer))).containsExactly(FORWARD);
    }

    @Test
    void newerFormatIsRefused(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("history"), "{\"format\":2}\n");
        assertThatThrownBy(() -> History.read(file)).hasMessageContaining("known format");
    }

    @Test
    void tooLittleTrafficFails() {
        assertThat(check(0).passed()).isFalse();
        story.session = 7;
        long put = story.save(1, PUT);
        story.read(1, put);
        assertThat(check(1).of(SAVED).status()).isEqualTo(Status.UNTESTED);
        story.read(true, Answer.all(1, put));
        assertThat(check(1).of(CONVERGED).status()).isEqualTo(Status.UNTESTED);
        story.history.add(new Event.Compared(9, List.of()));
        assertThat(check(1).passed()).isTrue();
        assertThat(check(100).verdicts()).allMatch(verdict -> verdict.status() == Status.UNTESTED);
    }

    private Checker.Result check(long least) {
        return Checker.check(List.of(story.history), new Minimum(least, least));
    }

    @Test
    void aRepeatedKeyWithTwoValues() {
        long older = story.save(1, PUT);
        long newer = story.save(1, PUT);
        story.read(false, Answer.all(1, older), Answer.all(1, older));
        plant(() -> story.read(false, Answer.all(1, newer), Answer.all(1, older)), ONE_VERSION);
    }

    @Test
    void aRepeatedKeyThatIsPresentAndAbsent() {
        long put = story.save(1, PUT);
        plant(() -> story.read(false, Answer.all(1, EMPTY), Answer.all(1, put)), ONE_VERSION);
    }

    @Test
    void aSessionLeavesACanaryBehind() {
        long base = story.push();
        long canary = story.begin();
        story.history.add(new Event.PushSealed(canary));
        story.history.add(new Event.CanarySeen(new Event.VersionSeen(2, canary, List.of(0L), story.nowMs)));
        story.nowMs += 60_000;
        story.lagMs = 0;
        story.read(1, base);
        story.session = 7;
        story.version = 2;
        story.read(1, -canary);
        story.version = 1;
        plant(() -> story.read(1, base), FORWARD);
    }
}
