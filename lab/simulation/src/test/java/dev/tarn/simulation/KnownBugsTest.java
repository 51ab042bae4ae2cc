package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.push.DuplicateKeyException;
import dev.tarn.push.PushResult;
import dev.tarn.verify.history.Promise;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The circumstances of bugs that Tarn or a similar system has had. Every run also checks all promises. */
class KnownBugsTest {
    private static void play(Consumer<Simulation> script) {
        Schedules.check(1, 5, _ -> Shape.PLAIN, script);
    }

    @Test
    void aLeaderCrashesBetweenAnyTwoStepsAndLosesItsUnsyncedData() {
        Schedules.check(1, 20, _ -> Shape.PLAIN.withPartialUpdates(), simulation -> {
            for (int crashes = 0; crashes < 3; crashes++) {
                SimServer leader = simulation.world.line("east", 0).getFirst();
                simulation.faults.afterSteps(
                        leader,
                        simulation.world.random.nextInt(1, 100),
                        () -> simulation.faults.crash(leader, SimDisk.Fate.TORN, 300));
                simulation.runFor(2_000);
            }
        });
    }

    @Test
    void rolesChangeInTheMiddleOfAPeerCopy() {
        play(simulation -> {
            simulation.push("east");
            simulation.runFor(5_000);
            List<SimServer> line = simulation.world.line("east", 0);
            simulation.faults.crash(line.get(2), SimDisk.Fate.EMPTY, 0);
            simulation.runFor(1);
            simulation.faults.slowDisk(line.get(2), 100, 4_000);
            simulation.runFor(simulation.world.random.nextLong(1_500));
            simulation.faults.crash(line.get(0), 4_000);
            simulation.runFor(4_000);
        });
    }

    @Test
    void aClientHearsOfVersionsFromRepliesAloneWhileOldOnesAreDeleted() {
        play(simulation -> {
            simulation.world.network.deafToControlState.add("east-client");
            for (int pushes = 0; pushes < 3; pushes++) {
                simulation.push("west");
            }
            simulation.runFor(6_000);
            simulation.world.network.deafToControlState.clear();
        });
    }

    @ParameterizedTest
    @EnumSource
    void theControllersFailOverInTheMiddleOfAPush(Pusher.Stage stage) {
        Schedules.check(1, 3, _ -> Shape.PLAIN.withSpares(), simulation -> {
            Runnable failOver = () -> simulation.world.controllers.stream()
                    .filter(controller -> controller.toString().endsWith("1"))
                    .forEach(controller -> simulation.faults.crash(controller, Faults.UNTIL_HEALED));
            assertThat(simulation.push("east", stage, failOver).version()).isEqualTo(1);
        });
    }

    @Test
    void failuresThatMoveFromServerToServerDontBlockAPush() {
        play(simulation -> {
            for (int turn = 0; turn < 30; turn++) {
                for (String region : World.REGIONS) {
                    SimServer server = simulation.world.servers(region).get(turn % 3);
                    simulation.world.scheduler.after(turn * 3_000L, () -> simulation.faults.crash(server, 2_500));
                }
            }
            simulation.push("east");
        });
    }

    @Test
    void aRestartedReplicaRefusesUntilItHasCaughtUp() {
        play(simulation -> {
            SimServer server = simulation.world.line("east", 0).getLast();
            simulation.faults.crash(server, 5_000);
            simulation.runFor(4_900);
            simulation.faults.cut("from it", (from, _) -> from.equals(server.machine()), 8_000);
            simulation.faults.logOutage("it", server.machine()::equals, EnumSet.of(LogCluster.Traffic.RECORDS), 8_000);
            simulation.runFor(7_000);
            assertThat(simulation.replicas.freshAsOfMs(server, 0)).isEmpty();
        });
    }

