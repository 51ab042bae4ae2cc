package dev.tarn.gateway.connection;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The counts of bytes in Linux's tcp_info, which Netty's own copy lacks. They are 0 elsewhere, and on a closed channel. */
final class TcpCounters {
    private static final int ACKED_AT = 120;
    private static final int RECEIVED_AT = 128;
    private static final RawUnixChannelOption TCP_INFO =
            new RawUnixChannelOption("TCP_INFO", /* level= */ 6, /* optname= */ 11, RECEIVED_AT + Long.BYTES);

    private TcpCounters() {}

    /** What the other end's kernel has taken. */
    static long ackedBytes(Channel channel) {
        return read(channel, ACKED_AT);
    }

    /** What this end's kernel has taken, read or not. */
    static long receivedBytes(Channel channel) {
        return read(channel, RECEIVED_AT);
    }

    private static long read(Channel channel, int at) {
        try {
            ByteBuffer info =
                    channel instanceof EpollSocketChannel ? channel.config().getOption(TCP_INFO) : null;
            return info == null
                    ? 0
                    : info.clear().order(ByteOrder.nativeOrder()).getLong(at);
        } catch (ChannelException closed) {
            return 0;
        }
    }
}
