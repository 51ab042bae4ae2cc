package dev.tarn.broker.supervisor;

import dev.tarn.protocol.config.NodeConfig;
import java.util.List;

/** The log nodes that are supervised at one moment, and those of them that vote. */
public record Lineup(List<NodeConfig> nodes, List<NodeConfig> voters) {
    List<String> regions() {
        return nodes.stream()
                .map(NodeConfig::region)
                .filter(region -> !region.isEmpty())
                .distinct()
                .toList();
    }
}
