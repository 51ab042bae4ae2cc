package dev.tarn.store.lookup;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.google.common.base.Suppliers;
import dev.tarn.protocol.batch.LittleEndian;
import dev.tarn.store.io.NativeMemory;
import dev.tarn.store.lookup.Probe.Stop;
import dev.tarn.store.memory.Prefetcher;
import dev.tarn.store.stream.LogClock;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Keeps what reads have worked out from entries, such as an unpacked field or a merged row. A value is tied to its entry's
 * file and place, which no other entry ever has, so a write has nothing to invalidate.
 *
 * <p>The values lie in a ring off the heap, where the newest overwrite the oldest and the collector has nothing to copy.
 * Readers take no lock: they copy a record, and then check that the ring hasn't come round to it.
 */
public final class DerivedValues {
    private static final long MAX_BYTES = 256 << 20;
    private static final int HEAP_SHARE = 16;
    /** No record takes more than this share of the ring. */
    private static final int FEWEST_RECORDS = 64;

    private static final int LINE_BYTES = 64;
    // A record is file:8 place:8 purpose:8 streamOffset:8 untilMs:8 keyLength:4, the key, the value.
    private static final int PLACE_AT = 8;
    private static final int PURPOSE_AT = 16;
    private static final int OFFSET_AT = 24;
    private static final int UNTIL_AT = 32;
    private static final int KEY_LENGTH_AT = 40;
    private static final int KEY_AT = 44;

    private final long lapBytes;
    /** With room past the lap's end, so that no record wraps round. */
    private final Supplier<MemorySegment> ring;
    /** Has each record's size, and then its start. No size is as high as an {@link ExcerptReader}'s first word. */
    final ExcerptTable table = new ExcerptTable();

    private final Lock writing = new ReentrantLock();
    /** Counts on through all laps, as the records' starts do. */
    private volatile long end;

    /** It takes memory only as it fills. */
    public DerivedValues() {
        this(Math.min(MAX_BYTES, Runtime.getRuntime().maxMemory() / HEAP_SHARE));
    }

    DerivedValues(long lapBytes) {
        this.lapBytes = lapBytes;
        ring = Suppliers.memoize(() -> NativeMemory.allocate(lapBytes + lapBytes / FEWEST_RECORDS, Arena.ofAuto()));
    }

    /**
     * If true, the batch's accessors describe the value that was kept for a located key, as if it had been read.
     *
     * @param purpose a hash of all that the value depends on beside the entry
     */
    public boolean recall(LookupBatch batch, int key, long purpose, LogClock clock) {
        Probe probe = batch.probe(key);
        if (end == 0 || !probe.atEntry()) {
            return false;
        }
        long[] found = batch.words;
        table.get(probe.hash() ^ purpose, found, 0);
        int size = (int) found[0];
        int valueStart = KEY_AT + probe.keyLength;
        if (size < valueStart || !isRecord(found[0], found[1])) {
            return false;
        }
        byte[] record = batch.bufferOf(size);
        MemorySegment.copy(ring.get(), JAVA_BYTE, found[1] % lapBytes, record, 0, size);
        long offset = LittleEndian.getLong(record, OFFSET_AT);
        batch.show(valueStart, size - valueStart, offset);
        return !isOverwritten(found[1])
                && LittleEndian.getLong(record, 0) == probe.fileId()
                && LittleEndian.getLong(record, PLACE_AT) == probe.placeInFile()
                && LittleEndian.getLong(record, PURPOSE_AT) == purpose
                && LittleEndian.getLong(record, UNTIL_AT) > clock.expiry().highestMsSince(offset - 1)
                && LittleEndian.getInt(record, KEY_LENGTH_AT) == probe.keyLength
                && probe.hasKey(record, KEY_AT, valueStart)
                && (probe.stop != Stop.STREAM_ENTRY || offset >= probe.cut());
    }

    /**
     * Keeps a value that comes from the entry which the batch has just read for the key. It may decline.
     *
     * @param streamOffset what {@link LookupBatch#streamOffset} is to say of it
     * @param untilMs it counts only until the log's clock has shown this time, from that offset on
     */
    public void keep(LookupBatch batch, int key, long purpose, long streamOffset, long untilMs, byte[] value) {
        Probe probe = batch.probe(key);
        long size = (long) KEY_AT + probe.keyLength + value.length;
        if (untilMs == Long.MIN_VALUE || !probe.atEntry() || size > lapBytes / FEWEST_RECORDS || !writing.tryLock()) {
            return;
        }
        try {
            long start = end;
            end = start + Math.ceilDiv(size, LINE_BYTES) * LINE_BYTES;
            VarHandle.storeStoreFence();
            ByteBuffer record = ring.get().asSlice(start % lapBytes, size).asByteBuffer();
            record.order(ByteOrder.LITTLE_ENDIAN).putLong(probe.fileId()).putLong(probe.placeInFile());
            record.putLong(purpose).putLong(streamOffset).putLong(untilMs).putInt(probe.keyLength);
            record.put(probe.keyBytes(), probe.keyStart, probe.keyLength).put(value);
            VarHandle.releaseFence();
            table.put(probe.hash() ^ purpose, size, start);
        } finally {
            writing.unlock();
        }
    }

    /** Lists the first bytes of the record that two words of the table name. False if they name none. */
    boolean list(long size, long start, Prefetcher prefetcher) {
        if (!isRecord(size, start)) {
            return false;
        }
        prefetcher.addRange(ring.get().address() + start % lapBytes, (int) Math.min(size, LookupBatch.TOUCH_BYTES));
        return true;
    }

    private boolean isRecord(long size, long start) {
        return size > 0 && size <= lapBytes / FEWEST_RECORDS && !isOverwritten(start);
    }

    private boolean isOverwritten(long start) {
        VarHandle.acquireFence();
        return end > start + lapBytes;
    }
}
