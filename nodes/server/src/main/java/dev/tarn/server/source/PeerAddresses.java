package dev.tarn.server.source;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Server;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.server.host.Holder;
import dev.tarn.server.host.Host;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The addresses of a partition's other replicas, in the order in which they are preferred. */
public record PeerAddresses(Host host, Dataset dataset, int partition) {
    /** Those that may lead this one. A joining replica stands behind the whole line, and an embedded reader behind all. */
    public List<String> ahead() {
        return host.embedded() ? all() : addresses(line(host.holder().region()).takeWhile(name -> !isSelf(name)));
    }

    /** The region's come first. */
    public List<String> all() {
        return Stream.concat(inRegion().stream(), elsewhere().stream()).toList();
    }

    /** Whether the server at this address is first in the region's line. An embedded reader has an order of its own. */
    boolean isHead(String address) {
        Server head = Servers.of(host.state().get()).get(head());
        return !host.embedded() && head != null && head.getAddress().equals(address);
    }

    public boolean isSelfHead() {
        return isSelf(head());
    }

    private String head() {
        List<String> line =
                States.placement(dataset, host.holder().region(), partition).getReplicasList();
        return line.isEmpty() ? "" : line.getFirst();
    }

    public List<String> inRegion() {
        return spread(addresses(line(host.holder().region()).filter(name -> !isSelf(name))), 0);
    }

    /** Whether clients that avoid this server have another in the region to go to. */
    public boolean anyTakesReads() {
        return line(host.holder().region())
                .filter(name -> !isSelf(name))
                .map(Servers.of(host.state().get())::get)
                .anyMatch(peer -> peer != null && peer.getUp() && !peer.getDrained() && !peer.getWarming());
    }

    /** Each partition starts at another, so that a region's rebuild draws on all the others' servers. */
    List<String> elsewhere() {
        return spread(
                addresses(dataset.getPlacementsMap().keySet().stream()
                        .filter(region -> !region.equals(host.holder().region()))
                        .sorted()
                        .flatMap(this::line)),
                partition);
    }

    private List<String> spread(List<String> addresses, int distance) {
        List<String> peers = new ArrayList<>(addresses);
        Collections.rotate(
                peers, host.holder() instanceof Holder.Embedded reader ? reader.salt() + partition : distance);
        return peers;
    }

    private boolean isSelf(String name) {
        return host.holder() instanceof Holder.Server self && self.name().equals(name);
    }

    private Stream<String> line(String region) {
        return States.placement(dataset, region, partition).getReplicasList().stream();
    }

    private List<String> addresses(Stream<String> names) {
        return names.map(Servers.of(host.state().get())::get)
                .filter(Objects::nonNull)
                .map(Server::getAddress)
                .toList();
    }
}
