package dev.tarn.store;

import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.store.Overwrites.Earlier;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One key's walk through the indexes: those of the deltas and the stream, then the checkpoint's, then the pushed base's.
 * It stops at each entry that may be the key's.
 */
final class Probe {
    enum Stop {
        STREAM_ENTRY,
        BASE_ENTRY,
        ABSENT,
        /** The caller holds the value already. */
        UNCHANGED,
        CORRUPT,
        CLOSED
    }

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
    private @Nullable Mapping mapping;
    private long indexHash;
    private @Nullable IndexTable indexTable;
    private long shownBelow;
    private long heldPosition;
    /** Of the base that the walk is in. */
    private @Nullable SealedBase base;

    private long slot;

    void set(byte[] keyBytes, int keyStart, int keyLength, long hash, Source source) {
        this.keyBytes = keyBytes;
        this.keyStart = keyStart;
        this.keyLength = keyLength;
        this.hash = hash;
        this.source = source;
        shownBelow = Long.MAX_VALUE;
        heldPosition = LookupBatch.NOT_HELD;
    }

    void setConditions(long shownBelow, long heldPosition) {
        this.shownBelow = shownBelow;
        this.heldPosition = heldPosition;
    }

    /** Lets go of the stores, so that an idle batch keeps no old index alive. */
    void release() {
        keyBytes = null;
        source = null;
        base = null;
        mapping = null;
        indexTable = null;
    }

    byte[] keyBytes() {
        return Objects.requireNonNull(keyBytes);
    }

    long hash() {
        return hash;
    }

    byte[] key() {
        return Arrays.copyOfRange(keyBytes(), keyStart, keyStart + keyLength);
    }

    /** Null unless the walk is in a checkpoint. */
    @Nullable
    @SuppressWarnings("ReferenceEquality")
    Checkpoint checkpoint() {
        return base != null && base == source().first ? source().checkpoint : null;
    }

