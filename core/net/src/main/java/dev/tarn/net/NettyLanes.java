package dev.tarn.net;

import dev.tarn.protocol.get.ArrayPool;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.HeapShortages;
import dev.tarn.protocol.runtime.Lane;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultithreadEventLoopGroup;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A client's network threads for gets. Each has its own connection to a server, so a read stays on one thread, and a
 * client's reads reach several of a server's listeners. In a large region that would take too many sockets, so past the
 * first servers the lanes share one connection to each.
 */
public final class NettyLanes implements AutoCloseable {
    private static final int SERVERS_WITH_OWN_CONNECTIONS = 64;
    private static final int MOST_POOLED_BYTES = 16 << 20;
    /** All lanes' pools together take at most one part in so many of the heap. */
    private static final int HEAP_PARTS = 16;

    private final NettyTransport transport;
    private final UnaryOperator<String> detour;
    private final List<NettyLane> lanes = new ArrayList<>();
    /** By address, and then by lane. */
    private final Map<String, List<Link>> links = new ConcurrentHashMap<>();

    private @Nullable NettyLanes forLargeReads;
    private boolean closed;

    private record Link(NettyLane lane, Connection connection) {}

    /** @param transport whose cluster and certificates to use */
    public NettyLanes(NettyTransport transport, int threads) {
        this(transport, threads, UnaryOperator.identity());
    }

    /** @param detour gives the address at which to call a server */
    public NettyLanes(NettyTransport transport, int threads, UnaryOperator<String> detour) {
        this.detour = detour;
        this.transport = transport;
        ThreadFactory factory = new DaemonThreads("tarn-reader");
        int pooledBytes = (int) Math.min(MOST_POOLED_BYTES, Runtime.getRuntime().maxMemory() / HEAP_PARTS / threads);
        for (int index = 0; index < threads; index++) {
            lanes.add(new NettyLane(index, new LendableEventLoop(factory, Sockets.ioHandlers()), pooledBytes));
        }
    }

    public List<Lane> lanes() {
        return List.copyOf(lanes);
    }

    /**
     * The lanes' threads, for a server whose requests lead to reads. Those then stay on the thread of their connection,
     * which saves two wake-ups. Stopping the group ends the lanes.
     */
    public EventLoopGroup shareThreads() {
        Iterator<NettyLane> remaining = lanes.iterator();
        return new MultithreadEventLoopGroup(lanes.size(), (Executor) null) {
            @Override
            protected EventLoop newChild(Executor unused, Object... none) {
                LendableEventLoop loop = remaining.next().loop;
                // A request may come at any time, so the loop never rests.
                loop.awaited.incrementAndGet();
                return loop;
            }
        };
    }

    private List<Link> linksTo(String address) {
        List<Link> known = links.get(address);
        return known != null ? known : links.computeIfAbsent(address, this::link);
    }

    private List<Link> link(String address) {
        int servers = links.size();
        IntStream owners = servers < SERVERS_WITH_OWN_CONNECTIONS
                ? IntStream.range(0, lanes.size())
                : IntStream.of(servers % lanes.size());
        return owners.mapToObj(lanes::get)
                .map(lane -> new Link(
                        lane,
                        transport
                                .newConnection(detour.apply(address), lane.loop)
                                .sharing(lane.outage, lane.sweeps)))
                .toList();
    }

    private synchronized Lane laneForLargeReads() {
        if (forLargeReads == null && !closed) {
            forLargeReads = new NettyLanes(transport, 1, detour);
        }
        return (forLargeReads == null ? this : forLargeReads).lanes.get(0);
    }

    /** See {@link HeapShortages}. */
    public void mend() {
        links.values().forEach(all -> all.forEach(link -> link.connection.mend()));
        synchronized (this) {
            if (forLargeReads != null) {
                forLargeReads.mend();
            }
        }
    }

    @Override
    public void close() {
        NettyLanes apart;
        synchronized (this) {
            closed = true;
            apart = forLargeReads;
        }
        if (apart != null) {
            apart.close();
        }
        lanes.forEach(lane -> lane.loop.shutdownGracefully());
        lanes.stream().filter(lane -> !lane.isCurrent()).forEach(lane -> Sockets.stop(lane.loop));
    }

    private final class NettyLane implements Lane {
        private final int index;
        private final LendableEventLoop loop;
        private final ArrayPool pool;
        private final Outage outage = new Outage();
        private final Sweeps sweeps;
        private final BiFunction<GetReply, @Nullable Throwable, Integer> onEnd;

        NettyLane(int index, LendableEventLoop loop, int pooledBytes) {
            pool = new ArrayPool(pooledBytes);
            this.index = index;
            this.loop = loop;
            sweeps = new Sweeps(loop);
            onEnd = (reply, failure) -> {
                loop.noteWork();
                return loop.awaited.decrementAndGet();
            };
        }

        @Override
        public CompletableFuture<GetReply> get(String address, GetRequest get, long timeoutMs) {
            List<Link> all = linksTo(address);
            Link link = all.get(index < all.size() ? index : 0);
            Request<GetReply> request = Request.of(get, timeoutMs, link.lane.pool);
            link.lane.loop.awaited.incrementAndGet();
            var unused = request.handle(link.lane.onEnd);
            return link.connection.send(request);
        }

        @Override
        public boolean isCurrent() {
            return loop.inEventLoop();
        }

        @Override
        public Lane forLargeReads() {
            return laneForLargeReads();
        }

        @Override
        public long nowNanos() {
            return ElapsedClock.nowNanos();
        }

        @Override
        public boolean isBehind() {
            return loop.isInLongTurn();
        }

        @Override
        public void executeAwaiting(Runnable task, Future<?> awaited) {
            if (isVirtual(Thread.currentThread()) || !loop.borrow(task, awaited::isDone)) {
                execute(task);
            }
        }

        @Override
        public void execute(Runnable task) {
            try {
                loop.execute(task);
            } catch (RejectedExecutionException closed) {
                // As on any loop that is closed.
            }
        }

        @Override
        public Timer schedule(long delayMs, Runnable task) {
            return scheduleNanos(TimeUnit.MILLISECONDS.toNanos(delayMs), task);
        }

        @Override
        public Timer scheduleNanos(long delayNanos, Runnable task) {
            try {
                Future<?> scheduled = loop.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
                return () -> scheduled.cancel(false);
            } catch (RejectedExecutionException closed) {
                return () -> {};
            }
        }

        @Override
        public long nowMs() {
            return ThreadLoop.clockMs();
        }
    }

    /** One would hold its carrier while it waits for sockets. Java 17 has no {@code Thread.isVirtual}. */
    private static boolean isVirtual(Thread thread) {
        return thread.getClass().getName().endsWith("VirtualThread");
    }
}
