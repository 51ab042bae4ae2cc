package dev.tarn.net;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The calling side of one connection, opened again whenever a request finds it closed. Any thread may send; all other
 * state belongs to the event loop. Requests that are waiting together leave in one write.
 */
final class Connection {
    private static final int CONNECT_TIMEOUT_MS = 1500;
    private static final int SWEEP_PERIOD_MS = 25;
    /** After a cut, TCP's own retries can take minutes to notice that it has healed. A new connection doesn't. */
    private static final int SILENCE_LIMIT_MS = 3000;

    /** Firewalls and load balancers silently forget a connection that is idle for as little as 30 s. */
    static final int KEEP_ALIVE_MS = 12_000;

    private static final int MAX_UNSENT_BYTES = 32 << 20;
    private static final long NOT_WAITING = Long.MAX_VALUE;

    private final String address;
    private final String clusterId;
    private final @Nullable Tls tls;
    private final HostNames hostNames;
    private final EventLoop loop;
    private final int keepAliveMs;
    private final Queue<Request<?>> outbox = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean flushScheduled = new AtomicBoolean();
    private final IntObjectMap<Request<?>> awaited = new IntObjectHashMap<>();
    private final Receipts receipts = new Receipts();
    private @Nullable ChannelFuture connecting;
    private Outage outage = new Outage();
    /** When it was lost, until the next request has dealt with that. */
    private long closedMs = NOT_WAITING;

    private int lastId;
    private int lastIdAtSweep;
    private @Nullable Future<?> sweep;
    private long sweepAtMs = NOT_WAITING;
    /** No awaited request is due earlier. */
    private long firstDeadlineMs = NOT_WAITING;

    private long silentSinceMs = NOT_WAITING;

    Connection(
            String address, String clusterId, @Nullable Tls tls, HostNames hostNames, EventLoop loop, int keepAliveMs) {
        this.keepAliveMs = keepAliveMs;
        this.address = address;
        this.clusterId = clusterId;
        this.tls = tls;
        this.hostNames = hostNames;
        this.loop = loop;
    }

    /** Before its first use, and only with others of the same event loop. */
    Connection sharing(Outage shared) {
        outage = shared;
        return this;
    }

    <R> Request<R> send(Request<R> request) {
        outbox.add(request);
        wake();
        return request;
    }

    /** Connects if need be, and writes what is waiting. */
    void wake() {
        if (flushScheduled.compareAndSet(false, true)) {
            try {
                loop.execute(this::flush);
            } catch (RejectedExecutionException closed) {
                flushScheduled.set(false);
                failUnsent(unavailable("the client is closed"));
            }
        }
    }

    private void flush() {
        flushScheduled.set(false);
        if (closedMs != NOT_WAITING && outage.explains(closedMs, ThreadLoop.clockMs())) {
            closedMs = NOT_WAITING;
            failUnsent(unavailable("the connection was closed"));
            return;
        }
        ChannelFuture attempt = connecting == null ? connect() : connecting;
        if (attempt.isSuccess()) {
            writeOutbox(attempt.channel());
        }
        scheduleSweep();
    }

