package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.tarn.controller.plan.Spread;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Regions of six or nine servers, which scatter as larger ones do. */
class ScatteredSchedulesTest {
    private static final Spread SCATTERED = new Spread(6, 6);
    private static final long SEED = Long.getLong("simulation.seed", 1);
    private static final long SCHEDULES = Long.getLong("simulation.schedules", 2_000);

    @Test
    void faultsKeepThePromises() {
        Schedules.check(SEED, Math.max(1, SCHEDULES / 200), _ -> Shape.of(9, 9).with(SCATTERED), simulation -> {
            assertThat(replicaSets(simulation, "east")).isGreaterThan(3);
            RandomSchedule.run(simulation);
        });
    }

    @Test
    void soDoFaultsWhileSlicesAreScattered() {
        Schedules.check(SEED, Math.max(1, SCHEDULES / 200), _ -> Shape.of(9, 9), simulation -> {
            simulation.push("east");
            assertThat(replicaSets(simulation, "east")).isEqualTo(3);
            askToScatter(simulation);
            RandomSchedule.run(simulation);
            simulation.faults.heal();
            simulation.world.scheduler.await(120_000, () -> unfinished(simulation));
            World.REGIONS.forEach(
                    region -> assertThat(replicaSets(simulation, region)).isGreaterThan(3));
        });
    }

    @Test
    void everyAnswerIsTheOraclesAsADatasetGrowsIntoBlocks() {
        Multiset<String> done = ConcurrentHashMultiset.create();
        Schedules.check(
                SEED,
                Math.max(1, SCHEDULES / 400),
                _ -> Shape.of(6, 1).with(SCATTERED),
                simulation -> new RandomUser(simulation, done, false)
                        .growingAndRestoring()
                        .run());
        assertThat(done).contains("answer");
    }

    /** The controllers start again with the rule that scatters, as after an upgrade. */
    private static void askToScatter(Simulation simulation) {
        simulation.world.spread = SCATTERED;
        simulation.faults.stopControllers(100);
        simulation.runFor(5_000);
        simulation.world.scheduler.await(
                30_000,
                "Asking to scatter",
                simulation.traffic.clients().getFirst().admin().scatter(Rows.DATASET));
    }

    private static Optional<String> unfinished(Simulation simulation) {
        return simulation.world.truth.dataset().getScatteringInList().stream()
                .findFirst()
                .map(region -> region + " is still scattering");
    }

    private static long replicaSets(Simulation simulation, String region) {
        return IntStream.range(0, simulation.world.shape.partitions())
                .mapToObj(partition -> Set.copyOf(simulation.world.line(region, partition)))
                .distinct()
                .count();
    }
}
