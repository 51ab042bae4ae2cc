package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.verify.traffic.TimedTraffic;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;

/** An order column, event times and ids, through pushes by time, canaries, rollbacks and checkpoints. */
class EventTimesTest {
    private static final long PATIENCE_MS = 120_000;

    @Test
    void lateWritesLoseAndTheRestCountOnceUnderRandomFaults() {
        int schedules = Math.max(1, Integer.getInteger("simulation.schedules", 2000) / 20);
        LongAdder versions = new LongAdder();
        Schedules.check(Long.getLong("simulation.seed", 1), schedules, Shape::draw, simulation -> {
            World world = simulation.world;
            TimedTraffic timed = new TimedTraffic(
                    "timed",
                    world.newProcess(new Machine("east-timed", "east")),
                    world.random,
                    simulation.traffic.clients().stream().map(SimClient::tarn).toList(),
                    () -> World.EPOCH_MS + world.scheduler.nowMs());
            long checkpointMs = world.oneIn(3) ? world.random.nextLong(1_000, 5_000) : 0;
            world.scheduler.await(
                    PATIENCE_MS, "Creating a dataset", timed.start(world.shape.partitions(), checkpointMs));
            RandomSchedule.run(simulation);
            simulation.faults.heal();
            simulation.replicas.awaitFresh(world.scheduler.nowMs(), PATIENCE_MS);
            world.scheduler.await(PATIENCE_MS, "The last writes", timed.stop());
            simulation.replicas.awaitFresh(world.scheduler.nowMs(), PATIENCE_MS);
            world.scheduler.await(PATIENCE_MS, "Reading it back", timed.readBack());
            assertThat(timed.broken()).isEmpty();
            versions.add(timed.versionsRead());
        });
        assertThat(versions.sum()).as("versions that were read").isGreaterThanOrEqualTo(2L * schedules - 1);
    }
}
