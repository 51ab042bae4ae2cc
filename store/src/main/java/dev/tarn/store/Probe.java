package dev.tarn.store;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One key's walk through the indexes: the stream's, then the base's. It stops at each entry that may be the key's. */
final class Probe {
    enum Stop {
        STREAM_ENTRY,
        BASE_ENTRY,
        ABSENT,
        CORRUPT,
        CLOSED
    }

    int keyStart;
    int keyLength;
    long cut;
    Stop stop = Stop.CLOSED;
    // The entry at which the walk has stopped. A stream entry's size is only a hint.
    long position;
    int size;
    /** The bytes of the entry's file that may be read. */
    long fileBytes;

    private byte @Nullable [] keyBytes;
    private long hash;
    private @Nullable StreamStore stream;
    private @Nullable StreamIndex index;
    private @Nullable SealedBase base;
    private boolean baseUnsealed;
    private @Nullable Mapping mapping;
    private long slot;

    void set(
            byte[] keyBytes,
            int keyStart,
            int keyLength,
            long hash,
            StreamStore stream,
            @Nullable Base base,
            long cut) {
        this.keyBytes = keyBytes;
        this.keyStart = keyStart;
        this.keyLength = keyLength;
        this.hash = hash;
        this.stream = stream;
        this.index = stream.table().index();
        this.base = base == null ? null : base.readable();
        this.baseUnsealed = base != null && this.base == null;
        this.cut = cut;
        this.stop = Stop.CLOSED;
    }

    /** Lets go of the stores, so that an idle batch keeps no old index alive. */
    void release() {
        keyBytes = null;
        stream = null;
        index = null;
        base = null;
        mapping = null;
    }

    byte[] keyBytes() {
        return Objects.requireNonNull(keyBytes);
    }

    long hash() {
        return hash;
    }

    boolean atEntry() {
        return stop == Stop.STREAM_ENTRY || stop == Stop.BASE_ENTRY;
    }

    Mapping mapping() {
        return Objects.requireNonNull(mapping);
    }

    /** Pulls the key's first stream slot into the cache. */
    long touchStreamIndex() {
        return Objects.requireNonNull(index).touch(hash);
    }

    /** Skipped if the stream seems to have the key. */
    void prefetchBaseSlot(Prefetcher prefetcher) {
        if (base != null && !Objects.requireNonNull(index).mayHold(hash)) {
            prefetcher.add(base.index(), base.slotPosition(base.slots().home(hash)), BaseSlots.SLOT_BYTES * 2);
        }
    }

    /** Starts the walk, on the stream's current index. */
    void start() {
        StreamIndex current = Objects.requireNonNull(stream).table().index();
        index = current;
        searchStream(current, current.home(hash));
    }

    /** Goes on after an entry that was another key's, or below the cut. */
    void resume() {
        if (stop == Stop.STREAM_ENTRY) {
            StreamIndex index = Objects.requireNonNull(this.index);
            searchStream(index, index.next((int) slot));
        } else {
            SealedBase base = Objects.requireNonNull(this.base);
            searchBase(base, base.slots().next(slot));
        }
    }

    /** Whether the stream store can still answer for the cut. */
    boolean streamCovers() {
        return Objects.requireNonNull(stream).covers(cut);
    }

    private int findFromCut(StreamIndex index, int from) {
        int found = index.find(hash, from);
        while (found != StreamIndex.NONE && index.offset(found) < cut) {
            found = index.find(hash, index.next(found));
        }
        return found;
    }

    private void searchStream(StreamIndex index, int from) {
        int found = index.mayHold(hash) ? findFromCut(index, from) : StreamIndex.NONE;
        // Asked after the search, since a trim during it may have removed the key.
        if (!streamCovers() || baseUnsealed) {
            stop = Stop.CLOSED;
        } else if (found != StreamIndex.NONE) {
            stopInStream(index, found);
        } else if (base != null) {
            searchBase(base, base.slots().home(hash));
        } else {
            stop = Stop.ABSENT;
        }
    }

    private void stopInStream(StreamIndex index, int found) {
        long location = index.location(found);
        Segment segment = Objects.requireNonNull(stream).table().segment(location);
        if (segment == null) {
            start(); // Compaction has just moved the entry.
            return;
        }
        stop = Stop.STREAM_ENTRY;
        slot = found;
        mapping = segment.mapping();
        fileBytes = segment.file.size();
        position = Segment.position(location);
        size = (int) Math.min(index.size(found), fileBytes - position);
    }

    private void searchBase(SealedBase base, long from) {
        slot = base.slots().find(hash, from);
        if (slot < 0) {
            stop = slot == BaseSlots.NONE ? Stop.ABSENT : Stop.CORRUPT;
            return;
        }
        long place = base.slots().place(slot);
        mapping = base.data();
        fileBytes = base.data().memory().byteSize();
        position = BaseSlots.position(place);
        size = BaseSlots.size(place);
        stop = position + size <= fileBytes ? Stop.BASE_ENTRY : Stop.CORRUPT;
    }
}
