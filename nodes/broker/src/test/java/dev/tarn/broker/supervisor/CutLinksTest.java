package dev.tarn.broker.supervisor;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.broker.supervisor.Verdicts.Verdict;
import dev.tarn.proto.LogVitals;
import dev.tarn.proto.RegionLink;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The verdicts of east's voter under faults of the links that leave a majority of regions able to save. */
class CutLinksTest {
    private static final List<String> REGIONS = List.of("east", "central", "west");

    private final List<NodeConfig> nodes = IntStream.range(0, 4)
            .mapToObj(i -> new NodeConfig("log" + i, Role.LOG, REGIONS.get(i % 3), "z", "h", "h", 1, "d"))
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
    void theOnlyNodeThatJoinsTheOthersPlaysOnThoughItsDiskIsSlow() {
        hear(0, 2, "west");
        hear(1, 150);
        int[] all = {0, 1, 2};

        Verdict verdict = afterTenSeconds();
        Set<Integer> benched = new Bench()
                .choose(
                        verdict.suspects().keySet().stream().map(nodes::indexOf).toList(),
                        List.of(new Partition(1, all, all, new int[0], 2)),
                        Set.of(),
                        (one, other) -> !verdict.isCut(REGIONS.get(one), REGIONS.get(other)),
                        0);

        assertThat(verdict.suspects()).containsOnlyKeys(nodes.get(1));
        assertThat(verdict.hub()).contains("central");
        assertThat(benched).as("the benched nodes").isEmpty();
    }
}
