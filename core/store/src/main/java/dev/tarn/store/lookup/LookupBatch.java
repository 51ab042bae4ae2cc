package dev.tarn.store.lookup;

import dev.tarn.protocol.batch.Crc;
import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.store.base.Base;
import dev.tarn.store.base.Checkpoint;
import dev.tarn.store.file.Mapping;
import dev.tarn.store.lookup.Probe.Stop;
import dev.tarn.store.memory.Arenas;
import dev.tarn.store.memory.MemoryPins;
import dev.tarn.store.memory.Prefetcher;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamLayout;
import dev.tarn.store.stream.StreamStore;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads keys of any partitions: a key's delta or last stream entry at or above the cut, else its value in the bases. One per
 * thread, reused; it allocates only to grow.
 *
 * <p>{@link #clear}, {@link #add} each key, {@link #run}, then {@link #read} each. Every stage is a tight loop over all
 * keys, so that their cache misses overlap. A stream position that was seen before {@code run} holds for the answers.
 *
 * <p>For keys whose source {@linkplain LookupSource#isCold is cold}, have a {@link ColdBatch} fetch the entries once they are
 * {@linkplain #locate located}.
 */
public final class LookupBatch {
    public enum Result {
        FOUND,
        /** Never written, or deleted. */
        ABSENT,
        /** What the key reads as has to be worked out from its {@link LookupBatch#entry}. */
        DELTA,
        CORRUPT,
        /** A store is closed, the base is not sealed, or the stream is trimmed past the cut. */
        CLOSED
    }

    /** For {@link #setConditions}. */
    public static final long NOT_HELD = -1;

    /** Past this much of an entry, the processor's own prefetcher has caught on. */
    static final int TOUCH_BYTES = 1100;
    /** More would push the first ones out of the cache again. */
    static final int TOUCH_KEYS = 500;

    private static final int KEPT_BUFFER_BYTES = 1 << 20;

    /** Room for what an {@link ExcerptTable} has of one key. */
    final long[] words = new long[2];

    private final Prefetcher prefetcher = new Prefetcher();
    private Probe[] probes = {};
    private int count;
    // The numbers of the keys to search for in each store.
    private int[] forStream = {};
    private int[] forBase = {};
    private int streamKeys;
    private int baseKeys;
    private byte[] buffer = {};
    private int valueStart;
    private int valueLength;
    private long streamOffset;

    public void clear() {
        removeFrom(0);
        if (buffer.length > KEPT_BUFFER_BYTES) {
            buffer = new byte[0];
        }
    }

    /** Takes back the keys that were added last, before they are located. */
    public void removeFrom(int first) {
        for (int i = first; i < count; i++) {
            probes[i].release();
        }
        count = first;
    }

    /**
     * Adds a key, whose bytes must not change until it has been read.
     *
     * @param hash its {@code KeyHash}
     * @return its number in the batch
     */
    public int add(byte[] keyBytes, int start, int length, long hash, LookupSource source) {
        if (count == probes.length) {
            grow();
        }
        probes[count].set(keyBytes, start, length, hash, source);
        return count++;
    }

    /** The same, for a key that has a source to itself. */
    public int add(
            byte[] keyBytes, int start, int length, long hash, StreamStore stream, @Nullable Base base, long cut) {
        return add(keyBytes, start, length, hash, new LookupSource(stream, base, cut));
    }

    /**
     * For a key that has been added.
     *
     * @param shownBelow its writes from this offset on may be left out. The store must have been complete there
     * @param heldPosition one past the offset of the plain put whose value the caller has, 0 for the pushed value, or
     *     {@link #NOT_HELD}. The indexes alone then tell whether that is still the key's
     */
    public void setConditions(int key, long shownBelow, long heldPosition) {
        probes[key].setConditions(shownBelow, heldPosition);
    }

    /** Whether a located key still has the value that the caller holds. If so, don't read it. */
    public boolean isUnchanged(int key) {
        return probes[key].stop == Stop.UNCHANGED;
    }

    private void grow() {
        probes = Arrays.copyOf(probes, Math.max(1, count * 2));
        for (int i = count; i < probes.length; i++) {
            probes[i] = new Probe();
        }
        forStream = new int[probes.length];
        forBase = new int[probes.length];
    }

    public void run() {
        locate();
        touch();
    }

    /** Finds where each key's entry lies, from the indexes alone. */
    public void locate() {
        int pin = MemoryPins.pin();
        try {
            fetchTags();
            sortByTags();
            searchStream();
            searchBase();
            Mapping.raisePendingFault();
        } catch (IllegalStateException | InternalError _) {
            Arenas.clearInterrupt();
            // One by one, to find out which keys it concerns.
            streamKeys = count;
            for (int i = 0; i < count; i++) {
                forStream[i] = i;
                start(probes[i]);
            }
        } finally {
            MemoryPins.unpin(pin);
        }
    }

    private void fetchTags() {
        prefetcher.begin(count);
        for (int i = 0; i < count; i++) {
            probes[i].listTags(prefetcher);
        }
        prefetcher.load();
    }

    /** The later loops then each treat all their keys alike, which the processor can foresee. */
    private void sortByTags() {
        int inStream = 0;
        for (int i = 0; i < count; i++) {
            forStream[inStream] = i;
            forBase[i - inStream] = i;
            inStream += probes[i].checkTags();
        }
        streamKeys = inStream;
        baseKeys = count - inStream;
    }

    private void searchStream() {
        prefetcher.begin(2 * streamKeys);
        for (int i = 0; i < streamKeys; i++) {
            probes[forStream[i]].listStreamSlot(prefetcher);
        }
        prefetcher.load();
        for (int i = 0; i < streamKeys; i++) {
            if (!probes[forStream[i]].startInStream()) {
                forBase[baseKeys++] = forStream[i];
            }
        }
    }

    private void searchBase() {
        prefetcher.begin(2 * baseKeys);
        for (int i = 0; i < baseKeys; i++) {
            probes[forBase[i]].listBaseSlot(prefetcher);
        }
        prefetcher.load();
        for (int i = 0; i < baseKeys; i++) {
            probes[forBase[i]].startInBase();
        }
    }

    /**
     * Pulls a line from each located entry's first pages into the processor's cache, so that their page walks overlap.
     * Loading more lines costs more than it saves the copy. Waits for the disk if an entry is cold.
     */
    public void touch() {
        int pin = MemoryPins.pin();
        try {
            int keys = Math.min(count, TOUCH_KEYS);
            prefetcher.begin(2 * keys);
            for (int i = 0; i < keys; i++) {
                probes[i].listEntryPages(prefetcher);
            }
            prefetcher.load();
            Mapping.raisePendingFault();
        } catch (IllegalStateException | InternalError _) {
            // A file was closed or cut short. The key that is affected fails again when it is read.
        } finally {
            MemoryPins.unpin(pin);
        }
    }

    /** About how many bytes reading a located key will touch; 0 if the indexes have settled it. */
    public int locatedBytes(int key) {
        return probes[key].size;
    }

    /** The sum for the keys {@code [first, end)}. */
    public long locatedBytes(int first, int end) {
        long bytes = 0;
        for (int i = first; i < end; i++) {
            bytes += probes[i].size;
        }
        return bytes;
    }

    /**
     * Copies a located key's entry into the {@link #buffer} and checks it there, so that nothing that happens to the
     * file afterwards matters. The accessors below describe it until the next read.
     */
    public Result read(int key) {
        Probe probe = probes[key];
        streamOffset = -1;
        valueLength = 0;
        while (probe.atEntry()) {
            try {
                Result result = probe.stop == Stop.STREAM_ENTRY ? readStreamEntry(probe) : readBaseEntry(probe);
                Mapping.raisePendingFault();
                if (result != null) {
                    return result;
                }
                walk(probe, Probe::resume);
            } catch (IllegalStateException _) {
                Arenas.clearInterrupt();
                retryIfMoved(probe);
            } catch (InternalError _) {
                streamOffset = -1;
                return Result.CORRUPT;
            }
        }
        return switch (probe.stop) {
            case ABSENT -> Result.ABSENT;
            case CLOSED, UNCHANGED -> Result.CLOSED;
            default -> Result.CORRUPT;
        };
    }

    public byte[] buffer() {
        return buffer;
    }

    public int valueStart() {
        return valueStart;
    }

    public int valueLength() {
        return valueLength;
    }

    /** A copy of the value. */
    public byte[] value() {
        return Arrays.copyOfRange(buffer, valueStart, valueStart + valueLength);
    }

    /** The offset of the stream entry that answered, deletes too, or -1 if none did. */
    public long streamOffset() {
        return streamOffset;
    }

    /** A copy of the entry that has just been read for this key, from a stream store or as a checkpoint's delta. */
    public StreamEntry entry(int key) {
        Checkpoint checkpoint = probes[key].checkpoint();
        return checkpoint == null ? StreamLayout.read(buffer, 0) : checkpoint.entry(probes[key].key(), value());
    }

    /** For a key that was read as CORRUPT: the base that is damaged, or null if a stream store is. */
    public @Nullable Base damagedBase(int key) {
        return probes[key].base();
    }

    public byte[] key(int key) {
        return probes[key].key();
    }

    public long hash(int key) {
        return probes[key].hash();
    }

    public int count() {
        return count;
    }

    /** How many keys the stream's tags let through. Only those can be at a stream entry. */
    int streamKeys() {
        return streamKeys;
    }

    Probe probe(int key) {
        return probes[key];
    }

    /** The {@link #buffer}, with room for so many bytes. */
    byte[] bufferOf(int size) {
        if (buffer.length < size) {
            buffer = new byte[Math.max(size, Math.min(buffer.length * 2, KEPT_BUFFER_BYTES))];
        }
        return buffer;
    }

    /** Has the accessors describe a value that another has put in the buffer. */
    void show(int start, int length, long offset) {
        valueStart = start;
        valueLength = length;
        streamOffset = offset;
    }

    private static void start(Probe probe) {
        while (true) {
            try {
                walk(probe, Probe::start);
                return;
            } catch (IllegalStateException _) {
                Arenas.clearInterrupt();
                if (!probe.mayHaveMoved()) {
                    probe.end(Stop.CLOSED);
                    return;
                }
            } catch (InternalError _) {
                probe.end(Stop.CORRUPT);
                return;
            }
        }
    }

    private static void walk(Probe probe, Consumer<Probe> step) {
        int pin = MemoryPins.pin();
        try {
            step.accept(probe);
            Mapping.raisePendingFault();
        } finally {
            MemoryPins.unpin(pin);
        }
    }

    /** A mapping was closed. If it was a segment that compaction replaced, the entry is now elsewhere. */
    private static void retryIfMoved(Probe probe) {
        if (probe.mayHaveMoved()) {
            start(probe);
        } else {
            probe.end(Stop.CLOSED);
        }
    }

    /** Null if the entry is another key's. */
    private @Nullable Result readBaseEntry(Probe probe) {
        if (!fetch(probe, EntryLayout.BASE)) {
            return Result.CORRUPT;
        }
        if (!accept(probe, EntryLayout.BASE)) {
            return null;
        }
        Checkpoint checkpoint = probe.checkpoint();
        return checkpoint != null && checkpoint.isMarked(buffer, valueStart, valueLength) ? Result.DELTA : Result.FOUND;
    }

    private Result readStreamEntry(Probe probe) {
        if (!fetch(probe, StreamLayout.ENTRY) || !accept(probe, StreamLayout.ENTRY)) {
            return Result.CORRUPT;
        }
        streamOffset = StreamLayout.offset(buffer, 0);
        return switch (StreamLayout.kind(buffer, 0)) {
            case PUT -> Result.FOUND;
            case DELETE -> Result.ABSENT;
            default -> Result.DELTA;
        };
    }

    private boolean fetch(Probe probe, EntryLayout layout) {
        copy(probe, probe.size);
        int size = layout.statedSize(buffer, 0, probe.fileBytes - probe.position);
        if (size > probe.size) {
            copy(probe, size); // The index already held the size of the key's next entry.
        }
        return size >= 0 && Crc.matches(buffer, 0, size);
    }

    private void copy(Probe probe, int size) {
        // A copy from a file that was cut short fails late. It must not leave the last entry looking valid.
        EntryLayout.invalidate(bufferOf(size), 0);
        probe.mapping().copy(probe.position, buffer, 0, size);
    }

    private boolean accept(Probe probe, EntryLayout layout) {
        int keyEnd = layout.headerBytes() + EntryLayout.keyLength(buffer, 0);
        if (!probe.hasKey(buffer, layout.headerBytes(), keyEnd)) {
            return false;
        }
        valueStart = keyEnd;
        valueLength = EntryLayout.valueLength(buffer, 0);
        return true;
    }
}
