package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.WriteResult;
import dev.tarn.log.Topic;
import dev.tarn.verify.history.Event;
import dev.tarn.verify.history.Promise;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each fault that Tarn promises to ride out, with what must hold during it. Every run also checks all promises. */
class ScenarioTest {
    private static void play(Consumer<Simulation> script) {
        Schedules.check(1, 3, _ -> Shape.PLAIN, script);
    }

    @Test
    void updatesFlowWithinThreeSecondsWhenALeaderPausesAtAnyStep() {
        Schedules.check(1, 30, _ -> Shape.PLAIN, simulation -> {
            SimServer leader = simulation.world.line("east", 0).getFirst();
            simulation.faults.afterSteps(
                    leader, simulation.world.random.nextInt(1, 300), () -> simulation.faults.pause(leader, 20_000));
            simulation.runFor(24_000);
            assertThat(simulation.stalestReadMs()).isLessThan(3_000);
        });
    }

    @Test
    void theSuccessorPausesAtAnyStepOfTheHandover() {
        Schedules.check(1, 30, _ -> Shape.PLAIN, simulation -> {
            List<SimServer> line = simulation.world.line("east", 0);
            simulation.faults.pause(line.get(0), 8_000);
            simulation.faults.afterSteps(
                    line.get(1),
                    simulation.world.random.nextInt(1, 400),
                    () -> simulation.faults.pause(line.get(1), 5_000));
            simulation.runFor(9_000);
        });
    }

    @ParameterizedTest
    @EnumSource
    void aDeadPushIsNeverServedAndTheNextOneWorks(Pusher.Stage last) {
        play(simulation -> {
            new Pusher(simulation.world, "east", Pusher.Kind.PLAIN, (pusher, stage) -> {
                        if (stage == last) {
                            pusher.die();
                        }
                    })
                    .run();
            simulation.runFor(3_000);
            long sealed = last == Pusher.Stage.LOADING ? 1 : 0;
            assertThat(simulation.push("west").version()).isEqualTo(sealed + 1);
        });
    }

