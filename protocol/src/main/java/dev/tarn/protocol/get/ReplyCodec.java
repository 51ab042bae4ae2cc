package dev.tarn.protocol.get;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetReply.Outcome;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;

/**
 * The wire form of a {@link GetReply}, big-endian:
 *
 * <pre>
 * reply  = currentVersion:8 lagMs:4 count:4 answer*
 * answer = head:4 [position:8] value           head is length * 16, plus 8 if a position follows, plus the outcome
 * </pre>
 */
public final class ReplyCodec {
    public static final int HEADER_BYTES = 16;
    public static final int MAX_ANSWER_HEAD_BYTES = 12;

    private static final int HAS_POSITION = 8;
    private static final int LENGTH_SHIFT = 4;
    /** An outcome's code is its index here. */
    private static final Outcome[] OUTCOMES = Outcome.values();

    private ReplyCodec() {}

    public static void writeHeader(ByteBuf out, long currentVersion, long lagMs, int count) {
        out.writeLong(currentVersion);
        out.writeInt((int) Math.min(lagMs, GetReply.UNKNOWN_LAG_MS));
        out.writeInt(count);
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

    public static GetReply read(ByteBuf in) {
        try {
            return readUnchecked(in);
        } catch (IndexOutOfBoundsException e) {
            throw new TarnException(ErrorCode.CORRUPT, "The get reply is malformed", e);
        }
    }

    private static GetReply readUnchecked(ByteBuf in) {
        long currentVersion = in.readLong();
        int lagMs = in.readInt();
        int count = in.readInt();
        Limits.check("The number of answers", Integer.toUnsignedLong(count), Limits.KEYS_PER_REQUEST);
        Outcome[] outcomes = new Outcome[count];
        byte[][] values = new byte[count][];
        long[] positions = new long[count];
        for (int i = 0; i < count; i++) {
            int head = in.readInt();
            outcomes[i] = OUTCOMES[head & (HAS_POSITION - 1)];
            positions[i] = (head & HAS_POSITION) == 0 ? 0 : in.readLong();
            if (outcomes[i] == Outcome.FOUND) {
                int length = head >>> LENGTH_SHIFT;
                int start = in.readerIndex();
                in.skipBytes(length);
                values[i] = ByteBufUtil.getBytes(in, start, length);
            }
        }
        return new GetReply(currentVersion, lagMs, outcomes, values, positions);
    }
}
