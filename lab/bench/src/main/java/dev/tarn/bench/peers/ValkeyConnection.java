package dev.tarn.bench.peers;

import static java.util.Objects.requireNonNull;

import dev.tarn.net.Sockets;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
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
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A pipelined connection that knows MGET, MSET and WAIT alone. It stands in for a general client, whose cost per value would
 * make the load generator Valkey's limit. Like Tarn's, it sends the commands that are waiting in one write.
 */
final class ValkeyConnection extends ByteToMessageDecoder {
    private static final byte[] MGET = "MGET".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] MSET = "MSET".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] WAIT = "WAIT".getBytes(StandardCharsets.US_ASCII);
    /** Valkey writes this much to a client in one turn. Asked for more, it piles replies up, and collapses under load. */
    private static final int MAX_AWAITED_BYTES = 64 << 10;

    private static final String START_TRACKING = "HELLO 3\r\nCLIENT TRACKING ON\r\n";
    private static final String INVALIDATION = ">2\r\n$10\r\ninvalidate\r\n*1\r\n";

    private static final short CRLF = '\r' << 8 | '\n';

    private final Queue<Command> outbox = new ConcurrentLinkedQueue<>();
    private final Queue<Command> awaited = new ArrayDeque<>();
    private final AtomicBoolean flushScheduled = new AtomicBoolean();
    private final AtomicInteger unanswered = new AtomicInteger();
    private final Channel channel;
    private final int valueBytes;
    private final @Nullable TrackedValues tracked;
    private boolean greeting;
    private long awaitedBytes;
    private int valuesRead;

    private record Command(byte[] name, List<byte[]> arguments, byte[][] values, CompletableFuture<byte[][]> reply) {}

    ValkeyConnection(
            EventLoop loop, int port, int valueBytes, @Nullable SslContext tls, @Nullable TrackedValues tracked) {
        this.valueBytes = valueBytes;
        this.tracked = tracked;
        greeting = tracked != null;
        InetAddress host = InetAddress.getLoopbackAddress();
        channel = new Bootstrap()
                .group(loop)
                .channel(Sockets.clientChannel())
                .option(ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(2048, 16 << 10, 512 << 10))
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel opened) {
                        if (tls != null) {
                            opened.pipeline().addLast(tls.newHandler(opened.alloc(), host.getHostAddress(), port));
                        }
                        opened.pipeline().addLast(ValkeyConnection.this);
                    }
                })
                .connect(host, port)
                .syncUninterruptibly()
                .channel();
        if (tracked != null) {
            channel.writeAndFlush(Unpooled.copiedBuffer(START_TRACKING, StandardCharsets.US_ASCII));
        }
    }

    CompletableFuture<byte[][]> mget(List<byte[]> keys) {
        return send(new Command(MGET, keys, new byte[keys.size()][], new CompletableFuture<>()));
    }

    CompletableFuture<?> mset(List<byte[]> keysAndValues) {
        return send(new Command(MSET, keysAndValues, new byte[0][], new CompletableFuture<>()));
    }

    /** Completes once so many replicas have all that this connection has written. */
    CompletableFuture<?> awaitReplicas(int replicas) {
        List<byte[]> withoutTimeout = List.of(new byte[] {(byte) ('0' + replicas)}, new byte[] {'0'});
        return send(new Command(WAIT, withoutTimeout, new byte[0][], new CompletableFuture<>()));
    }

    int unanswered() {
        return unanswered.get();
    }

    private CompletableFuture<byte[][]> send(Command command) {
        unanswered.incrementAndGet();
        outbox.add(command);
        if (flushScheduled.compareAndSet(false, true)) {
            channel.eventLoop().execute(this::flush);
        }
        return command.reply();
    }

    private void flush() {
        flushScheduled.set(false);
        if (!hasRoomForNext()) {
            return;
        }
        ByteBuf out = channel.alloc().directBuffer(4096);
        while (hasRoomForNext()) {
            Command command = outbox.remove();
            awaitedBytes += replyBytes(command);
            writeCount(out.writeByte('*'), command.arguments().size() + 1);
            writeString(out, command.name());
            command.arguments().forEach(argument -> writeString(out, argument));
            awaited.add(command);
        }
        channel.writeAndFlush(out, channel.voidPromise());
    }

    private boolean hasRoomForNext() {
        Command next = outbox.peek();
        return next != null && (awaited.isEmpty() || awaitedBytes + replyBytes(next) <= MAX_AWAITED_BYTES);
    }

    private long replyBytes(Command command) {
        return (long) command.values().length * valueBytes;
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        flush();
        super.channelReadComplete(context);
    }

    private static void writeString(ByteBuf out, byte[] bytes) {
        writeCount(out.writeByte('$'), bytes.length);
        out.writeBytes(bytes).writeShort(CRLF);
    }

    private static void writeCount(ByteBuf out, int count) {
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
        while (skipNotices(in) && readElement(in)) {
            Command command = awaited.element();
            if (valuesRead == command.values().length) {
                valuesRead = 0;
                awaitedBytes -= replyBytes(command);
                unanswered.decrementAndGet();
                awaited.remove().reply().complete(command.values());
            }
        }
    }

    /** Takes the reply to the greeting, and invalidations, which come between replies. False if one lacks bytes. */
    private boolean skipNotices(ByteBuf in) {
        while (in.isReadable() && (greeting || in.getByte(in.readerIndex()) == '>')) {
            int start = Math.min(in.writerIndex(), in.readerIndex() + (greeting ? 0 : INVALIDATION.length()));
            int end = in.indexOf(start, in.writerIndex(), (byte) '\n') + 1;
            if (end == 0) {
                return false;
            }
            if (greeting) {
                greeting = in.getByte(start) != '+';
                in.readerIndex(end);
                continue;
            }
            int length = numberAt(in, start, end - 1);
            if (in.writerIndex() < end + length + 2) {
                return false;
            }
            requireNonNull(tracked).invalidate(ByteBufUtil.getBytes(in, end, length));
            in.readerIndex(end + length + 2);
        }
        return true;
    }

    private static int numberAt(ByteBuf in, int lineStart, int lineEnd) {
        int number = 0;
        for (int digit = lineStart + 1; digit < lineEnd - 1; digit++) {
            number = number * 10 + in.getByte(digit) - '0';
        }
        return number;
    }

    /** Reads a status, an array's header or one value, if it is there whole. */
    private boolean readElement(ByteBuf in) throws IOException {
        int start = in.readerIndex();
        int lineEnd = in.indexOf(start, in.writerIndex(), (byte) '\n');
        if (lineEnd < 0) {
            return false;
        }
        byte type = in.getByte(start);
        int end = lineEnd + 1;
        if (type == '-') {
            throw new IOException("Valkey said: " + in.toString(start, lineEnd - start, StandardCharsets.UTF_8));
        } else if (type == '_' || (type == '$' && in.getByte(start + 1) == '-')) {
            valuesRead++;
        } else if (type == '$') {
            int length = numberAt(in, start, lineEnd);
            if (in.writerIndex() < end + length + 2) {
                return false;
            }
            byte[] value = ByteBufUtil.getBytes(in, end, length);
            if (tracked != null) {
                // Here, so that it stays in order with the invalidations.
                tracked.put(awaited.element().arguments().get(valuesRead), value);
            }
            awaited.element().values()[valuesRead++] = value;
            end += length + 2;
        }
        in.readerIndex(end);
        return true;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        awaited.forEach(command -> command.reply().completeExceptionally(cause));
        awaited.clear();
        context.close();
    }
}
