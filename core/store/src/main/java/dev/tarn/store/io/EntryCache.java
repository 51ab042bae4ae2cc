package dev.tarn.store.io;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ObjectArrays;
import com.google.common.hash.Hashing;
import dev.tarn.protocol.runtime.LiveSteps;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Entries of files that don't fit in memory, kept off the heap. An entry is filed under its key's hash, so a key's
 * popularity outlasts an overwrite, a compaction and a swap. It counts only for the place that it was read from, and
 * files never change in place, so nothing has to be invalidated. Thread-safe.
 */
public final class EntryCache {
    /** What one call makes anew. The pages are touched then, so that no read waits for the kernel to supply them. */
    private static final int STEP_SHARDS = 32;

    /** Of the shards that one call drops, so many first offer their entries to the rest. More would keep the memory too long. */
    private static final int HANDED_OVER_SHARDS = 4;

    /** A consistent hash chooses among them, so a change of size displaces only its own share of the entries. */
    private volatile CacheShard[] shards = {};

    private final Set<Long> comingFiles = ConcurrentHashMap.newKeySet();

    /**
     * Where an entry lies.
     *
     * @param file a number that no other file of this process has had
     */
    public record Place(long file, long position, int size) {}

    /** Copies the entry to a position in the target, if it is here. */
    public boolean get(long keyHash, Place place, MemorySegment target, long position) {
        CacheShard shard = shardOf(keyHash);
        return shard != null && shard.get(keyHash, place, target, position);
    }

    /** Offers the entry that lies at a position in the source. */
    public void put(long keyHash, Place place, MemorySegment source, long position) {
        CacheShard shard = shardOf(keyHash);
        if (shard != null) {
            shard.put(keyHash, place, source, position, 0);
        }
    }

    /** Whether the key has an entry here. It doesn't count as a read. */
    public boolean has(long keyHash) {
        CacheShard shard = shardOf(keyHash);
        return shard != null && shard.has(keyHash);
    }

    /**
     * Offers the entry that a cached key will have in a coming version. Those of the most read third are kept beside the
     * present ones, and take their places when they are first read.
     */
    public void putComing(long keyHash, Place place, MemorySegment source, long position) {
        CacheShard shard = shardOf(keyHash);
        if (shard != null) {
            comingFiles.add(place.file());
            shard.putComing(keyHash, place, source, position);
        }
    }

    /** Lets the coming entries of a file go, since they will never be read. */
    public void dropComing(long file) {
        comingFiles.remove(file);
    }

    /** Shrinks to a size at once, or takes a step toward a clearly larger one. Blocks. It starts without room. */
    public void resize(long bytes) {
        LiveSteps.run(() -> shrinkTo(bytes));
        int wanted = (int) (bytes / CacheShard.BYTES);
        // Some room is left, so that a size that wavers changes nothing.
        int more = Math.min(STEP_SHARDS, wanted - Math.min(wanted / 16, 2 + wanted / 128) - shards.length);
        for (int i = 0; i < more; i++) {
            CacheShard made = new CacheShard(comingFiles::contains);
            LiveSteps.run(() -> add(made));
        }
    }

    /** Does nothing if it is that small already. Blocks. */
    public synchronized void shrinkTo(long bytes) {
        CacheShard[] old = shards;
        int kept = (int) (bytes / CacheShard.BYTES);
        if (kept >= old.length) {
            return;
        }
        shards = Arrays.copyOf(old, kept);
        for (int i = old.length - 1; i >= kept; i--) {
            old[i].close(i < kept + HANDED_OVER_SHARDS && kept > 0 ? hash -> requireNonNull(shardOf(hash)) : null);
        }
    }

    private synchronized void add(CacheShard shard) {
        CacheShard[] old = shards;
        shards = ObjectArrays.concat(old, shard);
    }

    /** The memory that it has taken. */
    public long bytes() {
        return (long) shards.length * CacheShard.BYTES;
    }

    private @Nullable CacheShard shardOf(long keyHash) {
        CacheShard[] all = shards;
        return all.length == 0 ? null : all[Hashing.consistentHash(keyHash & CacheShard.KEPT_HASH_BITS, all.length)];
    }
}
