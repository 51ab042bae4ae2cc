package dev.tarn.verify.drill;

import com.google.common.collect.Multimaps;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which nodes fail when. It follows from the plan and the cluster file alone. A region has three zones, and each kind of fault takes
 * whole machines of another.
 *
 * @param machineOf gives equal values for nodes that can only fail together
 */
public record Timetable(DrillPlan plan, ClusterConfig cluster, Function<NodeConfig, ?> machineOf) {
    static final int PAUSE_SECONDS = 20;
    static final int ZONES = 3;

    private static final int FAILING_ONE_IN = 10;

    /** Clients have followed the drain by then. */
    private static final int DEATHS_AFTER_DRAIN_SECONDS = 3;

    public enum Act {
        PAUSE,
        RESUME,
        KILL
    }

    public record Fault(int second, Act act, List<NodeConfig> nodes) {}

    public Timetable {
        DrillPlan.require(cluster.regions().size() >= 3, "A drill needs three regions");
        for (String region : cluster.regions()) {
            DrillPlan.require(
                    zones(cluster, region).size() == ZONES,
                    "A drill needs the servers of " + region + " in three zones");
            DrillPlan.require(
                    zones(cluster, region).getFirst().stream()
                                    .map(machineOf)
                                    .distinct()
                                    .count()
                            > 1,
                    "A drill needs two machines in the first zone of " + region
                            + ", since one dies and the other takes its replicas");
        }
    }

    /** The one that is drained, and later lost. */
    static String leavingRegion(ClusterConfig cluster) {
        return cluster.regions().getLast();
    }

    public List<Fault> faults() {
        int pauseSecond = plan.seconds().startOf(Phase.PAUSE);
        return List.of(
                new Fault(pauseSecond, Act.PAUSE, paused()),
                new Fault(pauseSecond + PAUSE_SECONDS, Act.RESUME, paused()),
                new Fault(plan.seconds().startOf(Phase.DRAIN) + DEATHS_AFTER_DRAIN_SECONDS, Act.KILL, replaced()),
                new Fault(plan.seconds().startOf(Phase.LOSS), Act.KILL, lost()));
    }

    List<String> stayingRegions() {
        return cluster.regions().subList(0, cluster.regions().size() - 1);
    }

    List<NodeConfig> paused() {
        return cluster.regions().stream()
                .flatMap(region -> someMachines(region, 1))
                .toList();
    }

    List<NodeConfig> replaced() {
        return stayingRegions().stream()
                .flatMap(region -> someMachines(region, 0))
                .toList();
    }

    private List<NodeConfig> lost() {
        return Stream.concat(
                        cluster.nodes().stream().filter(node -> node.region().equals(leavingRegion(cluster))),
                        stayingRegions().stream().flatMap(region -> zones(cluster, region).getLast().stream()))
                .toList();
    }

    /** A tenth of the region's servers, or as many more as fill a machine. */
    private Stream<NodeConfig> someMachines(String region, int zone) {
        List<NodeConfig> servers = zones(cluster, region).get(zone);
        Set<?> machines = servers.stream()
                .limit(Math.ceilDiv(cluster.nodes(Role.SERVER, region).size(), FAILING_ONE_IN))
                .map(machineOf)
                .collect(Collectors.toSet());
        return servers.stream().filter(server -> machines.contains(machineOf.apply(server)));
    }

    private static List<List<NodeConfig>> zones(ClusterConfig cluster, String region) {
        return List.copyOf(Multimaps.asMap(Multimaps.index(cluster.nodes(Role.SERVER, region), NodeConfig::zone))
                .values());
    }
}
