package dev.tarn.gateway;

import dev.tarn.client.TarnClient;
import dev.tarn.net.Tls;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.runtime.RunningNode;
import io.micrometer.core.instrument.MeterRegistry;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Serves HTTP and the Redis protocol through a client in its own region. It stores nothing. */
public final class GatewayNode implements RunningNode {
    private final TarnClient client;
    private final ClusterDatasets datasets;
    private final Listeners listeners;

    private GatewayNode(TarnClient client, @Nullable Tls tls, MeterRegistry metrics) {
        this.client = client;
        datasets = new ClusterDatasets(client);
        listeners = new Listeners(datasets, GatewayLimits.DEFAULT, tls, metrics);
    }

    public static GatewayNode start(ClusterConfig cluster, NodeConfig node, MeterRegistry metrics) {
        GatewayNode gateway = new GatewayNode(TarnClient.start(cluster, node.region()), Tls.of(cluster), metrics);
        try {
            gateway.listeners.listenHttp(
                    new InetSocketAddress(node.listen(), node.port()), node.host(), gateway.datasets);
            gateway.listeners.listenRedis(
                    new InetSocketAddress(node.listen(), node.redisPort()),
                    node.aliases().isEmpty() ? node.host() : node.aliases().getFirst());
            return gateway;
        } catch (RuntimeException e) {
            gateway.close();
            throw e;
        }
    }

    @Override
    public boolean ready() {
        return client.ready();
    }

    @Override
    public void close() {
        listeners.drain();
        listeners.close();
        client.close();
    }
}
