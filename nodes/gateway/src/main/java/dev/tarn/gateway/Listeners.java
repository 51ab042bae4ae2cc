package dev.tarn.gateway;

import dev.tarn.gateway.connection.CallerConnection;
import dev.tarn.gateway.connection.CallerSocket;
import dev.tarn.gateway.connection.GatewayLimits;
import dev.tarn.gateway.connection.GatewayResources;
import dev.tarn.gateway.datasets.Datasets;
import dev.tarn.gateway.datasets.Management;
import dev.tarn.gateway.http.BrowserGuard;
import dev.tarn.gateway.http.HttpConnection;
import dev.tarn.gateway.redis.RedisCluster;
import dev.tarn.gateway.redis.RedisConnection;
import dev.tarn.net.Sockets;
import dev.tarn.net.Tls;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A gateway's sockets and threads. */
final class Listeners implements AutoCloseable {
    private static final long SWEEP_MS = 50;
    /** How long a stopping gateway still takes requests on open connections, since one may be on its way. */
    private static final Duration NOTICE = Duration.ofSeconds(1);

    private final EventLoopGroup eventLoops;
    private final ChannelGroup listening = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private final ChannelGroup connected = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private final Datasets datasets;
    private final Function<SocketChannel, CallerSocket> peers;
    private final @Nullable Tls tls;
    final GatewayResources resources;

    /** Closing it stops the event loops. */
    Listeners(
            EventLoopGroup eventLoops,
            Datasets datasets,
            Function<SocketChannel, CallerSocket> peers,
            GatewayLimits limits,
            @Nullable Tls tls,
            MeterRegistry metrics) {
        this.eventLoops = eventLoops;
        this.datasets = datasets;
        this.peers = peers;
        this.tls = tls;
        resources = new GatewayResources(limits, tls == null ? null : tls.keyring(), metrics);
        eventLoops.scheduleWithFixedDelay(resources::sweep, SWEEP_MS, SWEEP_MS, TimeUnit.MILLISECONDS);
    }

    /** Returns the port. */
    int listenHttp(InetSocketAddress address, String ownHost, Management catalog) {
        BrowserGuard guard =
                new BrowserGuard(!address.isUnresolved() && address.getAddress().isLoopbackAddress(), ownHost);
        return listen(
                address,
                channel ->
                        new HttpConnection(channel, peers.apply(channel), resources, datasets, catalog, guard).start());
    }

    /** Returns the port. The one for cluster clients {@code needsTags}. */
    int listenRedis(InetSocketAddress address, Supplier<RedisCluster> cluster, boolean needsTags) {
        return listen(
                address,
                channel -> new RedisConnection(
                                channel, peers.apply(channel), resources, datasets, cluster.get(), needsTags)
                        .start());
    }

    private int listen(InetSocketAddress address, Consumer<SocketChannel> accept) {
        ChannelFuture bound = Sockets.listener(eventLoops)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        if (tls != null) {
                            tls.acceptAnyone(channel);
                        }
                        accept.accept(channel);
                        connected.add(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            String where = address.getHostString() + ":" + address.getPort();
            throw new TarnException(
                    ErrorCode.UNAVAILABLE,
                    "Can't listen on " + where + ": " + bound.cause().getMessage(),
                    bound.cause());
        }
        listening.add(bound.channel());
        return ((InetSocketAddress) bound.channel().localAddress()).getPort();
    }

    /** Takes no new connection, and waits for the open ones to have their requests answered. */
    void drain() {
        listening.close().awaitUninterruptibly();
        tellAll(CallerConnection.Stopping.SOON, NOTICE);
        tellAll(CallerConnection.Stopping.NOW, resources.limits.stall());
    }

    private void tellAll(CallerConnection.Stopping stage, Duration wait) {
        connected.forEach(channel -> channel.pipeline().fireUserEventTriggered(stage));
        connected.newCloseFuture().awaitUninterruptibly(wait.toMillis());
    }

    @Override
    public void close() {
        Sockets.stop(eventLoops);
        resources.close();
    }
}
