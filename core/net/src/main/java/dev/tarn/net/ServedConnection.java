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
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The answering side of one connection. Replies to requests that arrived together leave in one write. */
final class ServedConnection extends FrameReader {
    private static final Logger LOG = LoggerFactory.getLogger(ServedConnection.class);
    /** How long a peer may take to say hello, or leave its replies unread. */
    private static final int STALL_LIMIT_S = 30;

    private static final int MAX_UNSENT_BYTES = 32 << 20;
    /** For requests that were let in already. It is higher, so that the largest reply doesn't cost the next its place. */
    private static final int MAX_UNSENT_BYTES_ONCE_ADMITTED = Frames.MAX_BODY_BYTES;

    /** What an unanswered call is taken to hold, beyond its own size. */
    private static final int CALL_OVERHEAD_BYTES = 512;

    private static final int MOST_MS_TO_LEAVE = 20;

    /** One read of the socket can bring thousands, and the later ones have waited for the earlier. */
    private static final int GETS_PER_LOOK_AT_CLOCK = 8;

    private static final AtomicIntegerFieldUpdater<ServedConnection> UNANSWERED =
            AtomicIntegerFieldUpdater.newUpdater(ServedConnection.class, "unanswered");

    private final String clusterId;
    private final CallHandler calls;
    private final GetService gets;
    private final Buffers.Share share;
    private final int maxRequestBytes;
    private final boolean admitted;
    private final CallLoops.Move move;
    private final ListenerLoops listeners;
    private final LoopQueue.Part part = new LoopQueue.Part();
    private final @Nullable Loans loans;
    private volatile int unanswered;
    private volatile long lastUsedNanos = System.nanoTime();
    private LoopQueue queue;
    private long arrivalNanos;
    private int getsSeen;
    private boolean greeted;
    private boolean isOldProgram;
    private boolean reading;
    private boolean leaving;
    // These three spare a get the look at objects that have left the processor's cache.
    private boolean placed;
    private boolean balanced;
    private boolean mayHoldMemory;

    private @Nullable Future<?> stallTimer;

    /** Null but on a thread of {@link Handshakes}. There it keeps the requests that come with a handshake's end. */
    private @Nullable ByteBuf early;

    ServedConnection(
            String clusterId,
            RpcServer.Services services,
            Channel channel,
            @Nullable TlsRecords tls,
            Capacity capacity,
            ListenerLoops listeners,
            @Nullable CallLoops callLoops) {
        super(channel, tls);
        this.listeners = listeners;
        early = tls == null ? null : Unpooled.buffer(0);
        queue = listeners.queueOf(channel);
        move = new CallLoops.Move(callLoops);
        this.clusterId = clusterId;
        calls = services.calls();
        gets = services.gets();
        loans = Loans.on(this, services.lender());
        share = capacity.buffers().shareOf(channel);
        maxRequestBytes = (int) Math.min(Frames.MAX_BODY_BYTES, capacity.buffers().limitBytes);
        admitted = capacity.connections().admit(channel, () -> lastUsedNanos);
    }

    @Override
    void onOpen() {
        if (early != null) {
            listeners.move(channel, () -> {
                queue = listeners.queueOf(channel);
                return queue.loop;
            });
        }
    }

    @Override
    public void channelRegistered(ChannelHandlerContext context) {
        ByteBuf kept = early;
        if (kept != null && queue.loop.equals(channel.eventLoop())) {
            early = null;
            onBytes(kept);
            onReadEnd();
        }
    }

    @Override
    void onBytes(ByteBuf bytes) {
        if (early != null) {
            early.writeBytes(bytes);
            return;
        }
        arrivalNanos = System.nanoTime();
        if (loans != null) {
            loans.heardAfter(arrivalNanos - lastUsedNanos);
        }
        super.onBytes(bytes);
    }

    @Override
    int maxBodyBytes() {
        return greeted ? maxRequestBytes : Frames.MAX_HELLO_BYTES;
    }

