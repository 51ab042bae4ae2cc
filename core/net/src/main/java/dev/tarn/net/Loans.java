package dev.tarn.net;

import dev.tarn.net.Lender.Loan;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollSocketChannel;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The large replies that one connection has sent without a copy. The kernel reads them from our memory at any time until
 * the caller has them. So each ends in a numbered RECEIPT frame, and its memory stays as it is until the caller returns
 * that. Only the event loop may use it.
 */
final class Loans {
    /** Below this the second system call costs more than the copy. */
    private static final int MIN_BYTES = 20 << 10;

    /** Bounds what a caller holds once it has stopped reading. */
    private static final int MAX_OPEN = 8;

    /** A caller that pauses this long returns each receipt in a message of its own, which costs both ends more than a copy. */
    private static final long QUIET_NANOS = 20_000_000;

    private static final long BUSY_NANOS = 2_000_000;

    private final Lender lender;
    private final Queue<Loan> open = new ArrayDeque<>();
    private int lastReturned = Frames.FIRST_RECEIPT;
    private boolean offered;
    private boolean quiet;

    /** Replies in a loan's memory, until they outgrow it. */
    static final class Lendable extends UnpooledDirectByteBuf {
        private final Loan loan;
        private final int loanBytes;

        private Lendable(ByteBufAllocator allocator, Loan loan, ByteBuffer memory) {
            super(allocator, memory, Integer.MAX_VALUE);
            this.loan = loan;
            loanBytes = memory.capacity();
            clear();
        }
    }

    Loans(Lender lender) {
        this.lender = lender;
    }

    /** The caller has read all that was sent up to this receipt. Its first one tells that it returns them. */
    void returned(ChannelHandlerContext context, int receipt) {
        // With TLS another handler comes first, and has to see the bytes.
        offered = context.channel() instanceof EpollSocketChannel
                && context.equals(context.pipeline().firstContext());
        while (!open.isEmpty() && receipt - lastReturned > 0) {
            open.remove().end();
            lastReturned++;
        }
    }

    /** Call it when bytes arrive, with the time since the last ones. */
    void heardAfter(long pauseNanos) {
        quiet = pauseNanos > BUSY_NANOS && (quiet || (pauseNanos > QUIET_NANOS && !open.isEmpty()));
    }

    /** A buffer that must be passed to {@link #send}; null if the replies are to be copied. */
    @Nullable
    Lendable allocate(ChannelHandlerContext context, int bytes) {
        Loan loan = offered && !quiet && bytes >= MIN_BYTES && open.size() < MAX_OPEN
                ? lender.lend(bytes + Frames.HEADER_BYTES)
                : null;
        return loan == null ? null : new Lendable(context.alloc(), loan, loan.memory());
    }

    /** Lends what the socket takes at once, writes a copy of the rest to the channel, and releases the buffer. */
    void send(ChannelHandlerContext context, Lendable replies) {
        boolean lends =
                replies.capacity() == replies.loanBytes && replies.isWritable(Frames.HEADER_BYTES) && drain(context);
        if (lends) {
            open.add(replies.loan);
            Frames.writeReceipt(replies, lastReturned + open.size());
            replies.skipBytes(replies.loan.send(((EpollSocketChannel) context.channel()).fd(), replies.writerIndex()));
        }
        if (replies.isReadable()) {
            ByteBuf rest = context.alloc().directBuffer(replies.readableBytes());
            context.write(rest.writeBytes(replies), context.voidPromise());
        }
        if (!lends) {
            replies.loan.end();
        }
        replies.release();
    }

    /** False if the channel still has bytes that must go first. */
    private static boolean drain(ChannelHandlerContext context) {
        Channel channel = context.channel();
        context.flush();
        return channel.isActive()
                && channel.bytesBeforeUnwritable() > channel.config().getWriteBufferHighWaterMark();
    }

    void close() {
        offered = false;
        while (!open.isEmpty()) {
            open.remove().abandon();
        }
    }
}
