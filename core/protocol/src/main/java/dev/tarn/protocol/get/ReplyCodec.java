package dev.tarn.protocol.get;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.protocol.get.GetReply.Outcome;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.BufferUnderflowException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * The wire form of a {@link GetReply}, big-endian:
 *
 * <pre>
 * reply  = currentVersion:8 lagMs:4 count:4 entryBytes:4 entry* answer* [streamLagMs:4 [load] [label] [trial]]
 * answer = head:4 [position:8] value           head is length * 16, plus 8 if a position follows, plus the outcome
 * load   = cutoff:2 ofPrefix:1 queueMicros:4 diskMicros:4 workMicros:4    if the top bit of streamLagMs is set
 * label  = 255:1 length:1 text                 if the version has one, and the request a priority
 * trial  = version:8 lagElsewhereMs:4 length:4 region
 * </pre>
 *
 * The entries are as a server stores them. An answer whose outcome is 5 or 6 has no value, and stands for the next
 * entry: one of a base, or of a stream store. Its length is the entry's. Outcome 7 stands for the value that the caller holds.
 */
public final class ReplyCodec {
    public static final int HEADER_BYTES = 20;
    public static final int MAX_ANSWER_HEAD_BYTES = 12;
    public static final int MAX_TRAILER_BYTES = 19;

    static final int BASE_ENTRY = 5;
    static final int STREAM_ENTRY = 6;
    static final int UNCHANGED = 7;
    static final int HAS_POSITION = 8;
    static final int LENGTH_SHIFT = 4;
    static final int HAS_LOAD = Integer.MIN_VALUE;
    static final byte LABEL_MARK = -1;

    private ReplyCodec() {}

    public static void writeHeader(ByteBuf out, long currentVersion, long lagMs, int count, int entryBytes) {
        out.writeLong(currentVersion);
        out.writeInt((int) Math.min(lagMs, GetReply.UNKNOWN_LAG_MS));
        out.writeInt(count);
        out.writeInt(entryBytes);
    }

    public static void writeTrailer(ByteBuf out, long streamLagMs, @Nullable ServerLoad load) {
        out.writeInt((int) Math.min(streamLagMs, GetReply.UNKNOWN_LAG_MS) | (load == null ? 0 : HAS_LOAD));
        if (load != null) {
            out.writeShort(load.cutoff()).writeBoolean(load.ofPrefix());
            out.writeInt(load.queueMicros()).writeInt(load.diskMicros()).writeInt(load.workMicros());
        }
    }

    /** After the trailer. */
    public static void writeLabel(ByteBuf out, String label) {
        out.writeByte(LABEL_MARK)
                .writeByte(ByteBufUtil.utf8Bytes(label))
                .writeCharSequence(label, StandardCharsets.UTF_8);
    }

    /** Last of all. */
    public static void writeTrial(ByteBuf out, GetReply.Trial trial) {
        byte[] region = trial.region().getBytes(StandardCharsets.UTF_8);
        out.writeLong(trial.version()).writeInt((int) Math.min(trial.lagElsewhereMs(), GetReply.UNKNOWN_LAG_MS));
        out.writeInt(region.length).writeBytes(region);
    }

    /** The answer that stands for the next entry, whose header has the given size. The position is for one of a base. */
    public static void writeEntryHead(ByteBuf out, int entryBytes, int headerBytes, long position) {
        // Arithmetic, since a branch on it would be guessed wrong for every other key.
        int inStream = (EntryLayout.BASE.headerBytes() - headerBytes) >>> 31;
        writeHead(out, entryBytes << LENGTH_SHIFT | (BASE_ENTRY + inStream), position & (inStream - 1));
    }

    public static void writeUnchanged(ByteBuf out) {
        out.writeInt(UNCHANGED);
    }

    /** The caller writes the value next. */
    @SuppressWarnings("EnumOrdinal")
    public static void writeAnswerHead(ByteBuf out, Outcome outcome, long position, int valueLength) {
        writeHead(out, valueLength << LENGTH_SHIFT | outcome.ordinal(), position);
    }

    private static void writeHead(ByteBuf out, int head, long position) {
        if (position == 0) {
            out.writeInt(head);
        } else {
            out.writeInt(head | HAS_POSITION).writeLong(position);
        }
    }

    public static GetReply read(ByteBuf in, GetRequest request) {
        return read(in, request, ArrayPool.NONE);
    }

    /** Throws CORRUPT if the reply is malformed, or has an entry that is damaged or another key's. */
    public static GetReply read(ByteBuf in, GetRequest request, ArrayPool pool) {
        int length = in.readableBytes();
        byte[] body = pool.take(length);
        in.readBytes(body, 0, length);
        return read(body, length, request, pool);
    }

    /** The same for a reply that starts an array, which becomes its body. */
    public static GetReply read(byte[] body, int length, GetRequest request, ArrayPool pool) {
        try {
            return new ReplyReader(body, length, request).read(pool);
        } catch (IndexOutOfBoundsException | IllegalArgumentException | BufferUnderflowException e) {
            throw new TarnException(ErrorCode.CORRUPT, "The get reply is malformed", e);
        }
    }
}
