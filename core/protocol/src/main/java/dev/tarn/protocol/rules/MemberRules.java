package dev.tarn.protocol.rules;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Found;
import dev.tarn.proto.LogNode;
import dev.tarn.proto.Members;
import dev.tarn.proto.Region;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The fold's rules for who belongs to the cluster. */
final class MemberRules {
    private static final int REMOVED_SERVERS_KEPT = 4096;

    /** With fewer, the loss of a region would stop the log. */
    private static final int FEWEST_LOG_REGIONS = 3;

    private MemberRules() {}

    static void found(ClusterState.Builder state, long offset, Found found) {
        if (!States.upgraded(state) && found.getLogId() != 0) {
            state.setLogId(found.getLogId()).setFoundedOffset(offset);
            adopt(state, found.getMembers());
        }
    }

    static void change(ClusterState.Builder state, Members members) {
        States.requireUpgraded(state, "Changing the members");
        Members before = state.getMembers();
        if (members.getLogRegionsCount() < Math.min(FEWEST_LOG_REGIONS, before.getLogRegionsCount())) {
            throw Rejections.conflict("The log would have copies in only " + members.getLogRegionsList()
                    + ". Add a region before you retire one");
        }
        if (members.getLogNodesList().isEmpty() != before.getLogNodesList().isEmpty()) {
            throw Rejections.conflict("A cluster can't do without log nodes");
        }
        for (LogNode node : members.getLogNodesList()) {
            if (before.getLogNodesList().stream()
                    .anyMatch(known -> known.getName().equals(node.getName())
                            && !known.getRegion().equals(node.getRegion()))) {
                throw Rejections.conflict(
                        "Log node " + node.getName() + " can't change its region. Give it a new name");
            }
        }
        for (String region : States.healthyRegions(state)) {
            if (!members.getServingRegionsList().contains(region)) {
                throw Rejections.conflict("Region " + region + " takes reads. Drain it before you retire it");
            }
        }
        adopt(state, members);
    }

    private static void adopt(ClusterState.Builder state, Members members) {
        state.setMembers(members);
        for (String region : Set.copyOf(state.getRegionsMap().keySet())) {
            if (!members.getServingRegionsList().contains(region)) {
                retire(state, region);
            }
        }
        for (String region : members.getServingRegionsList()) {
            state.putRegions(region, state.getRegionsOrDefault(region, Region.getDefaultInstance()));
        }
    }

    static void retire(ClusterState.Builder state, String region) {
        state.removeRegions(region);
        Servers.removeIf(state, server -> server.getRegion().equals(region));
        for (Dataset dataset : List.copyOf(state.getDatasetsMap().values())) {
            state.putDatasets(
                    dataset.getSpec().getName(),
                    dataset.toBuilder().removePlacements(region).build());
        }
    }

    static void checkServing(ClusterState.Builder state, String region) {
        List<String> regions = state.getMembers().getServingRegionsList();
        if (!regions.contains(region)) {
            throw Rejections.conflict("Region " + region + " is not among the cluster's, which are " + regions);
        }
    }

    static void bar(ClusterState.Builder state, String server) {
        List<String> removed = new ArrayList<>(state.getRemovedServersList());
        removed.add(server);
        state.clearRemovedServers()
                .addAllRemovedServers(
                        removed.subList(Math.max(0, removed.size() - REMOVED_SERVERS_KEPT), removed.size()));
    }

    static void readmit(ClusterState.Builder state, String server) {
        List<String> removed = new ArrayList<>(state.getRemovedServersList());
        removed.remove(server);
        state.clearRemovedServers().addAllRemovedServers(removed);
    }
}
