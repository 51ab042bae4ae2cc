package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import org.junit.jupiter.api.Test;

class UserSchedulesTest {
    @Test
    void anErasedKeyNeverComesBack() {
        long count = Math.max(1, Long.getLong("simulation.schedules", 2_000) / 50);
        Multiset<String> done = ConcurrentHashMultiset.create();
        Schedules.check(
                Long.getLong("simulation.seed", 1),
                count,
                _ -> Shape.of(3, 1),
                simulation -> new RandomUser(simulation, done, true).run());
        System.out.println(count + " schedules passed, with " + done);
        if (count >= 10) {
            assertThat(done).contains("answer", "patch", "rollback", "rewrite", "trimmed erasure", "shrunk put");
        }
    }

    @Test
    void aFeedCountsEachMessageOnceThroughCrashesAndReplays() {
        Schedules.check(
                Long.getLong("simulation.seed", 1),
                Math.max(1, Long.getLong("simulation.schedules", 2_000) / 50),
                _ -> Shape.of(3, 1),
                simulation -> {
                    RandomUser user = new RandomUser(
                                    simulation, ConcurrentHashMultiset.create(), simulation.world.oneIn(3))
                            .asFeed();
                    (simulation.world.oneIn(3) ? user.growingAndRestoring() : user).run();
                });
    }

    @Test
    void everyAnswerOfAGroupIsTheOraclesThroughRestoresAndLosses() {
        long count = Math.max(1, Long.getLong("simulation.schedules", 2_000) / 125);
        Multiset<String> done = ConcurrentHashMultiset.create();
        Schedules.check(
                Long.getLong("simulation.seed", 1),
                count,
                _ -> Shape.of(3, 1),
                simulation -> new GroupUser(simulation, done).run());

        System.out.println(count + " schedules passed, with " + done);
        if (count >= 10) {
            assertThat(done).contains("call", "patch", "canary", "rollback", "restore", "copy", "accepted loss");
        }
    }

    @Test
    void everyAnswerIsTheOraclesThroughRepeatsAndRollbacksBeneathPatches() {
        long count = Math.max(1, Long.getLong("simulation.schedules", 2_000) / 50);
        Multiset<String> done = ConcurrentHashMultiset.create();
        Schedules.check(
                Long.getLong("simulation.seed", 1),
                count,
                _ -> Shape.of(3, 1),
                simulation -> new RandomUser(simulation, done, simulation.world.oneIn(3), true).run());
        System.out.println(count + " schedules passed, with " + done);
        if (count >= 40) {
            assertThat(done).contains("answer", "patch", "rollback", "rollback beneath patches");
        }
    }

    @Test
    void everyCountIsTheOracles() {
        long count = Math.max(1, Long.getLong("simulation.schedules", 2_000) / 50);
        Multiset<String> done = ConcurrentHashMultiset.create();
        Schedules.check(Long.getLong("simulation.seed", 1), count, _ -> Shape.of(3, 1), simulation -> {
            RandomUser user = new RandomUser(simulation, done, simulation.world.oneIn(3)).counting();
            (simulation.world.oneIn(2) ? user.growingAndRestoring() : user).run();
        });
        System.out.println(count + " schedules passed, with " + done);
        if (count >= 10) {
            assertThat(done).contains("count", "count among faults", "patch", "rollback", "CHECKPOINT");
        }
    }

    @Test
    void everyAnswerIsTheOracles() {
        long count = Math.max(1, Long.getLong("simulation.schedules", 2_000) / 20);
        Multiset<String> done = ConcurrentHashMultiset.create();
        Schedules.check(
                Long.getLong("simulation.seed", 1),
                count,
                _ -> Shape.of(3, 1),
                simulation -> new RandomUser(simulation, done).run());
        System.out.println(count + " schedules passed, with " + done);
        if (count >= 10) {
            assertThat(done)
                    .contains(
                            "answer", "cut", "patch", "hold", "canary", "activate", "abort", "rollback", "CHECKPOINT");
        }
    }

    @Test
    void everyAnswerIsTheOraclesThroughGrowthAndRestores() {
        long count = Math.max(1, Long.getLong("simulation.schedules", 2_000) / 100);
        Multiset<String> done = ConcurrentHashMultiset.create();
        Schedules.check(
                Long.getLong("simulation.seed", 1),
                count,
                _ -> Shape.of(3, 1),
                simulation -> new RandomUser(simulation, done, simulation.world.oneIn(3))
                        .growingAndRestoring()
                        .run());
        System.out.println(count + " schedules passed, with " + done);
        if (count >= 10) {
            assertThat(done)
                    .contains("answer", "patch", "rollback", "REWRITE", "doubling", "restore of deltas", "shrunk put");
        }
    }
}
