package dev.tarn.store.io;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.tarn.store.io.EntryCache.Place;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A part of an {@link EntryCache} under one lock, in one block of memory: a {@link FrequencySketch}, the heads of a hash
 * table's chains, and a ring of entries. An entry is {@code next:3 hash:5 file:4 position:5 size:3} and its bytes, so
 * entries of any sizes lie side by side without waste.
 *
 * <p>A gap moves round the ring, and new entries go into it. To widen it, the entry after it is dropped, or moved to its
 * other side if its key is read often enough. That bar adjusts itself so that most entries stay.
 *
 * <p>A hash has at most one present entry and one coming one, whose file number is stored inverted.
 */
final class CacheShard {
    static final int BYTES = 8 << 20;

    static final long KEPT_HASH_BITS = (1L << 40) - 1;

    private static final ValueLayout.OfInt INT = JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final int MAX_ENTRY_BYTES = BYTES / 4;
    private static final int HIGH_HASH_AT = 3;
    private static final int HASH_AT = 4;
    private static final int FILE_AT = 8;
    private static final int RANGE_AT = 12;
    private static final int HEADER_BYTES = 20;
    private static final int SIZE_BITS = 24;
    private static final int LINK_MASK = (1 << 24) - 1;
    // In place of the position of a chain's next entry.
    private static final int END = 0;
    private static final int DEAD = LINK_MASK;

    /** Each has a word of the sketch and the head of a chain, which a look-up thus finds in one cache line. */
    private static final int BUCKET_BYTES = Long.BYTES + Integer.BYTES;

    private static final int FEWEST_BUCKETS = 4096;
    private static final double ENTRIES_PER_BUCKET = 1.25;
    private static final int KEPT_PER_DROPPED = 3;
    private static final double BAR_STEP = 1.0 / 256;
    /** A new key must pass the bar by this much, or keys near it would go in and out at the cost of several copies. */
    private static final int ADMISSION_MARGIN = 1;
    /** For each coming entry that is taken, so many are refused. Their bar adjusts itself to that. */
    private static final int REFUSED_PER_COMING = 2;

    private static final double COMING_BAR_STEP = 1.0 / 8;
    /** One put gives up once it has moved so many times its own size. */
    private static final int MOST_MOVED = 8;
    /** A coming entry is offered only once. */
    private static final int MOST_MOVED_FOR_COMING = 32;
    /** The sketch is halved after so many reads for each entry. */
    private static final int READS_PER_HALVING = 24;

    @SuppressWarnings("MustBeClosedChecker") // It is closed with the shard.
    private final Arena arena = Arena.ofShared();

    private final MemorySegment memory = NativeMemory.allocateZeroed(BYTES, arena);
    private final LongPredicate fileIsComing;
    private FrequencySketch sketch;
    private int buckets;
    private int entries;
    private int reads;
    private double bar;
    private double comingBar;
    private boolean full;
    private boolean closed;

    // Entries lie from the ring's start to the gap's, and from the gap's end to this end.
    private int gapStart;
    private int gapEnd;
    private int end;

    CacheShard(LongPredicate fileIsComing) {
        this.fileIsComing = fileIsComing;
        sketch = empty(FEWEST_BUCKETS);
    }

    synchronized boolean get(long keyHash, Place place, MemorySegment target, long position) {
        if (closed || place.size() > MAX_ENTRY_BYTES) {
            return false;
        }
        int hash = (int) keyHash;
        count(hash);
        int link = linkTo(hash, false);
        int entry = follow(link);
        if (!isAt(entry, place.file(), place)) {
            entry = follow(linkTo(hash, true));
            if (!isAt(entry, ~place.file(), place)) {
                return false;
            }
            unlink(link);
            setInt(entry + FILE_AT, (int) place.file());
        }
        MemorySegment.copy(memory, (long) entry + HEADER_BYTES, target, position, place.size());
        return true;
    }

    synchronized boolean has(long keyHash) {
        return !closed && follow(linkTo((int) keyHash, false)) != END;
    }

