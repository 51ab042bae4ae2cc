package dev.tarn.store.stream;

import static dev.tarn.store.stream.IndexTable.NONE;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import dev.tarn.protocol.runtime.LiveSteps;
import dev.tarn.store.file.FrameFile;
import dev.tarn.store.file.Residence;
import dev.tarn.store.file.StoreErrors;
import dev.tarn.store.stream.Overwrites.Earlier;
import dev.tarn.store.stream.StreamEntry.Identity;
import dev.tarn.store.stream.StreamEntry.Kind;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stream store's segments, the index over them, and the count of their live bytes. Changes are made holding this
 * object's lock; {@link #index}, {@link #offsetOf}, {@link #segment} and {@link #segments} need none.
 */
public final class StreamTable {
    private static final int PARTIAL_KINDS = StreamLayout.mask(EnumSet.of(Kind.SET, Kind.UPDATE));

    private static final int TOUCHED_HINT_BYTES = 64 * HintBuffer.HINT_BYTES;

    public final IndexHasher hasher;
    public final Overwrites overwrites = new Overwrites();

    final Residence residence = new Residence(
            () -> Lists.transform(segments(), segment -> segment.file),
            () -> Lists.transform(segments(), Segment::mapping));

    private final StreamIndex index;
    /** Set if this is a snapshot, whose {@link #index} is still the live one. */
    private final @Nullable IndexSnapshot frozen;

    private volatile ImmutableList<Segment> segments = ImmutableList.of();
    /** Holds a segment at its id modulo the length. Ids come round only after a million, so a stale one finds nothing. */
    private volatile @Nullable Segment[] byId = new Segment[4];

    /** The kinds of all entries that it has had since it was opened. */
    private volatile int kindsSeen;

    private int lastId;
    private long purgedBelow;

    /** Keeps the compiler from dropping the loads that stand in for prefetches. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    StreamTable(IndexHasher hasher, StreamIndex index) {
        this(hasher, index, null);
    }

    private StreamTable(IndexHasher hasher, StreamIndex index, @Nullable IndexSnapshot frozen) {
        this.hasher = hasher;
        this.index = index;
        this.frozen = frozen;
    }

    /** For background work. It gets the writer's rank while it has the lock, as the writer waits for it. */
    <T> T callLocked(Supplier<T> step) {
        return LiveSteps.call(() -> {
            synchronized (this) {
                return step.get();
            }
        });
    }

    void runLocked(Runnable step) {
        callLocked(() -> {
            step.run();
            return true;
        });
    }

    /** A table that stays as this one is now, at a position. It shares the segments. */
    StreamTable snapshot(long position) {
        StreamTable copy = new StreamTable(hasher, index, index.snapshot(position));
        copy.segments = segments;
        copy.byId = byId;
        copy.kindsSeen = kindsSeen;
        return copy;
    }

    /** Ends a snapshot. Call it holding the original's lock. */
    void release() {
        index.release(Objects.requireNonNull(frozen));
    }

    /** A snapshot's look-ups must use {@link #view} instead. */
    public StreamIndex index() {
        return index;
    }

    public KeyIndex view() {
        return frozen != null ? frozen : index;
    }

    public boolean isSnapshot() {
        return frozen != null;
    }

    /** The offset of the last entry with this identity, or -1. */
    public long offsetOf(long hash, int check) {
        try {
            KeyIndex.Slot slot = view().get(hash, check);
            return slot == null ? -1 : slot.offset();
        } catch (IllegalStateException _) {
            throw StoreErrors.unavailable("A stream store is closed");
        }
    }

    /** In offset order, without gaps. */
    ImmutableList<Segment> segments() {
        return segments;
    }

