package dev.tarn.server.send;

import dev.tarn.net.Lender;
import dev.tarn.store.io.Libc;
import dev.tarn.store.io.NativeMemory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.FastThreadLocal;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A bounded pool of the memory that large replies are sent from. Each event loop fills one slab at a time. Slabs come
 * round in order: by then no other core has them in its cache, and writing to them costs less.
 */
public final class ReplySlabs implements Lender {
    static final int SLAB_BYTES = 512 << 10;
    private static final int CACHE_LINE_BYTES = 64;

    private final Queue<Slab> free = new ConcurrentLinkedQueue<>();
    private final FastThreadLocal<Filler> fillers = new FastThreadLocal<>() {
        @Override
        protected Filler initialValue() {
            return new Filler();
        }

        @Override
        protected void onRemoval(Filler filler) {
            filler.close();
        }
    };

    ReplySlabs(int slabs) {
        MemorySegment all = NativeMemory.allocate((long) slabs * SLAB_BYTES, Arena.ofAuto());
        for (long i = 0; i < slabs; i++) {
            free.add(new Slab(all.asSlice(i * SLAB_BYTES, SLAB_BYTES)));
        }
    }

    /** From 32 to 128 MB, which take memory only once they have been used. */
    public static Lender forCores(int cores) {
        return Epoll.isAvailable() ? new ReplySlabs(Math.clamp(16L * cores, 64, 256)) : Lender.NONE;
    }

    @Override
    public @Nullable Loan lend(int bytes) {
        return bytes > SLAB_BYTES ? null : fillers.get().lend(bytes);
    }

    int freeSlabs() {
        return free.size();
    }

    /** One loop fills it. Its loans may end on others, since connections move. */
    private final class Slab {
        final MemorySegment memory;
        int usedBytes;
        final AtomicInteger holders = new AtomicInteger();
        volatile boolean abandoned;

        Slab(MemorySegment memory) {
            this.memory = memory;
        }

        /** An abandoned slab gets new pages, and the kernel keeps the old ones for as long as it needs them. */
        void release() {
            if (holders.decrementAndGet() == 0
                    && (!abandoned || Libc.advise(memory.address(), SLAB_BYTES, Libc.MADV_DONTNEED))) {
                abandoned = false;
                usedBytes = 0;
                free.add(this);
            }
        }
    }

    private final class Filler {
        private final @Nullable SplicePipe pipe = SplicePipe.openIfAllowed();
        private @Nullable Slab current;

        @Nullable
        Loan lend(int bytes) {
            if (pipe == null || !pipe.isOpen()) {
                return null;
            }
            if (current == null || SLAB_BYTES - current.usedBytes < bytes) {
                leave();
                current = free.poll();
                if (current == null) {
                    return null;
                }
                current.holders.set(1);
            }
            return new SlabLoan(current, pipe);
        }

        private void leave() {
            if (current != null) {
                current.release();
                current = null;
            }
        }

        void close() {
            leave();
            if (pipe != null) {
                pipe.close();
            }
        }
    }

    /** It takes the rest of its slab, and gives back what it doesn't send. */
    private static final class SlabLoan implements Loan {
        private final Slab slab;
        private final SplicePipe pipe;
        private final int start;

        SlabLoan(Slab slab, SplicePipe pipe) {
            this.slab = slab;
            this.pipe = pipe;
            start = slab.usedBytes;
            slab.usedBytes = SLAB_BYTES;
            slab.holders.incrementAndGet();
        }

        @Override
        public ByteBuffer memory() {
            return slab.memory.asSlice(start).asByteBuffer();
        }

        @Override
        public int send(FileDescriptor socket, int bytes) {
            slab.usedBytes = start + Math.ceilDiv(bytes, CACHE_LINE_BYTES) * CACHE_LINE_BYTES;
            return (int) pipe.send(socket, slab.memory.asSlice(start, bytes));
        }

        @Override
        public void end() {
            slab.release();
        }

        @Override
        public void abandon() {
            slab.abandoned = true;
            slab.release();
        }
    }
}
