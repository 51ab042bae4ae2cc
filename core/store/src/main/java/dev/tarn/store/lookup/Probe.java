package dev.tarn.store.lookup;

import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.store.base.Base;
import dev.tarn.store.base.BaseSlots;
import dev.tarn.store.base.Checkpoint;
import dev.tarn.store.base.SealedBase;
import dev.tarn.store.file.Mapping;
import dev.tarn.store.io.Libc;
import dev.tarn.store.memory.MemoryPins;
import dev.tarn.store.memory.Prefetcher;
import dev.tarn.store.stream.IndexTable;
import dev.tarn.store.stream.KeyIndex;
import dev.tarn.store.stream.Overwrites.Earlier;
import dev.tarn.store.stream.Segment;
import dev.tarn.store.stream.StreamLayout;
import dev.tarn.store.stream.StreamStore;
import dev.tarn.store.stream.StreamTable;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One key's walk through the indexes: those of the deltas and the stream, then the checkpoint's, then the pushed base's.
 * It stops at each entry that may be the key's. Its thread holds a {@linkplain MemoryPins pin} during each step.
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

    private static final int IN_STREAM = -1;

    int keyStart;
    int keyLength;
    Stop stop = Stop.CLOSED;
    // The entry at which the walk has stopped. The size is 0 if there is none, and only a hint for a stream entry.
    long position;
    int size;
    int headerBytes;
    /** The bytes of the entry's file that may be read. */
    long fileBytes;

    private byte @Nullable [] keyBytes;
    private long hash;
    private @Nullable LookupSource source;
    private @Nullable Mapping mapping;
    private long indexHash;
    private long shownBelow;
    private long heldPosition;
    /** The number of the base that the walk is in, among its source's. */
    private int layer;

    /** In a base its number, and in the stream's index its address. */
    private long slot;

    // Where the entry is stored, if the mapping is a copy of it.
    private long copiedFileId;
    private long copiedPosition;

    void set(byte[] keyBytes, int keyStart, int keyLength, long hash, LookupSource source) {
        this.keyBytes = keyBytes;
        this.keyStart = keyStart;
        this.keyLength = keyLength;
        this.hash = hash;
        this.source = source;
        layer = IN_STREAM;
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
        mapping = null;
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
    Checkpoint checkpoint() {
        Checkpoint checkpoint = source().checkpoint;
        return checkpoint != null && layer == 0 ? checkpoint : null;
    }

    /** Null unless the walk is in a checkpoint or a pushed base. */
    @Nullable
    Base base() {
        return layer == IN_STREAM ? null : source().bases[layer];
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

    /** The first step of a walk. It lists the key's tags in the stream's index. */
    void listTags(Prefetcher prefetcher) {
        LookupSource from = source();
        indexHash = from.indexHash(keyBytes(), keyStart, keyLength);
        prefetcher.add(from.index.tableOf(indexHash).tagsAddress(indexHash));
    }

    void listBaseSlot(Prefetcher prefetcher) {
        SealedBase bottom = source().bottom;
        if (bottom != null && heldPosition != 0) {
            BaseSlots slots = bottom.openSlots();
            long home = slots.home(hash);
            prefetcher.add(slots.address(home));
            // A search often runs into the next cache line, and a miss there would overlap with nothing.
            prefetcher.add(slots.address(Math.min(home + 2, slots.count() - 1)));
        }
    }

    /** The second step, under the same pin as the rest. Returns 1 if the stream or the deltas may have the key, else 0. */
    int checkTags() {
        LookupSource from = source();
        slot = from.index.tableOf(indexHash).candidateAddress(indexHash, (int) hash);
        return from.plain ? Long.signum(slot) : 1;
    }

    void listStreamSlot(Prefetcher prefetcher) {
        if (slot != 0) {
            prefetcher.add(slot);
            prefetcher.add(slot + IndexTable.SLOT_BYTES - 1);
        }
    }

    void listEntryPages(Prefetcher prefetcher) {
        if (atEntry()) {
            long first = address();
            prefetcher.add(first);
            prefetcher.add(Math.max(first, (first + Math.min(size, LookupBatch.TOUCH_BYTES) - 1) & -Libc.PAGE_BYTES));
        }
    }

    /** Of the entry, whose {@link #size} lies within its mapping. Throws IllegalStateException if that is closed. */
    long address() {
        return mapping().address() + position;
    }

    /** Walks from the start, on the stream's current index. */
    void start() {
        layer = IN_STREAM;
        indexHash = source().indexHash(keyBytes(), keyStart, keyLength);
        if (checkTags() == 0 || !startInStream()) {
            startInBase();
        }
    }

    /** The first half of a walk, for a key that the tags let through. If false, {@link #startInBase} must follow. */
    boolean startInStream() {
        return source().plain ? searchStream() : searchLayers();
    }

    /** The second half, for a key that the stream has been found not to have. */
    void startInBase() {
        if (!source().isReadable()) {
            end(Stop.CLOSED);
        } else if (heldPosition == 0 && source().checkpoint == null) {
            end(Stop.UNCHANGED);
        } else {
            enter(mayNamePart() ? 1 : 0);
        }
    }

    /** What a checkpoint holds under such a key is part of another key's row. */
    private boolean mayNamePart() {
        Checkpoint checkpoint = source().checkpoint;
        return checkpoint != null && Checkpoint.isPartKey(checkpoint.mark(), keyBytes(), keyStart, keyLength);
    }

    /** Whether a walk that met a closed index or mapping may get through if it starts again. */
    boolean mayHaveMoved() {
        return layer == IN_STREAM && source().isReadable();
    }

    /** Of the key, by a seed that only its replica knows. */
    long indexHash() {
        return indexHash;
    }

    long fileId() {
        return mapping().id == 0 ? copiedFileId : mapping().id;
    }

    long placeInFile() {
        return mapping().id == 0 ? copiedPosition : position;
    }

    boolean hasKey(byte[] bytes, int start, int end) {
        return Arrays.equals(bytes, start, end, keyBytes(), keyStart, keyStart + keyLength);
    }

    /** Has the entry read from a copy. */
    void redirect(Mapping copy, long at) {
        copiedFileId = fileId();
        copiedPosition = placeInFile();
        mapping = copy;
        position = at;
        fileBytes = at + size;
    }

    /** Goes on after a base's entry that was another key's. */
    void resume() {
        SealedBase in = Objects.requireNonNull(source().sealed[layer]);
        searchBase(in, in.slots().next(slot));
    }

    /** Ends the walk without an entry. */
    void end(Stop cause) {
        stop = cause;
        size = 0;
    }

    private LookupSource source() {
        return Objects.requireNonNull(source);
    }

    /** Whether the stream settles where the walk stops. */
    private boolean searchStream() {
        StreamTable table = source().table;
        if (!IndexTable.holds(slot, indexHash, (int) hash)) {
            slot = source().index.tableOf(indexHash).findAddress(indexHash, (int) hash);
            if (slot == 0) {
                return false;
            }
        }
        long offsetWord = IndexTable.offsetWordAt(slot);
        long placeWord = IndexTable.placeWordAt(slot);
        long offset = IndexTable.offsetIn(offsetWord);
        long location = IndexTable.locationIn(placeWord);
        int sizeHint = IndexTable.sizeIn(offsetWord, placeWord);
        Earlier earlier = offset >= shownBelow ? shownInstead(offset) : null;
        if (earlier != null) {
            offset = earlier.offset();
            location = earlier.location();
            sizeHint = earlier.size();
        }
        return stopAt(table, offset, location, sizeHint);
    }

    /** The entry before a write that is too new to show. Null if it is forgotten, or compaction has dropped it. */
    private @Nullable Earlier shownInstead(long offset) {
        StreamTable table = source().table;
        Earlier earlier = table.overwrites.before(offset, shownBelow);
        return earlier != null && (earlier.offset() < cut() || table.segment(earlier.location()) != null)
                ? earlier
                : null;
    }

    /**
     * As {@link #searchStream}, with deltas or in a snapshot, where no write can be taken back. A put or a delete leaves its key's delta
     * as it is, so the later of the two counts.
     */
    private boolean searchLayers() {
        StreamTable table = source().table;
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
        headerBytes = StreamLayout.ENTRY.headerBytes();
        mapping = segment.mapping();
        fileBytes = segment.file.size();
        position = Segment.position(location);
        size = (int) Math.min(Math.max(sizeHint, StreamLayout.ENTRY.headerBytes()), fileBytes - position);
        if (size < StreamLayout.ENTRY.headerBytes()) {
            end(Stop.CORRUPT);
        }
    }

    private void enter(int nextLayer) {
        SealedBase next = source().sealed[nextLayer];
        if (next == null) {
            end(Stop.ABSENT);
        } else {
            layer = nextLayer;
            searchBase(next, next.slots().home(hash));
        }
    }

    private void searchBase(SealedBase in, long from) {
        slot = in.openSlots().find(hash, from);
        if (slot == BaseSlots.NONE) {
            enter(layer + 1);
            return;
        }
        if (slot < 0) {
            end(Stop.CORRUPT);
            return;
        }
        long place = in.slots().foundPlace(slot);
        stop = Stop.BASE_ENTRY;
        headerBytes = EntryLayout.BASE.headerBytes();
        mapping = in.data();
        fileBytes = in.data().memory().byteSize();
        position = BaseSlots.position(place);
        size = BaseSlots.size(place);
        if (size < EntryLayout.BASE.headerBytes() || position + size > fileBytes) {
            end(Stop.CORRUPT);
        }
    }
}
