package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class RandomSchedulesTest {
    @Test
    void everyScheduleKeepsThePromises() {
        long first = Long.getLong("simulation.seed", 1);
        long count = Long.getLong("simulation.schedules", 2_000);
        long simulatedMs = Schedules.check(first, count, Shape::draw, RandomSchedule::run);
        System.out.printf(
                "%d schedules from seed %d passed, in %d simulated seconds%n", count, first, simulatedMs / 1000);
    }

    @Test
    void longFaultsLeaveTheOtherRegionsFresh() {
        Schedules.check(
                Long.getLong("simulation.seed", 1),
                Long.getLong("simulation.schedules", 2_000) / 20,
                Shape::draw,
                RandomSchedule::runLongWithinServed);
    }

    @Test
    void cachesAndCompressionKeepThePromises() {
        LongAdder hits = new LongAdder();
        Schedules.check(
                Long.getLong("simulation.seed", 1),
                Long.getLong("simulation.schedules", 2_000) / 10,
                Shape::draw,
                simulation -> {
                    simulation.traffic.caching = true;
                    simulation.world.compressing = true;
                    RandomSchedule.run(simulation);
                    hits.add(simulation.traffic.cacheHits());
                });
        assertThat(hits.sum()).isPositive();
    }

    @Test
    void aSeedRepeatsItsRun() {
        List<Simulation.Result> first = runs();
        List<Simulation.Result> second = runs();
        for (int i = 0; i < first.size(); i++) {
            assertIterableEquals(first.get(i).trace(), second.get(i).trace());
        }
        assertThat(hashes(first)).doesNotHaveDuplicates().isEqualTo(hashes(second));
    }

    private static List<Long> hashes(List<Simulation.Result> runs) {
        return runs.stream().map(Simulation.Result::hash).toList();
    }

    private static List<Simulation.Result> runs() {
        return LongStream.rangeClosed(1, 20)
                .parallel()
                .mapToObj(seed -> Simulation.run(seed, Shape::draw, RandomSchedule::run, true))
                .toList();
    }
}
