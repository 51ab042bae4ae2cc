package dev.tarn.store.lookup;

import dev.tarn.store.file.Mapping;
import dev.tarn.store.io.DirectFile;
import dev.tarn.store.io.DiskRead;
import dev.tarn.store.io.DiskReader;
import dev.tarn.store.io.ReadBuffer;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Brings the entries of a located {@link LookupBatch} into memory, from the cache or with one read each. The batch then reads them
 * as it does mapped ones. It is reused: {@link #fetch}, read the batch, {@link #release}.
 *
 * <p>A read takes a whole block, however small its entry. So a wide batch is read in slices, and each slice's entries are packed
 * together before the next slice takes the rest of the buffer.
 */
public final class ColdBatch {
    /** Entries beyond this are read through their mappings. */
    private static final long MAX_BYTES = 64 << 20;

    /** The least that a buffer has for the blocks around a slice's entries. */
    private static final long PADDING_BYTES = 1 << 20;

    private static final int SLICE_KEYS = 512;

    private final LookupBatch batch;
    private final ReadBuffer buffer = new ReadBuffer();
    private final List<ColdEntry> slice = new ArrayList<>();
    private final List<DiskRead> reads = new ArrayList<>();
    private final AtomicInteger pending = new AtomicInteger();
    private MemorySegment memory = MemorySegment.NULL;
    private long packedBytes;
    private int nextKey;
    private int diskReads;

    public ColdBatch(LookupBatch batch) {
        this.batch = batch;
    }

    /** The memory that a fetch of so many small entries holds. */
    public static long heldBytes(int keys) {
        return ReadBuffer.heldBytes(Math.min((long) keys * DirectFile.BLOCK_BYTES, PADDING_BYTES));
    }

    /** The memory that a fetch would hold until its release. */
    public long heldBytes() {
        return ReadBuffer.heldBytes(bufferBytes());
    }

    private long bufferBytes() {
        long stored = 0;
        long padded = 0;
        for (int key = 0; key < batch.count(); key++) {
            ColdEntry entry = ColdEntry.of(batch.probe(key));
            if (entry != null) {
                stored += batch.locatedBytes(key);
                padded += entry.bufferBytes();
            }
        }
        return Math.min(padded, Math.min(stored, MAX_BYTES) + PADDING_BYTES);
    }

    /** Doesn't block. The action runs on the executor, or on this thread if there is nothing to wait for. */
    public void fetch(Executor afterDisk, Runnable then) {
        memory = buffer.take(bufferBytes());
        if (fetchSlices(afterDisk, then)) {
            then.run();
        }
    }

    /** False if the disk is at work, and the executor will go on. */
    private boolean fetchSlices(Executor afterDisk, Runnable then) {
        Runnable arrived = () -> {
            if (pending.decrementAndGet() == 0) {
                afterDisk.execute(() -> resume(afterDisk, then));
            }
        };
        while (nextKey < batch.count()) {
            pack();
            fillSlice(arrived);
            diskReads += reads.size();
            pending.set(reads.size() + 1);
            if (!reads.isEmpty()) {
                DiskReader.shared().submit(reads);
            }
            if (pending.decrementAndGet() > 0) {
                return false;
            }
        }
        return true;
    }

    private void resume(Executor afterDisk, Runnable then) {
        boolean ended = true;
        try {
            ended = fetchSlices(afterDisk, then);
        } finally {
            // After a failure too: the keys that are left are read through their mappings.
            if (ended) {
                then.run();
            }
        }
    }

    private void pack() {
        if (!slice.isEmpty()) {
            slice.forEach(ColdEntry::remember);
            Mapping whole = new Mapping(memory);
            for (ColdEntry entry : slice) {
                packedBytes = entry.moveTo(whole, packedBytes);
            }
            slice.clear();
            reads.clear();
        }
    }

    private void fillSlice(Runnable arrived) {
        long at = (packedBytes + DirectFile.BLOCK_BYTES - 1) & -DirectFile.BLOCK_BYTES;
        for (; nextKey < batch.count() && slice.size() < SLICE_KEYS; nextKey++) {
            ColdEntry entry = ColdEntry.of(batch.probe(nextKey));
            if (entry != null && at + entry.bufferBytes() <= memory.byteSize()) {
                slice.add(entry);
                if (!entry.fetchFromMemory(memory, at)) {
                    reads.add(entry.read(arrived));
                }
                at += entry.bufferBytes();
            } else if (entry != null && !slice.isEmpty()) {
                return;
            }
        }
    }

    /** How many entries the fetch has read from the disk. */
    public int diskReads() {
        return diskReads;
    }

    /** Offers the entries to the cache. The batch must not be read any more. */
    public void release() {
        slice.forEach(ColdEntry::remember);
        slice.clear();
        reads.clear();
        buffer.release();
        memory = MemorySegment.NULL;
        packedBytes = 0;
        nextKey = 0;
        diskReads = 0;
    }
}
