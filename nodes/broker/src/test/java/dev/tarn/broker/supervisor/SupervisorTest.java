package dev.tarn.broker.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.broker.supervisor.Verdicts.Verdict;
import dev.tarn.proto.LogVitals;
import dev.tarn.proto.RegionLink;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The verdicts of east's voter, among three log nodes in each of three regions. */
class SupervisorTest {
    private static final List<String> REGIONS = List.of("east", "central", "west");
    private static final int CUT = Integer.MAX_VALUE;

    private final List<NodeConfig> nodes = IntStream.range(0, 9)
            .mapToObj(i -> new NodeConfig("log" + i, Role.LOG, REGIONS.get(i % 3), "z", "h", "h", 1, "d"))
            .toList();
    private final List<NodeConfig> voters = nodes.subList(0, 3);
    private final Verdicts verdicts = new Verdicts(nodes.getFirst(), nodes, voters, 0);
    private final Map<Set<String>, Integer> roundTripsMs = new HashMap<>();
    private final long[] syncMs = {2, 2, 2, 2, 2, 2, 2, 2, 2};
    private final long[] megabytesPerSecond = new long[9];
    private final List<Verdict> all = new ArrayList<>();
    private final Set<Integer> full = new HashSet<>();
    private int ownDelayMs;
    private long nowMs;

    private int roundTripMs(String from, String to) {
        return from.equals(to) ? 0 : roundTripsMs.getOrDefault(Set.of(from, to), 50);
    }

    private void setLinks(String region, int ms) {
        REGIONS.stream().filter(to -> !to.equals(region)).forEach(to -> roundTripsMs.put(Set.of(region, to), ms));
    }

    private LogVitals vitals(int node) {
        LogVitals.Builder vitals = LogVitals.newBuilder()
                .setTotalBytes(1000)
                .setFreeBytes(full.contains(node) ? 10 : 500)
                .setSyncMicros(1000 * syncMs[node])
                .setBytesPerSecond(megabytesPerSecond[node] << 20);
        for (String to : node < voters.size() ? REGIONS : List.<String>of()) {
            int ms = roundTripMs(nodes.get(node).region(), to);
            vitals.addLinks(RegionLink.newBuilder()
                    .setRegion(to)
                    .setSilent(ms == CUT)
                    .setRoundTripMs(ms == CUT ? 0 : ms + (node == 0 ? ownDelayMs : 0)));
        }
        return vitals.build();
    }

    private Verdict run(long ms) {
        for (long endMs = nowMs + ms; nowMs < endMs; ) {
            nowMs += 100;
            Map<NodeConfig, LogVitals> heard = new HashMap<>();
            IntStream.range(0, nodes.size())
                    .filter(node -> roundTripMs("east", nodes.get(node).region()) != CUT)
                    .forEach(node -> heard.put(nodes.get(node), vitals(node)));
            all.add(verdicts.judge(new Survey(REGIONS, heard), nowMs));
        }
        return all.getLast();
    }

    private void assertNothingDone() {
        assertThat(all)
                .allMatch(verdict -> verdict.suspects().isEmpty()
                        && verdict.hub().isEmpty()
                        && verdict.resignation().isEmpty());
    }

    @Test
    void aSlowRegionSitsOutAndGivesUpTheQuorum() {
        setLinks("east", 400);
        Verdict verdict = run(1_500);
        assertThat(verdict.suspects()).containsOnlyKeys(nodes.get(0), nodes.get(3), nodes.get(6));
        assertThat(verdict.resignation()).isPresent();
        setLinks("east", 50);
        assertThat(run(9_000).suspects()).hasSize(3);
        assertThat(run(2_000).suspects()).isEmpty();
    }

    /** H682. */
    @Test
    void aFullNodeSitsOutUnlessMostRegionsAreFull() {
        full.addAll(List.of(2, 5));
        assertThat(run(1_500).suspects()).containsOnlyKeys(nodes.get(2), nodes.get(5));
        full.add(1);
        assertThat(run(11_000).suspects()).isEmpty();
    }