    @ParameterizedTest
    @EnumSource
    void aPushOutlivesALeaderAndARegion(Pusher.Stage stage) {
        play(simulation -> {
            simulation.excuse(Promise.SERVED, "west");
            simulation.push("east", stage, () -> {
                simulation.faults.crash(simulation.world.line("east", 0).getFirst(), Faults.UNTIL_HEALED);
                simulation.faults.loseRegion("west", SimDisk.Fate.EMPTY, Faults.UNTIL_HEALED);
            });
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"EMPTY", "OLD"})
    void aRegionAndAReplicaInEachOtherAreLostAndReturnTwoVersionsLater(SimDisk.Fate fate) {
        play(simulation -> {
            simulation.push("east");
            simulation.world.servers.forEach(server -> server.disk.backUp());
            simulation.excuse(Promise.SERVED, "west");
            simulation.faults.loseRegion("west", fate, Faults.UNTIL_HEALED);
            for (String region : List.of("east", "north")) {
                simulation.faults.crash(simulation.world.line(region, 0).getFirst(), fate, Faults.UNTIL_HEALED);
            }
            simulation.push("east");
            simulation.push("north");
            simulation.runFor(6_000);
        });
    }

    @Test
    void replicasAreAddedAndDroppedWhileARegionAndALeaderAreDown() {
        Schedules.check(1, 3, _ -> Shape.of(6, 4), simulation -> {
            simulation.push("east");
            setReplicas(simulation, 6);
            simulation.runFor(simulation.world.random.nextInt(3_000));
            simulation.excuse(Promise.SERVED, "west");
            simulation.faults.loseRegion("west", SimDisk.Fate.EMPTY, Faults.UNTIL_HEALED);
            simulation.faults.crash(simulation.world.line("east", 0).getFirst(), Faults.UNTIL_HEALED);
            simulation.push("north");
            simulation.runFor(3_000);
            assertThat(simulation.world.line("north", 0)).hasSize(6);
            setReplicas(simulation, 4);
            simulation.runFor(3_000);
            assertThat(simulation.world.line("north", 0)).hasSize(4);
        });
    }

    private static void setReplicas(Simulation simulation, int replicas) {
        SimClient client = simulation.traffic.clients().getFirst();
        simulation.world.scheduler.await(
                10_000, "Setting the replicas", client.admin().setReplicas(Rows.DATASET, replicas));
    }

    @Test
    void aRegionThatIsCutOffServesWithAGrowingLagAndSavesNothing() {
        play(simulation -> {
            simulation.excuse(Promise.FRESH, "west");
            simulation.traffic.sessionsMayWait = true;
            simulation.faults.cutOffRegion("west", Faults.UNTIL_HEALED);
            long cutMs = simulation.world.scheduler.nowMs();
            simulation.runFor(15_000);
            assertThat(simulation.world.history.events(Event.Read.class))
                    .anyMatch(read -> read.region().equals("west") && read.lagMs() > 12_000);
            assertThat(simulation.world.history.events(Event.Write.class))
                    .filteredOn(write -> write.region().equals("west") && write.startMs() > cutMs)
                    .isNotEmpty()
                    .noneMatch(write -> write.outcome() == WriteResult.Outcome.SAVED);
        });
    }

    @ParameterizedTest
    @EnumSource
    void everyNodeLosesPowerAtOnce(SimDisk.Fate fate) {
        play(simulation -> {
            simulation.world.servers.forEach(server -> server.disk.backUp());
            simulation.push("east");
            simulation.runFor(2_000);
            simulation.world.nodes().forEach(node -> simulation.faults.crash(node, fate, 1_000));
            simulation.runFor(1_000);
        });
    }

    @Test
    void withoutControllersUpdatesOutliveALeaderAndNewClientsStart() {
        play(simulation -> {
            simulation.faults.stopControllers(Faults.UNTIL_HEALED);
            simulation.faults.crash(simulation.world.line("east", 0).getFirst(), Faults.UNTIL_HEALED);
            simulation.runFor(12_000);
            simulation.readWithNewClient("east");
            assertThat(simulation.stalestReadMs()).isLessThan(3_000);
        });
    }

    @Test
    void withoutTheLogReadsGoOnAndNewClientsStart() {
        play(simulation -> {
            simulation.excuse(Promise.FRESH, null);
            simulation.faults.stopLog(Faults.UNTIL_HEALED);
            simulation.runFor(12_000);
            simulation.readWithNewClient("east");
        });
    }

    @Test
    void sessionsAreServedWhenTheLogStopsWithWritesThatNoReplicaHas() {
        Schedules.check(1, 10, _ -> Shape.PLAIN.withPartialUpdates(), simulation -> {
            simulation.runFor(2_000);
            simulation.excuse(Promise.FRESH, null);
            simulation.faults.logOutage("all", _ -> true, EnumSet.of(LogCluster.Traffic.RECORDS), Faults.UNTIL_HEALED);
            simulation.runFor(400);
            simulation.faults.stopLog(Faults.UNTIL_HEALED);
            simulation.runFor(12_000);
        });
    }

    @Test
    void everyLeaderSkipsAndCountsAMalformedRecord() {
        play(simulation -> {
            simulation.runFor(3_000);
            for (int i = 0; i < 10; i++) {
                simulation.faults.appendMalformedRecord();
            }
            simulation.runFor(5_000);
            for (String region : World.REGIONS) {
                assertThat(simulation.world.servers(region).stream()
                                .mapToDouble(server -> server.count("skipped.records"))
                                .sum())
                        .isEqualTo(10);
            }
        });
    }

    @Test
    void nodesThatSleepThroughATrimOfTheControlLogCatchUp() {
        play(simulation -> {
            simulation.faults.pause(simulation.world.controllers.getLast(), Faults.UNTIL_HEALED);
            simulation.faults.crash(simulation.world.controllers.get(1), Faults.UNTIL_HEALED);
            simulation.faults.pause(simulation.world.servers.getFirst(), Faults.UNTIL_HEALED);
            for (int snapshots = 0; snapshots < 2; snapshots++) {
                simulation.faults.fillControlLog(4_096);
                simulation.runFor(6_000);
            }
            assertThat(simulation
                            .world
                            .log
                            .memory()
                            .startOffsets(Topic.CONTROL, 1)
                            .join()
                            .getFirst())
                    .isPositive();
            simulation.faults.heal();
            simulation.push("west");
        });
    }
}
