package dev.tarn.store.io;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One context of Linux's AIO, which default containers allow, unlike io_uring. Any thread submits, and one
 * thread ends the reads. One that the kernel refuses or fails goes to the fallback, which finds out why.
 */
final class AioRing {
    /** More would only wait in the kernel, where a full queue blocks whoever submits. */
    static final int DEPTH = 96;

    // A struct iocb, whose other fields stay 0 for a read.
    private static final int BLOCK_BYTES = 64;
    private static final int FLAGS_AT = 12;
    private static final int DESCRIPTOR_AT = 20;
    private static final int BUFFER_AT = 24;
    private static final int LENGTH_AT = 32;
    private static final int POSITION_AT = 40;
    private static final int SIGNALS_AT = 56;
    private static final int EVENT_DESCRIPTOR_AT = 60;

    // A struct io_event. Both start with a word of ours, which holds the slot.
    private static final int EVENT_BYTES = 32;
    private static final int RESULT_AT = 16;

    /** Else the network thread would wait in the kernel whenever a slower thread is appending to the same file. */
    private static final int RWF_NOWAIT = 8;

    private static final ThreadLocal<MemorySegment> POINTERS =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(JAVA_LONG, DEPTH));

    private final long context;
    private final Consumer<DiskRead> fallback;
    private final MemorySegment blocks = Arena.ofAuto().allocate(DEPTH * BLOCK_BYTES, BLOCK_BYTES);
    private final MemorySegment events = Arena.ofAuto().allocate(DEPTH * EVENT_BYTES, EVENT_BYTES);
    private final @Nullable DiskRead[] ended = new DiskRead[DEPTH];
    private final int depth;

    // Guarded by this.
    private final @Nullable DiskRead[] inFlight = new DiskRead[DEPTH];
    private final int[] freeSlots = new int[DEPTH];
    private final Queue<DiskRead> waiting = new ArrayDeque<>();
    private int freeCount;

    private AioRing(long context, int depth, Consumer<DiskRead> fallback) {
        this.depth = depth;
        this.context = context;
        this.fallback = fallback;
        for (; freeCount < depth; freeCount++) {
            freeSlots[freeCount] = freeCount;
        }
    }

    /** One with a thread of its own. Empty if the system has no AIO, or no context left. */
    static Optional<AioRing> open(Consumer<DiskRead> fallback) {
        Optional<AioRing> opened = setUp(DEPTH, fallback);
        opened.ifPresent(ring -> Thread.ofPlatform().daemon().name("tarn-disk").start(() -> {
            while (true) {
                ring.reap(1);
            }
        }));
        return opened;
    }

    /** One whose owner must {@link #reap} whenever the eventfd is signalled. */
    static Optional<AioRing> openSignalling(int depth, int eventDescriptor, Consumer<DiskRead> fallback) {
        Optional<AioRing> opened = setUp(depth, fallback);
        opened.ifPresent(ring -> {
            for (long block = 0; block < ring.blocks.byteSize(); block += BLOCK_BYTES) {
                ring.blocks.set(JAVA_INT, block + SIGNALS_AT, 1);
                ring.blocks.set(JAVA_INT, block + EVENT_DESCRIPTOR_AT, eventDescriptor);
            }
        });
        return opened;
    }

    private static Optional<AioRing> setUp(int depth, Consumer<DiskRead> fallback) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment context = arena.allocate(JAVA_LONG);
            return Libc.ioSetup(depth, context) < 0
                    ? Optional.empty()
                    : Optional.of(new AioRing(context.get(JAVA_LONG, 0), depth, fallback));
        }
    }

    /** For the one thread that both submits and reaps. */
    void close() {
        while (freeCount < depth) {
            reap(1);
        }
        Libc.ioDestroy(context);
    }

    void submit(List<DiskRead> reads) {
        MemorySegment pointers = POINTERS.get();
        int count = prepare(reads, pointers);
        while (count > 0) {
            count = enter(pointers, count) ? 0 : prepare(List.of(), pointers);
        }
    }

    /** Gives the free slots to the reads that have waited longest, and returns how many. */
    private synchronized int prepare(List<DiskRead> reads, MemorySegment pointers) {
        waiting.addAll(reads);
        int count = 0;
        while (freeCount > 0 && !waiting.isEmpty()) {
            DiskRead read = waiting.remove();
            int descriptor = read.file().acquire();
            if (descriptor == DirectFile.NONE) {
                fallback.accept(read);
                continue;
            }
            int slot = freeSlots[--freeCount];
            inFlight[slot] = read;
            long block = (long) slot * BLOCK_BYTES;
            blocks.set(JAVA_LONG, block, slot);
            blocks.set(JAVA_INT, block + FLAGS_AT, RWF_NOWAIT);
            blocks.set(JAVA_INT, block + DESCRIPTOR_AT, descriptor);
            blocks.set(JAVA_LONG, block + BUFFER_AT, read.target().address());
            blocks.set(JAVA_LONG, block + LENGTH_AT, read.target().byteSize());
            blocks.set(JAVA_LONG, block + POSITION_AT, read.position());
            pointers.setAtIndex(JAVA_LONG, count++, blocks.address() + block);
        }
        return count;
    }

    /** False if the kernel refused some, whose slots are free again. */
    private boolean enter(MemorySegment pointers, int count) {
        boolean all = true;
        for (int next = 0; next < count; ) {
            long taken = Libc.ioSubmit(context, count - next, pointers.address() + (long) next * Long.BYTES);
            if (taken > 0) {
                next += (int) taken;
            } else {
                all = false;
                fallback.accept(vacate((pointers.getAtIndex(JAVA_LONG, next++) - blocks.address()) / BLOCK_BYTES));
            }
        }
        return all;
    }

    /** Ends the reads that have arrived, once there are so many. */
    void reap(int awaited) {
        long count = Libc.ioGetEvents(context, awaited, DEPTH, events);
        for (int i = 0; i < count; i++) {
            ended[i] = vacate(events.get(JAVA_LONG, (long) i * EVENT_BYTES));
        }
        submit(List.of());
        for (int i = 0; i < count; i++) {
            DiskRead read = requireNonNull(ended[i]);
            ended[i] = null;
            long result = events.get(JAVA_LONG, (long) i * EVENT_BYTES + RESULT_AT);
            if (result < 0) {
                fallback.accept(read);
            } else {
                read.end((int) result);
            }
        }
    }

    private synchronized DiskRead vacate(long slot) {
        DiskRead read = requireNonNull(inFlight[(int) slot]);
        inFlight[(int) slot] = null;
        freeSlots[freeCount++] = (int) slot;
        read.file().release();
        return read;
    }
}
