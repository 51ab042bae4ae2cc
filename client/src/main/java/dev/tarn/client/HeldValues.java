package dev.tarn.client;

import dev.tarn.client.ReadCache.Entry;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.HeldValue;
import org.jspecify.annotations.Nullable;

/** What a {@link ReadCache} held of one batch-get's keys as it began, for servers to confirm. */
final class HeldValues {
    private final ReadCache cache;
    private final long datasetId;
    private final byte[][] keys;
    private final long[] hashes;
    private final @Nullable Entry[] entries;
    private boolean any;

    HeldValues(ReadCache cache, long datasetId, byte[][] keys, long[] hashes) {
        this.cache = cache;
        this.datasetId = datasetId;
        this.keys = keys;
        this.hashes = hashes;
        entries = new Entry[keys.length];
        for (int key = 0; key < keys.length; key++) {
            entries[key] = cache.find(datasetId, hashes[key], keys[key]);
            any |= entries[key] != null;
        }
    }

    @Nullable
    HeldValue[] of(Part part, long version) {
        if (!any) {
            return GetRequest.NONE_HELD;
        }
        @Nullable HeldValue[] held = new HeldValue[part.size];
        for (int i = 0; i < part.size; i++) {
            Entry entry = entries[part.keys[i]];
            held[i] = entry != null && entry.version() == version ? entry : null;
        }
        return held;
    }

    /** Offers the cache the answers that are newer than what it held. */
    void update(VersionRead read) {
        for (int key = 0; key < keys.length; key++) {
            byte[] value = read.values[key];
            Entry entry = entries[key];
            boolean newer = entry == null
                    || read.version > entry.version()
                    || (read.version == entry.version() && read.positions[key] > entry.position());
            if (value != null && newer) {
                cache.offer(datasetId, hashes[key], keys[key], entry != null, read.version, value, read.positions[key]);
            }
        }
    }
}
