package dev.tarn.store.ids;

import static dev.tarn.store.stream.IndexTable.NONE;

import com.google.protobuf.ByteString;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.Limits;
import dev.tarn.store.stream.IndexHasher;
import dev.tarn.store.stream.IndexTable;
import dev.tarn.store.stream.KeyIndex;
import dev.tarn.store.stream.LogClock;
import dev.tarn.store.stream.Segment;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamEntry.Kind;
import dev.tarn.store.stream.StreamIndex;
import dev.tarn.store.stream.StreamLayout;
import dev.tarn.store.stream.StreamState;
import dev.tarn.store.stream.StreamStore;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells a repeated write by its key and id. It indexes, off the heap, the {@link Kind#ID} entries that a store has from
 * the last id window, and only when it is asked: so a follower pays nothing until it leads. For one thread at a time.
 */
public final class RecentIds implements AutoCloseable {
    private static final int STEP_BYTES = 1 << 20;
    private static final long MAX_MS = (1L << IndexTable.LOCATION_BITS) - 1;

    private final StreamStore store;
    private final IndexHasher hasher = new IndexHasher();
    /** A slot's location is its write's append time. */
    private final StreamIndex index = new StreamIndex(0);

    /** The last carried id of each origin. */
    private final Map<Long, StoredId> origins = new TreeMap<>();

    private long position;
    private long purgedAtMs;

    public RecentIds(StreamStore store) {
        this.store = store;
    }

    /** Whether an id of a write at this offset and time keeps the one that the clock has seen last from counting. */
    public static boolean isInWindow(long offset, long appendTimeMs, LogClock clock) {
        return clock.ageMs(offset, appendTimeMs) <= Limits.ID_WINDOW_MS;
    }

    /** The offset of the write that this one repeats, or -1. It follows all that the store holds, and the clock has seen it. */
    public long lastCopy(ByteString key, ByteString id, LogClock clock) {
        StreamState state = store.state();
        read(position, state.position(), state.clock());
        return find(key.toByteArray(), id, clock);
    }

    /** The origins of the write's copies that the stream lacks. Ask after {@link #lastCopy}. */
    public List<Long> carriedCopies(ByteString key, ByteString id, LogClock clock) {
        return origins.isEmpty()
                ? List.of()
                : origins.keySet().stream()
                        .filter(origin -> find(key.toByteArray(), under(origin, id), clock) >= 0)
                        .toList();
    }

    /** No text begins with this byte. */
    private static ByteString under(long origin, ByteString id) {
        return ByteString.fromHex("fd").concat(StoredWrites.numbered(origin, id));
    }

    /** The next chunk from a position on that may have ids which the clock remembers. Null at the store's end. */
    public static @Nullable StreamChunk nextChunk(StreamStore store, long from, LogClock clock) {
        int mask = StreamLayout.mask(Set.of(Kind.ID));
        return store.readChunk(
                store.nextWhere(
                        segment -> (segment.summary.kinds() & mask) != 0 && mayBeInWindow(segment, clock), from),
                STEP_BYTES);
    }

    /** The same among the ids that it has read. */
    long find(byte[] key, ByteString id, LogClock clock) {
        KeyIndex.Slot slot = index.get(hash(key, id), (int) KeyHash.of(key));
        return slot != null && isInWindow(slot.offset(), slot.location(), clock) ? slot.offset() : -1;
    }

    /** Frees the memory of ids whose window has passed, once in each window. */
    public void expire() {
        if (index.keys() > 0 && Math.abs(store.state().clock().latestMs() - purgedAtMs) > Limits.ID_WINDOW_MS) {
            index.tables().forEach(table -> purge(table, store.state().clock()));
            origins.values().removeIf(last -> !last.isInWindow(store.state().clock()));
            purgedAtMs = store.state().clock().latestMs();
        }
    }

    public long memoryBytes() {
        return index.bytes();
    }

    @Override
    public void close() {
        index.close();
    }

    /** Adds the ids in {@code [from, to)} that this clock may still remember. They must follow those that it has. */
    void read(long from, long to, LogClock clock) {
        position = from;
        while (position < to) {
            StreamChunk chunk = nextChunk(store, position, clock);
            if (chunk == null) {
                position = to;
                return;
            }
            for (StoredId stored : StoredId.in(chunk)) {
                if (stored.offset() < to) {
                    add(stored, clock);
                }
            }
            position = chunk.to();
        }
    }

    private static boolean mayBeInWindow(Segment segment, LogClock now) {
        StreamState end = segment.summary.end();
        return isInWindow(end.position() - 1, end.clock().highestMsSince(segment.from), now);
    }

    private void add(StoredId entry, LogClock clock) {
        byte[] key = entry.key().toByteArray();
        ByteString id = entry.id();
        if (entry.origin().isPresent()) {
            origins.put(entry.origin().getAsLong(), entry);
            id = under(entry.origin().getAsLong(), id);
        }
        long hash = hash(key, id);
        int check = (int) KeyHash.of(key);
        long timeMs = Math.clamp(entry.timeMs(), 0, MAX_MS);
        if (!index.tableOf(hash).hasRoomFor(1)) {
            purge(index.tableOf(hash), clock);
        }
        IndexTable table = index.tableOf(hash);
        int slot = table.find(hash, check);
        if (slot == NONE) {
            index.insert(hash, check, 0, entry.offset(), timeMs);
        } else {
            index.update(table, slot, 0, entry.offset(), timeMs);
        }
    }

    private void purge(IndexTable table, LogClock clock) {
        index.retain(table, slot -> isInWindow(table.offset(slot), table.location(slot), clock));
    }

    private long hash(byte[] key, ByteString id) {
        return hasher.qualified(hasher.ofKey(key, 0, key.length), hasher.ofKey(id.toByteArray(), 0, id.size()));
    }
}
