package dev.tarn.protocol.config;

import com.google.common.collect.Sets;
import dev.tarn.proto.LogNode;
import dev.tarn.proto.Members;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** The part of a cluster file that the control log records, and on which all files must agree. */
public final class Memberships {
    private Memberships() {}

    public static Members of(ClusterConfig cluster) {
        List<NodeConfig> logNodes = cluster.nodes(Role.LOG);
        List<NodeConfig> voters = cluster.voters();
        return Members.newBuilder()
                .addAllLogRegions(regions(logNodes))
                .addAllServingRegions(regions(cluster.nodes(Role.CONTROLLER)))
                .addAllLogNodes(logNodes.stream()
                        .sorted(Comparator.comparing(NodeConfig::name))
                        .map(node -> LogNode.newBuilder()
                                .setName(node.name())
                                .setRegion(node.region())
                                .setVoter(voters.contains(node))
                                .setHost(node.host())
                                .setPort(node.port())
                                .build())
                        .toList())
                .build();
    }

    private static List<String> regions(List<NodeConfig> nodes) {
        return nodes.stream().map(NodeConfig::region).distinct().sorted().toList();
    }

    /** Why a node with this file may not start, if it may not. */
    public static Optional<String> refusal(Members recorded, Members inFile) {
        return difference(recorded, inFile)
                .map(difference -> "The cluster file disagrees with the cluster: it " + difference
                        + ". Correct the file. If the change is meant, record it first with: tarn cluster apply");
    }

    /** Such as "adds log node east-log-2 in east". */
    public static Optional<String> difference(Members recorded, Members inFile) {
        List<String> parts = new ArrayList<>();
        Set<String> added = Sets.difference(facts(inFile), facts(recorded));
        Set<String> lacking = Sets.difference(facts(recorded), facts(inFile));
        if (!added.isEmpty()) {
            parts.add("adds " + String.join(", ", added));
        }
        if (!lacking.isEmpty()) {
            parts.add("lacks " + String.join(", ", lacking));
        }
        return parts.isEmpty() ? Optional.empty() : Optional.of(String.join(", and ", parts));
    }

    private static Set<String> facts(Members members) {
        Set<String> facts = new TreeSet<>();
        members.getLogRegionsList().forEach(region -> facts.add("a copy of the log in " + region));
        members.getServingRegionsList().forEach(region -> facts.add("controllers in " + region));
        for (LogNode node : members.getLogNodesList()) {
            facts.add("log node " + node.getName() + " in " + node.getRegion());
            if (node.getVoter()) {
                facts.add("the vote of " + node.getName());
            }
        }
        return facts;
    }
}
