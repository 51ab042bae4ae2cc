package dev.tarn.net;

import dev.tarn.proto.Call;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.HeapShortages;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.NativeLibraries;
import dev.tarn.protocol.runtime.ThreadRank;
import dev.tarn.protocol.runtime.Transport;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps two connections to each node, so that a get never waits behind a large call. */
public final class NettyTransport implements Transport, AutoCloseable {
    private final ClusterConfig cluster;
    private final @Nullable Tls tls;
    private final HostNames hostNames;
    private final EventLoopGroup eventLoops;
    private final ThreadLoop loop = new ThreadLoop("tarn-loop");
    private final Map<String, Connection> forCalls = new ConcurrentHashMap<>();
    private final Map<String, Connection> forGets = new ConcurrentHashMap<>();

    public NettyTransport(ClusterConfig cluster, int threads) {
        this(cluster, threads, InetAddress::getByName);
    }

    /** @param name begins its threads' names */
    public NettyTransport(ClusterConfig cluster, int threads, String name, ThreadRank rank) {
        this(cluster, threads, InetAddress::getByName, name, rank);
    }

    NettyTransport(ClusterConfig cluster, int threads, HostNames.Lookup lookup) {
        this(cluster, threads, lookup, "tarn-caller", ThreadRank.INHERITED);
    }

    private NettyTransport(ClusterConfig cluster, int threads, HostNames.Lookup lookup, String name, ThreadRank rank) {
        NativeLibraries.load();
        this.cluster = cluster;
        this.hostNames = new HostNames(lookup);
        this.tls = Tls.of(cluster);
        if (tls != null) {
            tls.prepareToCall();
        }
        this.eventLoops = Sockets.eventLoops(name, threads, rank);
    }

    /** For a rehearsal. It takes every host for this machine, and works only when nothing else wants to. */
    public static NettyTransport overLoopback(ClusterConfig cluster) {
        return new NettyTransport(cluster, 1, HostNames.LOOPBACK, "tarn-rehearsal", ThreadRank.SPARE);
    }

    /** A loop that lives as long as this transport. */
    public Loop loop() {
        return loop;
    }

    /** A loop on one of the sockets' threads. With one thread, its calls and their replies need no hand-over. */
    public ThreadLoop loopOnSockets(Consumer<Throwable> onFailure) {
        return new ThreadLoop(eventLoops.next(), onFailure);
    }

    /** Another caller on the same threads, with one connection of its own to each node. It closes with this one. */
    public Transport sibling() {
        Map<String, Connection> own = new ConcurrentHashMap<>();
        return new Transport() {
            @Override
            public CompletableFuture<Reply> call(String address, Call call, long timeoutMs) {
                return connection(own, address).send(Request.of(call, timeoutMs));
            }

            @Override
            public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
                return connection(own, address).send(Request.of(request, timeoutMs));
            }
        };
    }

    @Override
    public CompletableFuture<Reply> call(String address, Call call, long timeoutMs) {
        return connection(forCalls, address).send(Request.of(call, timeoutMs));
    }

    @Override
    public CompletableFuture<Reply> call(String address, Call call, long timeoutMs, byte[] room) {
        Request<Reply> request = Request.of(call, timeoutMs);
        request.room = room;
        return connection(forCalls, address).send(request);
    }

    @Override
    public CompletableFuture<Reply> transfer(String address, Call call, long silenceMs, byte[] room) {
        Request<Reply> request = Request.of(call, silenceMs);
        request.room = room;
        request.isTransfer = true;
        return connection(forCalls, address).send(request);
    }

    @Override
    public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
        return connection(forGets, address).send(Request.of(request, timeoutMs));
    }

    /** Opens the connection that gets will use, so that the first one isn't slow. */
    public void warm(String address) {
        connection(forGets, address).wake();
    }

    /** See {@link HeapShortages}. */
    public void mend() {
        forCalls.values().forEach(Connection::mend);
        forGets.values().forEach(Connection::mend);
    }

    private Connection connection(Map<String, Connection> connections, String address) {
        Connection known = connections.get(address);
        return known != null
                ? known
                : connections.computeIfAbsent(address, key -> newConnection(key, eventLoops.next()));
    }

    Connection newConnection(String address, EventLoop eventLoop) {
        return new Connection(address, cluster.id(), tls, hostNames, eventLoop, Connection.KEEP_ALIVE_MS);
    }

    @Override
    public void close() {
        loop.close();
        Sockets.stop(eventLoops);
    }
}
