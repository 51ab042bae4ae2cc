package dev.tarn.net;

import dev.tarn.net.Lender.Loan;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import io.netty.channel.unix.FileDescriptor;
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
    private final Link link;
    private final FileDescriptor socket;
    private final Queue<Loan> open = new ArrayDeque<>();
    private int lastReturned = Frames.FIRST_RECEIPT;
    private boolean offered;
    private boolean quiet;

    /** Replies in a loan's memory, until they outgrow it. */
    final class Lendable extends UnpooledDirectByteBuf {
        private final Loan loan;
        private final int loanBytes;

        private Lendable(Loan loan, ByteBuffer memory) {
            super(ByteBufAllocator.DEFAULT, memory, Integer.MAX_VALUE);
            this.loan = loan;
            loanBytes = memory.capacity();
            clear();
        }

        /** Lends what the socket takes at once, sends a copy of the rest, and releases the buffer. */
        void send() {
            boolean lends = capacity() == loanBytes && isWritable(Frames.HEADER_BYTES) && link.isClear();
            if (lends) {
                open.add(loan);
                Frames.writeReceipt(this, lastReturned + open.size());
                skipBytes(loan.send(socket, writerIndex()));
            }
            link.send(this);
            if (!lends) {
                loan.end();
            }
            release();
        }
    }

    private Loans(Lender lender, Link link, FileDescriptor socket) {
        this.lender = lender;
        this.link = link;
        this.socket = socket;
    }

    /** Null if the link's bytes can't go to its socket as they are, as with TLS. */
    static @Nullable Loans on(Link link, Lender lender) {
        FileDescriptor socket = link.plainSocket();
        return socket == null ? null : new Loans(lender, link, socket);
    }

    /** The caller has read all that was sent up to this receipt. Its first one tells that it returns them. */
    void returned(int receipt) {
        offered = true;
        while (!open.isEmpty() && receipt - lastReturned > 0) {
            open.remove().end();
            lastReturned++;
        }
    }

    /** Call it when bytes arrive, with the time since the last ones. */
    void heardAfter(long pauseNanos) {
        quiet = pauseNanos > BUSY_NANOS && (quiet || (pauseNanos > QUIET_NANOS && !open.isEmpty()));
    }

    boolean wouldLend(int bytes) {
        return bytes >= MIN_BYTES && offered && !quiet && open.size() < MAX_OPEN;
    }

    /** A buffer that must be sent; null if the replies are to be copied. */
    @Nullable
    Lendable allocate(int bytes) {
        Loan loan = wouldLend(bytes) ? lender.lend(bytes + Frames.HEADER_BYTES) : null;
        return loan == null ? null : new Lendable(loan, loan.memory());
    }

    void close() {
        offered = false;
        while (!open.isEmpty()) {
            open.remove().abandon();
        }
    }
}
