package dev.tarn.local;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Says which nodes of a local cluster share a process, so that hundreds of servers fit on one machine. Only servers of one
 * zone do, and so the end of a process costs a partition one replica at most. A zone's first servers, and those with
 * {@linkplain LocalNode#setOptions options}, stay apart, to be killed or paused alone.
 */
final class Processes {
    private static final int SEPARATE_SERVERS_PER_ZONE = 2;

    /** A process has only so many file descriptors. */
    private static final int MOST_SERVERS_PER_PROCESS = 33;

    private Processes() {}

    static List<List<LocalNode>> of(List<LocalNode> nodes) {
        Multiset<String> regions = HashMultiset.create();
        nodes.stream()
                .map(LocalNode::config)
                .filter(node -> node.role() == Role.SERVER)
                .forEach(node -> regions.add(node.region()));
        Multiset<List<String>> zones = HashMultiset.create();
        Map<Object, List<LocalNode>> processes = new LinkedHashMap<>();
        for (LocalNode node : nodes) {
            NodeConfig config = node.config();
            List<String> zone = List.of(config.region(), config.zone());
            boolean shares = config.role() == Role.SERVER
                    && regions.count(config.region()) > Layout.MOST_SEPARATE_SERVERS
                    && zones.add(zone, 1) >= SEPARATE_SERVERS_PER_ZONE
                    && !node.hasOptions();
            processes
                    .computeIfAbsent(
                            shares
                                    ? List.of(
                                            zone,
                                            (zones.count(zone) - SEPARATE_SERVERS_PER_ZONE - 1)
                                                    / MOST_SERVERS_PER_PROCESS)
                                    : node,
                            key -> new ArrayList<>())
                    .add(node);
        }
        return List.copyOf(processes.values());
    }
}
