package dev.tarn.controller.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.tarn.controller.plan.PlannedServer.Status;
import dev.tarn.proto.Placement;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScatterTest {
    @ParameterizedTest
    @CsvSource({
        "12,3,12,6,1",
        "12,3,48,8,3",
        "51,3,272,12,4",
        "150,3,7500,12,25",
        "150,150,7500,12,25",
        "1500,3,30000,12,10"
    })
    void aNewDatasetIsScatteredWithoutCopying(int servers, int zones, int partitions, int neighbours, int mostShared) {
        PlannedRegion region = scattered(servers, zones, partitions);

        assertThat(region.copies).isZero();
        assertThat(region.spread(region.replicas())).isZero();
        PlannerTest.assertZonesApart(region);
        int pairs = pairs(region).elementSet().size();
        assertThat(pairs).isCloseTo(servers * neighbours, withinPercentage(1));
        assertThat(pairs(region).entrySet()).allMatch(pair -> pair.getCount() <= mostShared);
        assertThat(polls(region))
                .as("one for each follower of a block")
                .hasSizeLessThanOrEqualTo(servers * neighbours / 3);
        assertThat(region.spread(region.leaders())).isLessThanOrEqualTo(mostShared);
    }

    @ParameterizedTest
    @CsvSource({"1", "24"})
    void aThirdOfTheServersStillHoldEveryPartition(int zones) {
        PlannedRegion region = new PlannedRegion(24, zones, 192).settle();
        Map<String, Integer> columns = new HashMap<>();
        List<String> ring = region.hosts.values().stream()
                .sorted(Comparator.comparing(zones == 24 ? PlannedServer::zone : PlannedServer::name))
                .map(PlannedServer::name)
                .toList();
        ring.forEach(name -> columns.put(name, columns.size() % 3));
        region.spread = Spread.DEFAULT;
        region.askToScatter();

        assertThat(region.settle().copies).isPositive();
        assertThat(region.placements())
                .allSatisfy(line ->
                        assertThat(line.getReplicasList()).map(columns::get).containsExactlyInAnyOrder(0, 1, 2));
    }

    @ParameterizedTest
    @CsvSource({"9,36,3", "60,20,3", "60,240,6"})
    void aSmallRegionASmallDatasetAndMoreReplicasKeepSlices(int servers, int partitions, int replicas) {
        PlannedRegion region = new PlannedRegion(servers, 3, partitions);
        region.spread = Spread.DEFAULT;
        region.setReplicas(replicas);
        assertThat(pairs(region.settle()).elementSet()).hasSize(servers * (replicas - 1));

        region.askToScatter();
        assertThat(region.settle().copies).isZero();
        assertThat(region.scattering()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"12,48,8,3", "51,272,12,3", "150,2400,12,8"})
    void slicesAreScatteredOnlyWhenAnOperatorAsks(int servers, int partitions, int neighbours, int mostShared) {
        PlannedRegion region = new PlannedRegion(servers, 3, partitions).settle();
        region.spread = Spread.DEFAULT;
        assertThat(region.plan()).isEmpty();

        region.askToScatter();

        assertThat(region.settle().copies).isLessThanOrEqualTo(3 * partitions * 3 / 4);
        assertThat(region.scattering()).isFalse();
        assertThat(region.spread(region.replicas())).isZero();
        PlannerTest.assertZonesApart(region);
        assertThat(pairs(region).elementSet().size()).isCloseTo(servers * neighbours, withinPercentage(5));
        assertThat(pairs(region).entrySet()).allMatch(pair -> pair.getCount() <= mostShared * 3 / 2);
    }

    @Test
    void scatteringWaitsForAServerThatIsDownAndForTheBudget() {
        PlannedRegion region = new PlannedRegion(24, 3, 96).settle();
        Set<Integer> held = heldBy(region, "s0");
        region.spread = Spread.DEFAULT;
        region.askToScatter();
        region.budget = RebuildBudget.NONE;
        assertThat(region.plan()).isEmpty();

        region.budget = RebuildBudget.DEFAULT;
        region.set("s0", Status.DOWN, false);
        assertThat(region.settle().copies).isPositive();
        assertThat(heldBy(region, "s0")).isEqualTo(held);
        assertThat(region.scattering()).isTrue();

        region.set("s0", Status.UP, false);
        assertThat(region.settle().scattering()).isFalse();
        assertThat(heldBy(region, "s0")).isNotEqualTo(held);
    }

    @ParameterizedTest
    @CsvSource({"12,48", "150,7500"})
    void aServerThatIsReplacedLateRestoresItsBlocks(int servers, int partitions) {
        PlannedRegion region = scattered(servers, 3, partitions);
        int pairs = pairs(region).elementSet().size();
        long held = region.replicas().get("s0");

        region.set("s0", Status.GONE, false);
        assertThat(region.settle().copies).isEqualTo(held);
        region.addServers(1);

        assertThat(region.settle().copies).isEqualTo(held);
        assertThat(pairs(region).elementSet()).hasSizeLessThanOrEqualTo(pairs * 21 / 20);
    }

    @Test
    void growingAndShrinkingMoveLittleMoreThanTheMinimum() {
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            int servers = 12 + random.nextInt(50);
            PlannedRegion region = scattered(
                    servers, new int[] {1, 3, 1000}[random.nextInt(3)], random.nextInt(2 * servers, 8 * servers));
            for (int change = 0; change < 3; change++) {
                Map<String, Long> before = region.replicas();
                if (random.nextBoolean()) {
                    region.addServers(1 + random.nextInt(servers));
                } else {
                    region.set("s" + random.nextInt(servers), Status.GONE, false);
                }
                long minimum = region.settle().replicas().entrySet().stream()
                        .mapToLong(after -> Math.max(0, after.getValue() - before.getOrDefault(after.getKey(), 0L)))
                        .sum();
                assertThat((double) region.copies).as("seed " + seed).isLessThanOrEqualTo(1.2 * minimum);
                PlannerTest.assertZonesApart(region);
            }
        }
    }

    @Test
    void scatteringEndsWhateverTheMachinesTheBudgetAndTheFaults() {
        for (int seed = 0; seed < 150; seed++) {
            Random random = new Random(seed);
            int zones = 1 + random.nextInt(6);
            int onEach = 1 + random.nextInt(4);
            PlannedRegion region = new PlannedRegion(0, zones, 1 + random.nextInt(200));
            for (int i = 12 + random.nextInt(30); i > 0; i--) {
                String machine = "m" + i / onEach;
                region.hosts.put(
                        "s" + i, new PlannedServer("s" + i, machine, "z" + i / onEach % zones, Status.UP, false));
            }
            region.spread = random.nextBoolean() ? Spread.DEFAULT : Spread.SLICES;
            region.settle().spread = Spread.DEFAULT;
            region.askToScatter();
            region.budget = new RebuildBudget(1 + random.nextInt(4), 1 + random.nextInt(4), 2 + random.nextInt(30), 1);
            List<String> names = List.copyOf(region.hosts.keySet());
            for (int step = 0; step < 10; step++) {
                assertThat(region.plan()).isEqualTo(region.plan());
                region.step();
                region.set(
                        names.get(random.nextInt(names.size())),
                        List.of(Status.values()).get(random.nextInt(3)),
                        random.nextInt(8) == 0);
                region.rebuildsFinish = random.nextBoolean();
            }
            region.rebuildsFinish = true;
            names.forEach(name -> region.set(name, Status.UP, false));
            assertThat(region.settle().placements())
                    .as("seed " + seed)
                    .allMatch(line -> line.getReplicasCount() == 3 && line.getJoiningCount() == 0);
            assertThat(region.scattering()).as("seed " + seed).isFalse();
            PlannerTest.assertZonesApart(region);
        }
    }

    private static PlannedRegion scattered(int servers, int zones, int partitions) {
        PlannedRegion region = new PlannedRegion(servers, zones, partitions);
        region.spread = Spread.DEFAULT;
        return region.settle();
    }

    private static Set<Integer> heldBy(PlannedRegion region, String server) {
        List<Placement> lines = region.placements();
        return IntStream.range(0, lines.size())
                .filter(partition -> lines.get(partition).getReplicasList().contains(server))
                .boxed()
                .collect(Collectors.toSet());
    }

    /** In both orders, once for each partition that they share. */
    private static Multiset<List<String>> pairs(PlannedRegion region) {
        return region.placements().stream()
                .flatMap(line -> Lists.cartesianProduct(line.getReplicasList(), line.getReplicasList()).stream())
                .filter(pair -> !pair.getFirst().equals(pair.getLast()))
                .map(List::copyOf)
                .collect(Collectors.toCollection(HashMultiset::create));
    }

    private static Set<List<String>> polls(PlannedRegion region) {
        return region.placements().stream()
                .flatMap(line ->
                        line.getReplicasList().stream().skip(1).map(follower -> List.of(follower, line.getReplicas(0))))
                .collect(Collectors.toSet());
    }
}