    /** Null unless the walk is in a checkpoint or a pushed base. */
    @Nullable
    Base base() {
        Checkpoint checkpoint = checkpoint();
        return base == null ? null : checkpoint != null ? checkpoint.rows() : source().pushed;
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

    /** The first step of a walk. It pulls the key's tags in the stream's index into the cache. */
    long touchStreamTags() {
        Source from = source();
        indexHash = from.indexHash(keyBytes(), keyStart, keyLength);
        return from.index.tableOf(indexHash).touchTags(indexHash);
    }

    /** 1 if the stream or the deltas may have the key, else 0. */
    int streamHint() {
        Source from = source();
        indexTable = from.index.tableOf(indexHash);
        slot = indexTable.candidate(indexHash, (int) hash);
        return slot != IndexTable.NONE || !from.plain ? 1 : 0;
    }

    /** Pulls the key's likely slot in the stream's index into the cache. */
    long touchStreamSlot() {
        return Objects.requireNonNull(indexTable).touchSlot((int) Math.max(0, slot));
    }

    void prefetchBaseSlot(Prefetcher prefetcher) {
        if (heldPosition != 0) {
            prefetchSlot(source().first, prefetcher);
            prefetchSlot(source().second, prefetcher);
        }
    }

    private void prefetchSlot(@Nullable SealedBase in, Prefetcher prefetcher) {
        if (in != null) {
            prefetcher.addEnds(in.index(), in.slotPosition(in.slots().home(hash)), BaseSlots.SLOT_BYTES * 2);
        }
    }

    void prefetchEntryEnds(Prefetcher prefetcher) {
        if (atEntry()) {
            prefetcher.addEnds(mapping(), position, Math.min(size, LookupBatch.TOUCH_BYTES));
        }
    }

    /** Walks from the start, on the stream's current index. */
    void start() {
        indexHash = source().indexHash(keyBytes(), keyStart, keyLength);
        if (!startInStream()) {
            startInBase();
        }
    }

    /** The first half of a walk. If false, {@link #startInBase} must follow. */
    boolean startInStream() {
        base = null;
        return source().plain ? searchStream() : searchLayers();
    }

    /** The second half, for a key that the stream has been found not to have. */
    void startInBase() {
        if (!source().isReadable()) {
            end(Stop.CLOSED);
        } else if (heldPosition == 0 && source().checkpoint == null) {
            end(Stop.UNCHANGED);
        } else {
            enter(mayNamePart() ? source().second : source().first);
        }
    }

    /** What a checkpoint holds under such a key is part of another key's row. */
    private boolean mayNamePart() {
        Checkpoint checkpoint = source().checkpoint;
        return checkpoint != null && Checkpoint.isPartKey(checkpoint.mark(), keyBytes(), keyStart, keyLength);
    }

    /** Whether a walk that met a closed index or mapping may get through if it starts again. */
    boolean mayHaveMoved() {
        return base == null && source().isReadable();
    }

    /** Of the key, by a seed that only its replica knows. */
    long indexHash() {
        return indexHash;
    }

    /** Has the entry read from a copy. */
    void redirect(Mapping copy, long at) {
        mapping = copy;
        position = at;
        fileBytes = at + size;
    }

    /** Goes on after a base's entry that was another key's. */
    void resume() {
        SealedBase in = Objects.requireNonNull(base);
        searchBase(in, in.slots().next(slot));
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
    private boolean searchStream() {
        IndexTable index = source().index.tableOf(indexHash);
        int found = index.find(indexHash, (int) hash);
        long offset = found == IndexTable.NONE ? -1 : index.offset(found);
        StreamTable table = source().stream.table();
        // Compaction may have dropped what was overwritten.
        Earlier earlier = offset >= shownBelow ? table.overwrites.before(offset, shownBelow) : null;
        if (earlier != null && (earlier.offset() < cut() || table.segment(earlier.location()) != null)) {
            return stopAt(table, earlier.offset(), earlier.location(), earlier.size());
        }
        return offset >= cut() && stopAt(table, offset, index.location(found), index.size(found));
    }

    /**
     * The same with deltas or in a snapshot, where no write can be taken back. A put or a delete leaves its key's delta
     * as it is, so the later of the two counts.
     */
    private boolean searchLayers() {
        StreamTable table = source().stream.table();
        KeyIndex.Slot written = table.view().get(indexHash, (int) hash);
        StreamStore deltas = source().deltas;
        if (deltas != null) {
            StreamTable ofDeltas = deltas.table();
            KeyIndex.Slot delta =
                    ofDeltas.view().get(ofDeltas.hasher.ofKey(keyBytes(), keyStart, keyLength), (int) hash);
            if (delta != null && (written == null || delta.offset() > written.offset())) {
                stopInStream(ofDeltas, delta.location(), delta.size());
                return true;
            }
        }
        return written != null && stopAt(table, written.offset(), written.location(), written.size());
    }

    private boolean stopAt(StreamTable table, long offset, long location, int sizeHint) {
        if (offset < cut()) {
            return false;
        }
        if (offset + 1 == heldPosition && source().isReadable()) {
            end(Stop.UNCHANGED);
        } else {
            stopInStream(table, location, sizeHint);
        }
        return true;
    }

    private void stopInStream(StreamTable table, long location, int sizeHint) {
        Segment segment = table.segment(location);
        if (!source().isReadable()) {
            end(Stop.CLOSED);
            return;
        }
        if (segment == null) {
            start(); // Compaction has just moved the entry.
            return;
        }
        stop = Stop.STREAM_ENTRY;
        mapping = segment.mapping();
        fileBytes = segment.file.size();
        position = Segment.position(location);
        size = (int) Math.min(Math.max(sizeHint, StreamLayout.ENTRY.headerBytes()), fileBytes - position);
        if (size < StreamLayout.ENTRY.headerBytes()) {
            end(Stop.CORRUPT);
        }
    }

    private void enter(@Nullable SealedBase next) {
        base = next;
        if (next == null) {
            end(Stop.ABSENT);
        } else {
            searchBase(next, next.slots().home(hash));
        }
    }

    private void searchBase(SealedBase in, long from) {
        slot = in.slots().find(hash, from);
        if (slot == BaseSlots.NONE) {
            enter(checkpoint() == null ? null : source().second);
            return;
        }
        if (slot < 0) {
            end(Stop.CORRUPT);
            return;
        }
        long place = in.slots().place(slot);
        stop = Stop.BASE_ENTRY;
        mapping = in.data();
        fileBytes = in.data().memory().byteSize();
        position = BaseSlots.position(place);
        size = BaseSlots.size(place);
        if (size < EntryLayout.BASE.headerBytes() || position + size > fileBytes) {
            end(Stop.CORRUPT);
        }
    }
}
