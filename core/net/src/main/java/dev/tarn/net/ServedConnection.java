package dev.tarn.net;

import dev.tarn.proto.Call;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.OldPrograms;
import dev.tarn.protocol.get.GetService;
import dev.tarn.protocol.get.Turn;
import dev.tarn.protocol.runtime.CallHandler;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The answering side of one connection. Replies to requests that arrived together leave in one write. */
final class ServedConnection extends Frames.Reader {
    private static final Logger LOG = LoggerFactory.getLogger(ServedConnection.class);
    /** How long a peer may take to say hello, or leave its replies unread. */
    private static final int STALL_LIMIT_S = 30;

    private static final int MAX_UNSENT_BYTES = 32 << 20;
    /** For requests that were let in already. It is higher, so that the largest reply doesn't cost the next its place. */
    private static final int MAX_UNSENT_BYTES_ONCE_ADMITTED = Frames.MAX_BODY_BYTES;

    /** What an unanswered call is taken to hold, beyond its own size. */
    private static final int CALL_OVERHEAD_BYTES = 512;

    private static final int MOST_MS_TO_LEAVE = 20;

    private final String clusterId;
    private final CallHandler calls;
    private final GetService gets;
    private final Buffers.Share share;
    private final int maxRequestBytes;
    private final boolean admitted;
    private final CallLoops.Move move;
    private final ListenerLoops listeners;
    private final LoopQueue.Part part = new LoopQueue.Part();
    private final AtomicInteger unanswered = new AtomicInteger();
    private final Loans loans;
    private final GatheredReplies gathered;
    private volatile long lastUsedNanos = System.nanoTime();
    private LoopQueue queue;
    private long arrivalNanos;
    private boolean greeted;
    private boolean isOldProgram;
    private boolean reading;
    private boolean leaving;
    private @Nullable Future<?> stallTimer;

    ServedConnection(
            String clusterId,
            RpcServer.Services services,
            Channel channel,
            Capacity capacity,
            ListenerLoops listeners,
            @Nullable CallLoops callLoops) {
        this.listeners = listeners;
        queue = listeners.queueOf(channel);
        move = new CallLoops.Move(callLoops);
        this.clusterId = clusterId;
        calls = services.calls();
        gets = services.gets();
        loans = new Loans(services.lender());
        gathered = new GatheredReplies(loans);
        share = capacity.buffers().shareOf(channel);
        maxRequestBytes = (int) Math.min(Frames.MAX_BODY_BYTES, capacity.buffers().limitBytes);
        admitted = capacity.connections().admit(channel, () -> lastUsedNanos);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
        arrivalNanos = System.nanoTime();
        loans.heardAfter(arrivalNanos - lastUsedNanos);
        super.channelRead(context, bytes);
    }

    @Override
    int maxBodyBytes() {
        return greeted ? maxRequestBytes : Frames.MAX_HELLO_BYTES;
    }

    @Override
    void onFrame(ChannelHandlerContext context, byte type, int id, ByteBuf body) {
        if (!greeted) {
            Frames.checkHello(type, body, clusterId);
            greeted = true;
            isOldProgram = OldPrograms.isOne(id);
            setStalled(context, false);
            return;
        }
        if (type == Frames.RECEIPT && !body.isReadable()) {
            loans.returned(context, id);
            return;
        }

        reading = true;
        Exchange exchange = new Exchange(context, id);
        try {
            checkUnsent(context, MAX_UNSENT_BYTES);
            if (isOldProgram && !(type == Frames.CALL && learnsOfItsRefusal(Frames.parse(Call.parser(), body)))) {
                throw OldPrograms.refusal();
            }
            switch (type) {
                case Frames.GET -> {
                    move.onGet();
                    Turns turns = Turns.ofThisThread();
                    turns.onGet(context.executor(), arrivalNanos);
                    if (isOnReadThread(context)) {
                        queue.onGet(part, turns.waitedNanos(), arrivalNanos);
                    }
                    gets.serve(body, exchange);
                }
                case Frames.CALL -> call(body, exchange);
                default -> throw new TarnException(ErrorCode.INVALID, "Unknown frame type " + type);
            }
        } catch (RuntimeException e) {
            exchange.fail(TarnException.from(e));
        }
    }

    /** The answer to a poll stops an old client's writes, which go straight to the log. The answer to a check-in stops an old node. */
    private static boolean learnsOfItsRefusal(Call call) {
        return call.hasSyncState() || call.hasCheckIn();
    }

    private static void checkUnsent(ChannelHandlerContext context, int maxBytes) {
        if (context.channel().bytesBeforeWritable() > maxBytes) {
            throw new TarnException(ErrorCode.OVERLOADED, "Too many replies are waiting to be read");
        }
    }

    private void call(ByteBuf body, Exchange exchange) {
        long bytes = (long) body.readableBytes() + CALL_OVERHEAD_BYTES;
        Call call = Frames.parse(Call.parser(), body);
        move.onCall(call);
        CompletableFuture<Reply> answer = calls.handle(call);
        share.addCallBytes(bytes);
        answer.whenComplete((reply, failure) -> {
            share.addCallBytes(-bytes);
            exchange.answer(reply, failure);
            if (failure == null) {
                calls.sent(reply);
            }
        });
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        // The decoder's own version would go on reading from a peer that doesn't read its replies.
        discardSomeReadBytes();
        gets.flush();
        reading = false;
        gathered.flush(context);
        share.setPartialBytes(actualReadableBytes());
        if (greeted) {
            lastUsedNanos = arrivalNanos;
        }
        if (move.done.isDone() && isOnReadThread(context)) {
            leaveLongQueue(context.channel());
        }
        move.startIfDue(context.channel());
    }

