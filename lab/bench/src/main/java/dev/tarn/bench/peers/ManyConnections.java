package dev.tarn.bench.peers;

import com.google.common.io.Closer;
import dev.tarn.client.TarnClient;
import dev.tarn.log.KafkaLog;
import dev.tarn.net.NettyLanes;
import dev.tarn.net.NettyTransport;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.Lane;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Makes one Tarn client look like many to a server, by sending each get on a random one of many connections. */
final class ManyConnections implements Lane {
    /** A lane keeps a connection for each address, so a number after this mark gives it another. */
    private static final char MARK = '#';
    /** The connections open one by one, so that their handshakes don't overload the server. */
    private static final int GETS_PER_NEW_CONNECTION = 3;

    private final Lane lane;
    private final int connections;
    private final AtomicLong gets = new AtomicLong();

    private ManyConnections(Lane lane, int connections) {
        this.lane = lane;
        this.connections = connections;
    }

    /** The closer gets the client's parts, which must outlive it. */
    static TarnClient connect(
            ClusterConfig cluster, String region, int connections, ReaderThreads threads, Closer parts) {
        NettyTransport transport = new NettyTransport(cluster, 1);
        parts.register(transport::close);
        NettyLanes lanes = new NettyLanes(transport, 1, address -> address.substring(0, address.indexOf(MARK)));
        parts.register(lanes::close);
        threads.add(lanes.shareThreads().next());
        KafkaLog log = new KafkaLog(cluster, region);
        parts.register(log::close);
        Lane spread = new ManyConnections(lanes.lanes().getFirst(), connections);
        return TarnClient.await(
                TarnClient.start(cluster, region, transport.loop(), transport, List.of(spread), log, new SecureRandom())
                        .connected());
    }

    @Override
    public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
        long newest = gets.getAndIncrement() / GETS_PER_NEW_CONNECTION;
        long connection =
                newest < connections ? newest : ThreadLocalRandom.current().nextInt(connections);
        return lane.get(address + MARK + connection, request, timeoutMs);
    }

    @Override
    public boolean isCurrent() {
        return lane.isCurrent();
    }

    @Override
    public boolean isBehind() {
        return lane.isBehind();
    }

    @Override
    public void executeAwaiting(Runnable task, Future<?> awaited) {
        lane.executeAwaiting(task, awaited);
    }

    @Override
    public void execute(Runnable task) {
        lane.execute(task);
    }

    @Override
    public Timer schedule(long delayMs, Runnable task) {
        return lane.schedule(delayMs, task);
    }

    @Override
    public long nowMs() {
        return lane.nowMs();
    }
}
