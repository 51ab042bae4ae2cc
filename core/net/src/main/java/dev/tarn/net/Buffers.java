package dev.tarn.net;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory that all connections hold: half-received requests, unanswered calls and unread replies. Past the
 * limit it closes those that have been holding memory longest, so stalled clients lose their place, and others don't.
 */
final class Buffers {
    /** A connection that holds no more than this isn't counted, and takes no lock. */
    static final int OWN_BYTES = 32 << 10;

    final long limitBytes;

    /** In the order in which they went past their own bytes. */
    private final Set<Share> holders = new LinkedHashSet<>();

    private long totalBytes;

    Buffers(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    Share shareOf(Channel channel) {
        Share share = new Share(channel);
        channel.closeFuture().addListener(closed -> share.update());
        return share;
    }

    private synchronized void update(Share share) {
        count(share);
        if (totalBytes <= limitBytes) {
            return;
        }
        // Replies leave without a word to their share.
        List.copyOf(holders).forEach(this::count);
        for (Share oldest : List.copyOf(holders)) {
            // One reply may be larger than the limit, or the largest could never be sent.
            boolean spared = holders.size() == 1 && oldest.requestBytes() <= limitBytes;
            if (totalBytes > limitBytes && !spared) {
                oldest.evicted = true;
                count(oldest);
                Sockets.close(oldest.channel);
            }
        }
    }

    private void count(Share share) {
        long bytes = share.dueBytes();
        totalBytes += bytes - share.countedBytes;
        share.countedBytes = bytes;
        if (bytes > 0) {
            holders.add(share);
        } else {
            holders.remove(share);
        }
    }

    /** What one connection holds. Thread-safe. */
    final class Share {
        private final Channel channel;
        private final AtomicLong callBytes = new AtomicLong();
        private volatile long partialBytes;
        private volatile long countedBytes;
        private volatile boolean evicted;

        private Share(Channel channel) {
            this.channel = channel;
        }

        void setPartialBytes(long bytes) {
            partialBytes = bytes;
            update();
        }

        /** Counts from the next update. */
        void addCallBytes(long bytes) {
            callBytes.addAndGet(bytes);
        }

        /** False if an update can wait until the connection takes memory again. */
        boolean holdsAny() {
            return countedBytes != 0 || requestBytes() != 0;
        }

        void update() {
            if (countedBytes != 0 || dueBytes() != 0) {
                Buffers.this.update(this);
            }
        }

        private long requestBytes() {
            return partialBytes + callBytes.get();
        }

        private long dueBytes() {
            long bytes = requestBytes() + unsentBytes();
            return bytes <= OWN_BYTES || evicted || !channel.isOpen() ? 0 : bytes;
        }

        private long unsentBytes() {
            long room = channel.bytesBeforeUnwritable();
            return room > 0
                    ? channel.config().getWriteBufferHighWaterMark() - room
                    : channel.config().getWriteBufferLowWaterMark() + channel.bytesBeforeWritable();
        }
    }
}
