package dev.tarn.protocol.config;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Refuses nodes that share a name, or a port or folder of one host. */
final class NodeClashes {
    private NodeClashes() {}

    static void check(List<NodeConfig> nodes) {
        Set<String> names = new HashSet<>();
        Map<String, String> owners = new HashMap<>();
        for (NodeConfig node : nodes) {
            if (!names.add(node.name())) {
                throw new IllegalArgumentException("two nodes are named " + node.name());
            }
            claim(owners, node, "the folder " + node.dir(), "");
            for (int port = node.port(); port < node.port() + NodeConfig.PORTS; port++) {
                claim(owners, node, "port " + port, "; a node takes " + NodeConfig.PORTS + " ports in a row");
            }
        }
    }

    private static void claim(Map<String, String> owners, NodeConfig node, String what, String hint) {
        String resource = what + " on " + node.host();
        String owner = owners.putIfAbsent(resource, node.name());
        if (owner != null) {
            throw new IllegalArgumentException(
                    "nodes " + owner + " and " + node.name() + " both use " + resource + hint);
        }
    }
}
