package dev.tarn.store.io;

import com.google.common.hash.Hashing;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Entries of files that don't fit in memory, kept off the heap. An entry is filed under its key's hash, so a key's
 * popularity outlasts an overwrite, a compaction and a swap. It counts only for the place that it was read from, and
 * files never change in place, so nothing has to be invalidated. Thread-safe.
 */
public final class EntryCache {
    /** What one call makes anew. The pages are touched then, so that no read waits for the kernel to supply them. */
    private static final int STEP_SHARDS = 32;

    /** A consistent hash chooses among them, so a change of size loses only its own share of the entries. */
    private volatile CacheShard[] shards = {};

    /**
     * Where an entry lies.
     *
     * @param file a number that no other file of this process has had
     */
    public record Place(long file, long position, int size) {}

    /** Copies the entry to a position in the target, if it is here. */
    public boolean get(long keyHash, Place place, MemorySegment target, long position) {
        CacheShard shard = shardOf(keyHash);
        return shard != null && shard.get((int) keyHash, place, target, position);
    }

    /** Offers the entry that lies at a position in the source. */
    public void put(long keyHash, Place place, MemorySegment source, long position) {
        CacheShard shard = shardOf(keyHash);
        if (shard != null) {
            shard.put((int) keyHash, place, source, position);
        }
    }

    /** Shrinks to a size at once, or takes a step toward a clearly larger one. Blocks. It starts without room. */
    public synchronized void resize(long bytes) {
        CacheShard[] old = shards;
        int wanted = (int) (bytes / CacheShard.BYTES);
        if (wanted < old.length) {
            shards = Arrays.copyOf(old, wanted);
            Arrays.stream(old, wanted, old.length).forEach(CacheShard::close);
        }
        // Some room is left, so that a size that wavers changes nothing.
        int grown = Math.min(old.length + STEP_SHARDS, wanted - Math.min(wanted / 16, 2 + wanted / 128));
        if (grown > old.length) {
            shards = Stream.concat(
                            Arrays.stream(old), Stream.generate(CacheShard::new).limit((long) grown - old.length))
                    .toArray(CacheShard[]::new);
        }
    }

    /** The memory that it has taken. */
    public long bytes() {
        return (long) shards.length * CacheShard.BYTES;
    }

    private @Nullable CacheShard shardOf(long keyHash) {
        CacheShard[] all = shards;
        return all.length == 0 ? null : all[Hashing.consistentHash(keyHash, all.length)];
    }
}
