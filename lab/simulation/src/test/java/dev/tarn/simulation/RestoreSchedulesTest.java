package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreSchedulesTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreIsFinishedOrUndoneWhereverItsCommandDies(boolean ofGroup) {
        long count = Math.max(1, Long.getLong("simulation.schedules", 2_000) / (ofGroup ? 500 : 300));
        Multiset<String> done = ConcurrentHashMultiset.create();
        Schedules.check(
                Long.getLong("simulation.seed", 1),
                count,
                _ -> Shape.of(3, 1),
                simulation -> new RestoreUser(simulation, done, ofGroup).run());

        System.out.println(count + " schedules passed, with " + done);
        if (count >= 4) {
            assertThat(done).contains("restore", "undone restore", "patch during a restore", "kill at a task");
        }
    }
}
