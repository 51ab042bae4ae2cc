package dev.tarn.protocol.config;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster file says.
 *
 * @param id random, so that no disk or topic is taken for another cluster's
 * @param security null for a cluster without TLS or users
 *
 * @param votersPerRegion how many of each region's log nodes vote in Kafka's quorum
 */
public record ClusterConfig(
        String id, List<NodeConfig> nodes, @Nullable SecurityConfig security, int votersPerRegion)
        implements Serializable {
    public ClusterConfig(String id, List<NodeConfig> nodes, @Nullable SecurityConfig security) {
        this(id, nodes, security, 1);
    }

    public ClusterConfig(String id, List<NodeConfig> nodes) {
        this(id, nodes, null);
    }

    public ClusterConfig withVotersPerRegion(int count) {
        return new ClusterConfig(id, nodes, security, count);
    }

    /** With its certificates in this folder. */
    public ClusterConfig securedBy(Path dir) {
        return new ClusterConfig(
                id, nodes, SecurityConfig.in(dir.toAbsolutePath().normalize().toString()), votersPerRegion);
    }

    /** For connecting as this user. A plain cluster has no users, and stays as it is. */
    public ClusterConfig asUser(String name) {
        return as(name, false);
    }

    /** For connecting and listening as this node. */
    public ClusterConfig asNode(String name) {
        return as(name, true);
    }

    private ClusterConfig as(String name, boolean isNode) {
        Set<String> gateways = isNode
                ? nodes(Role.GATEWAY).stream().map(NodeConfig::name).collect(Collectors.toUnmodifiableSet())
                : Set.of();
        return security == null
                ? this
                : new ClusterConfig(
                        id, nodes, new SecurityConfig(security.dir(), name, isNode, gateways), votersPerRegion);
    }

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

    /** The members of Kafka's metadata quorum: each region's first log nodes. */
    public List<NodeConfig> voters() {
        return regions().stream()
                .flatMap(region -> nodes(Role.LOG, region).stream().limit(votersPerRegion))
                .toList();
    }

    public NodeConfig node(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new TarnException(ErrorCode.NOT_FOUND, "The cluster has no node named " + name));
    }
}
