package dev.tarn.protocol.get;

import dev.tarn.protocol.Limits;
import dev.tarn.protocol.batch.LittleEndian;
import dev.tarn.protocol.get.GetReply.Outcome;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The answer to a {@link View.Rows}. To sessions, versions and retries it is one key's value. That value holds the reply which a get of the
 * rows' keys would have had, up to its trailer, and then those keys:
 *
 * <pre>
 * value = replyBytes:4 count:4 reply key*      a key is as in {@link ListedKeys}
 * </pre>
 *
 * The answer's own position is the highest of all keys that were looked up, the absent ones too.
 */
public final class RowsCodec {
    /** From the answer's start to its first entry. */
    public static final int HEAD_BYTES = ReplyCodec.MAX_ANSWER_HEAD_BYTES + 2 * Integer.BYTES + ReplyCodec.HEADER_BYTES;

    private static final Outcome[] OUTCOMES = Outcome.values();

    /** The reply's values lie in the array that the answer does. */
    public record Listed(byte[][] keys, GetReply reply) {}

    private RowsCodec() {}

    /** Fills in the head of an answer that ends at the buffer's writer index. */
    @SuppressWarnings("EnumOrdinal")
    public static void writeHead(ByteBuf out, int start, long position, int rows, int entryBytes, int keysStart) {
        int end = out.writerIndex();
        int valueBytes = end - start - ReplyCodec.MAX_ANSWER_HEAD_BYTES;
        Limits.check("The size in bytes of a list's rows", valueBytes, Limits.REQUEST_BYTES);
        out.writerIndex(start)
                .writeInt(valueBytes << ReplyCodec.LENGTH_SHIFT | ReplyCodec.HAS_POSITION | Outcome.FOUND.ordinal());
        out.writeLong(position)
                .writeInt(keysStart - (start + HEAD_BYTES - ReplyCodec.HEADER_BYTES))
                .writeInt(rows);
        ReplyCodec.writeHeader(out, 0, 0, rows, entryBytes);
        out.writerIndex(end);
    }

    /** Of an answer that a server has just written at that index, and that stands for no entry. */
    public static Outcome outcomeAt(ByteBuf answers, int at) {
        return OUTCOMES[answers.getInt(at) & (ReplyCodec.HAS_POSITION - 1)];
    }

    public static long positionAt(ByteBuf answers, int at) {
        return (answers.getInt(at) & ReplyCodec.HAS_POSITION) == 0 ? 0 : answers.getLong(at + Integer.BYTES);
    }

    public static int lengthAt(ByteBuf answers, int at) {
        return answers.getInt(at) >>> ReplyCodec.LENGTH_SHIFT;
    }

    /** Reads the value that starts at that index. Throws CORRUPT if an entry is damaged, or another key's. */
    public static Listed read(byte[] body, int start) {
        ByteBuffer head = ByteBuffer.wrap(body, start, 2 * Integer.BYTES);
        int replyBytes = head.getInt();
        int count = head.getInt();
        Limits.check("The number of a list's rows", Integer.toUnsignedLong(count), Limits.KEYS_PER_REQUEST);
        byte[][] keys = new byte[count][];
        for (int key = 0, at = head.position() + replyBytes; key < count; key++) {
            int end = at + Short.BYTES + LittleEndian.getUnsignedShort(body, at);
            keys[key] = Arrays.copyOfRange(body, at + Short.BYTES, end);
            at = end;
        }
        GetRequest get = new GetRequest(0, 0, keys, new long[0], 0, null);
        return new Listed(keys, new ReplyReader(body, head.position(), replyBytes, get).read(ArrayPool.NONE));
    }
}