    @Override
    void onFrame(byte type, int id, ByteBuf body) {
        if (!greeted) {
            Frames.checkHello(type, body, clusterId);
            greeted = true;
            isOldProgram = OldPrograms.isOne(id);
            setStalled(false);
            return;
        }
        if (type == Frames.RECEIPT && !body.isReadable()) {
            if (loans != null) {
                loans.returned(id);
            }
            return;
        }

        reading = true;
        Exchange exchange = new Exchange(id);
        try {
            checkUnsent(MAX_UNSENT_BYTES);
            if (isOldProgram && !(type == Frames.CALL && learnsOfItsRefusal(Frames.parse(Call.parser(), body)))) {
                throw OldPrograms.refusal();
            }
            switch (type) {
                case Frames.GET -> {
                    if (!placed) {
                        move.onGet();
                    }
                    if (++getsSeen % GETS_PER_LOOK_AT_CLOCK == 0) {
                        arrivalNanos = System.nanoTime();
                    }
                    Turns turns = Turns.ofThisThread();
                    turns.onGet(scratch().loop, arrivalNanos);
                    if (balanced) {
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

    private void checkUnsent(int maxBytes) {
        if ((!isOnLoop() || isBacklogged()) && channel.bytesBeforeWritable() > maxBytes) {
            throw new TarnException(ErrorCode.OVERLOADED, "Too many replies are waiting to be read");
        }
    }

    private void call(ByteBuf body, Exchange exchange) {
        long bytes = (long) body.readableBytes() + CALL_OVERHEAD_BYTES;
        Call call = Frames.parse(Call.parser(), body);
        move.onCall(call);
        CompletableFuture<Reply> answer = calls.handle(call);
        share.addCallBytes(bytes);
        mayHoldMemory = true;
        answer.whenComplete((reply, failure) -> {
            share.addCallBytes(-bytes);
            exchange.answer(reply, failure);
            if (failure == null) {
                calls.sent(reply);
            }
        });
    }

    @Override
    void onReadEnd() {
        if (early != null) {
            return;
        }
        gets.flush();
        reading = false;
        flushGathered();
        if (mayHoldMemory || heldBytes() > 0) {
            share.setPartialBytes(heldBytes());
            mayHoldMemory = share.holdsAny();
        }
        if (greeted) {
            lastUsedNanos = arrivalNanos;
        }
        placed = placed || move.done.isDone();
        if (!placed) {
            move.startIfDue(channel);
        } else if (balanced) {
            leaveLongQueue();
        }
    }

    @Override
    void onBacklog() {
        mayHoldMemory = true;
        share.update();
    }

    private void leaveLongQueue() {
        long nowNanos = System.nanoTime();
        LoopQueue better = queue.betterFor(part, Turns.ofThisThread().workedNanos(nowNanos), nowNanos);
        if (better != null && !leaving) {
            leaveOnceAnswered(better, MOST_MS_TO_LEAVE);
        }
    }

    /** A busy connection always has gets in the thread's queue, so it isn't read until those are answered. */
    private void leaveOnceAnswered(LoopQueue better, int msLeft) {
        long lastArrivalNanos = arrivalNanos;
        leaving = unanswered > 0 && Turns.ofThisThread().hasWork() && msLeft > 0;
        channel.config().setAutoRead(!leaving && channel.isWritable());
        if (leaving) {
            var unused =
                    channel.eventLoop().schedule(() -> leaveOnceAnswered(better, msLeft - 1), 1, TimeUnit.MILLISECONDS);
        } else if (unanswered == 0 && channel.isWritable()) {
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
            setStalled(true);
            start();
        } else {
            // Without a word, which would cost a TLS handshake. The caller goes on to another node.
            channel.close();
        }
    }

    @Override
    void onSeated(Scratch ofLoop) {
        super.onSeated(ofLoop);
        balanced = queue.hasOthers() && queue.loop.equals(channel.eventLoop());
    }

    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
        super.channelUnregistered(context);
        ListenerLoops.left(channel);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        boolean writable = context.channel().isWritable();
        context.channel().config().setAutoRead(writable);
        setStalled(!writable);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        setStalled(false);
        gets.flush();
        if (loans != null) {
            loans.close();
        }
        super.handlerRemoved(context);
    }

    private void setStalled(boolean stalled) {
        if (stallTimer != null) {
            stallTimer.cancel(false);
        }
        stallTimer =
                stalled ? channel.eventLoop().schedule(() -> channel.close(), STALL_LIMIT_S, TimeUnit.SECONDS) : null;
    }

    @Override
    void onFailure(Throwable cause) {
        if (cause instanceof TarnException refusal) {
            gets.flush();
            flushGathered();
            ByteBuf out = channel.alloc().directBuffer();
            Frames.writeCall(out, 0, Frames.toReply(refusal));
            handOver(out);
            closeOnceSent();
            return;
        }
        if (!Tls.noteIfOfTls(channel, cause) && !(cause instanceof IOException)) {
            LOG.warn("Closing the connection from {}", channel.remoteAddress(), cause);
        }
        channel.close();
    }

    private final class Exchange implements GetService.Exchange {
        private final int id;
        private boolean isGathered;
        private boolean answered;
        private int start;

        Exchange(int id) {
            this.id = id;
            UNANSWERED.incrementAndGet(ServedConnection.this);
        }

        @Override
        public ByteBuf allocate(int bytes) {
            // Reads that were set aside may all have arrived before the first reply was made.
            checkUnsent(MAX_UNSENT_BYTES_ONCE_ADMITTED);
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
            return isOnLoop();
        }

        @Override
        public Turn turn() {
            return Turns.ofThisThread();
        }

        @Override
        public Object connection() {
            return ServedConnection.this;
        }

        @Override
        public void resume(Runnable task) {
            try {
                channel.eventLoop().execute(() -> {
                    if (isOnLoop()) {
                        reading = true;
                        task.run();
                        reading = false;
                        flushGathered();
                    } else {
                        task.run();
                    }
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
            isGathered = isOnLoop() && (reading || gathersForQueue());
            return isGathered
                    ? ServedConnection.this.reserve(loans, bytes)
                    : channel.alloc().directBuffer(bytes);
        }

        private boolean gathersForQueue() {
            reading = Turns.ofThisThread().gathers(() -> {
                reading = false;
                flushGathered();
            });
            return reading;
        }

        private void send(ByteBuf frame) {
            if (isGathered) {
                commit(frame);
            } else {
                move.done.thenRun(() -> {
                    channel.writeAndFlush(frame, channel.voidPromise());
                    share.update();
                });
            }
            if (!answered) {
                answered = true;
                UNANSWERED.decrementAndGet(ServedConnection.this);
            }
        }
    }
}
