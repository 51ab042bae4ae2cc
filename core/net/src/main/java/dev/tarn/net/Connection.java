package dev.tarn.net;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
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
    /** After a cut, TCP's own retries can take minutes to notice that it has healed. A new connection doesn't. */
    private static final int SILENCE_LIMIT_MS = 3000;

    /** Firewalls and load balancers silently forget a connection that is idle for as little as 30 s. */
    static final int KEEP_ALIVE_MS = 12_000;

    private static final int MAX_UNSENT_BYTES = 32 << 20;
    /** A buffer grows for a larger one. */
    private static final int USUAL_REQUEST_BYTES = 2 << 10;

    private static final long NOT_WAITING = Sweeps.NEVER;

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
    /** Null until requests can be written, which with TLS is after the handshake. */
    private @Nullable Replies link;

    private Outage outage = new Outage();
    private Sweeps sweeps;
    /** When it was lost, until the next request has dealt with that. */
    private long closedMs = NOT_WAITING;

    private int lastId;
    private int lastIdAtSweep;
    private boolean inNextSweep;
    /** No awaited request is due earlier. */
    private long firstDeadlineMs = NOT_WAITING;

    private long silentSinceMs = NOT_WAITING;

    /** When bytes of a large reply last arrived, and when that reply was asked for. */
    private long partArrivedMs = Long.MIN_VALUE;

    private long partAskedMs;

    Connection(
            String address, String clusterId, @Nullable Tls tls, HostNames hostNames, EventLoop loop, int keepAliveMs) {
        this.keepAliveMs = keepAliveMs;
        this.address = address;
        this.clusterId = clusterId;
        this.tls = tls;
        this.hostNames = hostNames;
        this.loop = loop;
        sweeps = new Sweeps(loop);
    }

    /** Before its first use, and only with others of the same event loop. */
    Connection sharing(Outage sharedOutage, Sweeps sharedSweeps) {
        outage = sharedOutage;
        sweeps = sharedSweeps;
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

    /** After a shortage of heap, which may have taken its flush or its sweep. */
    void mend() {
        try {
            loop.execute(() -> {
                flushScheduled.set(false);
                inNextSweep = false;
                firstDeadlineMs = Long.MIN_VALUE;
                sweeps.cancel();
                sweeps.needBy(ThreadLoop.clockMs());
                scheduleSweep();
                if (!outbox.isEmpty()) {
                    wake();
                }
            });
        } catch (RejectedExecutionException closed) {
            // Its requests have failed.
        }
    }

    private void flush() {
        flushScheduled.set(false);
        if (closedMs != NOT_WAITING && outage.explains(closedMs, ThreadLoop.clockMs())) {
            closedMs = NOT_WAITING;
            failUnsent(unavailable("the connection was closed"));
            return;
        }
        if (link != null) {
            writeOutbox(link);
        } else if (connecting == null) {
            connect();
        }
        scheduleSweep();
    }

    private void connect() {
        long closedBeforeMs = closedMs;
        closedMs = NOT_WAITING;
        HostAndPort target = HostAndPort.fromString(address);
        ChannelFuture attempt = new Bootstrap()
                .group(loop)
                .channel(Sockets.clientChannel())
                .resolver(hostNames)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        Sockets.preferCubic(channel);
                    }
                })
                .connect(target.getHost(), target.getPort());
        connecting = attempt;
        attempt.addListener(done -> {
            Channel channel = attempt.channel();
            if (done.isSuccess() && channel.isActive()) {
                // Only now, since a TLS engine costs more than a connection that is refused.
                Replies opening = new Replies(channel, tls == null ? null : tls.callTo(target, channel));
                channel.pipeline().addLast(opening);
                opening.start();
            } else {
                if (closedBeforeMs != NOT_WAITING) {
                    outage.onRefused(closedBeforeMs);
                }
                drop(
                        channel,
                        unavailable(
                                done.isSuccess()
                                        ? "the connection was closed"
                                        : String.valueOf(done.cause().getMessage())));
            }
        });
    }

    private void greet(Replies opened) {
        link = opened;
        ByteBuf hello = opened.reserve(null, Frames.MAX_HELLO_BYTES);
        Frames.writeHello(hello, clusterId);
        Frames.writeReceipt(hello, Frames.FIRST_RECEIPT);
        opened.commit(hello);
        writeOutbox(opened);
        opened.flushGathered();
        scheduleSweep();
        keepAlive(opened.channel);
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

    private void writeOutbox(Replies to) {
        if (outbox.isEmpty()) {
            return;
        }
        // A channel that has just closed also counts as full.
        if (!to.isActive()) {
            failUnsent(unavailable("the connection was closed"));
            return;
        }
        if (to.isBacklogged() && to.channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
            failUnsent(new TarnException(ErrorCode.OVERLOADED, address + " is not taking requests fast enough"));
            return;
        }
        writeReceiptIfDue(to);
        // A write that fails drops the link, and the rest then wait for the next.
        for (Request<?> request; isCurrent(to) && (request = outbox.poll()) != null; ) {
            append(request, to);
        }
        to.flushGathered();
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean isCurrent(Replies candidate) {
        return candidate == link;
    }

    private void writeReceiptIfDue(Replies to) {
        if (receipts.isDue()) {
            ByteBuf out = to.reserve(null, Frames.HEADER_BYTES);
            receipts.writeIfDue(out);
            to.commit(out);
        }
    }

    private void append(Request<?> request, Replies to) {
        int id = lastId % Integer.MAX_VALUE + 1;
        lastId = id;
        firstDeadlineMs = awaited.isEmpty() ? request.deadlineMs : Math.min(firstDeadlineMs, request.deadlineMs);
        // First, since making room may write, and so drop the link with all that it awaits.
        awaited.put(id, request);
        ByteBuf out = to.reserve(null, USUAL_REQUEST_BYTES);
        try {
            request.write(out, id);
        } catch (RuntimeException | Error e) {
            out.release();
            awaited.remove(id);
            request.completeExceptionally(e);
            return;
        }
        to.commit(out);
    }

    private long sweepDueMs() {
        return !outbox.isEmpty() || receipts.isDue()
                ? Long.MIN_VALUE
                : awaited.isEmpty() ? NOT_WAITING : firstDeadlineMs;
    }

    private void scheduleSweep() {
        long dueMs = sweepDueMs();
        if (dueMs != NOT_WAITING) {
            if (!inNextSweep) {
                inNextSweep = true;
                sweeps.add(this);
            }
            sweeps.needBy(dueMs);
        }
    }

    /** Fails the requests whose time is up, and returns a receipt that no request has taken along. */
    void sweep(long nowMs) {
        inNextSweep = false;
        if (sweepDueMs() <= nowMs) {
            expire(nowMs);
            if (lastId == lastIdAtSweep && link != null && link.isActive()) {
                Replies idle = link;
                writeReceiptIfDue(idle);
                idle.flushGathered();
            }
            lastIdAtSweep = lastId;
        }
        scheduleSweep();
    }

    private void expire(long nowMs) {
        firstDeadlineMs = NOT_WAITING;
        List<Request<?>> expired = new ArrayList<>();
        Predicate<Request<?>> expire = request -> request.deadlineMs <= nowMs && expired.add(request);
        outbox.removeIf(expire);
        List<Integer> expiredIds = new ArrayList<>();
        for (IntObjectMap.PrimitiveEntry<Request<?>> entry : awaited.entries()) {
            entry.value().sawBytes(partArrivedMs, partAskedMs);
            if (expire.test(entry.value())) {
                expiredIds.add(entry.key());
            } else {
                firstDeadlineMs = Math.min(firstDeadlineMs, entry.value().deadlineMs);
            }
        }
        expiredIds.forEach(awaited::remove);
        if (!expired.isEmpty()) {
            TarnException failure = unavailable("no answer in time");
            // The node would still send the replies that were given up, ahead of those that are asked for next.
            boolean onlyDeadTransfers = !expiredIds.isEmpty()
                    && awaited.isEmpty()
                    && expired.stream().allMatch(request -> request.isTransfer);
            expired.forEach(request -> request.completeExceptionally(failure));
            silentSinceMs = Math.min(silentSinceMs, nowMs);
            // A handshake has its own limit. One that is late waits behind others, and a new one would wait behind
            // more.
            if ((onlyDeadTransfers || nowMs - silentSinceMs > SILENCE_LIMIT_MS) && link != null) {
                drop(link.channel, failure);
            }
        }
    }

    private void drop(Channel channel, TarnException failure) {
        if (connecting != null && connecting.channel().equals(channel)) {
            closedMs = connecting.isSuccess() ? ThreadLoop.clockMs() : NOT_WAITING;
            boolean wasOpen = link != null;
            forgetLink();
            List<Request<?>> lost = List.copyOf(awaited.values());
            awaited.clear();
            lost.forEach(request -> request.completeExceptionally(failure));
            if (!wasOpen) {
                failUnsent(failure);
            }
            if (!outbox.isEmpty()) {
                wake();
            }
        }
        channel.close();
    }

    /** The old connection gets no more requests, and stays for as long as a reply on it may be awaited. */
    private void replace(Channel worn) {
        long nowMs = ThreadLoop.clockMs();
        long lastDeadlineMs = awaited.values().stream()
                .mapToLong(request -> request.deadlineMs)
                .reduce(nowMs, Math::max);
        loop.schedule(() -> worn.close(), lastDeadlineMs - nowMs, TimeUnit.MILLISECONDS);
        forgetLink();
        wake();
    }

    private void forgetLink() {
        connecting = null;
        link = null;
        receipts.forget();
        silentSinceMs = NOT_WAITING;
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

    private final class Replies extends FrameReader {
        Replies(Channel channel, @Nullable TlsRecords records) {
            super(channel, records);
        }

        @Override
        void onOpen() {
            greet(this);
        }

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
        void onPart(int id) {
            Request<?> request = awaited.get(id);
            partArrivedMs = ThreadLoop.clockMs();
            partAskedMs = request == null ? Long.MIN_VALUE : request.madeMs;
        }

        @Override
        void onFrame(byte type, int id, ByteBuf body) {
            if (type == Frames.RECEIPT) {
                // One from a connection that was dropped would free what its successor still has on loan.
                if (isCurrent(this)) {
                    receipts.read(id);
                    scheduleSweep();
                }
                return;
            }
            if (id == 0) {
                drop(
                        channel,
                        Frames.toException(Frames.parse(Reply.parser(), body).getFailure()));
                return;
            }
            Request<?> request = awaited.remove(id);
            if (request != null) {
                request.onReply(type, body);
                // A connection that makes a call a second would otherwise wake its thread for each deadline it has met.
                if (type == Frames.CALL && inNextSweep && sweepDueMs() == NOT_WAITING) {
                    sweeps.spare();
                }
            }
        }

        @Override
        void onReadEnd() {
            silentSinceMs = NOT_WAITING;
            if (isWorn() && isCurrent(this)) {
                replace(channel);
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            drop(channel, unavailable("the connection was closed"));
        }

        @Override
        void onFailure(Throwable cause) {
            // The root, since BoringSSL wraps why it refused a certificate in a message that says nothing.
            drop(
                    channel,
                    unavailable(String.valueOf(Throwables.getRootCause(cause).getMessage())));
        }
    }
}
