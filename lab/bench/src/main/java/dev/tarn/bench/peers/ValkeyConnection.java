package dev.tarn.bench.peers;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Speaks as much of Valkey's protocol as MGET, MSET, WAIT and key tracking need. */
final class ValkeyConnection extends PeerConnection {
    private static final byte[] MGET = "MGET".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] MSET = "MSET".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] WAIT = "WAIT".getBytes(StandardCharsets.US_ASCII);
    private static final String START_TRACKING = "HELLO 3\r\nCLIENT TRACKING ON\r\n";
    private static final String INVALIDATION = ">2\r\n$10\r\ninvalidate\r\n*1\r\n";

    private final @Nullable TrackedValues tracked;
    private boolean greeting;
    private int valuesRead;

    ValkeyConnection(long maxAwaitedValues, @Nullable TrackedValues tracked) {
        super(maxAwaitedValues);
        this.tracked = tracked;
        greeting = tracked != null;
    }

    @Override
    void connect(EventLoop loop, int port, @Nullable SslContext tls) {
        super.connect(loop, port, tls);
        if (tracked != null) {
            channel().writeAndFlush(Unpooled.copiedBuffer(START_TRACKING, StandardCharsets.US_ASCII));
        }
    }

    @Override
    CompletableFuture<byte[][]> get(List<byte[]> keys) {
        return send(MGET, keys, keys.size());
    }

    @Override
    CompletableFuture<?> set(List<byte[]> keysAndValues) {
        return send(MSET, keysAndValues, 0);
    }

    @Override
    CompletableFuture<?> awaitReplicas(int replicas) {
        List<byte[]> withoutTimeout = List.of(("" + replicas).getBytes(StandardCharsets.US_ASCII), new byte[] {'0'});
        return send(WAIT, withoutTimeout, 0);
    }

    @Override
    void encode(Command command, ByteBuf out) {
        writeCount(out.writeByte('*'), command.arguments().size() + 1);
        writeString(out, command.name());
        command.arguments().forEach(argument -> writeString(out, argument));
    }

    private static void writeString(ByteBuf out, byte[] bytes) {
        writeCount(out.writeByte('$'), bytes.length);
        out.writeBytes(bytes).writeShort(CRLF);
    }

    @Override
    boolean readReply(ByteBuf in) throws IOException {
        while (skipNotices(in) && readElement(in)) {
            if (valuesRead == oldest().values().length) {
                valuesRead = 0;
                return true;
            }
        }
        return false;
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
                tracked.put(oldest().arguments().get(valuesRead), value);
            }
            oldest().values()[valuesRead++] = value;
            end += length + 2;
        }
        in.readerIndex(end);
        return true;
    }
}
