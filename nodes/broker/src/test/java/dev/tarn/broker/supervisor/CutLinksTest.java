package dev.tarn.broker.supervisor;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tarn.broker.supervisor.Verdicts.Verdict;
import dev.tarn.proto.LogVitals;
import dev.tarn.proto.RegionLink;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.runtime.Transport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The verdicts of east's voter under faults of the links that leave a majority of regions able to save. */
class CutLinksTest {
    private static final List<String> REGIONS = List.of("east", "central", "west");

    private final List<NodeConfig> nodes = IntStream.range(0, 4)
            .mapToObj(i -> new NodeConfig("log" + i, Role.LOG, REGIONS.get(i % 3), "z", "h" + i, "h", 1, "d"))
            .toList();
    private final Map<NodeConfig, LogVitals> heard = new HashMap<>();

    private void hear(int node, int syncMs, String... silentRegions) {
        LogVitals.Builder vitals = LogVitals.newBuilder().setSyncMicros(1000L * syncMs);
        for (String to : REGIONS) {
            vitals.addLinks(RegionLink.newBuilder()
                    .setRegion(to)
                    .setRoundTripMs(50)
                    .setSilent(List.of(silentRegions).contains(to)));
        }
        heard.put(nodes.get(node), vitals.build());
    }

    private Verdict afterTenSeconds() {
        Verdicts verdicts = new Verdicts(nodes.getFirst(), nodes, nodes.subList(0, 3), 0);
        Survey survey = new Survey(REGIONS, heard);
        for (long nowMs = 100; nowMs < 10_000; nowMs += 100) {
            verdicts.judge(survey, nowMs);
        }
        return verdicts.judge(survey, 10_000);
    }

    @Test
    void aNodeThatIsUpButThatOneRegionCannotHearIsCutOff() {
        IntStream.range(0, 3).forEach(voter -> hear(voter, 2));
        LogVitals.Builder west = requireNonNull(heard.get(nodes.get(2))).toBuilder();
        west.getLinksBuilder(0).addUnheard("log3");
        heard.put(nodes.get(2), west.build());
        assertThat(afterTenSeconds().cutOff().entries()).as("while it is down").isEmpty();

        heard.put(nodes.get(3), LogVitals.getDefaultInstance());
        assertThat(afterTenSeconds().cutOff().entries()).containsExactly(Map.entry(nodes.get(3), "west"));

        west.getLinksBuilder(0).setSilent(true);
        heard.put(nodes.get(2), west.build());
        assertThat(afterTenSeconds().cutOff().entries())
                .as("with the whole link cut")
                .isEmpty();
    }

    @Test
    void aNodeWithSlowLinksLeadsNothingAndSitsOutIfAllAreSlow() {
        IntStream.range(0, 4).forEach(node -> heard.put(nodes.get(node), LogVitals.getDefaultInstance()));
        IntStream.range(0, 3).forEach(voter -> probe(voter, 280));
        assertThat(afterTenSeconds().cutOff().entries())
                .as("a little slower than its neighbour")
                .isEmpty();

        probe(2, 2_100);
        Verdict verdict = afterTenSeconds();
        assertThat(verdict.cutOff().entries()).containsExactly(Map.entry(nodes.get(3), "west"));
        assertThat(verdict.badLinks()).containsExactly(Map.entry(List.of("log3", "west"), Survey.Link.SLOW));
        assertThat(verdict.suspects()).isEmpty();

        probe(1, 2_100);
        assertThat(afterTenSeconds().suspects()).containsOnlyKeys(nodes.get(3));
    }

    /** The voter times all the others. The node without a vote answers after so long, and the rest after 50 ms. */
    private void probe(int voter, long roundTripMs) {
        Map<String, CompletableFuture<Reply>> calls = new HashMap<>();
        AtomicLong nowMs = new AtomicLong();
        Transport transport = Reflection.newProxy(
                Transport.class,
                (_, _, call) -> calls.computeIfAbsent((String) call[0], _ -> new CompletableFuture<>()));
        Probes probes = new Probes(transport, nowMs::get);
        probes.send(nodes.subList(3, 4));
        CompletableFuture<Reply> early =
                requireNonNull(calls.remove(nodes.get(3).guardAddress()));
        nowMs.set(roundTripMs - 50);
        probes.send(nodes);
        nowMs.set(roundTripMs);
        calls.values().forEach(call -> call.complete(Reply.getDefaultInstance()));
        early.complete(Reply.getDefaultInstance());
        heard.put(
                nodes.get(voter),
                LogVitals.newBuilder()
                        .addAllLinks(REGIONS.stream()
                                .filter(region -> !region.equals(REGIONS.get(voter)))
                                .map(probes::linkTo)
                                .toList())
                        .build());
    }

    @Test
    void theOnlyNodeThatJoinsTheOthersPlaysOnThoughItsDiskIsSlow() {
        hear(0, 2, "west");
        hear(1, 150);
        int[] all = {0, 1, 2};

        Verdict verdict = afterTenSeconds();
        Set<Integer> benched = new Bench()
                .choose(
                        verdict.suspects().keySet().stream().map(nodes::indexOf).toList(),
                        List.of(new Partition(1, all, all, new int[0], StallsTest.ANY_TWO)),
                        Set.of(),
                        (one, other) -> !verdict.isCut(REGIONS.get(one), REGIONS.get(other)),
                        0);

        assertThat(verdict.suspects()).containsOnlyKeys(nodes.get(1));
        assertThat(verdict.hub()).contains("central");
        assertThat(benched).as("the benched nodes").isEmpty();
    }
}
