package dev.tarn.store.lookup;

import dev.tarn.protocol.batch.Crc;
import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.protocol.batch.LittleEndian;
import dev.tarn.store.file.Mapping;
import dev.tarn.store.lookup.Probe.Stop;
import dev.tarn.store.memory.Arenas;
import dev.tarn.store.memory.MemoryPins;
import dev.tarn.store.memory.Prefetcher;
import dev.tarn.store.stream.StreamLayout;
import java.util.zip.CRC32C;

/**
 * Reads parts of a {@link LookupBatch}'s large values without touching the rest. An entry has one checksum, so the
 * first read takes it whole, and then {@link #remember}s a checksum of the excerpt: the entry's header and key, the
 * value's first bytes, and one range of the value.
 *
 * <p>A later read counts only if the entry's own checksum field and the excerpt's checksum are both as remembered. So
 * an overwritten or damaged entry is read whole again, and nothing ever has to be forgotten.
 */
public final class ExcerptReader {
    /** A smaller entry is read whole as quickly. */
    private static final int MIN_ENTRY_BYTES = 2048;

    private static final int MAX_RANGE_BYTES = 256 << 10;
    // A place is headBytes:16 rangeStart:28 rangeBytes:20, counted from the entry's start.
    private static final int HEAD_SHIFT = 48;
    private static final int START_SHIFT = 20;

    private final LookupBatch batch;
    private final DerivedValues derived;
    private final ExcerptTable table;
    private final Prefetcher prefetcher = new Prefetcher();
    /** For each key a place, or 0, then the entry's checksum above the excerpt's. */
    private long[] remembered = {};

    private long purpose;

    /** Keeps the compiler from dropping loads. */
    @SuppressWarnings("UnusedVariable")
    private int sum;

    public ExcerptReader(LookupBatch batch, DerivedValues derived) {
        this.batch = batch;
        this.derived = derived;
        table = derived.table;
    }

    /**
     * Takes the place of {@link LookupBatch#touch}, for a batch of so many keys.
     *
     * @param purpose a hash of all that decides which excerpt of a given value is wanted
     */
    public void prepare(int keys, long purpose) {
        this.purpose = purpose;
        if (remembered.length < 2 * keys) {
            remembered = new long[2 * keys];
        }
        int loaded = 0;
        for (int key = 0; key < keys; key++) {
            loaded += isLarge(key) ? table.touch(tag(key)) : 0;
        }
        sum = loaded;
        for (int key = 0; key < keys; key++) {
            if (isLarge(key)) {
                table.get(tag(key), remembered, 2 * key);
            } else {
                remembered[2 * key] = 0;
            }
        }
        int pin = MemoryPins.pin();
        try {
            prefetcher.begin(0);
            for (int key = 0; key < Math.min(keys, LookupBatch.TOUCH_KEYS); key++) {
                prefetch(key);
            }
            prefetcher.load();
            Mapping.raisePendingFault();
        } catch (IllegalStateException | InternalError _) {
            // A file was closed or cut short. The key that is affected fails again when it is read.
        } finally {
            MemoryPins.unpin(pin);
        }
    }

    /** Whether the key's value is worth an excerpt. */
    public boolean isLarge(int key) {
        return batch.locatedBytes(key) >= MIN_ENTRY_BYTES;
    }

    /** If true, the key has a value, and the batch's accessors describe its excerpt: its first bytes, then its range. If false, read the key from the batch. */
    public boolean read(int key) {
        if (!isKnown(key)) {
            return false;
        }
        Probe probe = batch.probe(key);
        long checksums = remembered[2 * key + 1];
        long place = remembered[2 * key];
        int valueEnd = headBytes(place) + rangeBytes(place);
        byte[] buffer = batch.bufferOf(valueEnd);
        if (!copy(probe, place, buffer) || checksums(buffer, Crc.of(buffer, 0, valueEnd)) != checksums) {
            return false;
        }
        boolean inStream = probe.stop == Stop.STREAM_ENTRY;
        int keyStart = (inStream ? StreamLayout.ENTRY : EntryLayout.BASE).headerBytes();
        int valueStart = keyStart + EntryLayout.keyLength(buffer, 0);
        long streamOffset = inStream ? StreamLayout.offset(buffer, 0) : -1;
        batch.show(valueStart, valueEnd - valueStart, streamOffset);
        return (!inStream || streamOffset >= probe.cut()) && probe.hasKey(buffer, keyStart, valueStart);
    }

    /** Notes the excerpt of the value that the batch has just found: its first bytes, and {@code [start, end)}. */
    public void remember(int key, int firstBytes, int start, int end) {
        int rangeBytes = end - start;
        if (rangeBytes > Math.min(batch.valueLength() / 2, MAX_RANGE_BYTES)) {
            return;
        }
        int headBytes = batch.valueStart() + firstBytes;
        int rangeStart = batch.valueStart() + start;
        CRC32C crc = new CRC32C();
        crc.update(batch.buffer(), 0, headBytes);
        crc.update(batch.buffer(), rangeStart, rangeBytes);
        long place = (long) headBytes << HEAD_SHIFT | (long) rangeStart << START_SHIFT | rangeBytes;
        table.put(tag(key), place, checksums(batch.buffer(), (int) crc.getValue()));
    }

    private long tag(int key) {
        return batch.probe(key).hash() ^ purpose;
    }

    /** A shorter entry may have replaced the one that is remembered. */
    private boolean isKnown(int key) {
        long place = remembered[2 * key];
        return headBytes(place) != 0 && rangeStart(place) + rangeBytes(place) <= batch.locatedBytes(key);
    }

    private static boolean copy(Probe probe, long place, byte[] buffer) {
        int headBytes = headBytes(place);
        // A copy from a file that was cut short fails late. It must not leave the last excerpt looking valid.
        EntryLayout.invalidate(buffer, 0);
        try {
            probe.mapping().copy(probe.position, buffer, 0, headBytes);
            probe.mapping().copy(probe.position + rangeStart(place), buffer, headBytes, rangeBytes(place));
            Mapping.raisePendingFault();
            return true;
        } catch (IllegalStateException | InternalError _) {
            Arenas.clearInterrupt();
            return false;
        }
    }

    private void prefetch(int key) {
        Probe probe = batch.probe(key);
        long place = remembered[2 * key];
        if (isKnown(key)) {
            prefetcher.addRange(probe.address(), Math.min(headBytes(place), probe.size));
            prefetcher.addRange(
                    probe.address() + rangeStart(place), Math.min(rangeBytes(place), LookupBatch.TOUCH_BYTES));
        } else if (probe.atEntry() && !derived.list(place, remembered[2 * key + 1], prefetcher)) {
            prefetcher.addRange(probe.address(), Math.min(probe.size, LookupBatch.TOUCH_BYTES));
        }
    }

    private static long checksums(byte[] entry, int ofExcerpt) {
        return (long) LittleEndian.getInt(entry, 0) << Integer.SIZE | Integer.toUnsignedLong(ofExcerpt);
    }

    private static int headBytes(long place) {
        return (int) (place >>> HEAD_SHIFT);
    }

    private static int rangeStart(long place) {
        return (int) ((place & ((1L << HEAD_SHIFT) - 1)) >>> START_SHIFT);
    }

    private static int rangeBytes(long place) {
        return (int) place & ((1 << START_SHIFT) - 1);
    }
}
