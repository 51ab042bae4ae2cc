package dev.tarn.protocol.rules;

import dev.tarn.proto.ClaimRegion;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Region;
import dev.tarn.proto.RegionProgress;
import dev.tarn.proto.Server;
import dev.tarn.proto.SetDrained;
import dev.tarn.proto.UpdateServers;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeSet;

/** The fold's rules for controllers, regions and servers. */
final class RegionRules {
    private RegionRules() {}

    static void claim(ClusterState.Builder state, long offset, ClaimRegion claim) {
        Region region = state.getRegionsOrDefault(claim.getRegion(), Region.getDefaultInstance());
        if (claim.getTerm() != region.getTerm() + 1) {
            throw Rejections.conflict(region.getController() + " has claimed region " + claim.getRegion() + " first");
        }
        if (States.upgraded(state)) {
            MemberRules.checkServing(state, claim.getRegion());
            Lineage.addClaim(state, offset, claim.getNonce());
        } else {
            for (String name : claim.getClusterRegionsList()) {
                state.putRegions(name, state.getRegionsOrDefault(name, Region.getDefaultInstance()));
            }
        }
        state.putRegions(
                claim.getRegion(),
                region.toBuilder()
                        .setController(claim.getController())
                        .setControllerAddress(claim.getControllerAddress())
                        .setTerm(claim.getTerm())
                        .setLastHeartbeat(state.getHeartbeats())
                        // The region may have lost its disks since it last said what was ready.
                        .setProgress(region.getProgress().toBuilder().clearReadyPushes())
                        .build());
    }

    static void checkTerm(ClusterState.Builder state, String region, long term) {
        if (term == 0 || region(state, region).getTerm() != term) {
            throw Rejections.conflict("Term " + term + " of region " + region + " is over");
        }
    }

    static void heartbeat(ClusterState.Builder state, String name, RegionProgress progress, long roomBytes) {
        long count = state.getHeartbeats() + 1;
        state.setHeartbeats(count);
        state.putRegions(
                name,
                region(state, name).toBuilder()
                        .setLastHeartbeat(count)
                        .setRoomBytes(roomBytes)
                        .setProgress(progress)
                        .build());
    }

    static void progress(ClusterState.Builder state, String name, RegionProgress progress) {
        state.putRegions(
                name, region(state, name).toBuilder().setProgress(progress).build());
    }

    static void updateServers(ClusterState.Builder state, String region, UpdateServers update) {
        Map<String, Server> changed = new LinkedHashMap<>();
        for (Server server : update.getServersList()) {
            if (States.upgraded(state)
                    && States.refusal(state, region, server.getName()).isPresent()) {
                continue;
            }
            // Only a user's command drains or restores a server.
            boolean drained = Servers.named(state, server.getName()).getDrained();
            changed.put(
                    server.getName(),
                    server.toBuilder().setRegion(region).setDrained(drained).build());
        }
        Servers.putAll(state, changed);
    }

    static void drainRegion(ClusterState.Builder state, SetDrained drain) {
        Region region = region(state, drain.getName());
        boolean last = States.healthyRegions(state).stream().allMatch(drain.getName()::equals);
        if (drain.getDrained() && !region.getDrained() && last) {
            throw Rejections.conflict("Region " + drain.getName() + " can't be drained: no other region is healthy");
        }
        state.putRegions(
                drain.getName(),
                region.toBuilder().setDrained(drain.getDrained()).build());
    }

    static void drainServer(ClusterState.Builder state, SetDrained drain) {
        if (!drain.getDrained() && States.removed(state, drain.getName())) {
            MemberRules.readmit(state, drain.getName());
            return;
        }
        if (!Servers.has(state, drain.getName())) {
            throw Rejections.notFound("There is no server named " + drain.getName());
        }
        Server server = Servers.named(state, drain.getName());
        Servers.put(
                state,
                drain.getName(),
                server.toBuilder().setDrained(drain.getDrained()).build());
    }

    static void removeServer(ClusterState.Builder state, String name) {
        if (Servers.named(state, name).getUp()) {
            throw Rejections.conflict("Server " + name + " is running. Drain it and stop it, then remove it");
        }
        if (States.upgraded(state) && Servers.has(state, name)) {
            MemberRules.bar(state, name);
        }
        Servers.removeIf(state, server -> server.getName().equals(name));
    }

    private static Region region(ClusterState.Builder state, String name) {
        if (!state.containsRegions(name)) {
            throw Rejections.notFound("There is no region named " + name + "; the regions are "
                    + new TreeSet<>(state.getRegionsMap().keySet()));
        }
        return state.getRegionsOrThrow(name);
    }
}
