package dev.tarn.store;

import com.google.common.collect.ImmutableList;
import dev.tarn.protocol.Limits;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A stream store's segments, the index over them, and the count of their live bytes. Changes are made holding this
 * object's lock; {@link #index}, {@link #segment} and {@link #segments} need none.
 */
final class StreamTable {
    private volatile StreamIndex index = new StreamIndex(0);
    private volatile ImmutableList<Segment> segments = ImmutableList.of();
    /** Holds a segment at its id modulo the length. Ids aren't reused, so a stale location finds nothing. */
    private volatile @Nullable Segment[] byId = new Segment[4];

    private int lastId;
    private long liveBytes;
    private long purgedBelow;

    StreamIndex index() {
        return index;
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
        return liveBytes;
    }

    long diskBytes() {
        return segments.stream().mapToLong(segment -> segment.file.size()).sum();
    }

    /** Gives a file an id. It is not yet among the {@link #segments}. */
    Segment register(long from, FrameFile file) {
        @Nullable Segment[] table = new Segment[Math.max(byId.length, Integer.highestOneBit(segments.size() + 2) * 2)];
        int mask = table.length - 1;
        for (Segment known : byId) {
            if (known != null) {
                table[known.id & mask] = known;
            }
        }
        do {
            lastId++;
        } while (table[lastId & mask] != null);
        Segment segment = new Segment(lastId, from, file);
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
        if (!index.hasRoomFor(entries[0])) {
            Limits.check("The count of a partition's streamed keys", index.keys() + entries[0], StreamIndex.MAX_KEYS);
            index = index.copy(index.keys() + entries[0], 0);
        }
    }

    /** Points the index to the entries of a chunk that lies at a position in a segment. */
    void add(FeedChunk chunk, Segment segment, long position) {
        byte[] bytes = chunk.bytes();
        StreamIndex target = index;
        chunk.visit((start, size) -> {
            long hash = StreamLayout.hash(bytes, start);
            long identity = StreamIndex.identity(bytes, start);
            long offset = StreamLayout.offset(bytes, start);
            long location = segment.location(position + start);
            int slot = target.slotOf(hash, identity);
            if (slot == StreamIndex.NONE) {
                target.insert(hash, identity, size, offset, location);
            } else {
                release(slot);
                target.update(slot, identity, size, offset, location);
            }
            retain(segment, size);
        });
    }

    /** Points the index to the copies in a merged segment, but for keys that have been written since. */
    void relocate(List<SegmentMerger.Copy> copies, Segment merged) {
        for (SegmentMerger.Copy copy : copies) {
            int slot = index.slotOf(copy.hash(), copy.identity());
            if (index.offset(slot) < merged.file.to()) {
                release(slot);
                index.move(slot, merged.location(copy.position()));
                retain(merged, index.size(slot));
            }
        }
    }

    boolean needsPurge(long trim) {
        return trim > purgedBelow;
    }

    /** Forgets the keys whose last entry is below the trim mark. */
    void purge(long trim) {
        if (!needsPurge(trim)) {
            return;
        }
        int kept = 0;
        for (int slot = index.usedFrom(0); slot != StreamIndex.NONE; slot = index.usedAfter(slot)) {
            if (index.offset(slot) < trim) {
                release(slot);
            } else {
                kept++;
            }
        }
        if (kept < index.keys()) {
            index = index.copy(kept, trim);
        }
        purgedBelow = trim;
    }

    private void retain(Segment segment, int size) {
        segment.liveBytes += size;
        liveBytes += size;
    }

    private void release(int slot) {
        retain(Objects.requireNonNull(segment(index.location(slot))), -index.size(slot));
    }
}
