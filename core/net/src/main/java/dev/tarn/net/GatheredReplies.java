package dev.tarn.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import org.jspecify.annotations.Nullable;

/**
 * The replies to the requests that one connection has delivered together. Small ones share a buffer, since a buffer
 * and its trip through the pipeline cost as much as reading a key. Only the event loop may use it.
 */
final class GatheredReplies {
    private static final int SHARED_BYTES = 32 << 10;
    /** Each write may have to wake the peer, which costs more than copying replies that have left the processor's cache. */
    private static final int FLUSH_BYTES = 1 << 20;

    private final Loans loans;
    private @Nullable ByteBuf buffer;
    /** Bytes past this belong to a reply that was given up. */
    private int committed;

    private int unflushedBytes;

    GatheredReplies(Loans loans) {
        this.loans = loans;
    }

    /** Room for a frame. The caller holds a reference, and passes it to {@link #commit} or releases it. */
    ByteBuf reserve(ChannelHandlerContext context, int bytes) {
        ByteBuf shared = buffer;
        if (shared == null || shared.capacity() - committed < bytes) {
            // The first may be the only one.
            int capacity = shared == null ? bytes : Math.max(bytes, SHARED_BYTES);
            write(context);
            shared = loans.allocate(context, bytes);
            shared = shared == null ? context.alloc().directBuffer(capacity) : shared;
            buffer = shared;
        }
        return shared.writerIndex(committed).retain();
    }

    void commit(ChannelHandlerContext context, ByteBuf reserved) {
        unflushedBytes += reserved.writerIndex() - committed;
        committed = reserved.writerIndex();
        reserved.release();
        if (unflushedBytes > FLUSH_BYTES) {
            flush(context);
        }
    }

    void flush(ChannelHandlerContext context) {
        write(context);
        unflushedBytes = 0;
        context.flush();
    }

    private void write(ChannelHandlerContext context) {
        ByteBuf full = buffer;
        if (full != null) {
            full.writerIndex(committed);
            buffer = null;
            committed = 0;
            if (full instanceof Loans.Lendable lendable) {
                loans.send(context, lendable);
            } else {
                context.write(full, context.voidPromise());
            }
        }
    }
}
