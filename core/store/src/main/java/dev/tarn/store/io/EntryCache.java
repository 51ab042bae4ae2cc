package dev.tarn.store.io;

import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Entries of files that don't fit in memory, kept off the heap. An entry is filed under its key's hash, so a key's
 * popularity outlasts an overwrite, a compaction and a swap. It counts only for the place that it was read from, and
 * files never change in place, so nothing has to be invalidated. Thread-safe.
 */
public final class EntryCache {
    private static final int SHARD_BITS = 5;
    private static final int SHARDS = 1 << SHARD_BITS;
    private static final long SMALLEST_SHARD_BYTES = 256 << 10;

    /** What one call makes anew. The pages are touched then, so that no read waits for the kernel to supply them. */
    private static final long STEP_BYTES = 1L << 30;

    /** Caffeine's node, its key and ours. */
    private static final int HEAP_BYTES_PER_ENTRY = 200;

    private final AtomicReferenceArray<@Nullable CacheShard> shards = new AtomicReferenceArray<>(SHARDS);
    private final long entriesPerShard;

    /**
     * Where an entry lies.
     *
     * @param file a number that no other file of this process has had
     */
    public record Place(long file, long position, int size) {}

    /** It starts without room. */
    public EntryCache(long heapBytes) {
        entriesPerShard = Math.max(1, heapBytes / HEAP_BYTES_PER_ENTRY / SHARDS);
    }

    /** Copies the entry to a position in the target, if it is here. */
    public boolean get(long keyHash, Place place, MemorySegment target, long position) {
        CacheShard shard = shardOf(keyHash);
        return shard != null && shard.get(keyHash, place, target, position);
    }

    /** Offers the entry that lies at a position in the source. */
    public void put(long keyHash, Place place, MemorySegment source, long position) {
        CacheShard shard = shardOf(keyHash);
        if (shard != null) {
            shard.put(keyHash, place, source, position);
        }
    }

    /**
     * Takes a step toward a size, and blocks. A shard that changes its size starts empty, so a step changes only one that
     * holds entries, and a small change is left undone.
     */
    public synchronized void resize(long bytes) {
        long wanted = bytes / SHARDS < SMALLEST_SHARD_BYTES ? 0 : bytes / SHARDS;
        long made = 0;
        for (int i = 0; i < SHARDS && made < STEP_BYTES; i++) {
            CacheShard old = shards.get(i);
            long size = old == null ? 0 : old.bytes();
            if (size > wanted || size < wanted * 3 / 4) {
                shards.set(i, null);
                if (old != null) {
                    old.close();
                }
                if (wanted > 0) {
                    shards.set(i, new CacheShard(wanted * 15 / 16, entriesPerShard));
                    made += old == null || size > 2 * wanted ? wanted : STEP_BYTES;
                }
            }
        }
    }

    /** The memory that it has taken. */
    public long bytes() {
        return IntStream.range(0, SHARDS)
                .mapToObj(shards::get)
                .mapToLong(shard -> shard == null ? 0 : shard.bytes())
                .sum();
    }

    private @Nullable CacheShard shardOf(long keyHash) {
        return shards.get((int) (keyHash >>> (Long.SIZE - SHARD_BITS)));
    }
}