    @Test
    void aReplicaRefusesInTheMiddleOfACopyFromACompactedStore() {
        play(simulation -> {
            SimServer follower = simulation.world.line("east", 0).getLast();
            simulation.faults.pause(follower, 15_000);
            simulation.faults.slowDisk(follower, 100, Faults.UNTIL_HEALED);
            simulation.runFor(15_000);
            simulation.replicas.watch(List.of(follower), 5);
            simulation.runFor(3_000);
        });
    }

    @Test
    void aReplicaThatIsBehindTheLeftVersionsCutRefusesARollback() {
        play(simulation -> {
            simulation.push("east");
            SimServer behind = simulation.world.line("east", 0).getLast();
            Machine machine = behind.machine();
            simulation.faults.cut(
                    "from it to its peers",
                    (from, to) -> from.equals(machine) && to.name().contains("server"),
                    Faults.UNTIL_HEALED);
            simulation.faults.logOutage(
                    "it", machine::equals, EnumSet.of(LogCluster.Traffic.RECORDS), Faults.UNTIL_HEALED);
            simulation.replicas.watch(List.of(behind), 20);
            simulation.runFor(2_000);
            simulation.push("east");
            simulation.faults.ask(
                    simulation.traffic.clients().getFirst().admin().rollBack(Rows.DATASET));
            simulation.runFor(2_000);
            assertThat(simulation.world.truth.version()).isEqualTo(3);
        });
    }

    @Test
    void aSilentLeaderDoesntKeepItsFollowersUnready() {
        play(simulation -> {
            List<SimServer> line = simulation.world.line("east", 0);
            simulation.faults.stopControllers(Faults.UNTIL_HEALED);
            simulation.runFor(1_000);
            simulation.faults.pause(line.get(0), Faults.UNTIL_HEALED);
            simulation.faults.crash(line.get(1), 0);
            simulation.runFor(5_000);
            assertThat(simulation.replicas.freshAsOfMs(line.get(1), 0)).isPresent();
        });
    }

    @Test
    void aRebuildEndsWhileItsSourceIsCompactedTrimmedAndWrittenTo() {
        Schedules.check(1, 5, _ -> Shape.PLAIN.withSpares().withPartialUpdates(), simulation -> {
            simulation.runFor(5_000);
            SimServer leaving = simulation.world.line("east", 0).getFirst();
            simulation.world.servers("east").stream()
                    .filter(server -> !simulation.world.line("east", 0).contains(server))
                    .forEach(target -> simulation.faults.slowDisk(target, 100, Faults.UNTIL_HEALED));
            simulation.faults.drainServer(
                    simulation.traffic.clients().getFirst().admin(), leaving, Faults.UNTIL_HEALED);
            simulation.runFor(30_000); // Until its replicas start to move.
            for (int pushes = 0; pushes < 3; pushes++) {
                simulation.push("west");
            }
            simulation.runFor(5_000);
            assertThat(simulation.world.line("east", 0)).doesNotContain(leaving);
            assertThat(simulation.stalestReadMs()).isLessThan(1_000);
        });
    }

    @Test
    void everyRequestEndsWhenTheRetryBudgetIsSpent() {
        play(simulation -> {
            simulation.runFor(2_000);
            simulation.excuse(Promise.SERVED, null);
            simulation.excuse(Promise.FRESH, null);
            simulation.faults.degrade("everywhere", new Network.Trouble((_, _) -> true, 0.6, 3_000), 30_000);
            simulation.runFor(15_000);
            simulation.traffic.stop();
            simulation.world.scheduler.awaitRequests(10_100);
        });
    }

    @Test
    void anEmptyPartitionReadsAsAbsent() {
        Schedules.check(1, 2, _ -> Shape.of(3, 2 * Rows.KEYS), simulation -> simulation.push("east"));
    }

    @Test
    void aKeyThatIsPushedTwiceIsRefusedRatherThanPicked() {
        play(simulation -> {
            CompletableFuture<PushResult> push =
                    simulation.pusher("east", Pusher.Kind.DUPLICATE_KEY).run();
            simulation.runFor(6_000);
            assertThat(push.exceptionNow()).isInstanceOf(DuplicateKeyException.class);
        });
    }

