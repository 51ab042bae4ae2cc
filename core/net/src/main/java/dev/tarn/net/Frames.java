package dev.tarn.net;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import dev.tarn.proto.Failure;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.ShedException;
import dev.tarn.protocol.rules.ControlFold;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/**
 * The framing of Tarn's protocol: {@code length:4 type:1 id:4 body}, where the length is the body's. A reply carries
 * its request's id. A connection opens with a HELLO, which is answered only if it is refused, under id 0.
 */
final class Frames {
    static final int FORMAT = 1;
    static final int HEADER_BYTES = 9;
    static final int MAX_BODY_BYTES = Limits.REQUEST_BYTES + (1 << 20);
    static final int MAX_HELLO_BYTES = 1024;

    /** The format number and the cluster's id. Its id is the newest control format that the caller knows, or 0 before release 0.4.0. */
    static final byte HELLO = 1;
    /** A Call, or its Reply. A get that fails is answered with one too. */
    static final byte CALL = 2;

    static final byte GET = 3;

    /** Has no body, and its id is a number of {@link Loans}. */
    static final byte RECEIPT = 4;

    /** Offers to return receipts, under an id that is no request's. */
    static final int FIRST_RECEIPT = -1;

    private Frames() {}

    /** Writes a header whose length {@link #end} fills in, and returns where the frame starts. */
    static int begin(ByteBuf out, byte type, int id) {
        int start = out.writerIndex();
        out.writeInt(0).writeByte(type).writeInt(id);
        return start;
    }

    static void end(ByteBuf out, int start) {
        out.setInt(start, out.writerIndex() - start - HEADER_BYTES);
    }

    static void writeHello(ByteBuf out, String clusterId) {
        int start = begin(out, HELLO, ControlFold.FORMAT);
        out.writeInt(FORMAT).writeCharSequence(clusterId, StandardCharsets.UTF_8);
        end(out, start);
    }

    static void writeReceipt(ByteBuf out, int number) {
        begin(out, RECEIPT, number);
    }

    static void checkHello(byte type, ByteBuf body, String clusterId) {
        if (type != HELLO || body.readableBytes() < Integer.BYTES || body.readInt() != FORMAT) {
            throw new TarnException(ErrorCode.INVALID, "This node speaks only format " + FORMAT + " of the protocol");
        }
        if (!body.toString(StandardCharsets.UTF_8).equals(clusterId)) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "This node belongs to another cluster");
        }
    }

    static void writeCall(ByteBuf out, int id, MessageLite message) {
        int size = message.getSerializedSize();
        Limits.check("A message's size in bytes", size, MAX_BODY_BYTES);
        int start = begin(out.ensureWritable(HEADER_BYTES + size), CALL, id);
        try {
            message.writeTo(CodedOutputStream.newInstance(out.nioBuffer(out.writerIndex(), size)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        end(out.writerIndex(out.writerIndex() + size), start);
    }

    static <T> T parse(Parser<T> parser, ByteBuf body) {
        try {
            if (!(body instanceof Assembled)) {
                return parser.parseFrom(body.nioBuffer());
            }
            CodedInputStream in = UnsafeByteOperations.unsafeWrap(body.array(), 0, body.writerIndex())
                    .newCodedInput();
            in.enableAliasing(true);
            return parser.parseFrom(in);
        } catch (InvalidProtocolBufferException e) {
            throw new TarnException(ErrorCode.INVALID, "The message is malformed: " + e.getMessage(), e);
        }
    }

    static Reply toReply(TarnException failure) {
        Failure.Builder encoded =
                Failure.newBuilder().setCode(failure.code().name()).setMessage(failure.getMessage());
        if (failure instanceof ShedException shed) {
            encoded.setCutoff(shed.load().cutoff()).setOfPrefix(shed.load().ofPrefix());
        }
        return Reply.newBuilder().setFailure(encoded).build();
    }

    static TarnException toException(Failure failure) {
        return failure.hasCutoff()
                ? new ShedException(failure.getMessage(), failure.getCutoff(), failure.getOfPrefix())
                : TarnException.remote(ErrorCode.valueOf(failure.getCode()), failure.getMessage());
    }

    /** A call's body in an array of its own, which the parsed message may keep. */
    static final class Assembled extends UnpooledHeapByteBuf {
        final int id;
        final int length;

        Assembled(int id, int length, byte[] array) {
            super(UnpooledByteBufAllocator.DEFAULT, array, array.length);
            clear();
            this.id = id;
            this.length = length;
        }
    }
}
