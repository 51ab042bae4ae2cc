package dev.tarn.store.lookup;

import dev.tarn.store.io.DiskRead;
import dev.tarn.store.io.DiskReader;
import dev.tarn.store.io.ReadBuffer;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Brings the entries of a located {@link LookupBatch} into memory, from the cache or with one read each, all at once.
 * The batch then reads them as it does mapped ones. It is reused: {@link #fetch}, read the batch, {@link #release}.
 */
public final class ColdBatch {
    /** Entries beyond this are read through their mappings. */
    private static final long MAX_BYTES = 64 << 20;

    private final LookupBatch batch;
    private final ReadBuffer buffer = new ReadBuffer();
    private final List<ColdEntry> entries = new ArrayList<>();
    private final List<DiskRead> reads = new ArrayList<>();
    private final AtomicInteger pending = new AtomicInteger();

    public ColdBatch(LookupBatch batch) {
        this.batch = batch;
    }

    /** Doesn't block. The action runs on the executor, or on this thread if there is nothing to wait for. */
    public void fetch(Executor afterDisk, Runnable then) {
        long bytes = 0;
        for (int key = 0; key < batch.count(); key++) {
            ColdEntry entry = ColdEntry.of(batch.probe(key));
            if (entry != null && bytes + entry.bufferBytes() <= MAX_BYTES) {
                entries.add(entry);
                bytes += entry.bufferBytes();
            }
        }
        Runnable arrived = () -> {
            if (pending.decrementAndGet() == 0) {
                afterDisk.execute(then);
            }
        };
        MemorySegment memory = buffer.take(bytes);
        long at = 0;
        for (ColdEntry entry : entries) {
            if (!entry.fetchFromMemory(memory, at)) {
                reads.add(entry.read(arrived));
            }
            at += entry.bufferBytes();
        }
        pending.set(reads.size() + 1);
        if (!reads.isEmpty()) {
            DiskReader.shared().submit(reads);
        }
        if (pending.decrementAndGet() == 0) {
            then.run();
        }
    }

    /** How many entries the fetch has read from the disk. */
    public int diskReads() {
        return reads.size();
    }

    /** Offers the entries to the cache. The batch must not be read any more. */
    public void release() {
        entries.forEach(ColdEntry::remember);
        entries.clear();
        reads.clear();
        buffer.release();
    }
}
