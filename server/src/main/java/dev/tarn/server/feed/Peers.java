package dev.tarn.server.feed;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Server;
import dev.tarn.protocol.control.States;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The addresses of a partition's other replicas, in the order in which they are preferred. */
record Peers(Host host, Dataset dataset, int partition) {
    /** Those that may lead this one. A joining replica stands behind the whole line. */
    List<String> ahead() {
        return addresses(line(host.node().region()).takeWhile(name -> !isSelf(name)));
    }

    List<String> inRegion() {
        return addresses(line(host.node().region()).filter(name -> !isSelf(name)));
    }

    /** Each partition starts at another, so that a region's rebuild draws on all the others' servers. */
    List<String> elsewhere() {
        List<String> peers = new ArrayList<>(addresses(dataset.getPlacementsMap().keySet().stream()
                .filter(region -> !region.equals(host.node().region()))
                .sorted()
                .flatMap(this::line)));
        Collections.rotate(peers, partition);
        return peers;
    }

    private boolean isSelf(String name) {
        return name.equals(host.node().name());
    }

    private Stream<String> line(String region) {
        return States.placement(dataset, region, partition).getReplicasList().stream();
    }

    private List<String> addresses(Stream<String> names) {
        return names.map(host.state().get().getServersMap()::get)
                .filter(Objects::nonNull)
                .map(Server::getAddress)
                .toList();
    }
}
