package dev.tarn.store;

import static dev.tarn.store.StreamIndex.NONE;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import dev.tarn.store.Overwrites.Earlier;
import dev.tarn.store.StreamEntry.Identity;
import dev.tarn.store.StreamEntry.Kind;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stream store's segments, the index over them, and the count of their live bytes. Changes are made holding this
 * object's lock; {@link #index}, {@link #offsetOf}, {@link #segment} and {@link #segments} need none.
 */
final class StreamTable {
    private static final int PARTIAL_KINDS = StreamLayout.mask(EnumSet.of(Kind.SET, Kind.UPDATE));

    private static final int TOUCHED_HINT_BYTES = 64 * HintBuffer.HINT_BYTES;

    final IndexHasher hasher;
    final Overwrites overwrites = new Overwrites();

    final Residence residence = new Residence(
            () -> Lists.transform(segments(), segment -> segment.file),
            () -> Lists.transform(segments(), Segment::mapping));

    private volatile StreamIndex index;
    private volatile ImmutableList<Segment> segments = ImmutableList.of();
    /** Holds a segment at its id modulo the length. Ids come round only after a million, so a stale one finds nothing. */
    private volatile @Nullable Segment[] byId = new Segment[4];

    private int lastId;
    private long purgedBelow;

    /** Keeps the compiler from dropping the loads that stand in for prefetches. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    StreamTable(IndexHasher hasher, StreamIndex index) {
        this.hasher = hasher;
        this.index = index;
    }

    /** A table that stays as this one is now. It has its own index, and shares the segments. */
    StreamTable copy() {
        StreamTable copy = new StreamTable(hasher, index.copy());
        copy.segments = segments;
        copy.byId = byId;
        return copy;
    }

    StreamIndex index() {
        return index;
    }

    /** The offset of the last entry with this identity, or -1. */
    @SuppressWarnings("ReferenceEquality")
    long offsetOf(long hash, int check) {
        while (true) {
            StreamIndex current = index;
            try {
                int slot = current.find(hash, check);
                return slot == NONE ? -1 : current.offset(slot);
            } catch (IllegalStateException replacedOrClosed) {
                Arenas.clearInterrupt();
                if (current == index) {
                    throw Failures.unavailable("A stream store is closed");
                }
            }
        }
    }

    /** In offset order, without gaps. */
    ImmutableList<Segment> segments() {
        return segments;
    }

    /** Null if compaction has replaced the location's segment. */
    @Nullable
    Segment segment(long location) {
        @Nullable Segment[] table = byId;
        int id = Segment.id(location);
        Segment segment = table[id & (table.length - 1)];
        return segment != null && segment.id == id ? segment : null;
    }

    long liveBytes() {
        long bytes = 0;
        for (Segment segment : segments) {
            bytes += segment.liveBytes();
        }
        return bytes;
    }

    long segmentBytes() {
        return segments.stream().mapToLong(segment -> segment.file.size()).sum();
    }

    /** Gives a file an id. It is not yet among the {@link #segments}. */
    Segment register(long from, FrameFile file, Segment.Summary summary) {
        @Nullable Segment[] table = new Segment[Math.max(byId.length, Integer.highestOneBit(segments.size() + 2) * 2)];
        int mask = table.length - 1;
        for (Segment known : byId) {
            if (known != null) {
                table[known.id & mask] = known;
            }
        }
        do {
            lastId = (lastId + 1) & Segment.MAX_ID;
        } while (table[lastId & mask] != null);
        file.appender().resideIn(residence);
        Segment segment = new Segment(lastId, from, file, summary);
        table[lastId & mask] = segment;
        byId = table;
        return segment;
    }

    void unregister(Segment segment) {
        @Nullable Segment[] table = byId.clone();
        table[segment.id & (table.length - 1)] = null;
        byId = table;
    }

    void addLast(Segment segment) {
        segment.file.appender().resideIn(residence);
        segments =
                ImmutableList.<Segment>builder().addAll(segments).add(segment).build();
    }

    /** The index must no longer point into the run. */
    void replace(List<Segment> run, Segment merged) {
        int first = segments.indexOf(run.getFirst());
        segments = ImmutableList.<Segment>builder()
                .addAll(segments.subList(0, first))
                .add(merged)
                .addAll(segments.subList(first + run.size(), segments.size()))
                .build();
        run.forEach(this::unregister);
    }

    /** Makes room for a chunk's keys, so that indexing it can't fail half way. */
    void reserve(FeedChunk chunk) {
        int[] entries = {0};
        chunk.visit((_, _) -> entries[0]++);
        reserve(entries[0]);
    }

