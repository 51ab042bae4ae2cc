package dev.tarn.net;

import io.netty.buffer.ByteBuf;

/** The calling side of {@link Loans}. A receipt travels with the next request, or alone once the connection is idle. */
final class Receipts {
    private int lastRead = Frames.FIRST_RECEIPT;
    private boolean due;

    /** For a connection that has ended. */
    void forget() {
        lastRead = Frames.FIRST_RECEIPT;
        due = false;
    }

    void read(int receipt) {
        lastRead = receipt;
        due = true;
    }

    /** Returning the last receipt again changes nothing, and needs no answer. */
    void repeat() {
        due = true;
    }

    boolean isDue() {
        return due;
    }

    void writeIfDue(ByteBuf out) {
        if (due) {
            due = false;
            Frames.writeReceipt(out, lastRead);
        }
    }
}
