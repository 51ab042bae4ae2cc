package dev.tarn.controller.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.tarn.known.KnownBug;
import dev.tarn.proto.Place;
import dev.tarn.proto.Placement;
import dev.tarn.protocol.Limits;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlannerTest {
    private static final List<PlannedServer.Status> STATUSES = List.of(
            PlannedServer.Status.UP,
            PlannedServer.Status.UP,
            PlannedServer.Status.UP,
            PlannedServer.Status.DOWN,
            PlannedServer.Status.GONE);

    @ParameterizedTest
    @CsvSource({"1,1,12", "2,2,12", "3,3,12", "4,4,12", "4,1,12", "7,7,21", "12,3,36", "40,40,120", "30,3,100"})
    void placesEvenlyWithoutCopying(int servers, int zones, int partitions) {
        PlannedRegion region = new PlannedRegion(servers, zones, partitions).settle();
        assertThat(region.copies).isZero();
        assertThat(region.placements())
                .hasSize(partitions)
                .allMatch(line -> line.getReplicasCount() == Math.min(3, servers));
        assertThat(region.spread(region.replicas())).isLessThanOrEqualTo(1);
        assertThat(region.spread(region.leaders())).isLessThanOrEqualTo(1);
        assertZonesApart(region);
    }

    /** With slices of whole machines, two others would each get half of its load. */
    @ParameterizedTest
    @CsvSource({"3", "6", "30"})
    void theLoadOfAMachineWithManyServersFallsToManyOthers(int zones) {
        PlannedRegion region = new PlannedRegion(0, zones, 900);
        for (int i = 0; i < 300; i++) {
            String machine = "m" + i / 10;
            String name = machine + "-s" + i % 10;
            region.hosts.put(
                    name, new PlannedServer(name, machine, "z" + i / 10 % zones, PlannedServer.Status.UP, false));
        }
        assertThat(region.settle().copies).isZero();
        assertThat(replicaSets(region)).hasSize(100);
        assertThat(region.spread(region.replicas())).isZero();
        assertZonesApart(region);

        assertLoadSpreads(region);
    }

    @ParameterizedTest
    @CsvSource({"3", "6", "30"})
    void soItDoesInSlicesOfAnEarlierRelease(int zones) {
        PlannedRegion region = slicedByName(30, 10, zones, 900);
        assertLoadSpreads(region.settle());
        System.out.printf(
                "%d copies, %d slices%n", region.copies, replicaSets(region).size());
        assertThat(region.copies).isLessThan(900 * 3 / 2);
        assertThat(replicaSets(region)).hasSizeLessThan(110);
        assertThat(region.spread(region.replicas())).isZero();
        assertZonesApart(region);
    }

    @Test
    void aMachineThatHasLostAMateTradesNoSlices() {
        PlannedRegion region = slicedByName(6, 4, 3, 72);
        region.set("m0-s0", PlannedServer.Status.DOWN, false);
        assertThat(region.settle().copies).isZero();
        region.set("m0-s0", PlannedServer.Status.UP, false);
        assertThat(region.settle().copies).isPositive();
    }

    @Test
    @Timeout(value = 60, threadMode = ThreadMode.SEPARATE_THREAD)
    void aPartitionThatHasLostAllItsServersDoesNotMakeTheDatasetNew() {
        PlannedRegion region = slicedByName(12, 4, 3, 144);
        region.budget = RebuildBudget.NONE;
        region.placements().getFirst().getReplicasList().forEach(region.hosts::remove);
        region.step();
        assertThat(region.placements().getFirst().getReplicasList()).isEmpty();
        assertThat(region.settle().copies).isZero();
    }

    @Test
    void aCopyThatOnlyWaitsForTheLogHoldsUpNoOther() {
        PlannedRegion region = new PlannedRegion(4, 4, 48).settle();
        long held = region.replicas().get("s0");
        region.fresh = false;
        region.set("s0", PlannedServer.Status.GONE, false);
        for (int round = 0; round < 20; round++) {
            region.plan().forEach(region::apply);
        }
        assertThat(region.placements().stream().filter(line -> line.getJoiningCount() == 1))
                .hasSize((int) held);
        assertThat(region.replicas()).containsEntry("s0", held);

        region.fresh = true;
        assertThat(region.settle().replicas()).doesNotContainKey("s0");
    }

    @Test
    void noCopyIsGivenUpWhileNoneFollowsTheLog() {
        PlannedRegion region = new PlannedRegion(6, 6, 1).settle();
        region.fresh = false;
        region.setReplicas(4);
        region.step();
        String joining = region.placements().getFirst().getJoining(0);
        region.set(joining, PlannedServer.Status.GONE, false);
        region.settle().setReplicas(3);
        assertThat(region.settle().placements().getFirst().getJoiningList())
                .startsWith(joining)
                .hasSize(2);

        region.fresh = true;
        region.setReplicas(5);
        region.settle().fresh = false;
        region.setReplicas(3);
        region.set(region.placements().getFirst().getReplicas(1), PlannedServer.Status.GONE, false);
        assertThat(region.settle().placements().getFirst().getReplicasCount()).isEqualTo(5);
        region.fresh = true;
        assertThat(region.settle().placements().getFirst().getReplicasCount()).isEqualTo(3);
    }

    @Test
    void sparesTakeOverFromDeadSuccessorsOfTheLastCopies() {
        PlannedRegion region = new PlannedRegion(9, 9, 1).settle();
        region.placements()
                .getFirst()
                .getReplicasList()
                .forEach(name -> region.set(name, PlannedServer.Status.GONE, false));
        region.step();
        region.placements()
                .getFirst()
                .getJoiningList()
                .forEach(name -> region.set(name, PlannedServer.Status.GONE, false));

        Placement last = region.settle().placements().getFirst();
        assertThat(last.getReplicasList())
                .hasSize(3)
                .allMatch(name -> region.hosts.get(name).status() == PlannedServer.Status.UP);
        assertThat(last.getJoiningList()).isEmpty();
    }

    @Test
    void tradingSlicesEndsWhateverTheMachinesTheBudgetAndTheFaults() {
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            PlannedRegion region = slicedByName(
                    3 + random.nextInt(8), 2 + random.nextInt(5), 1 + random.nextInt(6), 1 + random.nextInt(150));
            region.budget = new RebuildBudget(1 + random.nextInt(4), 1 + random.nextInt(4), 1 + random.nextInt(30), 1);
            List<String> names = List.copyOf(region.hosts.keySet());
            for (int step = 0; step < 10; step++) {
                region.step();
                region.set(
                        names.get(random.nextInt(names.size())), STATUSES.get(random.nextInt(STATUSES.size())), false);
                region.rebuildsFinish = random.nextBoolean();
            }
            region.rebuildsFinish = true;
            names.forEach(name -> region.set(name, PlannedServer.Status.UP, false));
            assertThat(region.settle().placements())
                    .as("seed " + seed)
                    .allMatch(line -> line.getReplicasCount() == 3 && line.getJoiningCount() == 0);
            assertZonesApart(region);
        }
    }

    /** While each has a machine to itself, servers are sliced in the order of their names, as they once all were. */
    private static PlannedRegion slicedByName(int machines, int serversOnEach, int zones, int partitions) {
        PlannedRegion region = new PlannedRegion(0, zones, partitions);
        for (int i = 0; i < machines * serversOnEach; i++) {
            String name = "m" + i / serversOnEach + "-s" + i % serversOnEach;
            region.hosts.put(
                    name,
                    new PlannedServer(name, name, "z" + i / serversOnEach % zones, PlannedServer.Status.UP, false));
        }
        region.settle()
                .hosts
                .replaceAll((name, host) -> new PlannedServer(
                        name, name.substring(0, name.indexOf('-')), host.zone(), host.status(), false));
        return region;
    }

    private static void assertLoadSpreads(PlannedRegion region) {
        Multiset<List<String>> shared = HashMultiset.create();
        for (Placement line : region.placements()) {
            List<String> machines = line.getReplicasList().stream()
                    .map(name -> region.hosts.get(name).machine())
                    .toList();
            shared.addAll(Lists.cartesianProduct(machines, machines));
        }
        int onEach = 900 * 3 / 30;
        assertThat(shared.entrySet())
                .as("the partitions that two machines share")
                .filteredOn(pair ->
                        !pair.getElement().getFirst().equals(pair.getElement().getLast()))
                .allMatch(pair -> pair.getCount() <= onEach / 2);
    }

    @Test
    void slicesStayWhereNoTradeWouldHelp() {
        PlannedRegion region = new PlannedRegion(60, 3, 180).settle();
        region.hosts.replaceAll(
                (name, host) -> new PlannedServer(name, host.zone(), host.zone(), host.status(), false));
        assertThat(region.plan()).isEmpty();
    }

    @Test
    void partitionsShareReplicaSets() {
        PlannedRegion region = new PlannedRegion(30, 3, 90).settle();
        assertThat(replicaSets(region)).hasSize(10);
    }

    @ParameterizedTest
    @CsvSource({"12,3,3,4", "12,12,3,4", "12,3,6,2", "39,3,3,13", "195,3,15,13", "195,195,15,13"})
    void aDatasetIsCutIntoSlices(int servers, int zones, int replicas, int slices) {
        PlannedRegion region = new PlannedRegion(servers, zones, 9 * servers / replicas);
        region.setReplicas(replicas);
        assertThat(region.settle().copies).isZero();
        assertThat(replicaSets(region)).hasSize(slices).allMatch(set -> set.size() == replicas);
        assertThat(region.spread(region.replicas())).isZero();
        assertZonesApart(region);
    }

    @ParameterizedTest
    @CsvSource({"3", "12"})
    void aServerThatIsReplacedLateRestoresItsSlice(int zones) {
        PlannedRegion region = new PlannedRegion(12, zones, 36).settle();
        region.set("s0", PlannedServer.Status.GONE, false);
        assertThat(replicaSets(region.settle())).hasSizeGreaterThan(4);
        region.addServers(1);
        assertThat(replicaSets(region.settle())).hasSize(4);
    }

    @Test
    void moreReplicasAreCopiedOnceAndFewerAreOnlyDropped() {
        PlannedRegion region = new PlannedRegion(12, 3, 36).settle();
        region.setReplicas(6);
        assertThat(region.settle().copies).isEqualTo(3 * 36);
        assertThat(region.placements()).allMatch(line -> line.getReplicasCount() == 6);
        region.setReplicas(3);
        assertThat(region.settle().copies).isLessThanOrEqualTo(3 * 36 / 10);
        assertThat(region.placements()).allMatch(line -> line.getReplicasCount() == 3);
        assertZonesApart(region);
    }

    @Test
    void theLossOfOneServerOfAWideSliceMovesOnlyItsReplicas() {
        PlannedRegion region = new PlannedRegion(12, 1, 36);
        region.setReplicas(6);
        long held = region.settle().replicas().get("s0");
        region.set("s0", PlannedServer.Status.GONE, false);
        assertThat(region.settle().copies).isEqualTo(held);
        region.addServers(1);
        assertThat(region.settle().replicas().get("s12"))
                .isEqualTo(region.copies)
                .isGreaterThan(held * 8 / 10);
    }

    @Test
    void ofTooManyReplicasThoseThatServeAreKept() {
        PlannedRegion region = new PlannedRegion(6, 3, 12);
        region.setReplicas(6);
        region.settle();
        region.set("s0", PlannedServer.Status.DOWN, false);
        region.set("s3", PlannedServer.Status.DOWN, false);
        region.notServing.add("s1");
        region.setReplicas(3);
        region.step();
        assertThat(replicaSets(region)).containsExactly(Set.of("s2", "s4", "s5"));
    }

    private static Set<Set<String>> replicaSets(PlannedRegion region) {
        return region.placements().stream()
                .map(line -> Set.copyOf(line.getReplicasList()))
                .collect(Collectors.toSet());
    }

    @Test
    void smallDatasetsSpreadOverAllServers() {
        PlannedRegion region = new PlannedRegion(12, 3, 1, 1, 1, 1, 2, 2, 2, 2).settle();
        assertThat(region.spread(region.replicas())).isZero();
        assertThat(region.spread(region.leaders())).isLessThanOrEqualTo(1);
    }

    @Test
    void aShortOutageMovesOnlyLeaders() {
        PlannedRegion region = new PlannedRegion(4, 4, 12).settle();
        region.set("s1", PlannedServer.Status.DOWN, false);
        assertThat(region.settle().copies).isZero();
        assertThat(region.leaders()).doesNotContainKey("s1");
        region.set("s1", PlannedServer.Status.UP, false);
        region.notServing.add("s1");
        assertThat(region.settle().leaders()).doesNotContainKey("s1");
        region.notServing.clear();
        assertThat(region.settle().copies).isZero();
        assertThat(region.spread(region.leaders())).isLessThanOrEqualTo(2);
    }

    @Test
    void theMostEndangeredPartitionIsRebuiltFirst() {
        PlannedRegion region = new PlannedRegion(7, 7, 21).settle();
        region.budget = new RebuildBudget(1, 1, 1, 1);
        List<String> lost = region.placements().get(5).getReplicasList().subList(0, 2);
        lost.forEach(name -> region.set(name, PlannedServer.Status.GONE, false));
        region.step();
        assertThat(region.placements())
                .filteredOn(line -> line.getJoiningCount() > 0)
                .singleElement()
                .matches(line -> line.getReplicasList().containsAll(lost));
    }

    @Test
    void aStrainedServerTakesOneRebuildAtATime() {
        PlannedRegion region = new PlannedRegion(4, 4, 48).settle();
        region.rebuildsFinish = false;
        region.addServers(1);
        region.strained.add("s4");
        assertThat(region.settle().copies).isEqualTo(1);
        region.strained.clear();
        assertThat(region.settle().copies).isEqualTo(RebuildBudget.DEFAULT.perTarget() - 1);
    }

    @Test
    void strainDoesNotHoldUpAPartitionWithOneReplicaLeft() {
        PlannedRegion region = new PlannedRegion(4, 4, 48).settle();
        region.rebuildsFinish = false;
        region.strained.addAll(region.hosts.keySet());
        region.set("s0", PlannedServer.Status.GONE, false);
        assertThat(region.settle().copies).isEqualTo(3);
        region.set("s1", PlannedServer.Status.GONE, false);
        assertThat(region.settle().copies).isGreaterThan(3);
    }

    @Test
    void aServerThatIsBackWithAnEmptyDiskUsesUpTheBudget() {
        PlannedRegion region = new PlannedRegion(6, 6, 24).settle();
        region.budget = new RebuildBudget(100, 100, 12, 1);
        region.notServing.add("s0");
        region.addServers(1);
        assertThat(region.settle().copies).isZero();
        region.notServing.clear();
        assertThat(region.settle().copies).isPositive();
    }

    @Test
    void aServerThatReturnsCancelsItsReplacement() {
        PlannedRegion region = new PlannedRegion(4, 4, 12).settle();
        Map<String, Long> before = region.replicas();
        region.rebuildsFinish = false;
        region.set("s0", PlannedServer.Status.GONE, false);
        assertThat(region.settle().copies).isPositive();
        region.set("s0", PlannedServer.Status.UP, false);
        assertThat(region.settle().placements()).allMatch(line -> line.getJoiningCount() == 0);
        assertThat(region.replicas()).isEqualTo(before);
    }

    @Test
    void aDrainedServerKeepsWhatHasNowhereToGo() {
        PlannedRegion region = new PlannedRegion(3, 3, 12).settle();
        region.set("s0", PlannedServer.Status.UP, true);
        assertThat(region.settle().replicas()).containsEntry("s0", 12L);
        assertThat(region.leaders()).doesNotContainKey("s0");
    }

    @Test
    @KnownBug(value = "H155", failsWith = "copies in a small region")
    void growingAndShrinkingMoveLittleMoreThanTheMinimum() {
        growAndShrink(false);
    }

    @Test
    void growingAndShrinkingMoveLittleMoreThanTheMinimumAndTheTopUpsOfSlices() {
        growAndShrink(true);
    }

    private void growAndShrink(boolean allowTopUps) {
        double worst = 0;
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            int servers = 4 + random.nextInt(30);
            int zones = new int[] {1, 3, 1000}[random.nextInt(3)];
            PlannedRegion region = new PlannedRegion(
                            servers,
                            zones,
                            random.ints(1 + random.nextInt(3), 2 * servers, 6 * servers)
                                    .toArray())
                    .settle();
            for (int change = 0; change < 3; change++) {
                Map<String, Long> before = region.replicas();
                List<Placement> placed = region.placements();
                if (random.nextBoolean() || before.size() < 8) {
                    region.addServers(1 + random.nextInt(servers));
                } else {
                    boolean drain = random.nextBoolean();
                    random.ints(2, 0, servers)
                            .forEach(i -> region.set(
                                    "s" + i, drain ? PlannedServer.Status.UP : PlannedServer.Status.GONE, drain));
                }
                long minimum = region.settle().replicas().entrySet().stream()
                        .mapToLong(after -> Math.max(0, after.getValue() - before.getOrDefault(after.getKey(), 0L)))
                        .sum();
                minimum += allowTopUps && before.size() < 12 ? topUps(placed, before, region.replicas()) : 0;
                worst = Math.max(worst, region.copies / (double) Math.max(1, minimum));
                assertThat((double) region.copies)
                        .as("copies in a %s region, seed %d", before.size() < 12 ? "small" : "large", seed)
                        .isLessThanOrEqualTo(1.2 * minimum);
                assertZonesApart(region);
                if (zones != 3) {
                    assertThat(region.spread(region.replicas()))
                            .as("seed " + seed)
                            .isLessThanOrEqualTo(2);
                }
            }
        }
        System.out.printf("Worst ratio of copies to the minimum: %.2f%n", worst);
    }

    /** What servers gain beyond the lost replicas that they could take. That must be copied from the others. */
    private static long topUps(List<Placement> placed, Map<String, Long> before, Map<String, Long> after) {
        List<Placement> bereft = placed.stream()
                .filter(line -> !after.keySet().containsAll(line.getReplicasList()))
                .toList();
        return before.keySet().stream()
                .filter(server -> !bereft.isEmpty() && after.containsKey(server))
                .mapToLong(server -> Math.max(
                        0,
                        after.get(server)
                                - before.get(server)
                                - bereft.stream()
                                        .filter(line -> !line.getReplicasList().contains(server))
                                        .count()))
                .sum();
    }

    @Test
    void anyRunOfFaultsEndsInAFullPlacement() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            int servers = 3 + random.nextInt(12);
            PlannedRegion region =
                    new PlannedRegion(servers, 1 + random.nextInt(5), 1 + random.nextInt(30), 5).settle();
            for (int step = 0; step < 40; step++) {
                region.set(
                        "s" + random.nextInt(servers),
                        STATUSES.get(random.nextInt(STATUSES.size())),
                        random.nextInt(8) == 0);
                region.rebuildsFinish = random.nextBoolean();
                assertThat(region.plan()).isEqualTo(region.plan());
                region.step();
            }
            region.rebuildsFinish = true;
            List.copyOf(region.hosts.keySet()).forEach(name -> region.set(name, PlannedServer.Status.UP, false));
            assertThat(region.settle().placements())
                    .allMatch(line -> line.getReplicasCount() == 3
                            && line.getJoiningCount() == 0
                            && line.getLeaving().isEmpty());
            assertZonesApart(region);
        }
    }

    @Test
    void anyRunOfFaultsAndNewReplicaCountsEndsInAFullPlacement() {
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            int servers = 3 + random.nextInt(25);
            PlannedRegion region = new PlannedRegion(servers, 1 + random.nextInt(5), 1 + random.nextInt(30));
            int replicas = 0;
            for (int step = 0; step < 30; step++) {
                if (step % 5 == 0) {
                    replicas = 3 + random.nextInt(7);
                    region.setReplicas(replicas);
                }
                region.step();
                region.set("s" + random.nextInt(servers), STATUSES.get(random.nextInt(STATUSES.size())), false);
                region.rebuildsFinish = random.nextBoolean();
            }
            region.rebuildsFinish = true;
            List.copyOf(region.hosts.keySet()).forEach(name -> region.set(name, PlannedServer.Status.UP, false));
            int expected = Math.min(servers, replicas);
            assertThat(replicaSets(region.settle())).as("seed " + seed).allMatch(set -> set.size() == expected);
            assertZonesApart(region);
        }
    }

    @Test
    void plansAFullSizeRegion() {
        int[] partitions =
                IntStream.rangeClosed(0, 200).map(i -> i == 0 ? 8192 : 12).toArray();
        PlannedRegion region = new PlannedRegion(1500, 3, partitions);
        time("First placement", region);
        time("No change", region.settle());
        List<String> lost = new Random(1)
                .ints(0, 1500)
                .distinct()
                .limit(150)
                .mapToObj(i -> "s" + i)
                .toList();
        long held = lost.stream().mapToLong(region.replicas()::get).sum();
        lost.forEach(name -> region.set(name, PlannedServer.Status.GONE, false));
        time("150 servers lost", region);
        assertThat(region.settle().replicas().keySet()).doesNotContainAnyElementsOf(lost);
        System.out.println("Copies: " + region.copies + " for " + held + " lost replicas");
        assertThat((double) region.copies).isLessThanOrEqualTo(1.2 * held);
        time("No change, uneven zones", region);
        assertThat(region.spread(region.leaders())).isLessThanOrEqualTo(4);
    }

    private static void time(String what, PlannedRegion region) {
        long start = System.nanoTime();
        List<Place> places = region.plan();
        System.out.printf("%s: %d ms%n", what, (System.nanoTime() - start) / 1_000_000);
        assertThat(places).allMatch(place -> place.getSerializedSize() < Limits.LOG_RECORD_BYTES);
    }

    static void assertZonesApart(PlannedRegion region) {
        long zones = region.hosts.values().stream()
                .filter(host -> host.status() == PlannedServer.Status.UP && !host.drained())
                .map(PlannedServer::zone)
                .distinct()
                .count();
        for (Placement line : region.placements()) {
            assertThat(line.getReplicasList().stream()
                            .map(name -> region.hosts.get(name).zone())
                            .distinct()
                            .count())
                    .isEqualTo(Math.min(zones, line.getReplicasCount()));
        }
    }
}
