package dev.tarn.net;

import dev.tarn.protocol.runtime.ThreadRank;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollSocketChannel;

/**
 * The threads on which a listener with TLS accepts callers and shakes hands. They rank below gets, since a handshake costs as much as
 * dozens of those. A crowd waits in the kernel's backlog, which costs nothing and bounds it. One caller is taken from there in each
 * turn over the sockets, so a handshake that has begun ends before many more begin. See journal/cold-crowd.md.
 */
final class Handshakes implements AutoCloseable {
    /** The state of a socket whose peer has closed, as Linux numbers it. */
    private static final int CLOSE_WAIT = 8;

    private final EventLoopGroup loops;

    /** Takes up to half of the cores. */
    Handshakes(int cores) {
        loops = Sockets.eventLoops("tarn-handshake", Math.max(1, cores / 2), ThreadRank.LIVE);
    }

    ServerBootstrap listener() {
        return Sockets.listener(loops)
                .option(ChannelOption.RECVBUF_ALLOCATOR, new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(1));
    }

    /** Whether the caller gave up in the backlog. Its greeting would still be read and answered. */
    static boolean hasLeft(Channel accepted) {
        return accepted instanceof EpollSocketChannel socket && socket.tcpInfo().state() == CLOSE_WAIT;
    }

    @Override
    public void close() {
        Sockets.stop(loops);
    }
}
