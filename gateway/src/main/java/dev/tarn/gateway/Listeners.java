package dev.tarn.gateway;

import dev.tarn.net.Sockets;
import dev.tarn.net.Tls;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A gateway's sockets and threads. */
final class Listeners implements AutoCloseable {
    private final EventLoopGroup eventLoops =
            Sockets.eventLoops("tarn-gateway", Runtime.getRuntime().availableProcessors());
    private final ExecutorService largeRequests =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("tarn-gateway-large", true));
    private final Datasets datasets;
    private final @Nullable Tls tls;
    private final Resources resources;

    Listeners(Datasets datasets, GatewayLimits limits, @Nullable Tls tls, MeterRegistry metrics) {
        this.datasets = datasets;
        this.tls = tls;
        resources = new Resources(limits, tls == null ? null : tls.keyring(), largeRequests, metrics);
    }

    /** Returns the port. */
    int listenHttp(InetSocketAddress address, String ownHost) {
        BrowserGuard guard =
                new BrowserGuard(!address.isUnresolved() && address.getAddress().isLoopbackAddress(), ownHost);
        return listen(address, channel -> new HttpConnection(channel, resources, datasets, guard).start());
    }

    /** Returns the port. */
    int listenRedis(InetSocketAddress address) {
        return listen(address, channel -> new RedisConnection(channel, resources, datasets).start());
    }

    private int listen(InetSocketAddress address, Consumer<SocketChannel> accept) {
        ChannelFuture bound = new ServerBootstrap()
                .group(eventLoops)
                .channel(Sockets.serverChannel())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        if (tls != null) {
                            tls.acceptAnyone(channel);
                        }
                        accept.accept(channel);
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
        return ((InetSocketAddress) bound.channel().localAddress()).getPort();
    }

    @Override
    public void close() {
        Sockets.stop(eventLoops);
        largeRequests.shutdownNow();
    }
}
