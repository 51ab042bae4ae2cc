package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import org.junit.jupiter.api.Test;

class LifecycleSchedulesTest {
    @Test
    void answersKeptVersionsAndRollbacksAreTheManuals() {
        long count = Math.max(1, Long.getLong("simulation.schedules", 2_000) / 100);
        Multiset<String> done = ConcurrentHashMultiset.create();
        Schedules.check(
                Long.getLong("simulation.seed", 1),
                count,
                _ -> Shape.of(3, 1),
                simulation -> new LifecycleUser(simulation, done).run());
        System.out.println(count + " schedules passed, with " + done);
        if (count >= 20) {
            assertThat(done)
                    .contains(
                            "answer",
                            "repeated push",
                            "patch",
                            "group",
                            "restore",
                            "growth",
                            "cut",
                            "abort of a canary",
                            "expiry",
                            "new column",
                            "rename",
                            "rollback",
                            "rollback beneath patches",
                            "loss with checkpoints",
                            "loss past a cut");
        }
    }

    @Test
    void soAreTheChecksOfAPushOverPatchesAndAfterARestore() {
        long count = Math.max(1, Long.getLong("simulation.schedules", 2_000) / 250);
        Multiset<String> done = ConcurrentHashMultiset.create();
        Schedules.check(
                Long.getLong("simulation.seed", 1),
                count,
                _ -> Shape.of(3, 1),
                simulation -> new LifecycleUser(simulation, done).withGuards().run());
        System.out.println(count + " schedules passed, with " + done);
        if (count >= 8) {
            assertThat(done)
                    .contains(
                            "rerun",
                            "refused rerun",
                            "unconfirmed push",
                            "refused unconfirmed push",
                            "refused undated push");
        }
    }
}