    /** Null if compaction has replaced the location's segment. */
    public @Nullable Segment segment(long location) {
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
    void reserve(StreamChunk chunk) {
        int[] entries = {0};
        chunk.visit((_, _) -> entries[0]++);
        index.reserve(entries[0]);
    }

    /** Points the index to the entries of a chunk that lies at a position in a segment. */
    void add(StreamChunk chunk, Segment segment, long position) {
        byte[] bytes = chunk.bytes();
        segment.summary = segment.summary.then(chunk);
        noteKinds(segment);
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
                    overwrites.note(indexed(hash, check, offset));
                }
                put(hash, check, size, offset, segment, position + start);
            }
        });
    }

    private Earlier indexed(long hash, int check, long overwrittenBy) {
        IndexTable table = index.tableOf(hash);
        int slot = table.find(hash, check);
        return slot == NONE
                ? new Earlier(overwrittenBy, -1, 0, 0)
                : new Earlier(overwrittenBy, table.offset(slot), table.location(slot), table.size(slot));
    }

    private void put(long hash, int check, int size, long offset, Segment segment, long position) {
        IndexTable table = index.tableOf(hash);
        int slot = table.find(hash, check);
        if (slot == NONE) {
            index.insert(hash, check, size, offset, segment.location(position));
        } else {
            Segment earlier = segmentOf(table, slot);
            int earlierSize = table.size(slot);
            index.update(table, slot, size, offset, segment.location(position));
            earlier.indexedBytes -= earlierSize;
        }
        segment.indexedBytes += size;
    }

    /** Points the index to a segment's entries, from their saved hints. */
    void putAll(ByteBuffer hints, Segment segment) {
        noteKinds(segment);
        index.reserve(hints.remaining() / HintBuffer.HINT_BYTES);
        for (int at = hints.position(); at < hints.limit(); at += TOUCHED_HINT_BYTES) {
            ByteBuffer part = hints.slice(at, Math.min(TOUCHED_HINT_BYTES, hints.limit() - at))
                    .order(hints.order());
            // So that the cache misses of a part overlap.
            long sum = 0;
            for (int hint = 0; hint < part.limit(); hint += HintBuffer.HINT_BYTES) {
                long hash = part.getLong(hint);
                sum += index.tableOf(hash).touchGroup(hash);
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

    public boolean hasSeen(Kind kind) {
        return (kindsSeen & (1 << kind.code)) != 0;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Changes hold the lock.
    private void noteKinds(Segment segment) {
        kindsSeen |= segment.summary.kinds();
    }

    boolean needsPurge(long trim) {
        return trim > purgedBelow;
    }

    /** Forgets the keys whose last entry is below the trim mark, in one of the index's tables. False if none is left. */
    boolean purgeSome(long trim) {
        if (!needsPurge(trim)) {
            return false;
        }
        List<IndexTable> due = index.tables().stream()
                .filter(table -> table.purgedBelow < trim)
                .toList();
        if (!due.isEmpty()) {
            purge(due.getFirst(), trim);
        }
        purgedBelow = due.size() > 1 ? purgedBelow : trim;
        return needsPurge(trim);
    }

    private void purge(IndexTable table, long trim) {
        Map<Segment, long[]> freed = new HashMap<>();
        for (int slot = table.usedAfter(NONE); slot != NONE; slot = table.usedAfter(slot)) {
            if (table.offset(slot) < trim) {
                freed.computeIfAbsent(segmentOf(table, slot), _ -> new long[1])[0] += table.size(slot);
            }
        }
        index.retain(table, slot -> table.offset(slot) >= trim);
        freed.forEach((segment, bytes) -> segment.indexedBytes -= bytes[0]);
        index.tableOf(table.suffix).purgedBelow = trim;
    }

    /** Gives back the memory that opening has set aside in vain. */
    void shrink() {
        index.tables().stream().filter(IndexTable::isOversized).forEach(table -> index.retain(table, _ -> true));
    }

    void close() {
        segments.forEach(Segment::close);
        index.close();
    }

    private Segment segmentOf(IndexTable table, int slot) {
        return Objects.requireNonNull(segment(table.location(slot)));
    }
}
