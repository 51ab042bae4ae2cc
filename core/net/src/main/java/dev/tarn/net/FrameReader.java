package dev.tarn.net;

import static dev.tarn.net.Frames.HEADER_BYTES;

import dev.tarn.net.Frames.Assembled;
import dev.tarn.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import org.jspecify.annotations.Nullable;

/** Hands each whole frame of a link to a subclass. Only a frame that arrives in parts is copied. */
abstract class FrameReader extends Link {
    private static final int LARGE_BODY_BYTES = 64 << 10;

    /** The start of one frame. */
    private @Nullable ByteBuf partial;

    private @Nullable Assembled assembling;

    FrameReader(Channel channel, @Nullable TlsRecords tls) {
        super(channel, tls);
    }

    /** The body is valid only during the call. */
    abstract void onFrame(byte type, int id, ByteBuf body);

    int maxBodyBytes() {
        return Frames.MAX_BODY_BYTES;
    }

    /** Whether a frame's stated length may claim memory before its bytes arrive, which spares copies. */
    boolean trustsLengths() {
        return false;
    }

    /** Where a large call's body is put together. */
    byte[] arrayFor(int id, int length) {
        return new byte[length];
    }

    /** More of a large call's body has arrived. */
    void onPart(int id) {}

    @Override
    final int heldBytes() {
        return super.heldBytes() + (partial == null ? 0 : partial.readableBytes());
    }

    @Override
    void onBytes(ByteBuf in) {
        while (in.isReadable()) {
            if (assembling != null) {
                assemble(assembling, in);
            } else if (partial != null) {
                complete(partial, in);
            } else if (!take(in)) {
                partial = channel.alloc()
                        .directBuffer(in.readableBytes() + (trustsLengths() ? missingBytes(in) : 0))
                        .writeBytes(in);
            }
        }
    }

    /** False if the frame lacks bytes. Its length has been checked if the header is whole. */
    private boolean take(ByteBuf in) {
        if (in.readableBytes() < HEADER_BYTES) {
            return false;
        }
        int start = in.readerIndex();
        int length = in.getInt(start);
        byte type = in.getByte(start + 4);
        int id = in.getInt(start + 5);
        Limits.check("A frame's size in bytes", Integer.toUnsignedLong(length), maxBodyBytes());
        if (length >= LARGE_BODY_BYTES && type == Frames.CALL && trustsLengths()) {
            assembling = new Assembled(id, length, arrayFor(id, length));
            in.skipBytes(HEADER_BYTES);
            return true;
        }
        if (in.readableBytes() - HEADER_BYTES < length) {
            return false;
        }
        onFrame(type, id, in.skipBytes(HEADER_BYTES).readSlice(length));
        return true;
    }

    /** To the end of the header, or else of the frame. */
    private static int missingBytes(ByteBuf start) {
        int missing = HEADER_BYTES - start.readableBytes();
        return missing > 0 ? missing : missing + start.getInt(start.readerIndex());
    }

    private void complete(ByteBuf frame, ByteBuf in) {
        frame.writeBytes(in, Math.min(in.readableBytes(), missingBytes(frame)));
        if (take(frame)) {
            partial = null;
            frame.release();
        }
    }

    private void assemble(Assembled body, ByteBuf in) {
        body.writeBytes(in, Math.min(in.readableBytes(), body.length - body.writerIndex()));
        onPart(body.id);
        if (body.writerIndex() == body.length) {
            assembling = null;
            onFrame(Frames.CALL, body.id, body);
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        super.handlerRemoved(context);
        if (partial != null) {
            partial.release();
            partial = null;
        }
    }
}
