package dev.tarn.store.lookup;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.store.file.Mapping;
import dev.tarn.store.io.DirectFile;
import dev.tarn.store.io.DiskRead;
import dev.tarn.store.io.EntryCache;
import dev.tarn.store.io.EntryCache.Place;
import dev.tarn.store.lookup.Probe.Stop;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * A located key's entry in a file that is not in memory, on its way into a buffer: the aligned range of the file around
 * it. If that fails, the key is left on its mapping, where a look-up finds out whether it has moved or is damaged.
 */
final class ColdEntry {
    private final Probe probe;
    private final Mapping file;
    private final EntryCache cache;
    private final Place place;
    private final long start;
    private final int length;
    private MemorySegment buffer = MemorySegment.NULL;
    private boolean fromDisk;

    private ColdEntry(Probe probe, EntryCache cache) {
        this.probe = probe;
        this.cache = cache;
        file = probe.mapping();
        place = new Place(file.id, probe.position, probe.size);
        int alignment = file.direct().alignment();
        start = probe.position & -alignment;
        length = (int) (probe.position + probe.size - start + alignment - 1) & -alignment;
    }

    /** Null if the key has no entry, or that is in memory. */
    static @Nullable ColdEntry of(Probe probe) {
        EntryCache cache = probe.atEntry() ? probe.mapping().cache() : null;
        return cache == null ? null : new ColdEntry(probe, cache);
    }

    /** The size of its buffer, with padding that keeps the next one aligned. */
    int bufferBytes() {
        return (length + DirectFile.BLOCK_BYTES - 1) & -DirectFile.BLOCK_BYTES;
    }

    /** Moves it to an earlier place in the memory that its buffer is a part of, and returns where it ends there. */
    long moveTo(Mapping memory, long at) {
        if (probe.mapping().id != 0) {
            return at;
        }
        MemorySegment.copy(buffer, skipped(), memory.memory(), at, place.size());
        probe.redirect(memory, at);
        return at + place.size();
    }

    /** Takes its buffer, and fills that from memory if it can. Otherwise the disk must be read. */
    boolean fetchFromMemory(MemorySegment memory, long at) {
        buffer = memory.asSlice(at, length);
        if (cache.get(probe.indexHash(), place, buffer, skipped())) {
            probe.redirect(new Mapping(buffer), skipped());
            return true;
        }
        if (!file.isJustWritten(start + length)) {
            return false;
        }
        try {
            arrived(file.recent().read(buffer, start));
        } catch (IOException _) {
            arrived(-1);
        }
        return true;
    }

    /** Blocks. */
    void fetchFromDisk() {
        try {
            arrived(file.direct().read(buffer, start));
        } catch (IOException _) {
            arrived(-1);
        }
    }

    /** The read that fetches it, and then runs the action on the disk's thread. */
    DiskRead read(Runnable then) {
        return new DiskRead(file.direct(), start, buffer, bytes -> {
            arrived(bytes);
            then.run();
        });
    }

    /** Offers it to the cache, unless it came from there. */
    void remember() {
        if (fromDisk) {
            cache.put(probe.indexHash(), place, buffer, skipped());
        }
    }

    private void arrived(int bytes) {
        fromDisk = bytes >= skipped() + place.size() && isWhole();
        if (fromDisk) {
            probe.redirect(new Mapping(buffer), skipped());
        }
    }

    /** A stream's index may already hold the size of the key's next entry. */
    private boolean isWhole() {
        if (probe.stop != Stop.STREAM_ENTRY) {
            return true;
        }
        byte[] header =
                buffer.asSlice(skipped(), EntryLayout.STREAM.headerBytes()).toArray(JAVA_BYTE);
        return EntryLayout.STREAM.statedSize(header, 0, place.size()) >= 0;
    }

    private long skipped() {
        return place.position() - start;
    }
}