    /** @param readsElsewhere how often another shard has seen the key */
    synchronized void put(long keyHash, Place place, MemorySegment source, long position, int readsElsewhere) {
        if (!takes(place)) {
            return;
        }
        int hash = (int) keyHash;
        for (int i = 0; i < readsElsewhere; i++) {
            sketch.add(hash);
        }
        int link = linkTo(hash, false);
        int old = follow(link);
        if (old != END) {
            unlink(link);
            int coming = linkTo(hash, true);
            // A write wins over the coming version too. Compaction only moves an entry.
            if (follow(coming) != END && bytesOf(old).mismatch(source.asSlice(position, place.size())) >= 0) {
                unlink(coming);
            }
        } else if (full && sketch.estimate(hash) < bar + ADMISSION_MARGIN) {
            return;
        }
        insert(keyHash, (int) place.file(), place, source, position);
    }

    synchronized void putComing(long keyHash, Place place, MemorySegment source, long position) {
        if (!takes(place)) {
            return;
        }
        int hash = (int) keyHash;
        unlink(linkTo(hash, true));
        comingBar = Math.max(comingBar, bar);
        boolean popular = sketch.estimate(hash) >= comingBar;
        comingBar += popular ? REFUSED_PER_COMING * COMING_BAR_STEP : -COMING_BAR_STEP;
        if (popular || !full) {
            insert(keyHash, ~(int) place.file(), place, source, position);
        }
    }

    private boolean takes(Place place) {
        return !closed && place.size() <= MAX_ENTRY_BYTES && place.file() <= Integer.MAX_VALUE;
    }

    private void insert(long keyHash, int file, Place place, MemorySegment source, long position) {
        int hash = (int) keyHash;
        fitBuckets();
        if (makeRoom(HEADER_BYTES + place.size(), file < 0 ? MOST_MOVED_FOR_COMING : MOST_MOVED)) {
            setLink(gapStart, follow(head(hash)));
            setInt(gapStart + HASH_AT, hash);
            memory.set(JAVA_BYTE, (long) gapStart + HIGH_HASH_AT, (byte) (keyHash >>> Integer.SIZE));
            setInt(gapStart + FILE_AT, file);
            memory.set(JAVA_LONG_UNALIGNED, (long) gapStart + RANGE_AT, range(place));
            MemorySegment.copy(source, position, memory, (long) gapStart + HEADER_BYTES, place.size());
            setLink(head(hash), gapStart);
            gapStart += HEADER_BYTES + place.size();
            entries++;
        }
    }

    /** @param heirs gives, for a key's hash, the shard to which its entry is offered first; or null to drop all */
    void close(@Nullable LongFunction<CacheShard> heirs) {
        synchronized (this) {
            closed = true;
        }
        for (int bucket = 0; heirs != null && bucket < buckets; bucket++) {
            for (int entry = follow(bucket * BUCKET_BYTES + Long.BYTES); entry != END; entry = follow(entry)) {
                if (!isComing(entry)) {
                    handOver(entry, heirs);
                }
            }
        }
        arena.close();
    }

    private void handOver(int entry, LongFunction<CacheShard> heirs) {
        int hash = intAt(entry + HASH_AT);
        long keyHash = (long) memory.get(JAVA_BYTE, (long) entry + HIGH_HASH_AT) << Integer.SIZE
                | Integer.toUnsignedLong(hash);
        Place place = new Place(intAt(entry + FILE_AT), rangeAt(entry) >>> SIZE_BITS, sizeAt(entry));
        heirs.apply(keyHash).put(keyHash, place, memory, (long) entry + HEADER_BYTES, sketch.estimate(hash));
    }

    private void count(int hash) {
        sketch.add(hash);
        if (++reads > READS_PER_HALVING * Math.max(entries, FEWEST_BUCKETS / 64)) {
            sketch.halve();
            bar /= 2;
            comingBar /= 2;
            reads = 0;
        }
    }