    @Test
    void serversFindAControllerAgainWithoutAskingEveryStalePeerInTurn() {
        Schedules.check(1, 3, _ -> Shape.of(12, 1), simulation -> {
            simulation.faults.stopControllers(4_000);
            simulation.runFor(8_000);
            simulation.replicas.awaitFresh(simulation.world.scheduler.nowMs() - 2_000, 0);
        });
    }

    @Test
    void replicasThatAllLostTheEndOfACompactedStoreDontCopyThatFromEachOther() {
        Schedules.check(1, 10, _ -> Shape.of(3, 1).withPartialUpdates(), simulation -> {
            simulation.runFor(12_000);
            simulation.excuse(Promise.SERVED, null);
            simulation.excuse(Promise.FRESH, null);
            for (SimServer server : simulation.world.servers) {
                simulation.faults.crash(server, simulation.world.random.nextLong(1, 1_000));
                server.disk.keepFirstSegments();
            }
            simulation.runFor(1_000);
        });
    }

    @Test
    void aLaterPushIsNotOvertakenBecauseItsControllersClockIsBehind() {
        Schedules.check(1, 10, _ -> Shape.PLAIN, simulation -> {
            List<CompletableFuture<PushResult>> later = new ArrayList<>();
            simulation.push(
                    "east",
                    Pusher.Stage.SEALING,
                    () -> later.add(simulation.pusher("west", Pusher.Kind.PLAIN).run()));
            assertThat(simulation
                            .world
                            .scheduler
                            .await(10_000, "The later push", later.getFirst())
                            .version())
                    .isEqualTo(2);
        });
    }

    @Test
    void aRegionThatFellBehindFinishesItsCopyOfCompactedPartialUpdates() {
        Schedules.check(1, 20, _ -> Shape.of(3, 1).withPartialUpdates(), simulation -> {
            simulation.excuse(Promise.SERVED, "north");
            simulation.excuse(Promise.FRESH, "north");
            simulation.faults.cut("to north", (_, to) -> to.region().equals("north"), 7_000);
            simulation.faults.logOutage(
                    "north",
                    machine -> machine.region().equals("north"),
                    EnumSet.of(LogCluster.Traffic.RECORDS),
                    9_000);
            simulation.runFor(12_000);
            simulation.replicas.awaitFresh(simulation.world.scheduler.nowMs() - 2_500, 0);
        });
    }

    @Test
    void aReplicaRebuiltFromATrimmedLogAgreesOnExpiryAfterABrokersClockWasFarAhead() {
        Schedules.check(1, 10, _ -> Shape.of(3, 1).withPartialUpdates().withTtl(3_000), simulation -> {
            simulation.faults.skewLogClock(60_000, 1_500);
            simulation.runFor(3_000);
            for (int pushes = 0; pushes < 3; pushes++) {
                simulation.push("east");
            }
            assertThat(simulation.world.truth.dataset().getTrim(0)).isPositive();
            simulation.excuse(Promise.SERVED, "north");
            simulation.excuse(Promise.FRESH, "north");
            for (SimServer server : simulation.world.servers("north")) {
                simulation.faults.crash(server, SimDisk.Fate.EMPTY, 0);
            }
            simulation.faults.cut(
                    "north's servers from the others",
                    (from, to) -> from.region().equals("north") != to.region().equals("north"),
                    8_000);
            simulation.runFor(10_000);
        });
    }

    @Test
    void aRunOfRecordsThatNameUnknownSchemasCausesNoTakeover() {
        Schedules.check(1, 20, _ -> Shape.PLAIN, simulation -> {
            simulation.runFor(3_000);
            for (int i = 0; i < 100; i++) {
                simulation.faults.appendMalformedRecord();
                simulation.runFor(100);
            }
            simulation.runFor(5_000);
            for (String region : World.REGIONS) {
                assertThat(simulation.world.servers(region).stream()
                                .mapToDouble(server -> server.count("skipped.records"))
                                .sum())
                        .isEqualTo(100);
            }
        });
    }
}
