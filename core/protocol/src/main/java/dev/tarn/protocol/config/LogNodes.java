package dev.tarn.protocol.config;

import dev.tarn.proto.LogNode;
import dev.tarn.proto.Members;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The log nodes that a running process should talk to: those of its cluster file, until it hears what the cluster has
 * recorded. A node of the file keeps the file's address while it is a member, as that may be the only one that works from
 * here. Any thread may call.
 */
public final class LogNodes implements Supplier<List<NodeConfig>> {
    private final List<NodeConfig> inFile;
    private volatile List<NodeConfig> nodes;
    private volatile Members members;

    public LogNodes(ClusterConfig cluster) {
        inFile = cluster.nodes(Role.LOG);
        nodes = inFile;
        members = Memberships.of(cluster);
    }

    /** Returns whether they are news. Members that name no log node, as before they are recorded, are none. */
    public synchronized boolean follow(Members recorded) {
        if (recorded.getLogNodesCount() == 0 || recorded.equals(members)) {
            return false;
        }
        List<NodeConfig> next = new ArrayList<>(
                nodes.stream().filter(node -> find(recorded, node).isPresent()).toList());
        for (LogNode node : recorded.getLogNodesList()) {
            if (next.stream().noneMatch(known -> known.name().equals(node.getName()))) {
                addressOf(node).ifPresent(next::add);
            }
        }
        members = recorded;
        if (!next.isEmpty()) {
            nodes = List.copyOf(next);
        }
        return true;
    }

    /** An earlier release recorded no address. */
    private Optional<NodeConfig> addressOf(LogNode node) {
        return node.getHost().isEmpty()
                ? inFile.stream()
                        .filter(known -> known.name().equals(node.getName()))
                        .findAny()
                : Optional.of(at(node.getName(), node.getRegion(), node.getHost(), node.getPort()));
    }

    /** A log node of which only the address is known. */
    public static NodeConfig at(String name, String region, String host, int port) {
        return new NodeConfig(name, Role.LOG, region, name, host, host, port, "");
    }

    @Override
    public List<NodeConfig> get() {
        return nodes;
    }

    /** Whether it has the address of every member. An earlier release's command records none. */
    public synchronized boolean isComplete() {
        return nodes.stream().filter(node -> find(members, node).isPresent()).count() == members.getLogNodesCount();
    }

    /** Those that should have a vote. */
    public List<NodeConfig> voters() {
        return nodes.stream()
                .filter(node -> find(members, node).filter(LogNode::getVoter).isPresent())
                .toList();
    }

    private static Optional<LogNode> find(Members members, NodeConfig node) {
        return members.getLogNodesList().stream()
                .filter(member -> member.getName().equals(node.name()))
                .findAny();
    }
}
