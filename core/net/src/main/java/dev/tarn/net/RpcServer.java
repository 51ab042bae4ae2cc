package dev.tarn.net;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.get.GetService;
import dev.tarn.protocol.runtime.CallHandler;
import dev.tarn.protocol.runtime.ThreadRank;
import dev.tarn.security.CallRules;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Listens for Tarn's protocol. */
public final class RpcServer implements AutoCloseable {
    private static final WriteBufferWaterMark UNSENT_REPLIES = new WriteBufferWaterMark(2 << 20, 4 << 20);

    private static final int REHEARSAL_BYTES = 128 << 10;
    private static final int READ_THREADS_PER_CALL_THREAD = 4;
    private static final GetService NO_GETS =
            (request, exchange) -> exchange.fail(new TarnException(ErrorCode.UNAVAILABLE, "This node is not a server"));

    /** What a server answers with. Datasets' names, by id, are for checking a caller's rights. */
    public record Services(
            CallHandler calls, GetService gets, LongFunction<@Nullable String> datasetNames, Lender lender) {
        public Services(CallHandler calls, GetService gets, LongFunction<@Nullable String> datasetNames) {
            this(calls, gets, datasetNames, Lender.NONE);
        }

        private Services behind(Tls tls, TlsRecords records, CallRules rules) {
            RequestAuthorizer authorizer = new RequestAuthorizer(tls.keyring(), records.engine(), rules, calls, gets);
            return new Services(authorizer, authorizer, datasetNames);
        }
    }

    private final EventLoopGroup eventLoops;
    private final @Nullable CallLoops callLoops;
    private final @Nullable Handshakes handshakes;
    private final Channel listener;

    private RpcServer(
            EventLoopGroup eventLoops,
            @Nullable CallLoops callLoops,
            @Nullable Handshakes handshakes,
            Channel listener) {
        this.handshakes = handshakes;
        this.callLoops = callLoops;
        this.eventLoops = eventLoops;
        this.listener = listener;
    }

    /** For a node that takes calls alone. On a log node, Kafka needs most of the file descriptors. */
    public static RpcServer start(ClusterConfig cluster, String listen, int port, CallHandler calls) {
        return start(cluster, listen, port, calls, id -> null);
    }

    /** The same for a node whose callers name datasets by id. */
    public static RpcServer start(
            ClusterConfig cluster,
            String listen,
            int port,
            CallHandler calls,
            LongFunction<@Nullable String> datasetNames) {
        return start(cluster, listen, port, new Services(calls, NO_GETS, datasetNames), 1, Capacity.forThisProcess(8));
    }

    public static RpcServer start(ClusterConfig cluster, String listen, int port, Services services) {
        return start(cluster, listen, port, services, null);
    }

    /** For a node that answers calls on that loop. */
    public static RpcServer start(
            ClusterConfig cluster, String listen, int port, Services services, @Nullable ThreadLoop answering) {
        int threads = Runtime.getRuntime().availableProcessors();
        return start(
                cluster,
                listen,
                port,
                services,
                threads,
                Capacity.forThisProcess(2),
                answering == null ? null : answering.sockets(),
                ThreadRank.READS,
                channel -> {});
    }

    /** On a free port of loopback, at the caller's rank. Its connections hold little, so that a small backlog takes the branches of a large one. */
    public static RpcServer forRehearsal(ClusterConfig cluster, Services services) {
        int threads = Runtime.getRuntime().availableProcessors();
        return start(
                cluster,
                InetAddress.getLoopbackAddress().getHostAddress(),
                0,
                services,
                threads,
                Capacity.forThisProcess(2),
                null,
                ThreadRank.INHERITED,
                channel -> {
                    channel.setOption(ChannelOption.SO_SNDBUF, REHEARSAL_BYTES);
                    channel.setWriteBufferWaterMark(new WriteBufferWaterMark(REHEARSAL_BYTES, 2 * REHEARSAL_BYTES));
                });
    }

    static RpcServer start(
            ClusterConfig cluster, String listen, int port, Services services, int threads, Capacity capacity) {
        return start(cluster, listen, port, services, threads, capacity, null, ThreadRank.READS, channel -> {});
    }

    static RpcServer start(
            ClusterConfig cluster,
            String listen,
            int port,
            Services services,
            int threads,
            Capacity capacity,
            @Nullable EventLoop answering,
            ThreadRank ofGets,
            Consumer<ChannelConfig> adjust) {
        Tls tls = Tls.of(cluster);
        CallRules rules = new CallRules(services.datasetNames());
        boolean answersGets = !services.gets().equals(NO_GETS);
        ListenerLoops eventLoops = new ListenerLoops(threads, answersGets ? ofGets : ThreadRank.INHERITED);
        CallLoops callLoops =
                answersGets ? new CallLoops(Math.max(1, threads / READ_THREADS_PER_CALL_THREAD), answering) : null;
        Handshakes handshakes = tls == null ? null : new Handshakes(threads);
        if (handshakes != null) {
            eventLoops.startThreads();
        }
        ChannelFuture bound = (handshakes == null ? Sockets.listener(eventLoops) : handshakes.listener())
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT_REPLIES)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        adjust.accept(channel.config());
                        TlsRecords records = null;
                        Services allowed = services;
                        if (tls != null) {
                            if (Handshakes.hasLeft(channel)) {
                                channel.close();
                                return;
                            }
                            records = tls.acceptCertified(channel);
                            allowed = services.behind(tls, records, rules);
                        }
                        channel.pipeline()
                                .addLast(new ServedConnection(
                                        cluster.id(), allowed, channel, records, capacity, eventLoops, callLoops));
                    }
                })
                .bind(listen, port)
                .awaitUninterruptibly();
        RpcServer server = new RpcServer(eventLoops, callLoops, handshakes, bound.channel());
        if (!bound.isSuccess()) {
            server.stopThreads();
            throw new TarnException(
                    ErrorCode.UNAVAILABLE,
                    "Can't listen on " + listen + ":" + port + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
        return server;
    }

    public int port() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
        stopThreads();
    }

    private void stopThreads() {
        if (handshakes != null) {
            handshakes.close();
        }
        Sockets.stop(eventLoops);
        if (callLoops != null) {
            callLoops.close();
        }
    }
}