    private boolean isOnReadThread(ChannelHandlerContext context) {
        return queue.loop.equals(context.executor());
    }

    private void leaveLongQueue(Channel channel) {
        long nowNanos = System.nanoTime();
        LoopQueue better = queue.betterFor(part, Turns.ofThisThread().workedNanos(nowNanos), nowNanos);
        if (better != null && !leaving) {
            leaveOnceAnswered(channel, better, MOST_MS_TO_LEAVE);
        }
    }

    /** A busy connection always has gets in the thread's queue, so it isn't read until those are answered. */
    private void leaveOnceAnswered(Channel channel, LoopQueue better, int msLeft) {
        long lastArrivalNanos = arrivalNanos;
        leaving = unanswered.get() > 0 && Turns.ofThisThread().hasWork() && msLeft > 0;
        channel.config().setAutoRead(!leaving && channel.isWritable());
        if (leaving) {
            var unused = channel.eventLoop()
                    .schedule(() -> leaveOnceAnswered(channel, better, msLeft - 1), 1, TimeUnit.MILLISECONDS);
        } else if (unanswered.get() == 0 && channel.isWritable()) {
            listeners.move(channel, () -> {
                // A request that has slipped in may be with another thread, which will hand its reply to this one.
                queue = arrivalNanos == lastArrivalNanos ? better : queue;
                return queue.loop;
            });
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (admitted) {
            setStalled(context, true);
        } else {
            // Without a word, which would cost a TLS handshake. The caller goes on to another node.
            context.close();
        }
    }

    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
        ListenerLoops.left(context.channel());
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        boolean writable = context.channel().isWritable();
        context.channel().config().setAutoRead(writable);
        setStalled(context, !writable);
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        setStalled(context, false);
        gets.flush();
        gathered.flush(context);
        loans.close();
    }

    private void setStalled(ChannelHandlerContext context, boolean stalled) {
        if (stallTimer != null) {
            stallTimer.cancel(false);
        }
        stallTimer =
                stalled ? context.executor().schedule(() -> context.close(), STALL_LIMIT_S, TimeUnit.SECONDS) : null;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof DecoderException && cause.getCause() instanceof TarnException refusal) {
            internalBuffer().skipBytes(actualReadableBytes());
            ByteBuf out = context.alloc().directBuffer();
            Frames.writeCall(out, 0, Frames.toReply(refusal));
            context.writeAndFlush(out).addListener(ChannelFutureListener.CLOSE);
            return;
        }
        if (!(cause instanceof IOException)) {
            LOG.warn("Closing the connection from {}", context.channel().remoteAddress(), cause);
        }
        context.close();
    }

    private final class Exchange implements GetService.Exchange {
        private final ChannelHandlerContext context;
        private final int id;
        private boolean isGathered;
        private boolean answered;
        private int start;

        Exchange(ChannelHandlerContext context, int id) {
            this.context = context;
            this.id = id;
            unanswered.incrementAndGet();
        }

        @Override
        public ByteBuf allocate(int bytes) {
            // Reads that were set aside may all have arrived before the first reply was made.
            checkUnsent(context, MAX_UNSENT_BYTES_ONCE_ADMITTED);
            ByteBuf out = reserve(bytes);
            start = Frames.begin(out, Frames.GET, id);
            return out;
        }

        @Override
        public void reply(ByteBuf allocated) {
            Frames.end(allocated, start);
            send(allocated);
        }

        @Override
        public void fail(TarnException failure) {
            if (failure.code() == ErrorCode.INTERNAL) {
                LOG.error("A request failed", failure);
            }
            send(Frames.toReply(failure));
        }

        @Override
        public boolean isOnItsThread() {
            return context.executor().inEventLoop();
        }

        @Override
        public Turn turn() {
            return Turns.ofThisThread();
        }

        @Override
        public void resume(Runnable task) {
            try {
                context.executor().execute(() -> {
                    reading = !context.isRemoved();
                    task.run();
                    reading = false;
                    gathered.flush(context);
                });
            } catch (RejectedExecutionException closing) {
                task.run();
            }
        }

        void answer(Reply reply, @Nullable Throwable failure) {
            if (failure != null) {
                fail(TarnException.from(failure));
            } else if (reply.getSerializedSize() > Frames.MAX_BODY_BYTES) {
                fail(new TarnException(ErrorCode.TOO_LARGE, "The reply is too large to send"));
            } else {
                send(reply);
            }
        }

        private void send(Reply reply) {
            ByteBuf out = reserve(reply.getSerializedSize());
            Frames.writeCall(out, id, reply);
            send(out);
        }

        private ByteBuf reserve(int bodyBytes) {
            int bytes = Frames.HEADER_BYTES + bodyBytes;
            isGathered = context.executor().inEventLoop() && (reading || gathersForQueue());
            return isGathered
                    ? gathered.reserve(context, bytes)
                    : context.alloc().directBuffer(bytes);
        }

        private boolean gathersForQueue() {
            reading = !context.isRemoved()
                    && Turns.ofThisThread().gathers(() -> {
                        reading = false;
                        gathered.flush(context);
                        share.update();
                    });
            return reading;
        }

        private void send(ByteBuf frame) {
            if (isGathered) {
                gathered.commit(context, frame);
            } else {
                move.done.thenRun(() -> {
                    context.writeAndFlush(frame, context.voidPromise());
                    share.update();
                });
            }
            if (!answered) {
                answered = true;
                unanswered.decrementAndGet();
            }
        }
    }
}
