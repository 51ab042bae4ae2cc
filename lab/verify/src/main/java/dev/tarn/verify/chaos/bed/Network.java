package dev.tarn.verify.chaos.bed;

import static dev.tarn.local.Layout.REGIONS;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import com.google.common.net.HostAndPort;
import dev.tarn.net.Sockets;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * A wide-area network on loopback, which needs no root. Each region has a host name and an address. Its processes
 * resolve the other regions' names to proxies here, which delay or cut what passes.
 */
public final class Network implements AutoCloseable {
    private static final int[][] ROUND_TRIP_MS = {{0, 30, 80}, {30, 0, 50}, {80, 50, 0}};
    private static final int THREADS = 2;

    private final EventLoopGroup eventLoops = Sockets.eventLoops("chaos-network", THREADS);
    private final Route[][] routes = new Route[REGIONS.size()][REGIONS.size()];

    Network() {
        for (int from = 0; from < routes.length; from++) {
            for (int to = 0; to < routes.length; to++) {
                routes[from][to] = new Route();
            }
        }
        resetRoundTrips();
    }

    void resetRoundTrips() {
        for (int from = 0; from < routes.length; from++) {
            for (int to = 0; to < routes.length; to++) {
                routes[from][to].delayMs = ROUND_TRIP_MS[from][to] / 2;
            }
        }
    }

    /** Gives each node its region's name and address. */
    static ClusterConfig place(ClusterConfig cluster) {
        return withHosts(cluster, Network::hostName);
    }

    void start(ClusterConfig cluster) {
        for (String from : REGIONS) {
            for (NodeConfig node : cluster.nodes()) {
                boolean log = node.role() == Role.LOG;
                if (!from.equals(node.region())) {
                    for (int port :
                            log ? List.of(node.port(), node.quorumPort(), node.guardPort()) : List.of(node.port())) {
                        proxy(from, node, addressFrom(from, node.region()), port, Map.of());
                    }
                }
                if (log) {
                    Map<String, String> hosts =
                            REGIONS.stream().collect(toMap(Network::hostName, to -> producerAddress(from, to)));
                    proxy(from, node, producerAddress(from, node.region()), node.port(), hosts);
                }
            }
        }
    }

    /** Stops what one region sends to another, and not what it gets back. */
    void cut(String from, String to) {
        route(from, to).cut = true;
    }

    void setRoundTrip(int ms) {
        REGIONS.forEach(from -> REGIONS.forEach(to -> route(from, to).delayMs = from.equals(to) ? 0 : ms / 2));
    }

    void setRoundTrip(String one, String other, int ms) {
        route(one, other).delayMs = ms / 2;
        route(other, one).delayMs = ms / 2;
    }

    void setLoss(double share) {
        REGIONS.forEach(from -> REGIONS.forEach(to -> route(from, to).loss = from.equals(to) ? 0 : share));
    }

    void heal() {
        REGIONS.forEach(from -> REGIONS.forEach(to -> route(from, to).cut = false));
        setLoss(0);
        resetRoundTrips();
    }

    /** For {@code -Djdk.net.hosts.file}. */
    static String hostsFile(String from) {
        return REGIONS.stream()
                .map(to -> addressFrom(from, to) + " " + hostName(to) + "\n")
                .collect(joining("", "127.0.0.1 localhost\n", ""));
    }

    /** The cluster as a producer in this process must see it to stand in the region. */
    static ClusterConfig forProducer(ClusterConfig cluster, String from) {
        return withHosts(cluster, to -> producerAddress(from, to));
    }

    /** A node's {@code host:port}, as the region resolves it. */
    static String resolve(String from, String address) {
        HostAndPort target = HostAndPort.fromString(address);
        return REGIONS.stream()
                .filter(to -> hostName(to).equals(target.getHost()))
                .map(to -> addressFrom(from, to) + ":" + target.getPort())
                .findFirst()
                .orElseThrow();
    }

    @Override
    public void close() {
        Sockets.stop(eventLoops);
    }

    private void proxy(String from, NodeConfig node, String address, int port, Map<String, String> hosts) {
        ChannelFuture bound = new ServerBootstrap()
                .group(eventLoops)
                .channel(Sockets.serverChannel())
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel caller) {
                        connect(caller, from, node, port, hosts);
                    }
                })
                .bind(address, port)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new TarnException(ErrorCode.CONFLICT, "Can't listen on " + address + ":" + port, bound.cause());
        }
    }

    private void connect(Channel caller, String from, NodeConfig node, int port, Map<String, String> hosts) {
        ChannelFuture connecting = new Bootstrap()
                .group(caller.eventLoop())
                .channel(Sockets.clientChannel())
                .handler(new ChannelInboundHandlerAdapter())
                .connect(node.listen(), port);
        connecting.addListener(done -> {
            Channel callee = connecting.channel();
            Relay back = new Relay(callee, caller, route(node.region(), from));
            caller.pipeline().addLast(new Relay(caller, callee, route(from, node.region())));
            caller.config().setAutoRead(true);
            if (!done.isSuccess()) {
                // A refusal doesn't cross a cut either.
                back.end();
            } else if (hosts.isEmpty()) {
                callee.pipeline().addLast(back);
            } else {
                callee.pipeline().addLast(new HostRewriter(hosts), back);
            }
        });
    }

    private Route route(String from, String to) {
        return routes[REGIONS.indexOf(from)][REGIONS.indexOf(to)];
    }

    private static ClusterConfig withHosts(ClusterConfig cluster, Function<String, String> hostOfRegion) {
        return new ClusterConfig(
                        cluster.id(),
                        cluster.nodes().stream()
                                .map(node -> new NodeConfig(
                                        node.name(),
                                        node.role(),
                                        node.region(),
                                        node.zone(),
                                        hostOfRegion.apply(node.region()),
                                        addressFrom(node.region(), node.region()),
                                        node.port(),
                                        node.dir()))
                                .toList())
                .withVotersPerRegion(cluster.votersPerRegion());
    }

    private static String hostName(String region) {
        return "region" + REGIONS.indexOf(region) + ".test";
    }

    private static String addressFrom(String from, String to) {
        return "127.77." + REGIONS.indexOf(from) + ".10" + REGIONS.indexOf(to);
    }

    private static String producerAddress(String from, String to) {
        return "127.78." + REGIONS.indexOf(from) + ".10" + REGIONS.indexOf(to);
    }
}
