package dev.tarn.net;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.tarn.protocol.runtime.ThreadRank;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Gives each new connection to the loop that has the fewest. Taking turns would not do: a client opens one connection for
 * calls and then one for gets, so every second loop would get all the reads.
 */
final class ListenerLoops extends MultiThreadIoEventLoopGroup {
    private static final AttributeKey<Runnable> UNCOUNT = AttributeKey.valueOf(ListenerLoops.class, "uncount");

    private final Multiset<EventExecutor> connections = ConcurrentHashMultiset.create();
    private final List<LoopQueue> queues = new ArrayList<>();

    ListenerLoops(int threads, ThreadRank rank) {
        super(threads, rank.of(new DaemonThreads("tarn-listener")), Sockets.ioHandlers());
        forEach(loop -> queues.add(new LoopQueue((EventLoop) loop, queues)));
    }

    /** A thread can't rise above the rank of its maker, so call this before a lower one hands over a connection. */
    void startThreads() {
        forEach(loop -> loop.execute(() -> {}));
    }

    /** Of the connection's loop, or of the emptiest if it is on none of these. */
    LoopQueue queueOf(Channel channel) {
        EventLoop loop = equals(channel.eventLoop().parent()) ? channel.eventLoop() : emptiest();
        return queues.stream()
                .filter(queue -> queue.loop.equals(loop))
                .findFirst()
                .orElseThrow();
    }

    /**
     * Call it on the connection's thread. No other thread may use the connection meanwhile, but for {@link Sockets#close}.
     *
     * @param target is asked once this thread has stopped reading from it
     */
    void move(Channel channel, Supplier<EventLoop> target) {
        channel.deregister().addListener(left -> {
            if (channel.isOpen()) {
                // The new thread doesn't know that the old one was waiting for room in the socket.
                register(channel, target.get()).addListener(arrived -> channel.flush());
            }
        });
    }

    /** For a connection that has closed, or has left its loop. */
    static void left(Channel channel) {
        Runnable uncount = channel.attr(UNCOUNT).getAndSet(null);
        if (uncount != null) {
            uncount.run();
        }
    }

    @Override
    public ChannelFuture register(Channel channel) {
        return register(channel, emptiest());
    }

    private ChannelFuture register(Channel channel, EventLoop loop) {
        if (channel.parent() != null) {
            connections.add(loop);
            channel.attr(UNCOUNT).set(() -> connections.remove(loop));
        }
        return loop.register(channel);
    }

    private EventLoop emptiest() {
        EventLoop best = next();
        for (EventExecutor loop : this) {
            if (connections.count(loop) < connections.count(best)) {
                best = (EventLoop) loop;
            }
        }
        return best;
    }
}
