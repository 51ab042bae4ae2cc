package dev.tarn.net;

import dev.tarn.proto.Call;
import dev.tarn.protocol.runtime.ThreadRank;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The threads for a server's connections that carry calls. Writing one chunk of a push takes a millisecond or more, for which
 * no get should wait. Callers keep gets and calls on separate connections, so the first request tells where one belongs.
 */
final class CallLoops implements AutoCloseable {
    private static final long CLOSE_MS = 2_000;

    private final EventLoopGroup live;
    private final EventLoopGroup bulk;
    private final boolean ownsLive;
    private final ChannelGroup moved = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);

    /** @param answering the thread that answers calls, if it can carry sockets. Where one thread will do, that spares each call two wake-ups */
    CallLoops(int threads, @Nullable EventLoop answering) {
        ownsLive = threads > 1 || answering == null;
        live = ownsLive
                ? Sockets.eventLoops("tarn-serve-live", threads, ThreadRank.LIVE)
                : Objects.requireNonNull(answering);
        bulk = Sockets.eventLoops("tarn-serve-bulk", threads, ThreadRank.SPARE);
    }

    @Override
    public void close() {
        moved.close().awaitUninterruptibly(CLOSE_MS);
        if (ownsLive) {
            Sockets.stop(live);
        }
        Sockets.stop(bulk);
    }

    /** One connection's way from the thread that accepted it to its own. */
    static final class Move {
        /** Until then only the accepting thread may write, as others would not know to which thread to hand their bytes. */
        final CompletableFuture<Void> done = new CompletableFuture<>();

        /** Null once the connection's place is decided. */
        private @Nullable CallLoops loops;

        private @Nullable EventLoopGroup target;

        /** @param loops null on a node that answers no gets, where every connection stays */
        Move(@Nullable CallLoops loops) {
            this.loops = loops;
            if (loops == null) {
                done.complete(null);
            }
        }

        void onGet() {
            if (loops != null) {
                loops = null;
                target = null;
                done.complete(null);
            }
        }

        void onCall(Call call) {
            if (loops != null) {
                target = call.hasFetchBase() || call.getFetchStream().getRebuild() ? loops.bulk : loops.live;
            }
        }

        /** Call it once all that has arrived is dealt with. */
        void startIfDue(Channel channel) {
            EventLoopGroup group = target;
            target = null;
            if (group != null) {
                ChannelGroup moved = Objects.requireNonNull(loops).moved;
                loops = null;
                channel.deregister()
                        .addListener(left -> group.register(channel).addListener(arrived -> {
                            // The new thread doesn't know that the old one was waiting for room in the socket.
                            channel.flush();
                            moved.add(channel);
                            done.complete(null);
                        }));
            }
        }
    }
}
