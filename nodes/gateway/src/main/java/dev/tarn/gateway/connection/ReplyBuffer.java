package dev.tarn.gateway.connection;

import dev.tarn.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A reply that grows by pieces, which are small enough to be pooled. One large buffer would be copied each time it
 * grew, into memory that is fresh from the kernel.
 */
public final class ReplyBuffer extends OutputStream {
    private static final int FIRST_PIECE_BYTES = 4 << 10;
    private static final int MAX_PIECE_BYTES = 128 << 10;

    private final ByteBufAllocator allocator;
    private final int maxBytes;
    private final LongConsumer reserve;
    private final List<ByteBuf> pieces = new ArrayList<>();
    private int size;

    /** @param reserve hears the size that it is about to grow to, and may throw */
    public ReplyBuffer(ByteBufAllocator allocator, int maxBytes, LongConsumer reserve) {
        this.reserve = reserve;
        this.allocator = allocator;
        this.maxBytes = maxBytes;
    }

    public int size() {
        return size;
    }

    /** Throws unless so many more bytes are within the limit. */
    public void checkRoom(long length) {
        Limits.check("The reply's size in bytes so far", size + length, maxBytes);
    }

    /** For so many bytes that are built elsewhere, and will then be written here. */
    public void reserveAside(long length) {
        checkRoom(length);
        reserve.accept(size + length);
    }

    @Override
    public void write(int oneByte) {
        room(1).writeByte(oneByte);
        size++;
    }

    @Override
    public void write(byte[] bytes, int start, int length) {
        checkRoom(length);
        append(bytes, start, length);
    }

    /** For the few bytes that may pass the limit, such as those of the error that reports it. */
    public void append(byte[] bytes, int start, int length) {
        for (int done = 0; done < length; ) {
            ByteBuf piece = room(length - done);
            int part = Math.min(length - done, piece.writableBytes());
            piece.writeBytes(bytes, start + done, part);
            done += part;
            size += part;
        }
    }

    /** An empty buffer with the room that this one has left. */
    public ReplyBuffer rest() {
        return new ReplyBuffer(allocator, Math.max(0, maxBytes - size), bytes -> reserve.accept(size + bytes));
    }

    /** Appends its bytes to another, and leaves this empty. It copies, so that small values don't take a piece each. */
    public void moveTo(ReplyBuffer other) {
        while (!pieces.isEmpty()) {
            ByteBuf piece = pieces.getFirst();
            while (piece.isReadable()) {
                ByteBuf target = other.room(piece.readableBytes());
                int part = Math.min(piece.readableBytes(), target.writableBytes());
                target.writeBytes(piece, part);
                other.size += part;
            }
            pieces.removeFirst().release();
        }
        size = 0;
    }

    /** Cutting it to nothing frees all of its memory. */
    public void truncate(int to) {
        while (!pieces.isEmpty() && size - pieces.getLast().readableBytes() >= to) {
            size -= pieces.getLast().readableBytes();
            pieces.removeLast().release();
        }
        if (size > to) {
            pieces.getLast().writerIndex(pieces.getLast().writerIndex() - (size - to));
            size = to;
        }
    }

    /** Hands the bytes over, and leaves this empty. */
    public ByteBuf take() {
        ByteBuf whole = Unpooled.wrappedBuffer(pieces.toArray(ByteBuf[]::new));
        pieces.clear();
        size = 0;
        return whole;
    }

    private ByteBuf room(int wanted) {
        if (pieces.isEmpty() || !pieces.getLast().isWritable()) {
            reserve.accept((long) size + wanted);
            pieces.add(allocator.ioBuffer(Math.clamp((long) size + wanted, FIRST_PIECE_BYTES, MAX_PIECE_BYTES)));
        }
        return pieces.getLast();
    }
}
