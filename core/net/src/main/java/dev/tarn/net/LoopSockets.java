package dev.tarn.net;

import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.ThreadAwareExecutor;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's sockets. Netty polls them, and handles every event but one: a {@link Link} that merely has bytes waiting
 * reads them itself. So a busy connection never touches its channel, whose dozens of objects are long out of the cache.
 */
final class LoopSockets implements IoHandler {
    private static final AttributeKey<Seat> SEAT = AttributeKey.valueOf(LoopSockets.class, "seat");

    private final IoHandler netty;
    private final Scratch scratch;

    LoopSockets(ThreadAwareExecutor loop, IoHandler netty) {
        this.netty = netty;
        scratch = new Scratch(loop);
    }

    /** For a link whose channel is registered with this thread's loop. It follows the channel to other loops. */
    static void seat(Link link, Channel channel) {
        Objects.requireNonNull(channel.attr(SEAT).get(), "The loop is not from Sockets")
                .giveTo(link);
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        if (!(handle instanceof Channel.Unsafe channel)) {
            return netty.register(handle);
        }
        Seat seat = handle instanceof EpollIoHandle epoll ? new EpollSeat(scratch, epoll) : new Seat(scratch);
        Seat left = channel.voidPromise().channel().attr(SEAT).getAndSet(seat);
        if (left != null && left.link != null) {
            seat.giveTo(left.link);
        }
        return netty.register(seat instanceof EpollSeat own ? own : handle);
    }

    @Override
    public void initialize() {
        netty.initialize();
    }

    @Override
    public int run(IoHandlerContext context) {
        return netty.run(context);
    }

    @Override
    public void wakeup() {
        netty.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return netty.isCompatible(handleType);
    }

    @Override
    public void prepareToDestroy() {
        netty.prepareToDestroy();
    }

    @Override
    public void destroy() {
        netty.destroy();
        scratch.release();
    }

    /** A channel's place on a loop. */
    private static class Seat {
        final Scratch scratch;

        @Nullable
        Link link;

        Seat(Scratch scratch) {
            this.scratch = scratch;
        }

        final void giveTo(Link taker) {
            link = taker;
            taker.onSeated(scratch);
        }
    }

    private static final class EpollSeat extends Seat implements EpollIoHandle {
        private final EpollIoHandle netty;

        EpollSeat(Scratch scratch, EpollIoHandle netty) {
            super(scratch);
            this.netty = netty;
        }

        @Override
        public void handle(IoRegistration registration, IoEvent event) {
            Link reader = link;
            if (reader == null || !((EpollIoEvent) event).ops().equals(EpollIoOps.EPOLLIN) || !reader.receive()) {
                netty.handle(registration, event);
            }
        }

        @Override
        public FileDescriptor fd() {
            return netty.fd();
        }

        @Override
        public void registered() {
            netty.registered();
        }

        @Override
        public void unregistered() {
            netty.unregistered();
        }

        @Override
        public void close() throws Exception {
            netty.close();
        }
    }
}
