package dev.tarn.controller;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Server;
import dev.tarn.proto.ServerReport;
import dev.tarn.proto.WitnessList;
import dev.tarn.protocol.LogNotes;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.rules.WitnessRules;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the servers that keep a large region's notes from the log nodes.
 *
 * <pre>
 * all servers ◀──▶ all servers and the list ◀──▶ the list alone ──▶ the same, with one server replaced
 * </pre>
 *
 * A step is taken only once enough witnesses have the last one on disk. So a log node that is two steps behind hears of that in
 * their answers. Each step carries the latest note forward.
 */
final class WitnessChoice {
    /** Three zones have five each, and the loss of one leaves enough to be heard, with one to spare. */
    static final int WITNESSES = 15;

    static final int SERVERS_FOR_A_LIST = 32;
    static final int SERVERS_TO_KEEP_IT = 24;

    private WitnessChoice() {}

    /** @param reports the latest of each server that is up */
    static Optional<WitnessList> next(ClusterState state, String region, Supplier<Stream<ServerReport>> reports) {
        WitnessList now = WitnessRules.of(state, region);
        List<Server> servers = Servers.of(state).values().stream()
                .filter(server -> server.getRegion().equals(region))
                .toList();
        WitnessList.Builder next = step(state, now, servers);
        if (next.build().equals(now)) {
            return Optional.empty();
        }
        List<ServerReport> current = reports.get()
                .filter(report -> report.getSavedControlOffset() > now.getOffset() && !report.getMayHaveLostNote())
                .toList();
        Set<String> knowing =
                current.stream().map(report -> report.getServer().getName()).collect(Collectors.toSet());
        // An operator who removes a server gives up what it has kept.
        if (!WitnessRules.panels(now, servers).stream()
                .allMatch(panel -> panel.isHeard(
                        server -> knowing.contains(server.getName()) || !Servers.has(state, server.getName())))) {
            return Optional.empty();
        }
        return Optional.of(next.setNote(current.stream()
                        .map(ServerReport::getLogNote)
                        .reduce(now.getNote(), BinaryOperator.maxBy(LogNotes.ORDER)))
                .build());
    }

    private static WitnessList.Builder step(ClusterState state, WitnessList now, List<Server> servers) {
        WitnessList.Builder next = now.toBuilder();
        if (now.getServersCount() == 0) {
            if (servers.stream().filter(WitnessChoice::isFit).count() >= SERVERS_FOR_A_LIST) {
                while (next.getServersCount() < WITNESSES) {
                    next.addServers(another(next.getServersList(), servers).orElseThrow());
                }
            }
            return next;
        }
        if (servers.size() < SERVERS_TO_KEEP_IT) {
            return now.getAlone() ? next.setAlone(false) : next.clearServers();
        }
        if (!now.getAlone()) {
            return next.setAlone(true);
        }
        Multiset<String> zones = zones(now.getServersList());
        Comparator<Server> worstLast = Comparator.<Server, Boolean>comparing(named -> !serves(state, named))
                .thenComparingInt(named -> zones.count(named.getZone()));
        Server worst = now.getServersList().stream().max(worstLast).orElseThrow();
        next.removeServers(now.getServersList().indexOf(worst));
        return another(next.getServersList(), servers)
                .filter(other ->
                        !serves(state, worst) || zones.count(other.getZone()) + 1 < zones.count(worst.getZone()))
                .map(next::addServers)
                .orElseGet(now::toBuilder);
    }

    /** From the zone that has fewest. */
    private static Optional<Server> another(List<Server> named, List<Server> servers) {
        Multiset<String> zones = zones(named);
        Set<String> names = Set.copyOf(Lists.transform(named, Server::getName));
        return servers.stream()
                .filter(server -> isFit(server) && !names.contains(server.getName()))
                .min(Comparator.comparingInt(server -> zones.count(server.getZone())));
    }

    private static Multiset<String> zones(List<Server> named) {
        return HashMultiset.create(Lists.transform(named, Server::getZone));
    }

    private static boolean serves(ClusterState state, Server named) {
        Server server = Servers.named(state, named.getName());
        return isFit(server) && server.getAddress().equals(named.getAddress());
    }

    private static boolean isFit(Server server) {
        return server.getUp() && !server.getDrained();
    }
}
