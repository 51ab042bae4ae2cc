package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreSchedulesTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreIsFinishedOrUndoneWhereverItsCommandDies(boolean ofGroup) {
        Multiset<String> done = run(count(ofGroup), ofGroup, false, RestoreUser::run);
        if (count(ofGroup) >= 4) {
            assertThat(done).contains("restore", "undone restore", "patch during a restore", "kill at a task");
        }
    }

    /** S1605. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingIsSavedBeneathTheMessagesThatFeedsSendAgain(boolean ofGroup) {
        assertThat(run(Math.max(1, count(ofGroup) / 2), ofGroup, true, RestoreUser::run)
                        .elementSet())
                .contains("restore", "resend");
    }

    /** S1701. */
    @Test
    void aDatasetThatIsMadeAnewWaitsForItsBackupsFeed() {
        assertThat(run(Math.max(1, count(false) / 2), false, true, RestoreUser::runWithRemakes)
                        .elementSet())
                .contains("remake", "resend");
    }

    private static long count(boolean ofGroup) {
        return Math.max(1, Long.getLong("simulation.schedules", 2_000) / (ofGroup ? 500 : 300));
    }

    private static Multiset<String> run(long count, boolean ofGroup, boolean awaited, Consumer<RestoreUser> play) {
        Multiset<String> done = ConcurrentHashMultiset.create();
        Schedules.check(
                Long.getLong("simulation.seed", 1),
                count,
                _ -> Shape.of(3, 1),
                simulation -> play.accept(new RestoreUser(simulation, done, ofGroup, awaited)));
        System.out.println(count + " schedules passed, with " + done);
        return done;
    }
}
