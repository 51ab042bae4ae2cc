package dev.tarn.gateway;

import dev.tarn.protocol.TarnException;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.socket.SocketChannel;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The other end of a connection. On Linux it asks the kernel, which goes on listening while the gateway is frozen or has
 * stopped reading. Any thread may call.
 */
class CallerSocket {
    private static final int TCP_ESTABLISHED = 1;
    /** The kernel counts in ticks of up to this. */
    private static final long TICK_MS = 10;

    private final SocketChannel channel;

    CallerSocket(SocketChannel channel) {
        this.channel = channel;
    }

    /** A caller that has given up may since have sent its change elsewhere, and then a newer one. */
    Optional<TarnException> refusalIfGone() {
        EpollTcpInfo info = info();
        return (info == null || info.state() == TCP_ESTABLISHED) && channel.isActive() && !channel.isInputShutdown()
                ? Optional.empty()
                : Optional.of(Inputs.invalid("The caller has closed its end of the connection, so nothing was changed."
                        + " Keep it open until the answer comes"));
    }

    /** By {@link System#nanoTime}: the caller's latest bytes reached this machine no later than this. */
    long heardNanos() {
        EpollTcpInfo info = info();
        long silentMs = info == null ? 0 : Math.max(0, info.lastDataRecv() - TICK_MS);
        return System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(silentMs);
    }

    private @Nullable EpollTcpInfo info() {
        try {
            return channel instanceof EpollSocketChannel epoll ? epoll.tcpInfo() : null;
        } catch (ChannelException closed) {
            return null;
        }
    }
}