    @Test
    void aCutLinkMakesTheThirdRegionTheHub() {
        roundTripsMs.put(Set.of("east", "west"), CUT);
        Verdict verdict = run(1_500);
        assertThat(verdict.hub()).contains("central");
        assertThat(verdict.resignation()).isPresent();
        assertThat(verdict.suspects()).isEmpty();
        assertThat(verdict.badLinks()).isEqualTo(Map.of(List.of("east", "west"), Survey.Link.SILENT));
    }

    /** East and west have led everything while central was away, and each answers 130 ms late. */
    @Test
    void twoBusyRegionsMakeNoHubOfTheThirdButASlowLinkDoes() {
        setLinks("central", 50 + 130);
        roundTripsMs.put(Set.of("east", "west"), 50 + 2 * 130);
        assertThat(run(20_000).hub()).isEmpty();
        setLinks("central", 50);
        assertThat(run(1_500).hub()).contains("central");
    }

    @Test
    void aDeadRegionIsLeftToKafka() {
        setLinks("west", CUT);
        run(20_000);
        assertNothingDone();
    }

    @Test
    void nobodyIsBlamedWhenAllIsSlowOrOnlyTheJudgeIs() {
        ownDelayMs = 600;
        run(20_000);
        REGIONS.forEach(region -> setLinks(region, 400));
        Arrays.fill(syncMs, 200);
        run(20_000);
        assertNothingDone();
    }

    @Test
    void aPushIsNoSlowDiskButOneOfItsDisksCanBe() {
        for (int node : List.of(3, 4, 5)) {
            megabytesPerSecond[node] = 200;
            syncMs[node] = 80;
        }
        run(20_000);
        assertNothingDone();
        syncMs[4] = 900;
        assertThat(run(2_500).suspects()).containsOnlyKeys(nodes.get(4));
    }

    @Test
    void briefSpikesAreIgnored() {
        for (int round = 0; round < 20; round++) {
            syncMs[4] = 300;
            setLinks("west", 500);
            run(700);
            setLinks("west", 50);
            run(600);
            syncMs[4] = 2;
            run(1_000);
        }
        assertNothingDone();
    }

    @Test
    void aDiskThatIsSlowOnlyUnderLoadReturnsEverMoreRarely() {
        int returns = 0;
        for (boolean out = false; nowMs < 3_600_000; ) {
            syncMs[4] = out ? 2 : 100;
            boolean wasOut = out;
            out = !run(100).suspects().isEmpty();
            returns += wasOut && !out ? 1 : 0;
        }
        assertThat(returns).isBetween(1, 10);
    }

    @Test
    void aMendedDiskMakesRoomForOneThatIsSlowNow() {
        syncMs[4] = 100;
        run(5_000);
        syncMs[4] = 2;
        assertThat(run(12_000).suspects()).containsOnlyKeys(nodes.get(4));
        syncMs[5] = 100;
        assertThat(run(2_500).suspects()).containsOnlyKeys(nodes.get(5));
    }

    @Test
    void twoDisksThatAreSlowUnderLoadDoNotKeepTakingTurns() {
        int changes = 0;
        for (Set<NodeConfig> out = Set.of(); nowMs < 600_000; ) {
            for (int node : List.of(4, 5)) {
                syncMs[node] = out.contains(nodes.get(node)) || nowMs < 1_000L * node * node ? 2 : 100;
            }
            Set<NodeConfig> next = run(100).suspects().keySet();
            changes += next.equals(out) ? 0 : 1;
            out = next;
        }
        assertThat(changes).isBetween(2, 20);
    }

    @Test
    void aCopyThatIsNeededPlaysOn() {
        Bench bench = new Bench();
        assertThat(benched(bench, List.of(2), 0, 1, 2, 3)).containsExactly(2);
        assertThat(benched(bench, List.of(1, 2), 1_000, 1, 3)).containsExactly(2);
        assertThat(benched(bench, List.of(2), 2_000, 1)).isEmpty();
        assertThat(benched(new Bench(), List.of(1, 2), 0, 1, 2, 3)).containsExactly(1);
    }

    private static Set<Integer> benched(Bench bench, List<Integer> suspects, long nowMs, int... inSync) {
        Partition partition = new Partition(1, new int[] {1, 2, 3}, inSync, new int[0], StallsTest.ANY_TWO);
        return bench.choose(suspects, List.of(partition), Set.of(), (_, _) -> true, nowMs);
    }
}
