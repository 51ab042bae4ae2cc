package dev.tarn.store;

import dev.tarn.protocol.batch.EntryLayout;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One key's walk through the indexes: the stream's, then the base's. It stops at each entry that may be the key's. */
final class Probe {
    enum Stop {
        STREAM_ENTRY,
        BASE_ENTRY,
        ABSENT,
        CORRUPT,
        CLOSED,
        /** The walk would go on in a part of the base's index that is not in memory. */
        COLD_INDEX
    }

    /** Longer walks through a base's index are rare, and few of those cross into another page. */
    private static final int USUAL_WALK_BYTES = 8 * BaseSlots.SLOT_BYTES;

    int keyStart;
    int keyLength;
    Stop stop = Stop.CLOSED;
    // The entry at which the walk has stopped. The size is 0 if there is none, and only a hint for a stream entry.
    long position;
    int size;
    /** The bytes of the entry's file that may be read. */
    long fileBytes;

    private byte @Nullable [] keyBytes;
    private long hash;
    private @Nullable Source source;
    private @Nullable StreamIndex index;
    private @Nullable Mapping mapping;
    private long slot;

    void set(byte[] keyBytes, int keyStart, int keyLength, long hash, Source source) {
        this.keyBytes = keyBytes;
        this.keyStart = keyStart;
        this.keyLength = keyLength;
        this.hash = hash;
        this.source = source;
    }

    /** Lets go of the stores, so that an idle batch keeps no old index alive. */
    void release() {
        keyBytes = null;
        source = null;
        index = null;
        mapping = null;
    }

    byte[] keyBytes() {
        return Objects.requireNonNull(keyBytes);
    }

    long hash() {
        return hash;
    }

    StreamStore stream() {
        return source().stream;
    }

    long cut() {
        return source().cut;
    }

    /** One test of a number, as the processor can't guess in which store the next key is. */
    boolean atEntry() {
        return size > 0;
    }

    Mapping mapping() {
        return Objects.requireNonNull(mapping);
    }

    /** 1 if the stream may have the key, else 0. */
    int streamHint() {
        return source().index.filterBit(hash);
    }

    /** Pulls the key's first stream slot into the cache. */
    long touchStreamSlot() {
        return source().index.touch(hash);
    }

    void prefetchBaseSlot(Prefetcher prefetcher) {
        SealedBase base = source().base;
        if (base != null) {
            prefetcher.addEnds(base.index(), base.slotPosition(base.slots().home(hash)), BaseSlots.SLOT_BYTES * 2);
        }
    }

    void prefetchEntryEnds(Prefetcher prefetcher) {
        if (atEntry()) {
            prefetcher.addEnds(mapping(), position, Math.min(size, LookupBatch.TOUCH_BYTES));
        }
    }

    void prefetchEntryMiddle(Prefetcher prefetcher) {
        if (atEntry()) {
            prefetcher.addMiddle(mapping(), position, Math.min(size, LookupBatch.TOUCH_BYTES));
        }
    }

    /** Walks from the start, on the stream's current index. */
    void start() {
        StreamIndex current = source().stream.table().index();
        if (current.filterBit(hash) == 0 || !searchStream(current, current.home(hash))) {
            startInBase();
        }
    }

    /** The first half of a walk. If false, {@link #startInBase} must follow. */
    boolean startInStream() {
        StreamIndex known = source().index;
        return searchStream(known, known.home(hash));
    }

    /** The second half, for a key that the stream has been found not to have. */
    void startInBase() {
        SealedBase base = source().base;
        if (!source().isReadable()) {
            end(Stop.CLOSED);
        } else if (base == null) {
            end(Stop.ABSENT);
        } else {
            searchBase(base, base.slots().home(hash));
        }
    }

    /** The same, but it ends at COLD_INDEX rather than wait for the disk. */
    void startInBaseIfResident() {
        SealedBase base = source().base;
        if (base != null) {
            mapping = base.index();
            position = base.slotPosition(base.slots().home(hash));
            end(Stop.COLD_INDEX);
        }
        if (base == null || isResident()) {
            startInBase();
        }
    }

    /** Whether the bytes at which the walk has stopped are in memory, if there are any. */
    boolean isResident() {
        return nextBytes() == 0 || mapping().isResident(position, nextBytes());
    }

    /** How much of the mapping the walk reads next, from its position on. */
    long nextBytes() {
        return stop == Stop.COLD_INDEX
                ? Math.min(USUAL_WALK_BYTES, mapping().memory().byteSize() - position)
                : size;
    }

    /** Goes on after an entry that was another key's, or below the cut. */
    void resume() {
        if (stop == Stop.STREAM_ENTRY) {
            StreamIndex index = Objects.requireNonNull(this.index);
            if (!searchStream(index, index.next((int) slot))) {
                startInBase();
            }
        } else {
            SealedBase base = Objects.requireNonNull(source().base);
            searchBase(base, base.slots().next(slot));
        }
    }

    /** Ends the walk without an entry. */
    void end(Stop cause) {
        stop = cause;
        size = 0;
    }

    private Source source() {
        return Objects.requireNonNull(source);
    }

    /** Whether the stream settles where the walk stops. */
    private boolean searchStream(StreamIndex index, int from) {
        int found = index.find(hash, from);
        while (found != StreamIndex.NONE && index.offset(found) < cut()) {
            found = index.find(hash, index.next(found));
        }
        if (found == StreamIndex.NONE) {
            return false;
        }
        if (source().isReadable()) {
            stopInStream(index, found);
        } else {
            end(Stop.CLOSED);
        }
        return true;
    }

    private void stopInStream(StreamIndex index, int found) {
        long location = index.location(found);
        Segment segment = source().stream.table().segment(location);
        if (segment == null) {
            start(); // Compaction has just moved the entry.
            return;
        }
        stop = Stop.STREAM_ENTRY;
        this.index = index;
        slot = found;
        mapping = segment.mapping();
        fileBytes = segment.file.size();
        position = Segment.position(location);
        size = (int) Math.min(index.size(found), fileBytes - position);
        if (size < StreamLayout.ENTRY.headerBytes()) {
            end(Stop.CORRUPT);
        }
    }

    private void searchBase(SealedBase base, long from) {
        slot = base.slots().find(hash, from);
        if (slot < 0) {
            end(slot == BaseSlots.NONE ? Stop.ABSENT : Stop.CORRUPT);
            return;
        }
        long place = base.slots().place(slot);
        stop = Stop.BASE_ENTRY;
        mapping = base.data();
        fileBytes = base.data().memory().byteSize();
        position = BaseSlots.position(place);
        size = BaseSlots.size(place);
        if (size < EntryLayout.BASE.headerBytes() || position + size > fileBytes) {
            end(Stop.CORRUPT);
        }
    }
}
