package dev.tarn.gateway;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection in either protocol. It takes turns: answer what is waiting, send that, go on. So replies keep
 * their order, and a client that doesn't read stops being read. Everything runs on the channel's event loop.
 *
 * @param <R> a decoded request
 */
abstract class Connection<R> {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    /** Each connection may hold this much outside the shared budget, so that large requests never starve small ones. */
    static final int OWN_BYTES = 32 << 10;

    private static final int MAX_WAITING = 1000;

    final SocketChannel channel;
    final Resources resources;

    private final Deque<R> waiting = new ArrayDeque<>();
    private volatile boolean answering;
    private boolean sending;
    /** No more requests are taken, and the connection ends once those before are answered. */
    private boolean ending;

    private boolean inputEnded;
    private @Nullable TarnException refusal;

    /** Values on their way into the next reply. The client's threads add to it. */
    private final AtomicLong fetchedBytes = new AtomicLong();

    private long partialBytes;
    private long waitingBytes;
    private long replyBytes;
    private long chargedBytes;
    /** When the connection began to wait for what it now expects of the client. */
    private volatile long waitingSinceNanos = System.nanoTime();

    Connection(SocketChannel channel, Resources resources) {
        this.channel = channel;
        this.resources = resources;
    }

    /** Takes one or more requests from the queue, and answers them. A bad request gets an answer too. */
    abstract CompletableFuture<ByteBuf> answer(Deque<R> requests);

    /** The last message of a connection whose input is refused. */
    abstract ByteBuf farewell(TarnException cause);

    /** Whether the connection has yet to log in, and so may take none of the shared buffers. */
    boolean isStranger() {
        return false;
    }

    /** Call this before the protocol's decoder is added. */
    final void open() {
        channel.pipeline().addLast(new Input());
        long periodMs = resources.limits.stall().toMillis() / 4;
        Future<?> watch =
                channel.eventLoop().scheduleAtFixedRate(this::closeIfSilent, periodMs, periodMs, TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(closed -> {
            watch.cancel(false);
            waiting.clear();
            charge();
        });
        if (!resources.connections.admit(channel, () -> answering ? System.nanoTime() : waitingSinceNanos)) {
            refuse(overloaded("has its limit of " + resources.limits.connections() + " connections"));
            channel.eventLoop().execute(this::advance);
            channel.eventLoop().schedule(() -> channel.close(), 1, TimeUnit.SECONDS);
        }
    }

    final void receive(R request) {
        if (!ending) {
            waiting.add(request);
            waitingBytes += partialBytes;
            partialBytes = 0;
            if (waiting.size() == MAX_WAITING) {
                channel.config().setAutoRead(false);
            }
        }
    }

    /** For input that can't be followed any further. Requests before it are still answered. */
    final void refuse(TarnException cause) {
        if (!ending) {
            refusal = cause;
            ending = true;
        }
    }

    /** Ends the connection after the reply that is being made. */
    final void endAfterReply() {
        ending = true;
        refusal = null;
        waiting.clear();
    }

    /** Counts what this connection reads against the shared budget. */
    final Datasets metered(Datasets datasets) {
        return new MeteredDatasets(datasets, this::holdFetched);
    }

    /** Refuses a large reply while other connections hold the budget. */
    final void checkRoom(int bytes) {
        long heldByOthers = resources.bufferedBytes.get() - chargedBytes - fetchedBytes.get();
        if (bytes > OWN_BYTES && heldByOthers > resources.limits.bufferBytes()) {
            throw overloaded("has no room for a large reply");
        }
    }

    private void holdFetched(long bytes) {
        if (bytes > OWN_BYTES) {
            if (!resources.tryHold(bytes)) {
                throw overloaded("has no room for a large reply");
            }
            fetchedBytes.addAndGet(bytes);
        }
    }

    private void advance() {
        if (answering || sending) {
            channel.config().setAutoRead(waiting.isEmpty());
        } else if (!waiting.isEmpty()) {
            answering = true;
            answer(waiting).whenCompleteAsync(this::send, channel.eventLoop());
        } else {
            waitingBytes = 0;
            charge();
            channel.config().setAutoRead(!inputEnded);
            if (ending) {
                end();
            }
        }
    }

    private void send(ByteBuf reply, @Nullable Throwable failure) {
        answering = false;
        resources.bufferedBytes.addAndGet(-fetchedBytes.getAndSet(0));
        if (failure != null) {
            fail(failure);
            return;
        }
        sending = true;
        waitingSinceNanos = System.nanoTime();
        replyBytes = reply.readableBytes();
        charge();
        channel.writeAndFlush(reply).addListener(sent -> {
            sending = false;
            replyBytes = 0;
            waitingSinceNanos = System.nanoTime();
            if (sent.isSuccess()) {
                advance();
            } else {
                channel.close();
            }
        });
    }

    /** Input is drained until the client closes, because closing on unread bytes would reset it and lose the reply. */
    private void end() {
        ByteBuf last = refusal == null ? Unpooled.EMPTY_BUFFER : farewell(refusal);
        refusal = null;
        channel.writeAndFlush(last).addListener(sent -> {
            SslHandler tls = channel.pipeline().get(SslHandler.class);
            if (inputEnded) {
                channel.close();
            } else if (tls != null) {
                tls.closeOutbound().addListener(closed -> channel.shutdownOutput());
            } else {
                channel.shutdownOutput();
            }
        });
    }

    private void charge() {
        long due = channel.isOpen() ? Math.max(0, partialBytes + waitingBytes + replyBytes - OWN_BYTES) : 0;
        if (due != chargedBytes) {
            resources.bufferedBytes.addAndGet(due - chargedBytes);
            chargedBytes = due;
        }
    }

    private void closeIfSilent() {
        boolean midway = sending || ending || partialBytes > 0;
        long allowedNanos = (midway ? resources.limits.stall() : resources.limits.idle()).toNanos();
        if (!answering && System.nanoTime() - waitingSinceNanos > allowedNanos) {
            channel.close();
        }
    }

    private void fail(Throwable cause) {
        if (!(cause instanceof IOException)) {
            LOG.error("Closing the connection from {}", channel.remoteAddress(), cause);
        }
        channel.close();
    }

    private static TarnException overloaded(String why) {
        return new TarnException(ErrorCode.OVERLOADED, "The gateway " + why + "; try again later");
    }

    /** Sees bytes before the decoder does. */
    private final class Input extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf bytes = (ByteBuf) message;
            if (ending) {
                bytes.release();
                return;
            }
            if (partialBytes == 0 && !sending) {
                waitingSinceNanos = System.nanoTime();
            }
            partialBytes += bytes.readableBytes();
            context.fireChannelRead(bytes);
            charge();
            if (partialBytes > OWN_BYTES && resources.buffersFull()) {
                refuse(overloaded("has no room for a large request"));
            }
            if (partialBytes > OWN_BYTES && waiting.isEmpty() && isStranger()) {
                refuse(new TarnException(ErrorCode.UNAUTHENTICATED, "Log in before sending a large request"));
            }
            if (ending) {
                dropDecoders(context);
            }
        }

        /** Frees the part of a request that they hold. */
        private void dropDecoders(ChannelHandlerContext context) {
            while (!equals(context.pipeline().last())) {
                context.pipeline().removeLast();
            }
            partialBytes = 0;
            charge();
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            // Not passed on: a decoder with half a request would ask for more input while reading is paused.
            advance();
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof ChannelInputShutdownEvent) {
                inputEnded = true;
                ending = true;
                advance();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            fail(cause);
        }
    }
}
