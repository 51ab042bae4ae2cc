package dev.tarn.verify.chaos.bed;

import dev.tarn.client.TarnClient;
import dev.tarn.log.KafkaLog;
import dev.tarn.net.NettyLanes;
import dev.tarn.net.NettyTransport;
import dev.tarn.proto.Call;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.Transport;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;

/** A real client in this process that sees the network from one region, and is cut off with it. */
public final class RegionClient implements AutoCloseable {
    private final NettyTransport sockets;
    private final NettyLanes lanes;
    private final KafkaLog log;
    private final TarnClient client;

    RegionClient(ClusterConfig cluster, String region) {
        sockets = new NettyTransport(cluster, 1);
        lanes = new NettyLanes(sockets, 1, address -> Network.resolve(region, address));
        log = new KafkaLog(Network.forProducer(cluster, region), region);
        client = TarnClient.start(
                cluster,
                region,
                sockets.loop(),
                new Resolving(sockets, region),
                lanes.lanes(),
                log,
                new SecureRandom());
    }

    public TarnClient client() {
        return client;
    }

    @Override
    public void close() {
        try (sockets;
                lanes;
                log) {
            client.close();
        }
    }

    record Resolving(Transport sockets, String region) implements Transport {
        @Override
        public CompletableFuture<Reply> call(String address, Call call, long timeoutMs) {
            return sockets.call(Network.resolve(region, address), call, timeoutMs);
        }

        @Override
        public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
            return sockets.get(Network.resolve(region, address), request, timeoutMs);
        }
    }
}
