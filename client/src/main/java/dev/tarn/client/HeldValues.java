package dev.tarn.client;

import dev.tarn.protocol.get.HeldValue;
import org.jspecify.annotations.Nullable;

/** What a {@link ReadCache} held of one batch-get's keys as it began, for servers to confirm. */
final class HeldValues {
    private final ReadCache cache;
    private final long datasetId;
    private final byte[][] keys;
    private final long[] hashes;
    private final @Nullable CacheEntry[] entries;

    HeldValues(ReadCache cache, long datasetId, byte[][] keys, long[] hashes) {
        this.cache = cache;
        this.datasetId = datasetId;
        this.keys = keys;
        this.hashes = hashes;
        entries = cache.entries.find(datasetId, null, keys, hashes);
    }

    @Nullable
    HeldValue[] of(Part part, long version) {
        @Nullable HeldValue[] held = new HeldValue[part.size];
        for (int i = 0; i < part.size; i++) {
            CacheEntry entry = entries[part.keys[i]];
            held[i] = entry != null && entry.version == version && entry.value != null ? entry : null;
        }
        return held;
    }

    /** Keeps the values that are newer than those held, and those of other keys that are known to repeat. */
    void update(Answers answers) {
        for (int key = 0; key < keys.length; key++) {
            CacheEntry entry = entries[key];
            boolean wanted = entry == null
                    ? cache.doorkeeper.hasSeen(hashes[key])
                    : answers.version() > entry.version
                            || (answers.version() == entry.version && answers.positions()[key] > entry.position());
            if (wanted && answers.values()[key] != null) {
                cache.entries.put(new CacheEntry(datasetId, null, hashes[key], keys[key], answers, key, 0));
            }
        }
    }
}
