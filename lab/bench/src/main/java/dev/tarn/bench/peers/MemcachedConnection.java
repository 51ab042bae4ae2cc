package dev.tarn.bench.peers;

import com.google.common.collect.Lists;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Speaks memcached's text protocol, which gets many keys with one command. */
final class MemcachedConnection extends PeerConnection {
    private static final byte[] GET = "get".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] SET = "set ".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] NO_FLAGS_OR_EXPIRY = " 0 0 ".getBytes(StandardCharsets.US_ASCII);

    private int keysAnswered;

    MemcachedConnection() {
        super(Long.MAX_VALUE);
    }

    /** The benchmark stores every key that it reads. Were one absent, the last value would be null, and the check fail. */
    @Override
    CompletableFuture<byte[][]> get(List<byte[]> keys) {
        return send(GET, keys, keys.size());
    }

    @Override
    CompletableFuture<?> set(List<byte[]> keysAndValues) {
        return send(SET, keysAndValues, 0);
    }

    @Override
    void encode(Command command, ByteBuf out) {
        List<byte[]> arguments = command.arguments();
        if (command.values().length > 0) {
            out.writeBytes(command.name());
            arguments.forEach(key -> out.writeByte(' ').writeBytes(key));
            out.writeShort(CRLF);
            return;
        }
        for (List<byte[]> pair : Lists.partition(arguments, 2)) {
            out.writeBytes(command.name()).writeBytes(pair.getFirst()).writeBytes(NO_FLAGS_OR_EXPIRY);
            writeCount(out, pair.getLast().length);
            out.writeBytes(pair.getLast()).writeShort(CRLF);
        }
    }

    @Override
    boolean readReply(ByteBuf in) throws IOException {
        for (int lineEnd = lineEnd(in); lineEnd >= 0; lineEnd = lineEnd(in)) {
            if (in.getByte(in.readerIndex()) == 'V') {
                int length = numberAt(in, in.indexOf(lineEnd, in.readerIndex(), (byte) ' '), lineEnd);
                int end = lineEnd + 1 + length + 2;
                if (in.writerIndex() < end) {
                    return false;
                }
                oldest().values()[keysAnswered++] = ByteBufUtil.getBytes(in, lineEnd + 1, length);
                in.readerIndex(end);
            } else if (endsReply(in.readString(lineEnd + 1 - in.readerIndex(), StandardCharsets.US_ASCII))) {
                keysAnswered = 0;
                return true;
            }
        }
        return false;
    }

    private static int lineEnd(ByteBuf in) {
        return in.indexOf(in.readerIndex(), in.writerIndex(), (byte) '\n');
    }

    private boolean endsReply(String line) throws IOException {
        return switch (line) {
            case "END\r\n" -> true;
            case "STORED\r\n" -> ++keysAnswered == oldest().arguments().size() / 2;
            default -> throw new IOException("memcached said: " + line.strip());
        };
    }
}
