package dev.tarn.bench.peers;

import static java.util.Objects.requireNonNull;

import dev.tarn.net.Sockets;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A pipelined connection to a peer, which only gets and sets. It stands in for a general client, whose cost per value would
 * make the load generator the peer's limit. Like Tarn's, it sends the commands that are waiting in one write.
 */
abstract class PeerConnection extends ByteToMessageDecoder {
    static final short CRLF = '\r' << 8 | '\n';

    private final Queue<Command> outbox = new ConcurrentLinkedQueue<>();
    private final Queue<Command> awaited = new ArrayDeque<>();
    private final AtomicBoolean flushScheduled = new AtomicBoolean();
    private final AtomicInteger unanswered = new AtomicInteger();
    private final long maxAwaitedValues;
    private @Nullable Channel channel;
    private long awaitedValues;

    /** The reply is complete once the values are filled in. A write has none. */
    @SuppressWarnings("ArrayRecordComponent")
    record Command(byte[] name, List<byte[]> arguments, byte[][] values, CompletableFuture<byte[][]> reply) {}

    /** Further commands wait in the client while so many values are on their way. */
    PeerConnection(long maxAwaitedValues) {
        this.maxAwaitedValues = maxAwaitedValues;
    }

    abstract CompletableFuture<byte[][]> get(List<byte[]> keys);

    abstract CompletableFuture<?> set(List<byte[]> keysAndValues);

    /** Completes once so many replicas have all that this connection has written. */
    CompletableFuture<?> awaitReplicas(int replicas) {
        throw new UnsupportedOperationException("This store doesn't replicate");
    }

    abstract void encode(Command command, ByteBuf out);

    /** Reads what has come of the reply to the oldest command, and says whether that is now whole. */
    abstract boolean readReply(ByteBuf in) throws IOException;

    final Command oldest() {
        return awaited.element();
    }

    final Channel channel() {
        return requireNonNull(channel);
    }

    void connect(EventLoop loop, int port, @Nullable SslContext tls) {
        InetAddress host = InetAddress.getLoopbackAddress();
        new Bootstrap()
                .group(loop)
                .channel(Sockets.clientChannel())
                .option(ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(2048, 16 << 10, 512 << 10))
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel opened) {
                        if (tls != null) {
                            opened.pipeline().addLast(tls.newHandler(opened.alloc(), host.getHostAddress(), port));
                        }
                        opened.pipeline().addLast(PeerConnection.this);
                    }
                })
                .connect(host, port)
                .syncUninterruptibly();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel = context.channel();
    }

    int unanswered() {
        return unanswered.get();
    }

    final CompletableFuture<byte[][]> send(byte[] name, List<byte[]> arguments, int values) {
        Command command = new Command(name, arguments, new byte[values][], new CompletableFuture<>());
        unanswered.incrementAndGet();
        outbox.add(command);
        if (flushScheduled.compareAndSet(false, true)) {
            channel().eventLoop().execute(this::flush);
        }
        return command.reply();
    }

    private void flush() {
        flushScheduled.set(false);
        if (!hasRoomForNext()) {
            return;
        }
        ByteBuf out = channel().alloc().directBuffer(4096);
        while (hasRoomForNext()) {
            Command command = outbox.remove();
            awaitedValues += command.values().length;
            encode(command, out);
            awaited.add(command);
        }
        channel().writeAndFlush(out, channel().voidPromise());
    }

    private boolean hasRoomForNext() {
        Command next = outbox.peek();
        return next != null && (awaited.isEmpty() || awaitedValues + next.values().length <= maxAwaitedValues);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        flush();
        super.channelReadComplete(context);
    }

    static void writeCount(ByteBuf out, int count) {
        writeDigits(out, count);
        out.writeShort(CRLF);
    }

    private static void writeDigits(ByteBuf out, int number) {
        if (number >= 10) {
            writeDigits(out, number / 10);
        }
        out.writeByte('0' + number % 10);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) throws IOException {
        while (readReply(in)) {
            Command command = awaited.remove();
            awaitedValues -= command.values().length;
            unanswered.decrementAndGet();
            command.reply().complete(command.values());
        }
    }

    /** The number between the byte at one index and the line's end, whose last byte is at the other. */
    static int numberAt(ByteBuf in, int before, int lineEnd) {
        int number = 0;
        for (int digit = before + 1; digit < lineEnd - 1; digit++) {
            number = number * 10 + in.getByte(digit) - '0';
        }
        return number;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        awaited.forEach(command -> command.reply().completeExceptionally(cause));
        awaited.clear();
        context.close();
    }
}
