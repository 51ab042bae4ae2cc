package dev.tarn.store.base;

import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Block;
import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.protocol.runtime.LiveSteps;
import dev.tarn.store.file.Mapping;
import dev.tarn.store.io.EntryCache;
import dev.tarn.store.io.EntryCache.Place;
import dev.tarn.store.stream.StreamStore;
import dev.tarn.store.stream.StreamTable;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * Gives the cache the most read keys' entries of a loading base, as its blocks pass. Its swap would otherwise send all
 * reads to the disk. For one thread at a time. See journal/warm-swap.md.
 */
final class CacheWarmer {
    /** Of the mapping that the blocks get at the seal. */
    final long fileId = Mapping.newId();

    private @Nullable EntryCache warmed;

    /**
     * @param arrayPosition where in the file the block's array would begin
     * @param cut the stream's writes from here on win over the base
     */
    void offer(Block block, long arrayPosition, StreamStore stream, long cut) {
        EntryCache cache = stream.residence().cache();
        if (cache == null || cache.bytes() == 0) {
            return;
        }
        warmed = cache;
        StreamTable table = stream.table();
        Block.EntryVisitor offer = (bytes, start, size) -> {
            int key = start + EntryLayout.BASE.headerBytes();
            int length = EntryLayout.keyLength(bytes, start);
            long hash = table.hasher.ofKey(bytes, key, length);
            if (cache.has(hash) && table.offsetOf(hash, (int) KeyHash.of(bytes, key, length)) < cut) {
                cache.putComing(
                        hash, new Place(fileId, arrayPosition + start, size), MemorySegment.ofArray(bytes), start);
            }
        };
        try {
            LiveSteps.run(() -> block.visit(offer));
        } catch (TarnException _) {
            // The stream store was closed, and its successor hashes keys in another way.
        }
    }

    void close() {
        if (warmed != null) {
            warmed.dropComing(fileId);
        }
    }
}