    private ChannelFuture connect() {
        long closedBeforeMs = closedMs;
        closedMs = NOT_WAITING;
        HostAndPort target = HostAndPort.fromString(address);
        ChannelFuture attempt = new Bootstrap()
                .group(loop)
                .channel(Sockets.clientChannel())
                .resolver(hostNames)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .option(ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(2048, 16 << 10, 512 << 10))
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        Sockets.preferCubic(channel);
                    }
                })
                .connect(target.getHost(), target.getPort());
        connecting = attempt;
        attempt.addListener(done -> {
            if (done.isSuccess()) {
                // Only now, since a TLS engine costs more than a connection that is refused.
                attempt.channel().pipeline().addLast(tls == null ? new Replies() : tls.callTo(target, new Replies()));
            }
            if (done.isSuccess() && attempt.channel().isActive()) {
                ByteBuf hello = attempt.channel().alloc().buffer();
                Frames.writeHello(hello, clusterId);
                Frames.writeReceipt(hello, Frames.FIRST_RECEIPT);
                attempt.channel().writeAndFlush(hello);
                writeOutbox(attempt.channel());
                keepAlive(attempt.channel());
            } else {
                if (closedBeforeMs != NOT_WAITING) {
                    outage.onRefused(closedBeforeMs);
                }
                TarnException failure = unavailable(
                        done.isSuccess()
                                ? "the connection was closed"
                                : String.valueOf(done.cause().getMessage()));
                failUnsent(failure);
                drop(attempt.channel(), failure);
            }
        });
        return attempt;
    }

    /** So a connection is silent for less than two periods. */
    private void keepAlive(Channel channel) {
        int lastIdBefore = lastId;
        loop.schedule(
                () -> {
                    if (channel.isActive()) {
                        if (lastId == lastIdBefore) {
                            receipts.repeat();
                            scheduleSweep();
                        }
                        keepAlive(channel);
                    }
                },
                keepAliveMs,
                TimeUnit.MILLISECONDS);
    }

    private void writeOutbox(Channel channel) {
        if (outbox.isEmpty()) {
            return;
        }
        // A channel that has just closed also counts as full.
        if (!channel.isActive()) {
            failUnsent(unavailable("the connection was closed"));
            return;
        }
        if (channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
            failUnsent(new TarnException(ErrorCode.OVERLOADED, address + " is not taking requests fast enough"));
            return;
        }
        ByteBuf out = channel.alloc().directBuffer(2048);
        receipts.writeIfDue(out);
        for (Request<?> request = outbox.poll(); request != null; request = outbox.poll()) {
            append(request, out);
        }
        channel.writeAndFlush(out, channel.voidPromise());
    }

    private void append(Request<?> request, ByteBuf out) {
        int start = out.writerIndex();
        lastId = lastId % Integer.MAX_VALUE + 1;
        try {
            request.write(out, lastId);
            firstDeadlineMs = awaited.isEmpty() ? request.deadlineMs : Math.min(firstDeadlineMs, request.deadlineMs);
            awaited.put(lastId, request);
        } catch (RuntimeException e) {
            out.writerIndex(start);
            request.completeExceptionally(e);
        }
    }

    /** One timer for all of a connection's deadlines costs far less than one for each. */
    private void scheduleSweep() {
        long dueMs = !outbox.isEmpty() || receipts.isDue()
                ? Long.MIN_VALUE
                : awaited.isEmpty() ? NOT_WAITING : firstDeadlineMs;
        if (dueMs >= sweepAtMs) {
            return;
        }
        long nowMs = ThreadLoop.clockMs();
        long atMs = Math.max(dueMs, nowMs + SWEEP_PERIOD_MS);
        if (atMs < sweepAtMs) {
            if (sweep != null) {
                sweep.cancel(false);
            }
            sweepAtMs = atMs;
            sweep = loop.schedule(this::sweep, atMs - nowMs, TimeUnit.MILLISECONDS);
        }
    }

    /** A connection that makes a call a second would otherwise wake its thread for each deadline that it has met. */
    private void spareSweep() {
        if (sweep != null && awaited.isEmpty() && outbox.isEmpty() && !receipts.isDue()) {
            sweep.cancel(false);
            sweep = null;
            sweepAtMs = NOT_WAITING;
        }
    }

    private void sweep() {
        sweep = null;
        sweepAtMs = NOT_WAITING;
        firstDeadlineMs = NOT_WAITING;
        long nowMs = ThreadLoop.clockMs();
        List<Request<?>> expired = new ArrayList<>();
        Predicate<Request<?>> expire = request -> request.deadlineMs <= nowMs && expired.add(request);
        outbox.removeIf(expire);
        List<Integer> expiredIds = new ArrayList<>();
        for (IntObjectMap.PrimitiveEntry<Request<?>> entry : awaited.entries()) {
            if (expire.test(entry.value())) {
                expiredIds.add(entry.key());
            } else {
                firstDeadlineMs = Math.min(firstDeadlineMs, entry.value().deadlineMs);
            }
        }
        expiredIds.forEach(awaited::remove);
        if (!expired.isEmpty()) {
            TarnException failure = unavailable("no answer in time");
            expired.forEach(request -> request.completeExceptionally(failure));
            silentSinceMs = Math.min(silentSinceMs, nowMs);
            if (nowMs - silentSinceMs > SILENCE_LIMIT_MS && connecting != null && connecting.isDone()) {
                drop(connecting.channel(), failure);
            }
        }
        returnReceiptIfIdle();
        scheduleSweep();
    }

    private void returnReceiptIfIdle() {
        if (receipts.isDue() && lastId == lastIdAtSweep && connecting != null && connecting.isSuccess()) {
            ByteBuf out = connecting.channel().alloc().directBuffer(Frames.HEADER_BYTES);
            receipts.writeIfDue(out);
            connecting.channel().writeAndFlush(out);
        }
        lastIdAtSweep = lastId;
    }

    private void drop(Channel channel, TarnException failure) {
        if (connecting != null && connecting.channel().equals(channel)) {
            closedMs = connecting.isSuccess() ? ThreadLoop.clockMs() : NOT_WAITING;
            connecting = null;
            receipts.forget();
            silentSinceMs = NOT_WAITING;
            List<Request<?>> lost = List.copyOf(awaited.values());
            awaited.clear();
            lost.forEach(request -> request.completeExceptionally(failure));
            if (!outbox.isEmpty()) {
                wake();
            }
        }
        channel.close();
    }

    private void failUnsent(TarnException failure) {
        // Taken out first, since a caller may answer a failure by sending again.
        List<Request<?>> unsent = new ArrayList<>();
        for (Request<?> request = outbox.poll(); request != null; request = outbox.poll()) {
            unsent.add(request);
        }
        unsent.forEach(request -> request.completeExceptionally(failure));
    }

    private TarnException unavailable(String cause) {
        return TarnException.remote(ErrorCode.UNAVAILABLE, "Can't reach " + address + ": " + cause);
    }

    private final class Replies extends Frames.Reader {
        @Override
        boolean trustsLengths() {
            return true;
        }

        @Override
        byte[] arrayFor(int id, int length) {
            Request<?> request = awaited.get(id);
            byte[] room = request == null ? null : request.room;
            return room != null && room.length >= length ? room : new byte[length];
        }

        @Override
        void onFrame(ChannelHandlerContext context, byte type, int id, ByteBuf body) {
            if (type == Frames.RECEIPT) {
                // One from a connection that was dropped would free what its successor still has on loan.
                if (connecting != null && connecting.channel().equals(context.channel())) {
                    receipts.read(id);
                    scheduleSweep();
                }
                return;
            }
            if (id == 0) {
                drop(
                        context.channel(),
                        Frames.toException(Frames.parse(Reply.parser(), body).getFailure()));
                return;
            }
            Request<?> request = awaited.remove(id);
            if (request != null) {
                request.onReply(type, body);
                if (type == Frames.CALL) {
                    spareSweep();
                }
            }
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) throws Exception {
            silentSinceMs = NOT_WAITING;
            super.channelReadComplete(context);
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) throws Exception {
            super.channelInactive(context);
            drop(context.channel(), unavailable("the connection was closed"));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            // The root, since BoringSSL wraps why it refused a certificate in a message that says nothing.
            drop(
                    context.channel(),
                    unavailable(String.valueOf(Throwables.getRootCause(cause).getMessage())));
        }
    }
}