    private boolean makeRoom(int bytes, int mostMoved) {
        long movable = (long) mostMoved * bytes;
        while (gapEnd - gapStart < bytes) {
            if (gapEnd == BYTES) {
                end = gapStart;
                gapStart = ringStart();
                gapEnd = gapStart;
                full = true;
            } else if (gapEnd == end) {
                gapEnd = BYTES;
                end = BYTES;
            } else if (movable <= 0) {
                return false;
            } else {
                movable -= passOldest();
            }
        }
        return true;
    }

    /** Moves the gap past the entry after it, and returns its size if it was kept. */
    private int passOldest() {
        int entry = gapEnd;
        int bytes = HEADER_BYTES + sizeAt(entry);
        int hash = intAt(entry + HASH_AT);
        gapEnd += bytes;
        boolean alive = follow(entry) != DEAD;
        boolean coming = isComing(entry);
        if (!alive || sketch.estimate(hash) < bar || (coming && !fileIsComing.test(~intAt(entry + FILE_AT)))) {
            if (alive) {
                unlink(linkTo(hash, coming));
            }
            bar = Math.max(0, bar - KEPT_PER_DROPPED * BAR_STEP);
            return 0;
        }
        if (gapStart != entry) {
            setLink(linkTo(hash, coming), gapStart);
            MemorySegment.copy(memory, entry, memory, gapStart, bytes);
        }
        gapStart += bytes;
        bar += BAR_STEP;
        return bytes;
    }

    /** Starts afresh if the entries have turned out far smaller or larger than the buckets were made for. */
    private void fitBuckets() {
        if (entries > 2 * buckets || (full && entries < buckets / 4 && buckets > FEWEST_BUCKETS)) {
            double entryBytes = (double) (gapStart - ringStart() + end - gapEnd) / Math.max(1, entries);
            sketch = empty(Math.max(FEWEST_BUCKETS, (int)
                    (BYTES / (Math.max(HEADER_BYTES, entryBytes) * ENTRIES_PER_BUCKET + BUCKET_BYTES))));
        }
    }

    private FrequencySketch empty(int newBuckets) {
        buckets = newBuckets;
        memory.asSlice(0, ringStart()).fill((byte) 0);
        gapStart = ringStart();
        gapEnd = BYTES;
        end = BYTES;
        entries = 0;
        bar = 0;
        full = false;
        return new FrequencySketch(memory, buckets, BUCKET_BYTES);
    }

    /** Where the position of the hash's present or coming entry is noted, or {@link #END}. */
    private int linkTo(int hash, boolean coming) {
        int link = head(hash);
        while (follow(link) != END && (intAt(follow(link) + HASH_AT) != hash || isComing(follow(link)) != coming)) {
            link = follow(link);
        }
        return link;
    }

    private void unlink(int link) {
        int entry = follow(link);
        if (entry != END) {
            setLink(link, follow(entry));
            setLink(entry, DEAD);
            entries--;
        }
    }

    private boolean isAt(int entry, long file, Place place) {
        return entry != END && intAt(entry + FILE_AT) == file && rangeAt(entry) == range(place);
    }

    private boolean isComing(int entry) {
        return intAt(entry + FILE_AT) < 0;
    }

    private MemorySegment bytesOf(int entry) {
        return memory.asSlice((long) entry + HEADER_BYTES, sizeAt(entry));
    }

    private int head(int hash) {
        return sketch.wordOf(hash) + Long.BYTES;
    }

    private int ringStart() {
        return buckets * BUCKET_BYTES;
    }

    private static long range(Place place) {
        return place.position() << SIZE_BITS | place.size();
    }

    private long rangeAt(int entry) {
        return memory.get(JAVA_LONG_UNALIGNED, (long) entry + RANGE_AT);
    }

    private int follow(int link) {
        return intAt(link) & LINK_MASK;
    }

    private void setLink(int link, int entry) {
        setInt(link, (intAt(link) & ~LINK_MASK) | entry);
    }

    private int sizeAt(int entry) {
        return (int) rangeAt(entry) & ((1 << SIZE_BITS) - 1);
    }

    private int intAt(int position) {
        return memory.get(INT, position);
    }

    private void setInt(int position, int value) {
        memory.set(INT, position, value);
    }
}
