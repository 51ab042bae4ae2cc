package dev.tarn.net;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Carries the bytes of one connection, at either end, with or without TLS. It is its channel's only handler.
 *
 * <p>Bytes pass through the loop's {@link Scratch}, and on Linux straight to and from the socket. Netty does the rest: it connects,
 * closes, keeps what a full socket doesn't take, and moves all bytes on other systems. Only the event loop may use a link. Other
 * threads write whole frames to its channel.
 */
abstract class Link extends ChannelDuplexHandler {
    private static final int HANDSHAKE_LIMIT_S = 10;

    final Channel channel;

    private final @Nullable TlsRecords tls;
    /** Null without epoll. */
    private final @Nullable Socket socket;

    private @Nullable ChannelHandlerContext context;
    /** Null while the channel is on no loop. */
    private @Nullable Scratch scratch;

    private @Nullable Future<?> handshakeTimer;
    /** Whether Netty may hold bytes, which no others may overtake. */
    private boolean backlogged;
    /** After a failure nothing more is read. */
    private boolean failed;

    Link(Channel channel, @Nullable TlsRecords tls) {
        this.channel = channel;
        this.tls = tls;
        socket = channel instanceof UnixChannel unix && unix.fd() instanceof Socket own ? own : null;
    }

    /** Frames may be sent from now on. */
    void onOpen() {}

    /** The bytes are valid only during the call, which must take them all. */
    abstract void onBytes(ByteBuf bytes);

    /** No more bytes are at hand. */
    abstract void onReadEnd();

    /** Called once at most. It must close the channel, now or through {@link #closeOnceSent}. */
    abstract void onFailure(Throwable cause);

    /** Some of the bytes that were just sent wait for room in the socket. */
    void onBacklog() {}