    void reserve(int keys) {
        if (!index.hasRoomFor(keys)) {
            replaceIndex(index.copy(Math.addExact(index.keys(), keys), _ -> true));
        }
    }

    /** Points the index to the entries of a chunk that lies at a position in a segment. */
    void add(FeedChunk chunk, Segment segment, long position) {
        byte[] bytes = chunk.bytes();
        segment.summary = segment.summary.then(chunk);
        segment.unsavedHints =
                Segment.withChunk(position == 0 ? new HintBuffer() : segment.unsavedHints, chunk, position, hasher);
        // The index doesn't show a partial update between two puts, so the earlier put may not be what the key read as.
        boolean plain = Stream.concat(segments.stream(), Stream.of(segment))
                .allMatch(any -> (any.summary.kinds() & PARTIAL_KINDS) == 0);
        chunk.visit((start, size) -> {
            Identity identity = StreamLayout.kind(bytes, start).identity;
            if (identity != Identity.NONE) {
                long offset = StreamLayout.offset(bytes, start);
                long hash = hasher.ofEntry(bytes, start);
                int check = IndexHasher.check(bytes, start);
                if (plain && identity == Identity.KEY) {
                    overwrites.note(indexed(index.find(hash, check), offset));
                }
                put(hash, check, size, offset, segment, position + start);
            }
        });
    }

    private Earlier indexed(int slot, long overwrittenBy) {
        return slot == NONE
                ? new Earlier(overwrittenBy, -1, 0, 0)
                : new Earlier(overwrittenBy, index.offset(slot), index.location(slot), index.size(slot));
    }

    private void put(long hash, int check, int size, long offset, Segment segment, long position) {
        int slot = index.find(hash, check);
        if (slot == NONE) {
            index.insert(hash, check, size, offset, segment.location(position));
        } else {
            release(slot);
            index.update(slot, size, offset, segment.location(position));
        }
        segment.indexedBytes += size;
    }

    /** Points the index to a segment's entries, from their saved hints. */
    void putAll(ByteBuffer hints, Segment segment) {
        reserve(hints.remaining() / HintBuffer.HINT_BYTES);
        StreamIndex current = index;
        for (int at = hints.position(); at < hints.limit(); at += TOUCHED_HINT_BYTES) {
            ByteBuffer part = hints.slice(at, Math.min(TOUCHED_HINT_BYTES, hints.limit() - at))
                    .order(hints.order());
            // So that the cache misses of a part overlap.
            long sum = 0;
            for (int hint = 0; hint < part.limit(); hint += HintBuffer.HINT_BYTES) {
                sum += current.touchGroup(part.getLong(hint));
            }
            touched = sum;
            HintBuffer.visit(
                    part, (hash, check, offset, position, size) -> put(hash, check, size, offset, segment, position));
        }
    }

    /** Points the index to some copies in a merged segment, but for keys that have been written since. */
    void relocate(ByteBuffer hints, Segment merged) {
        HintBuffer.visit(hints, (hash, check, offset, position, size) -> {
            if (offsetOf(hash, check) == offset) {
                put(hash, check, size, offset, merged, position);
            }
        });
    }

    boolean needsPurge(long trim) {
        return trim > purgedBelow;
    }

    /** Forgets the keys whose last entry is below the trim mark. */
    void purge(long trim) {
        if (!needsPurge(trim)) {
            return;
        }
        StreamIndex old = index;
        int kept = 0;
        for (int slot = old.usedAfter(NONE); slot != NONE; slot = old.usedAfter(slot)) {
            kept += old.offset(slot) >= trim ? 1 : 0;
        }
        if (kept < old.keys()) {
            replaceIndex(old.copy(kept, slot -> {
                boolean trimmed = old.offset(slot) < trim;
                if (trimmed) {
                    release(slot);
                }
                return !trimmed;
            }));
        }
        purgedBelow = trim;
    }

    /** Gives back the memory that opening has set aside in vain. */
    void shrink() {
        if (index.isOversized()) {
            replaceIndex(index.copy(index.keys(), _ -> true));
        }
    }

    void close() {
        segments.forEach(Segment::close);
        index.close();
    }

    private void replaceIndex(StreamIndex next) {
        StreamIndex old = index;
        index = next;
        old.close();
    }

    private void release(int slot) {
        Objects.requireNonNull(segment(index.location(slot))).indexedBytes -= index.size(slot);
    }
}
