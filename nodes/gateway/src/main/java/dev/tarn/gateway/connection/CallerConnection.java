package dev.tarn.gateway.connection;

import static dev.tarn.gateway.connection.BufferBudget.OWN_BYTES;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection in either protocol. It takes turns: answer what is waiting, send that, go on. So replies keep
 * their order, and a client that doesn't read stops being read, once it has sent as much as one request may have. Everything runs on the channel's event loop.
 *
 * @param <R> a decoded request
 */
public abstract class CallerConnection<R> {
    private static final Logger LOG = LoggerFactory.getLogger(CallerConnection.class);
    private static final int MAX_WAITING = 1000;
    /** What a decoded request takes beyond its bytes. */
    private static final int REQUEST_OVERHEAD_BYTES = 192;
    /** A client that takes no reply for this long may be sending its whole pipeline first, as redis-py does. */
    private static final long READ_AHEAD_AFTER_MS = 200;
    /** How long a connection that the gateway has ended stays open for the client to take the last reply. */
    private static final long LINGER_MS = 1000;

    /** Short requests grow a hundredfold as they are decoded, so while memory is tight, room is asked for after so many bytes. */
    private static final int TIGHT_STEP_BYTES = 256;

    /** As much as one burst from a socket, since all that is decoded together shares a turn. */
    private static final long REPLAY_BYTES = 1 << 20;

    /** What the listeners tell each connection as the gateway stops. */
    public enum Stopping {
        /** Clients that can be told to reconnect are, with their next reply. */
        SOON,
        /** No new request is begun. */
        NOW
    }

    private enum Turn {
        READING,
        ANSWERING,
        SENDING
    }

    public final SocketChannel channel;
    public final CallerSocket peer;
    public final GatewayResources resources;
    public final ReplyRoom room;
    public final ReplyRoom writeRoom;

    private final BufferBudget.Account requestMemory;
    private final BufferBudget.Account replyMemory;
    private final Spill spill;
    private final Input input = new Input();
    private final Deque<R> waiting = new ArrayDeque<>();
    /** Of the waiting requests, and before them of those that are being answered. */
    private final Deque<Long> sizes = new ArrayDeque<>();

    private volatile Turn turn = Turn.READING;
    /** When the connection began to wait for what it now expects of the client. */
    private volatile long waitingSinceNanos = System.nanoTime();
    /** No more requests are taken, and the connection ends once those before are answered. */
    private boolean ending;

    private boolean wantsInput = true;
    private boolean replays;
    private boolean answersAChange;
    private boolean watchesChange;
    private boolean readsAhead;
    private boolean inputEnded;
    private @Nullable Stopping stopping;
    private @Nullable TarnException refusal;
    /** Those past the limit of a pipeline. Each gets an error in its turn, and the connection then ends. */
    private long discarded;

    private boolean discards;
    private boolean discardsForOthers;
    private long partialBytes;
    private long waitingBytes;
    /** How much of the replies the client was last seen to have taken, and when that had last grown. */
    private long takenBytes;

    private long takenNanos = System.nanoTime();

    public CallerConnection(SocketChannel channel, CallerSocket peer, GatewayResources resources) {
        this.peer = peer;
        this.channel = channel;
        this.resources = resources;
        spill = new Spill(resources.spilledBytes);
        requestMemory = resources.requests.open(
                this::awaitingClientNanos, () -> channel.eventLoop().execute(this::giveUpInput));
        replyMemory = resources.replies.open(this::awaitingClientNanos, channel::close);
        room = new ReplyRoom(replyMemory, channel.eventLoop(), resources.largeReplies);
        writeRoom = new ReplyRoom(
                resources.rows.open(() -> 0, channel::close), channel.eventLoop(), resources.largeReplies);
    }

    /** Takes one or more requests from the queue, and answers them. A bad request gets an answer too. */
    public abstract CompletableFuture<ByteBuf> answer(Deque<R> requests);

    /** The last message of a connection whose input is refused. */
    public abstract ByteBuf farewell(TarnException cause);

