package dev.tarn.protocol.state;

import com.google.common.math.IntMath;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Whom a server asks for the control state. In a large region only the first servers of the cluster file, the relays,
 * follow a controller, and the rest follow them. So no node sends a change to more than a few dozen others.
 */
public final class StateSources {
    /** In a region of this size, every server follows a controller. */
    private static final int FEWEST_RELAYS = 40;

    private static final int RELAYS_PER_SERVER = 3;

    private StateSources() {}

    /** Addresses, the preferred first. */
    public static List<String> of(ClusterConfig cluster, NodeConfig self) {
        List<NodeConfig> ours = relays(cluster, self.region());
        Stream<NodeConfig> sources;
        if (ours.contains(self)) {
            Comparator<NodeConfig> oursFirst =
                    Comparator.comparing(node -> !node.region().equals(self.region()));
            sources = Stream.concat(
                    cluster.nodes(Role.CONTROLLER).stream().sorted(oursFirst),
                    cluster.regions().stream()
                            .flatMap(region -> relays(cluster, region).stream())
                            .sorted(oursFirst));
        } else {
            Collections.rotate(ours, -cluster.nodes(Role.SERVER, self.region()).indexOf(self));
            sources = Stream.concat(
                    ours.stream().limit(RELAYS_PER_SERVER), cluster.nodes(Role.CONTROLLER, self.region()).stream());
        }
        return sources.filter(node -> !node.equals(self))
                .map(NodeConfig::address)
                .toList();
    }

    public static boolean isRelay(ClusterConfig cluster, NodeConfig server) {
        return relays(cluster, server.region()).contains(server);
    }

    /** How many of a region's servers are relays. */
    public static int relayCount(int servers) {
        return Math.min(servers, Math.max(FEWEST_RELAYS, IntMath.sqrt(servers, RoundingMode.CEILING)));
    }

    private static List<NodeConfig> relays(ClusterConfig cluster, String region) {
        List<NodeConfig> servers = cluster.nodes(Role.SERVER, region);
        return new ArrayList<>(servers.subList(0, relayCount(servers.size())));
    }
}
