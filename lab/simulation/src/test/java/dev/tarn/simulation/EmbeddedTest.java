package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.verify.history.Event;
import dev.tarn.verify.history.Promise;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Embedded readers take half of all reads, so sessions wander between them and the servers. */
class EmbeddedTest {
    private static void play(Consumer<Simulation> script) {
        Schedules.check(1, 3, _ -> Shape.PLAIN, script);
    }

    private static SimApplication start(Simulation simulation, String name, String region, int partitions) {
        SimApplication application = new SimApplication(
                simulation.world,
                name,
                region,
                IntStream.range(0, partitions).boxed().toList());
        application.start();
        return application;
    }

    private static SimApplication ready(Simulation simulation, String region) {
        SimApplication application = start(simulation, "app", region, 2);
        simulation.world.scheduler.await(5_000, application::behind);
        return application;
    }

    @Test
    void aClockThatWasAheadHoldsUpNoNewsOfExpiry() {
        Schedules.check(1, 3, _ -> Shape.PLAIN.withTtl(2_000), simulation -> {
            ready(simulation, "east");
            simulation.faults.skewLogClock(50_000, 3_000);
            simulation.runFor(8_000);
        });
    }

    @Test
    void everyScheduleKeepsThePromises() {
        LongAdder localReads = new LongAdder();
        long schedules = Long.getLong("simulation.schedules", 2_000) / 5;
        Schedules.check(Long.getLong("simulation.seed", 1), schedules, Shape::draw, simulation -> {
            World world = simulation.world;
            world.compressing = world.oneIn(3);
            for (String name : List.of("app1", "app2")) {
                SimApplication application = start(
                        simulation,
                        name,
                        world.pick(World.REGIONS),
                        world.random.nextInt(world.shape.partitions()) + 1);
                world.scheduler.after(world.random.nextLong(4_000), application.disk::backUp);
                for (int fault = world.random.nextInt(3); fault > 0; fault--) {
                    world.scheduler.after(world.random.nextLong(10_000), () -> strike(simulation, application));
                }
            }
            RandomSchedule.run(simulation);
            world.applications.forEach(application -> localReads.add(application.localReads()));
        });
        assertThat(localReads.sum()).isGreaterThan(10 * schedules);
    }

    /** What befalls a reader alone excuses no promise. */
    private static void strike(Simulation simulation, SimApplication application) {
        World world = simulation.world;
        long forMs = world.random.nextLong(world.oneIn(2) ? 1_000 : 12_000);
        switch (world.random.nextInt(4)) {
            case 0 -> simulation.faults.pause(application, forMs);
            case 1 -> application.disk.flipByte();
            default -> simulation.faults.crash(application, world.pick(List.of(SimDisk.Fate.values())), forMs);
        }
    }

    @Test
    void damageThatOnlyAListenerMeetsIsRepaired() {
        play(simulation -> {
            SimApplication application = ready(simulation, "east");
            int swaps = application.swaps;
            for (int flips = 0; flips < 200; flips++) {
                application.disk.flipByte();
                simulation.runFor(50);
            }
            assertThat(application.swaps)
                    .as("swaps, once a stream was fetched again")
                    .isGreaterThan(swaps);
        });
    }

    @Test
    void aPausedReaderHoldsUpNoPushOrTrimAndCatchesUp() {
        play(simulation -> {
            SimApplication application = ready(simulation, "east");
            simulation.faults.pause(application, Faults.UNTIL_HEALED);
            for (int push = 0; push < 4; push++) {
                simulation.runFor(2_000);
                simulation.push("east");
            }
            simulation.runFor(5_000);
            assertThat(simulation.world.truth.dataset().getTrim(0)).isPositive();
        });
    }

    @Test
    void aReaderAnswersNearlyAllItsReadsThroughASwap() {
        play(simulation -> {
            SimApplication application = ready(simulation, "east");
            long forwarded = application.status().forwardedReads();
            simulation.runFor(3_000);
            long version = simulation.push("west").version();
            simulation.runFor(3_000);
            assertThat(application.status().version()).isEqualTo(version);
            assertThat(application.status().localReads())
                    .isGreaterThan(10 * (application.status().forwardedReads() - forwarded));
        });
    }

    @Test
    void aListenerIsToldThatANewSchemaHasChangedEveryRow() {
        play(simulation -> {
            SimApplication application = ready(simulation, "east");
            simulation.runFor(1_000);
            int swaps = application.swaps;
            simulation.faults.ask(
                    simulation.traffic.clients().getFirst().admin().addSchema(Rows.DATASET, Rows.schema(1)));
            simulation.runFor(3_000);
            assertThat(application.swaps).isEqualTo(swaps + 1);
        });
    }

    @Test
    void aReaderFollowsAnotherRegionWhileItsOwnServersAreDown() {
        play(simulation -> {
            SimApplication application = ready(simulation, "east");
            simulation.world.servers("east").forEach(server -> simulation.faults.crash(server, Faults.UNTIL_HEALED));
            simulation.runFor(8_000);
            long version = simulation.push("west").version();
            simulation.world.scheduler.await(5_000, application::behind);
            simulation.runFor(2_000);
            assertThat(application.status().version()).isEqualTo(version);
        });
    }

    @Test
    void aReaderThatIsCutOffAnswersWithALagThatGrows() {
        play(simulation -> {
            SimApplication application = ready(simulation, "east");
            simulation.excuse(Promise.FRESH, "east");
            simulation.excuse(Promise.SERVED, "east");
            simulation.faults.cut(
                    "from the reader", (from, _) -> from.equals(application.machine()), Faults.UNTIL_HEALED);
            simulation.runFor(20_000);
            assertThat(application.status().lagMs()).isGreaterThan(19_000);
            assertThat(simulation.world.history.events(Event.Read.class))
                    .anyMatch(read -> read.lagMs() > 15_000 && read.endMs() == read.startMs());
        });
    }

    @Test
    void aReaderStartsFromTheServersWhileTheLogIsAway() {
        play(simulation -> {
            simulation.push("east");
            simulation.runFor(2_000);
            simulation.excuse(Promise.FRESH, null);
            simulation.faults.stopLog(Faults.UNTIL_HEALED);
            simulation.runFor(6_000);
            SimApplication application = start(simulation, "app", "north", 2);
            simulation.runFor(8_000);
            assertThat(application.status().ready()).isTrue();
            assertThat(application.status().lagMs()).isGreaterThan(13_000);
            assertThat(application.localReads()).isPositive();
        });
    }

    @Test
    void aCrowdThatStartsAtOnceDelaysNoPush() {
        Schedules.check(1, 1, _ -> Shape.PLAIN, simulation -> {
            simulation.push("east");
            long aloneMs = timeOfPush(simulation);
            for (int number = 0; number < 100; number++) {
                start(simulation, "app" + number, "east", 2);
            }
            assertThat(timeOfPush(simulation)).isLessThan(aloneMs + 1_000);
        });
    }

    private static long timeOfPush(Simulation simulation) {
        long startMs = simulation.world.scheduler.nowMs();
        simulation.push("east");
        return simulation.world.scheduler.nowMs() - startMs;
    }
}
