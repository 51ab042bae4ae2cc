package dev.tarn.bench.peers;

import dev.tarn.net.Sockets;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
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

    private static final short CRLF = '\r' << 8 | '\n';

    private final Queue<Command> outbox = new ConcurrentLinkedQueue<>();
    private final Queue<Command> awaited = new ArrayDeque<>();
    private final AtomicBoolean flushScheduled = new AtomicBoolean();
    private final AtomicInteger unanswered = new AtomicInteger();
    private final Channel channel;
    private final int valueBytes;
    private long awaitedBytes;
    private int valuesRead;

    private record Command(byte[] name, List<byte[]> arguments, byte[][] values, CompletableFuture<byte[][]> reply) {}

    ValkeyConnection(EventLoop loop, int port, int valueBytes) {
        this.valueBytes = valueBytes;
        channel = new Bootstrap()
                .group(loop)
                .channel(Sockets.clientChannel())
                .option(ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(2048, 16 << 10, 512 << 10))
                .handler(this)
                .connect(InetAddress.getLoopbackAddress(), port)
                .syncUninterruptibly()
                .channel();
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
        while (readElement(in)) {
            Command command = awaited.element();
            if (valuesRead == command.values().length) {
                valuesRead = 0;
                awaitedBytes -= replyBytes(command);
                unanswered.decrementAndGet();
                awaited.remove().reply().complete(command.values());
            }
        }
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
        } else if (type == '$' && in.getByte(start + 1) == '-') {
            valuesRead++;
        } else if (type == '$') {
            int length = 0;
            for (int digit = start + 1; digit < lineEnd - 1; digit++) {
                length = length * 10 + in.getByte(digit) - '0';
            }
            if (in.writerIndex() < end + length + 2) {
                return false;
            }
            awaited.element().values()[valuesRead++] = ByteBufUtil.getBytes(in, end, length);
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
