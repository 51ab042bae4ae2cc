package dev.tarn.protocol.config;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.Serializable;
import java.util.List;

/**
 * What a cluster file says.
 *
 * @param id random, so that no disk or topic is taken for another cluster's
 */
public record ClusterConfig(String id, List<NodeConfig> nodes) implements Serializable {
    /** In the order of the file. */
    public List<String> regions() {
        return nodes.stream().map(NodeConfig::region).distinct().toList();
    }

    public List<NodeConfig> nodes(Role role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }

    public List<NodeConfig> nodes(Role role, String region) {
        return nodes(role).stream().filter(node -> node.region().equals(region)).toList();
    }

    public NodeConfig node(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new TarnException(ErrorCode.NOT_FOUND, "The cluster has no node named " + name));
    }
}
