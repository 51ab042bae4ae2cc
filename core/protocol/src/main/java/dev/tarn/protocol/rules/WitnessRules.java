package dev.tarn.protocol.rules;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ClusterStateOrBuilder;
import dev.tarn.proto.Server;
import dev.tarn.proto.WitnessList;
import dev.tarn.protocol.control.States;
import java.util.List;
import java.util.function.Predicate;

/**
 * Which of a region's servers keep the log nodes' notes, and how many must answer. Those that hear a note always include one that
 * has kept it, even if the list has changed once in between. See journal/witnesses.md.
 */
public final class WitnessRules {
    /**
     * Servers of which a number must answer.
     *
     * @param toHear so many together know of every note
     */
    public record Panel(List<Server> servers, int toHear) {
        public int toKeep() {
            return (servers.size() + 1) / 2;
        }

        public boolean isHeard(Predicate<Server> answers) {
            return servers.stream().filter(answers).count() >= toHear;
        }
    }

    private WitnessRules() {}

    /** Empty if the region never had one. */
    public static WitnessList of(ClusterStateOrBuilder state, String region) {
        return state.getWitnessListsList().stream()
                .filter(list -> list.getRegion().equals(region))
                .findFirst()
                .orElse(WitnessList.getDefaultInstance());
    }

    /** Each of them must keep a note, and each must be heard. */
    public static List<Panel> panels(WitnessList list, List<Server> ofRegion) {
        Panel all = new Panel(ofRegion, ofRegion.size() / 2 + 1);
        // One more than a majority, since the writer's list may have had another server.
        Panel named = new Panel(list.getServersList(), list.getServersCount() / 2 + 2);
        return list.getServersCount() == 0 ? List.of(all) : list.getAlone() ? List.of(named) : List.of(all, named);
    }

    /** @param next has the offset of the list that it replaces */
    static void name(ClusterState.Builder state, long offset, String region, WitnessList next) {
        States.requireFormat(state, 4, "Naming witnesses");
        if (of(state, region).getOffset() != next.getOffset()) {
            throw Rejections.conflict("The witnesses of " + region + " have changed meanwhile");
        }
        List<WitnessList> others = state.getWitnessListsList().stream()
                .filter(list -> !list.getRegion().equals(region))
                .toList();
        state.clearWitnessLists()
                .addAllWitnessLists(others)
                .addWitnessLists(next.toBuilder().setRegion(region).setOffset(offset));
    }
}
