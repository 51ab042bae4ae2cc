package dev.tarn.net;

import dev.tarn.protocol.runtime.HeapShortages;
import dev.tarn.protocol.runtime.ThreadRank;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.channel.unix.UnixChannel;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/** Netty's epoll transport on Linux, and its portable one elsewhere. */
public final class Sockets {
    private static final byte[] CUBIC = "cubic".getBytes(StandardCharsets.US_ASCII);
    private static final RawUnixChannelOption TCP_CONGESTION =
            new RawUnixChannelOption("TCP_CONGESTION", /* level= */ 6, /* optname= */ 13, CUBIC.length);

    private Sockets() {}

    public static EventLoopGroup eventLoops(String name, int threads) {
        return eventLoops(name, threads, ThreadRank.INHERITED);
    }

    static EventLoopGroup eventLoops(String name, int threads, ThreadRank rank) {
        return new MultiThreadIoEventLoopGroup(threads, rank.of(new DaemonThreads(name)), ioHandlers()) {
            @Override
            protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlers, Object... unused) {
                return new SingleThreadIoEventLoop(this, executor, handlers) {
                    // Netty would shut the loop down.
                    @Override
                    protected void run() {
                        HeapShortages.outlast(super::run);
                    }
                };
            }
        };
    }

    static IoHandlerFactory ioHandlers() {
        IoHandlerFactory netty = Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
        return loop -> new LoopSockets(loop, netty.newHandler(loop));
    }

    public static Class<? extends SocketChannel> clientChannel() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    /** For a port that may have been in use a moment ago. Its connections inherit Cubic. */
    public static ServerBootstrap listener(EventLoopGroup eventLoops) {
        return new ServerBootstrap()
                .group(eventLoops)
                .channel(serverChannel())
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel listener) {
                        preferCubic(listener);
                    }
                });
    }

    public static Class<? extends ServerSocketChannel> serverChannel() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    /**
     * BBR paces a connection's packets with timers, which holds large replies back and costs the sender's core. Where the
     * system doesn't allow Cubic, its own choice stays. Call it before the channel listens or connects: a connection that
     * has begun under BBR stays paced.
     */
    public static void preferCubic(Channel channel) {
        if (channel instanceof UnixChannel) {
            try {
                channel.config().setOption(TCP_CONGESTION, ByteBuffer.wrap(CUBIC));
            } catch (ChannelException refused) {
                // Only speed depends on it.
            }
        }
    }

    /** From any thread. Netty's own would hand the job to a loop that the channel may be leaving. */
    static void close(Channel channel) {
        EventLoop loop = channel.eventLoop();
        if (loop.inEventLoop() && channel.isRegistered()) {
            channel.close();
        } else if (channel.isOpen()) {
            try {
                loop.execute(() -> close(channel));
            } catch (RejectedExecutionException stopping) {
                // The loop closes all its channels.
            }
        }
    }

    public static void stop(EventLoopGroup loops) {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
    }
}
