package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The simulated users' schedules on datasets that are placed by a prefix, with reads of kept versions beside them. */
class RankingSchedulesTest {
    private final Multiset<String> done = ConcurrentHashMultiset.create();

    @Test
    void throughAVersionsLife() {
        run(
                250,
                simulation -> new LifecycleUser(simulation, done).run(),
                "patch",
                "rollback",
                "version from before a loss");
    }

    @Test
    void throughExpiry() {
        run(1_000, simulation -> new LifecycleUser(simulation, done, 1).run(), "expiry");
    }

    @Test
    void throughErasuresGrowthAndRestores() {
        run(
                250,
                simulation -> new RandomUser(simulation, done, true)
                        .growingAndRestoring()
                        .run(),
                "doubling");
    }

    @Test
    void throughAGroupsRestoresAndLosses() {
        run(500, simulation -> new GroupUser(simulation, done).run(), "call by label", "earlier version by label");
    }

    private void run(int divisor, Consumer<Simulation> user, String... expected) {
        long schedules = Long.getLong("simulation.schedules", 2_000);
        long count = Math.max(1, schedules / divisor);

        Schedules.check(Long.getLong("simulation.seed", 1), count, _ -> Shape.of(3, 1), simulation -> {
            World world = simulation.world;
            world.keys = UserKeys.PLACED;
            world.moreReads = reads -> new KeptReads(world, reads, done).readOften();
            user.accept(simulation);
        });

        System.out.println(count + " schedules passed, with " + done);
        if (schedules >= 2_000) {
            assertThat(done.elementSet())
                    .contains(expected)
                    .contains("earlier version by number", "version below the session's floor");
        }
    }
}
