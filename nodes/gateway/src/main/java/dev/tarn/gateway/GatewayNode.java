package dev.tarn.gateway;

import static java.util.stream.Collectors.toSet;

import dev.tarn.client.TarnClient;
import dev.tarn.gateway.connection.CallerSocket;
import dev.tarn.gateway.connection.GatewayLimits;
import dev.tarn.gateway.datasets.ClusterDatasets;
import dev.tarn.gateway.redis.RedisCluster;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.Log;
import dev.tarn.net.NettyLanes;
import dev.tarn.net.NettyTransport;
import dev.tarn.net.Tls;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.runtime.RunningNode;
import io.micrometer.core.instrument.MeterRegistry;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Serves HTTP and the Redis protocol through a client in its own region. It stores nothing. */
public final class GatewayNode implements RunningNode {
    private final NettyTransport transport;
    private final Log log;
    private final TarnClient client;
    private final ClusterDatasets datasets;
    private final Listeners listeners;
    private final ServerWatch servers;
    private final ServerWatch standIns;

    private GatewayNode(ClusterConfig cluster, String region, MeterRegistry metrics) {
        transport = new NettyTransport(cluster, 1);
        log = new KafkaLog(cluster, region);
        NettyLanes lanes = new NettyLanes(transport, Runtime.getRuntime().availableProcessors());
        client = TarnClient.start(cluster, region, transport.loop(), transport, lanes.lanes(), log, new SecureRandom());
        datasets = new ClusterDatasets(client);
        servers = new ServerWatch(transport.loop(), transport, client.admin()::state);
        servers.start();
        Set<String> withGateways = cluster.nodes().stream()
                .filter(node -> node.role() == Role.GATEWAY)
                .map(NodeConfig::region)
                .collect(toSet());
        standIns = ServerWatch.ofStandIns(transport.loop(), transport, client.admin()::state, region, withGateways);
        standIns.start();
        listeners = new Listeners(
                lanes.shareThreads(), datasets, CallerSocket::new, GatewayLimits.DEFAULT, Tls.of(cluster), metrics);
    }

    public static GatewayNode start(ClusterConfig cluster, NodeConfig node, MeterRegistry metrics) {
        GatewayNode gateway = new GatewayNode(cluster, node.region(), metrics);
        List<RedisCluster.Node> others = cluster.nodes().stream()
                .filter(other -> other.role() == Role.GATEWAY)
                .sorted(Comparator.comparing(other -> !other.region().equals(node.region())))
                .map(GatewayNode::forRedis)
                .toList();
        try {
            gateway.listeners.listenHttp(
                    new InetSocketAddress(node.listen(), node.port()), node.host(), gateway.datasets);
            RedisCluster layout = new RedisCluster(forRedis(node), others, gateway::ready);
            gateway.listeners.listenRedis(new InetSocketAddress(node.listen(), node.redisPort()), () -> layout, false);
            gateway.listeners.listenRedis(
                    new InetSocketAddress(node.listen(), node.redisClusterPort()), () -> layout, true);
            return gateway;
        } catch (RuntimeException e) {
            gateway.close();
            throw e;
        }
    }

    private static RedisCluster.Node forRedis(NodeConfig node) {
        return new RedisCluster.Node(
                node.aliases().isEmpty() ? node.host() : node.aliases().getFirst(), node.redisClusterPort());
    }

    @Override
    public boolean ready() {
        return servers.reachesAServer();
    }

    @Override
    public boolean drained() {
        return standIns.reachesAServer();
    }

    @Override
    public void close() {
        listeners.drain();
        listeners.close();
        client.close();
        log.close();
        transport.close();
    }
}