    /** Call it once the channel is connected, and has this handler. */
    final void start() {
        if (tls == null) {
            onOpen();
            return;
        }
        handshakeTimer = channel.eventLoop()
                .schedule(
                        () -> fail(new SSLException("the TLS handshake took over " + HANDSHAKE_LIMIT_S + " s")),
                        HANDSHAKE_LIMIT_S,
                        TimeUnit.SECONDS);
        try {
            tls.speak(this);
        } catch (SSLException e) {
            fail(e);
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
        LoopSockets.seat(this, channel);
    }

    /** On the thread of the loop that the channel has joined. */
    void onSeated(Scratch ofLoop) {
        scratch = ofLoop;
    }

    @Override
    public void channelUnregistered(ChannelHandlerContext unused) {
        flushGathered();
        scratch = null;
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext unused) {
        if (handshakeTimer != null) {
            handshakeTimer.cancel(false);
        }
        if (tls != null) {
            tls.release();
        }
    }

    /** Any thread may ask. One that sees an outdated field sees a loop that isn't its own, or none. */
    final boolean isOnLoop() {
        Scratch seen = scratch;
        return seen != null && seen.loop.isExecutorThread(Thread.currentThread());
    }

    final Scratch scratch() {
        return requireNonNull(scratch);
    }

    final boolean isActive() {
        return scratch != null && (socket == null ? channel.isActive() : socket.isOpen());
    }

    final boolean isWorn() {
        return tls != null && tls.isWorn();
    }

    /** Of what has arrived and has not been handed on. */
    int heldBytes() {
        return tls == null ? 0 : tls.unfinished().length;
    }

    /** Reads the socket once. False if it has ended, which is Netty's to deal with. */
    final boolean receive() {
        if (socket == null || failed || !isActive()) {
            return false;
        }
        ByteBuffer in = roomToReceive();
        int bytes;
        try {
            bytes = socket.recv(in, in.position(), in.limit());
        } catch (IOException e) {
            fail(e);
            return true;
        }
        if (bytes > 0) {
            digest(in.position(in.position() + bytes));
            endRead();
        }
        return bytes >= 0;
    }

    @Override
    public final void channelRead(ChannelHandlerContext unused, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        try {
            while (bytes.isReadable() && !failed) {
                ByteBuffer in = roomToReceive();
                bytes.readBytes(in.limit(in.position() + Math.min(in.remaining(), bytes.readableBytes())));
                digest(in);
            }
        } finally {
            bytes.release();
        }
    }

    @Override
    public final void channelReadComplete(ChannelHandlerContext unused) {
        endRead();
    }

    private ByteBuffer roomToReceive() {
        ByteBuffer in = scratch().received.empty();
        return tls == null ? in : in.put(tls.unfinished());
    }

    private void digest(ByteBuffer received) {
        Scratch buffers = scratch();
        try {
            if (tls == null) {
                onBytes(buffers.received.content());
                return;
            }
            boolean goesOn = tls.open(received.flip(), buffers.opened.empty(), this);
            if (tls.isEstablished() && !failed) {
                if (handshakeTimer != null) {
                    handshakeTimer.cancel(false);
                    handshakeTimer = null;
                    onOpen();
                }
                onBytes(buffers.opened.content());
            }
            if (!goesOn) {
                endRead();
                channel.close();
            }
        } catch (SSLException | RuntimeException | Error e) {
            fail(e);
        }
    }

    private void endRead() {
        try {
            onReadEnd();
        } catch (RuntimeException | Error e) {
            fail(e);
        }
    }

    /** Room for a frame, as {@link GatheredFrames#reserve} gives it. */
    final ByteBuf reserve(@Nullable Loans loans, int bytes) {
        return scratch().gathered.reserve(this, loans, bytes);
    }

    final void commit(ByteBuf reserved) {
        scratch().gathered.commit(reserved);
    }

    final void flushGathered() {
        if (isOnLoop()) {
            scratch().gathered.flush();
        }
    }

    /** Sends frames from a direct buffer, which stays the caller's. */
    final void send(ByteBuf frames) {
        if (!frames.isReadable() || !isActive()) {
            return;
        }
        try {
            ByteBuffer bytes = frames.internalNioBuffer(frames.readerIndex(), frames.readableBytes());
            if (tls == null) {
                transmit(bytes);
            } else {
                tls.seal(bytes, this);
            }
        } catch (SSLException | RuntimeException | Error e) {
            // Part of a frame may have left, so nothing can follow.
            fail(e);
            channel.close();
        }
        if (backlogged) {
            onBacklog();
        }
    }

    /** Sends frames from a direct buffer, and releases it. Without TLS, they wait there if the socket is full. */
    final void handOver(ByteBuf frames) {
        if (tls == null) {
            enqueue(frames);
            onBacklog();
        } else {
            send(frames);
            frames.release();
        }
    }

    @Override
    public final void write(ChannelHandlerContext unused, Object frames, ChannelPromise promise) {
        if (!isOnLoop()) {
            // It has closed, since nobody writes to a channel that is between two loops.
            channel.close();
        }
        handOver((ByteBuf) frames);
        promise.trySuccess();
    }

    /** Puts bytes on the wire as they are. What the socket doesn't take is copied. */
    final void transmit(ByteBuffer bytes) {
        if (bytes.hasRemaining() && socket != null && isClear()) {
            try {
                bytes.position(bytes.position() + socket.send(bytes, bytes.position(), bytes.limit()));
            } catch (IOException e) {
                // Netty's write fails too, and closes the channel.
            }
        }
        if (bytes.hasRemaining()) {
            enqueue(channel.alloc().directBuffer(bytes.remaining()).writeBytes(bytes));
        }
    }

    private void enqueue(ByteBuf bytes) {
        backlogged = true;
        ChannelHandlerContext netty = requireNonNull(context);
        netty.writeAndFlush(bytes, netty.voidPromise());
    }

    /** Whether bytes may go straight to the socket. A closed one's number may already be another connection's. */
    final boolean isClear() {
        return isActive() && !isBacklogged();
    }

    final boolean isBacklogged() {
        if (backlogged) {
            // This is one more than the mark exactly when Netty holds nothing. A wrong "no" would reorder bytes.
            backlogged = channel.bytesBeforeUnwritable() <= channel.config().getWriteBufferHighWaterMark();
        }
        return backlogged;
    }

    /** The socket, if others may put frames on it as they are. */
    final @Nullable Socket plainSocket() {
        return tls == null ? socket : null;
    }

    final void closeOnceSent() {
        backlogged = true;
        requireNonNull(context).writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }

    @Override
    public final void close(ChannelHandlerContext netty, ChannelPromise promise) {
        try {
            if (tls != null && isActive()) {
                tls.close(this);
            }
        } finally {
            netty.close(promise);
        }
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext unused, Throwable cause) {
        fail(cause);
    }

    private void fail(Throwable cause) {
        if (!failed) {
            failed = true;
            onFailure(cause);
        }
    }
}