    /** Whether it has taken a part of something, such as a request's head, and must see the rest to answer. */
    public abstract boolean isMidway();

    /** What a request of unusually many parts takes beyond its bytes. */
    public abstract long overheadBytes(R request);

    /** Whether the request may change something, which it must not do for a caller that has gone. */
    public abstract boolean mayChange(R request);

    /** Whether the caller may have sent more behind so many whole requests. */
    public boolean mayPipeline(int unanswered) {
        return true;
    }

    /** The requests that it has answered but still keeps. */
    public long keptBytes() {
        return 0;
    }

    /** Whether the connection has yet to log in, and so may take none of the shared buffers. */
    public boolean isStranger() {
        return false;
    }

    /** Call this before the protocol's decoder is added. */
    public final void open() {
        channel.pipeline().addLast(input);
        long periodMs = resources.limits.stall().toMillis() / 4;
        Future<?> watch =
                channel.eventLoop().scheduleAtFixedRate(this::closeIfSilent, periodMs, periodMs, TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(closed -> {
            watch.cancel(false);
            spill.clear();
            dropUnbegun();
            replyMemory.close();
        });
        if (!resources.connections.admit(channel, () -> System.nanoTime() - awaitingClientNanos())) {
            refuse(new TarnException(
                    ErrorCode.OVERLOADED,
                    "The gateway has its limit of " + resources.limits.connections()
                            + " connections; try again later"));
            channel.eventLoop().execute(this::advance);
            closeSoon();
        }
    }

    /** A request under way keeps its bytes though its caller has gone, so those count until it ends. */
    private void dropUnbegun() {
        waiting.forEach(_ -> waitingBytes -= sizes.removeLast());
        waiting.clear();
        partialBytes = 0;
        if (turn == Turn.ANSWERING) {
            requestMemory.hold(inputBytes());
        } else {
            requestMemory.close();
        }
    }

    /** Throws OVERLOADED unless {@link #keptBytes} may grow by so much. */
    public final void requireRoomToKeep(long bytes) {
        if (inputBytes() + bytes > resources.limits.requestBytes() || !requestMemory.tryHold(inputBytes() + bytes)) {
            throw BufferBudget.noRoom();
        }
    }

    public final void receive(R request) {
        if (discards) {
            discarded++;
            partialBytes = 0;
        } else if (!ending) {
            waiting.add(request);
            long size = partialBytes + overheadBytes(request) + REQUEST_OVERHEAD_BYTES;
            sizes.add(size);
            waitingBytes += size;
            partialBytes = 0;
            if (waiting.size() >= MAX_WAITING && !mayReadAhead()) {
                setReading(false);
            }
        }
    }

    /** For input that can't be followed any further. Requests before it are still answered. */
    public final void refuse(TarnException cause) {
        if (!ending) {
            refusal = cause;
            ending = true;
        }
    }

    /** Ends the connection after the reply that is being made. */
    public final void endAfterReply() {
        ending = true;
        refusal = null;
        waiting.clear();
    }

    /** Whether the gateway is stopping, and the client has sent nothing beyond what is being answered. */
    public final boolean canStopAfterReply() {
        return stopping != null && waiting.isEmpty() && partialBytes == 0 && spill.isEmpty() && !isMidway();
    }

    private void advance() {
        if (stopping == Stopping.NOW && partialBytes == 0 && !isMidway()) {
            ending = true;
        }
        boolean hasRoom = requestMemory.tryHold(inputBytes());
        if (turn != Turn.READING) {
            setReading((hasRoom && (waiting.isEmpty() || mayReadAhead() || readsOnForTlsClose() || discards))
                    || (discards && partialBytes < OWN_BYTES));
        } else if (mustSeeClose() && (spill.hasRoom() || !peer.hiddenClose.isAssumed())) {
            waitingSinceNanos = System.nanoTime();
            setReading(hasRoom && mayReadAhead());
        } else if (!waiting.isEmpty()) {
            turn = Turn.ANSWERING;
            answersAChange = mayChange(waiting.getFirst());
            if (!watchesChange) {
                watchChange();
            }
            CompletableFuture.completedFuture(waiting)
                    .thenCompose(this::answer)
                    .whenCompleteAsync(this::send, channel.eventLoop());
            if (!wantsInput && readsOnForTlsClose()) {
                advance();
            }
        } else if (discarded > 0) {
            refuseDiscarded();
        } else if (ending) {
            end();
        } else {
            setReading(hasRoom);
            if (!hasRoom) {
                requestMemory
                        .awaitHold(inputBytes())
                        .handleAsync((granted, failure) -> failure == null, channel.eventLoop())
                        .thenAccept(this::afterWaitForRoom);
            }
        }
    }

    private void refuseDiscarded() {
        TarnException cause = discardsForOthers
                ? BufferBudget.noRoom()
                : TarnException.remote(
                        ErrorCode.TOO_LARGE,
                        "The gateway holds at most " + resources.limits.requestBytes()
                                + " bytes of a pipeline whose replies aren't read");
        int count = (int) Math.min(discarded, MAX_WAITING / 10);
        discarded -= count;
        ending |= discarded == 0;
        turn = Turn.ANSWERING;
        ByteBuf one = farewell(cause);
        ByteBuf all = channel.alloc().ioBuffer(count * one.readableBytes());
        for (int i = 0; i < count; i++) {
            all.writeBytes(one.duplicate());
        }
        one.release();
        channel.eventLoop().execute(() -> send(all, null));
    }

    /** A client that reads only once it has sent all would otherwise wait until its connection is reset. */
    private void discardUnless(ChannelFuture sending) {
        if (sending.isDone()) {
            return;
        }
        if (sendingStalledNanos() >= resources.limits.waitForRoom().toNanos() && !wantsInput) {
            discardsForOthers = discards ? discardsForOthers : inputBytes() < resources.limits.requestBytes();
            discards = true;
            advance();
        }
        channel.eventLoop().schedule(() -> discardUnless(sending), READ_AHEAD_AFTER_MS, TimeUnit.MILLISECONDS);
    }

    private boolean mayReadAhead() {
        return (readsAhead || (looksForClose() && hasRoomToLook())) && inputBytes() < resources.limits.requestBytes();
    }

    /** Beyond these limits the input is a backlog, and {@link CallerSocket#doubtMs} covers a close that lies in it. */
    private boolean readsOnForTlsClose() {
        return peer.isEncrypted()
                && turn == Turn.ANSWERING
                && answersAChange
                && waiting.size() < MAX_WAITING
                && inputBytes() < REPLAY_BYTES
                && hasRoomToLook();
    }

    /** Looking for a close must not take the room that others need. */
    private boolean hasRoomToLook() {
        return resources.requests.heldBytes() < resources.limits.bufferBytes() / 2;
    }

    private boolean looksForClose() {
        return peer.hiddenClose.isPossible() && !inputEnded;
    }

    /** Whether a change is due or under way, for a caller that may have gone. */
    private boolean mustSeeClose() {
        return looksForClose()
                && !isStranger()
                && switch (turn) {
                    case READING -> !waiting.isEmpty() && mayChange(waiting.getFirst());
                    case ANSWERING -> answersAChange;
                    case SENDING -> false;
                };
    }

    private void beginBacklog() {
        if (mayPipeline(sizes.size())) {
            long periodMs = peer.checkPeriodMs();
            peer.hiddenClose.beginBacklog(periodMs);
            watchBacklog(periodMs);
        }
    }

    /** While a slow change keeps the socket unread, a backlog can build up of which little was seen. */
    private void watchChange() {
        watchesChange = turn == Turn.ANSWERING && answersAChange && channel.isActive();
        if (watchesChange) {
            Runnable check = () -> {
                if (turn == Turn.ANSWERING && !channel.config().isAutoRead() && peer.hiddenClose.isUnwatchedForLong()) {
                    beginBacklog();
                }
                watchChange();
            };
            channel.eventLoop().schedule(check, READ_AHEAD_AFTER_MS, TimeUnit.MILLISECONDS);
        }
    }

    private void watchBacklog(long periodMs) {
        Runnable check = () -> {
            boolean looked = looksForClose();
            if (peer.hiddenClose.check(channel.config().isAutoRead()) && channel.isActive()) {
                watchBacklog(periodMs);
            }
            if ((looked || looksForClose()) && channel.isActive() && (turn != Turn.READING || !waiting.isEmpty())) {
                advance();
            }
        };
        channel.eventLoop().schedule(check, periodMs, TimeUnit.MILLISECONDS);
    }

    /** Says whether the decoder is to get more. The socket may be read without that, into the spill. */
    private void setReading(boolean wanted) {
        wantsInput = wanted;
        if (ending) {
            spill.clear();
        }
        if (wanted && !spill.isEmpty() && !replays) {
            replays = true;
            channel.eventLoop().execute(input::replay);
        }
        boolean reading = (wanted && spill.isEmpty()) || (mustSeeClose() && spill.hasRoom());
        channel.config().setAutoRead(reading);
        if (!reading) {
            peer.hiddenClose.stoppedReading();
        }
    }

    private void afterWaitForRoom(boolean granted) {
        if (granted) {
            advance();
        } else {
            giveUpInput();
        }
    }

    private void giveUpInput() {
        if (turn == Turn.SENDING || !channel.isOpen()) {
            channel.close();
            return;
        }
        refuse(BufferBudget.noRoom());
        dropDecoders();
        advance();
    }

    private void send(ByteBuf reply, @Nullable Throwable failure) {
        writeRoom.release();
        waitingSinceNanos = System.nanoTime();
        turn = Turn.SENDING;
        if (!channel.isOpen()) {
            requestMemory.close();
        }
        if (failure != null) {
            fail(failure);
            return;
        }
        while (sizes.size() > waiting.size()) {
            waitingBytes -= sizes.remove();
        }
        requestMemory.tryHold(inputBytes());
        replyMemory.hold(reply.readableBytes());
        if (reply.isReadable()) {
            peer.hiddenClose.replied();
        }
        ChannelFuture sending = channel.writeAndFlush(reply);
        if (!sending.isDone()) {
            channel.eventLoop().schedule(() -> readAheadUnless(sending), READ_AHEAD_AFTER_MS, TimeUnit.MILLISECONDS);
        }
        sending.addListener(sent -> {
            readsAhead = false;
            discards = discarded > 0;
            waitingSinceNanos = System.nanoTime();
            turn = Turn.READING;
            replyMemory.hold(0);
            if (sent.isSuccess()) {
                advance();
            } else {
                channel.close();
            }
        });
    }

    private void readAheadUnless(ChannelFuture sending) {
        if (!sending.isDone()) {
            readsAhead = true;
            discardUnless(sending);
            advance();
        }
    }

    /** Input is drained until the client closes, because closing on unread bytes would reset it and lose the reply. */
    private void end() {
        setReading(!inputEnded);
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
            if (stopping != null) {
                closeSoon();
            }
        });
    }

    private void closeSoon() {
        channel.eventLoop().schedule(() -> channel.close(), LINGER_MS, TimeUnit.MILLISECONDS);
    }

    /** Frees the part of a request that they hold. */
    private void dropDecoders() {
        while (!input.equals(channel.pipeline().last())) {
            channel.pipeline().removeLast();
        }
        partialBytes = 0;
    }

    private long inputBytes() {
        return partialBytes + waitingBytes + keptBytes();
    }

    private long awaitingClientNanos() {
        return turn == Turn.ANSWERING ? 0 : System.nanoTime() - waitingSinceNanos;
    }

    /** A turn may have a thousand replies, and Netty hears of progress only once a third of the kernel's buffer is free. */
    private long sendingStalledNanos() {
        long acked = TcpCounters.ackedBytes(channel);
        if (acked != takenBytes) {
            takenBytes = acked;
            takenNanos = System.nanoTime();
        }
        return Math.min(awaitingClientNanos(), System.nanoTime() - takenNanos);
    }

    private void closeIfSilent() {
        boolean midway = turn == Turn.SENDING || ending || partialBytes > 0;
        long silentNanos = turn == Turn.SENDING ? sendingStalledNanos() : awaitingClientNanos();
        if (silentNanos > (midway ? resources.limits.stall() : resources.limits.idle()).toNanos()) {
            channel.close();
        }
    }

    private void fail(Throwable cause) {
        if (!(cause instanceof IOException)) {
            LOG.error("Closing the connection from {}", channel.remoteAddress(), cause);
        }
        channel.close();
    }

    /** Sees bytes before the decoder does. */
    private final class Input extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf bytes = (ByteBuf) message;
            peer.hiddenClose.read(bytes.readableBytes());
            // Once a client has closed its end, Netty reads all the rest, wanted or not.
            while (ending
                    || (spill.isEmpty() && (wantsInput || !channel.config().isAutoRead()) && hasRoomToDecode())) {
                int step = stepBytes();
                if (ending || bytes.readableBytes() <= step) {
                    decode(context, bytes);
                    return;
                }
                decode(context, bytes.readRetainedSlice(step));
            }
            spill.add(bytes);
            setReading(wantsInput);
        }

        private boolean hasRoomToDecode() {
            boolean withinLimit = waiting.isEmpty() || inputBytes() < resources.limits.requestBytes();
            return discards || (withinLimit && requestMemory.tryHold(inputBytes()));
        }

        private int stepBytes() {
            return resources.requests.isTight() ? TIGHT_STEP_BYTES : Integer.MAX_VALUE;
        }

        void replay() {
            replays = false;
            if (!wantsInput || spill.isEmpty()) {
                return;
            }
            try {
                ChannelHandlerContext context = channel.pipeline().context(this);
                for (long taken = 0; taken < REPLAY_BYTES && wantsInput && !ending && !spill.isEmpty(); ) {
                    ByteBuf bytes = spill.take(channel.alloc(), Math.min(OWN_BYTES, stepBytes()));
                    taken += bytes.readableBytes();
                    peer.hiddenClose.replayed(bytes.readableBytes());
                    decode(context, bytes);
                }
                ending |= inputEnded && spill.isEmpty();
                setReading(wantsInput);
                channelReadComplete(context);
            } catch (IOException e) {
                fail(new UncheckedIOException(e));
            }
        }

        private void decode(ChannelHandlerContext context, ByteBuf bytes) {
            if (ending) {
                bytes.release();
                return;
            }
            if (partialBytes == 0 && turn != Turn.SENDING) {
                waitingSinceNanos = System.nanoTime();
            }
            partialBytes += bytes.readableBytes();
            context.fireChannelRead(bytes);
            if (partialBytes > OWN_BYTES && waiting.isEmpty() && isStranger()) {
                refuse(new TarnException(ErrorCode.UNAUTHENTICATED, "Log in before sending a large request"));
            }
            if (ending) {
                dropDecoders();
            } else if (!requestMemory.tryHold(inputBytes())) {
                setReading(false);
            }
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            if (peer.hiddenClose.isBacklogNew()) {
                beginBacklog();
            }
            peer.judgedInput();
            // Not passed on: a decoder with half a request would ask for more input while reading is paused.
            advance();
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            // Netty also reports a close of TLS after the gateway's own, while the client may still be sending.
            boolean closedTls = SslCloseCompletionEvent.SUCCESS.equals(event) && !ending;
            if (event instanceof ChannelInputShutdownEvent || closedTls) {
                inputEnded = true;
                ending |= spill.isEmpty();
                advance();
            } else if (event instanceof Stopping stage) {
                stopping = stage;
                advance();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            fail(cause);
        }
    }
}
