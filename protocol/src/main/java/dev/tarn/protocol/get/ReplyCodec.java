package dev.tarn.protocol.get;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.protocol.get.GetReply.Outcome;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import org.jspecify.annotations.Nullable;

/**
 * The wire form of a {@link GetReply}, big-endian:
 *
 * <pre>
 * reply  = currentVersion:8 lagMs:4 count:4 entryBytes:4 entry* answer*
 * answer = head:4 [position:8] value           head is length * 16, plus 8 if a position follows, plus the outcome
 * </pre>
 *
 * The entries are as a server stores them. An answer whose outcome is 5 or 6 has no value, and stands for the next
 * entry: one of a base, or of a stream store. Its length is the entry's. Outcome 7 stands for the value that the caller holds.
 */
public final class ReplyCodec {
    public static final int HEADER_BYTES = 20;
    public static final int MAX_ANSWER_HEAD_BYTES = 12;

    private static final int BASE_ENTRY = 5;
    private static final int STREAM_ENTRY = 6;
    private static final int UNCHANGED = 7;
    private static final int HAS_POSITION = 8;
    private static final int LENGTH_SHIFT = 4;
    /** An outcome's code is its index here. */
    private static final Outcome[] OUTCOMES = Outcome.values();

    private ReplyCodec() {}

    public static void writeHeader(ByteBuf out, long currentVersion, long lagMs, int count, int entryBytes) {
        out.writeLong(currentVersion);
        out.writeInt((int) Math.min(lagMs, GetReply.UNKNOWN_LAG_MS));
        out.writeInt(count);
        out.writeInt(entryBytes);
    }

    /** The answer that stands for the next entry, whose header has the given size. */
    public static void writeEntryHead(ByteBuf out, int entryBytes, int headerBytes) {
        // Arithmetic, since a branch on it would be guessed wrong for every other key.
        int inStream = (EntryLayout.BASE.headerBytes() - headerBytes) >>> 31;
        out.writeInt(entryBytes << LENGTH_SHIFT | (BASE_ENTRY + inStream));
    }

    public static void writeUnchanged(ByteBuf out) {
        out.writeInt(UNCHANGED);
    }

    /** The caller writes the value next. */
    @SuppressWarnings("EnumOrdinal")
    public static void writeAnswerHead(ByteBuf out, Outcome outcome, long position, int valueLength) {
        int head = valueLength << LENGTH_SHIFT | outcome.ordinal();
        if (position == 0) {
            out.writeInt(head);
        } else {
            out.writeInt(head | HAS_POSITION).writeLong(position);
        }
    }

    /** Throws CORRUPT if the reply is malformed, or has an entry that is damaged or another key's. */
    public static GetReply read(ByteBuf in, GetRequest request) {
        try {
            return readUnchecked(in, request.keys(), request.held());
        } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
            throw new TarnException(ErrorCode.CORRUPT, "The get reply is malformed", e);
        }
    }

    private static GetReply readUnchecked(ByteBuf in, byte[][] keys, @Nullable HeldValue[] held) {
        long currentVersion = in.readLong();
        int lagMs = in.readInt();
        int count = in.readInt();
        if (count != keys.length) {
            throw new TarnException(
                    ErrorCode.CORRUPT, "The get reply has " + count + " answers for " + keys.length + " keys");
        }
        StoredEntries entries = new StoredEntries(in.readSlice(in.readInt()));
        Outcome[] outcomes = new Outcome[count];
        byte[][] values = new byte[count][];
        long[] positions = new long[count];
        for (int i = 0; i < count; i++) {
            int head = in.readInt();
            int code = head & (HAS_POSITION - 1);
            int length = head >>> LENGTH_SHIFT;
            if (code == BASE_ENTRY || code == STREAM_ENTRY) {
                outcomes[i] = Outcome.FOUND;
                values[i] = entries.next(keys[i], length, code == STREAM_ENTRY);
                positions[i] = entries.position();
                continue;
            }
            if (code == UNCHANGED) {
                HeldValue value = held[i];
                if (value == null) {
                    throw new TarnException(ErrorCode.CORRUPT, "The get reply confirms a value that was not named");
                }
                outcomes[i] = Outcome.FOUND;
                values[i] = value.copy();
                positions[i] = value.position();
                continue;
            }
            outcomes[i] = OUTCOMES[code];
            positions[i] = (head & HAS_POSITION) == 0 ? 0 : in.readLong();
            if (outcomes[i] == Outcome.FOUND) {
                int start = in.readerIndex();
                in.skipBytes(length);
                values[i] = ByteBufUtil.getBytes(in, start, length);
            }
        }
        return new GetReply(currentVersion, lagMs, outcomes, values, positions);
    }
}
