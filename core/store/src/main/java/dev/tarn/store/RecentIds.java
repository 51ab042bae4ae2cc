package dev.tarn.store;

import static dev.tarn.store.StreamIndex.NONE;

import com.google.protobuf.ByteString;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.Limits;
import dev.tarn.store.StreamEntry.Kind;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Tells a repeated write by its key and id. It indexes, off the heap, the {@link Kind#ID} entries that a store has from
 * the last id window, and only when it is asked: so a follower pays nothing until it leads. For one thread at a time.
 */
public final class RecentIds implements AutoCloseable {
    private static final int STEP_BYTES = 1 << 20;
    private static final long MAX_MS = (1L << StreamIndex.LOCATION_BITS) - 1;

    private final StreamStore store;
    private final IndexHasher hasher = new IndexHasher();
    /** A slot's location is its write's append time. */
    private volatile StreamIndex index = new StreamIndex(0);

    private long position;
    private long purgedAtMs;

    public RecentIds(StreamStore store) {
        this.store = store;
    }

    /** Whether an id of a write at this offset and time keeps the one that the clock has seen last from counting. */
    public static boolean isInWindow(long offset, long appendTimeMs, LogClock clock) {
        return clock.ageMs(offset, appendTimeMs) <= Limits.ID_WINDOW_MS;
    }

    /** Whether a write is a repeat. It follows all that the store holds, and the clock has seen it. */
    public boolean contains(ByteString key, ByteString id, LogClock clock) {
        catchUp();
        byte[] keyBytes = key.toByteArray();
        int slot = index.find(hash(keyBytes, id), (int) KeyHash.of(keyBytes));
        return slot != NONE && isInWindow(index.offset(slot), index.location(slot), clock);
    }

    /** Frees the memory of ids whose window has passed, once in each window. */
    public void expire() {
        if (index.keys() > 0 && Math.abs(store.state().clock().latestMs() - purgedAtMs) > Limits.ID_WINDOW_MS) {
            purge();
        }
    }

    public long memoryBytes() {
        return index.bytes();
    }

    @Override
    public void close() {
        index.close();
    }

    private void catchUp() {
        StreamState state = store.state();
        int mask = StreamLayout.mask(Set.of(Kind.ID));
        while (position < state.position()) {
            position = store.nextWhere(
                    segment -> (segment.summary.kinds() & mask) != 0 && mayBeInWindow(segment, state.clock()),
                    position);
            FeedChunk chunk = store.readFeed(position, STEP_BYTES);
            if (chunk != null) {
                chunk.entries(Set.of(Kind.ID)).forEach(this::add);
                position = chunk.to();
            }
        }
    }

    private static boolean mayBeInWindow(Segment segment, LogClock now) {
        StreamState end = segment.summary.end();
        return isInWindow(end.position() - 1, end.clock().highestMsSince(segment.from), now);
    }

    private void add(StreamEntry entry) {
        long hash = hash(entry.key(), StoredWrites.afterNumber(entry));
        int check = (int) KeyHash.of(entry.key());
        long timeMs = Math.clamp(StoredWrites.number(entry), 0, MAX_MS);
        if (!index.hasRoomFor(1)) {
            purge();
        }
        int slot = index.find(hash, check);
        if (slot == NONE) {
            index.insert(hash, check, 0, entry.offset(), timeMs);
        } else {
            index.update(slot, 0, entry.offset(), timeMs);
        }
    }

    private void purge() {
        LogClock clock = store.state().clock();
        StreamIndex old = index;
        IntPredicate recent = slot -> isInWindow(old.offset(slot), old.location(slot), clock);
        int kept = 0;
        for (int slot = old.usedAfter(NONE); slot != NONE; slot = old.usedAfter(slot)) {
            kept += recent.test(slot) ? 1 : 0;
        }
        index = old.copy(kept + 1, recent);
        old.close();
        purgedAtMs = clock.latestMs();
    }

    private long hash(byte[] key, ByteString id) {
        return hasher.qualified(hasher.ofKey(key, 0, key.length), hasher.ofKey(id.toByteArray(), 0, id.size()));
    }
}
