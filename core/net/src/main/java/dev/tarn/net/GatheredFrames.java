package dev.tarn.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.jspecify.annotations.Nullable;

/**
 * The frames that an event loop has lately made for one link, and that leave in one write. They leave at a flush, or as soon as
 * the loop makes a frame for another link, so one buffer serves all of its links. Only the loop may use it.
 */
@SuppressWarnings("ReferenceEquality")
final class GatheredFrames {
    /** The loop's own buffer, while nothing is in it. It grows with use, up to {@link Scratch#BYTES}. */
    private @Nullable ByteBuf spare;

    private @Nullable Batch batch;

    private static final class Batch {
        final Link link;
        final ByteBuf buffer;
        /** Whether the buffer is the loop's own. */
        final boolean reused;
        /** Bytes past this belong to a frame that was given up. */
        int committed;

        Batch(Link link, ByteBuf buffer, boolean reused) {
            this.link = link;
            this.buffer = buffer;
            this.reused = reused;
        }

        int room() {
            return (reused ? Scratch.BYTES : buffer.capacity()) - committed;
        }

        boolean isReserved() {
            return buffer.refCnt() > 1;
        }
    }

    /**
     * Room for a frame. The caller holds a reference, and passes it to {@link #commit} or releases it before the loop makes
     * another frame.
     *
     * @param loans null if the link's frames are always copied
     */
    ByteBuf reserve(Link link, @Nullable Loans loans, int bytes) {
        Batch open = batch;
        if (open == null
                || open.link != link
                || open.room() < bytes
                || open.isReserved()
                || (open.reused && loans != null && loans.wouldLend(bytes))) {
            flush();
            open = begin(link, loans, bytes);
            batch = open;
        }
        return open.buffer.writerIndex(open.committed).ensureWritable(bytes).retain();
    }

    private Batch begin(Link link, @Nullable Loans loans, int bytes) {
        ByteBuf lendable = loans == null ? null : loans.allocate(bytes);
        if (lendable != null) {
            return new Batch(link, lendable, false);
        }
        if (bytes > Scratch.BYTES) {
            return new Batch(link, ByteBufAllocator.DEFAULT.directBuffer(bytes), false);
        }
        ByteBuf own = spare == null ? ByteBufAllocator.DEFAULT.directBuffer(bytes) : spare.clear();
        spare = null;
        return new Batch(link, own, true);
    }

    void commit(ByteBuf reserved) {
        Batch open = batch;
        int end = reserved.writerIndex();
        reserved.release();
        if (open == null || open.buffer != reserved) {
            throw new IllegalStateException("Another frame was made before this one was finished");
        }
        open.committed = end;
    }

    void flush() {
        // A write that fails can lead to frames for other links.
        for (Batch full; (full = batch) != null; ) {
            batch = null;
            send(full);
        }
    }

    private void send(Batch full) {
        ByteBuf frames = full.buffer.writerIndex(full.committed);
        if (frames instanceof Loans.Lendable lendable) {
            lendable.send();
        } else if (!full.reused || frames.capacity() > Scratch.BYTES) {
            full.link.handOver(frames);
        } else {
            full.link.send(frames);
            // Whoever has kept a reservation must not write into another link's frames.
            if (full.isReserved() || spare != null) {
                frames.release();
            } else {
                spare = frames;
            }
        }
    }

    void release() {
        flush();
        if (spare != null) {
            spare.release();
            spare = null;
        }
    }
}
