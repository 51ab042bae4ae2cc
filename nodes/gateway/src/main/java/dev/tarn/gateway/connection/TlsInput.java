package dev.tarn.gateway.connection;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslHandler;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a caller has closed in TLS's way. It may send close_notify, and keep the TCP connection until that is answered.
 * The kernel sees only data then, so a close can't be ruled out while it holds bytes that are not decrypted. Any thread may ask.
 */
final class TlsInput extends ChannelInboundHandlerAdapter {
    private final SocketChannel channel;
    private final SslHandler tls;
    private volatile long decryptedBytes;

    private TlsInput(SocketChannel channel, SslHandler tls) {
        this.channel = channel;
        this.tls = tls;
    }

    /** Null without TLS. The channel must not have read anything yet. */
    static @Nullable TlsInput of(SocketChannel channel) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (tls == null) {
            return null;
        }
        TlsInput input = new TlsInput(channel, tls);
        channel.pipeline().addFirst(input);
        return input;
    }

    @Override
    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the event loop writes it.
    public void channelRead(ChannelHandlerContext context, Object message) {
        int count = ((ByteBuf) message).readableBytes();
        context.fireChannelRead(message);
        decryptedBytes += count;
    }

    /** Netty's event and future for the close may come only in a later task, so this asks the engine. */
    boolean isClosed() {
        return tls.engine().isInboundDone();
    }

    long decryptedBytes() {
        return decryptedBytes;
    }

    /** Ask this before {@link #isClosed}. */
    boolean hasUnreadBytes() {
        long decrypted = decryptedBytes;
        return TcpCounters.receivedBytes(channel) > decrypted;
    }
}
