package dev.tarn.client;

import dev.tarn.proto.Dataset;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One batch-get's use of a {@link ReadCache}: the keys that hit, and then the servers' answers for the others. */
final class CachedRead {
    /** As the caller asked for it. */
    final ReadRequest whole;

    final long[] hashes;

    private final ReadCache cache;
    private final long datasetId;
    private final List<byte[]> keys;
    private final int[] partitions;
    private final @Nullable CacheEntry[] hits;
    private final List<byte[]> missed = new ArrayList<>();
    private final long version;

    /** Servers are asked for at least these positions. */
    private final long[] minPositions;

    /** @param mayHit false has the servers answer for all keys */
    CachedRead(ReadCache cache, ReadRequest whole, Route route, long nowMs, boolean mayHit) {
        this.cache = cache;
        this.whole = whole;
        Dataset dataset = route.dataset;
        datasetId = dataset.getId();
        keys = whole.keys().apply(dataset);
        hashes = new long[keys.size()];
        partitions = new int[keys.size()];
        KeyPlacement placement = KeyPlacement.of(dataset.getSpec());
        for (int i = 0; i < hashes.length; i++) {
            hashes[i] = KeyHash.of(keys.get(i));
            partitions[i] = placement.partition(keys.get(i), 0, keys.get(i).length, hashes[i]);
        }
        minPositions = new long[keys.size()];
        long[] keyFloors = new long[keys.size()];
        Session session = whole.session();
        long versionFloor = session == null ? 0 : session.floors(dataset, partitions, minPositions);
        if (session != null) {
            session.keyFloors(partitions, hashes, keyFloors);
        }
        version = Math.max(versionFloor, route.newestVersion.get());

        hits = cache.entries.find(datasetId, whole.view(), keys.toArray(new byte[keys.size()][]), hashes);
        for (int i = 0; i < hits.length; i++) {
            CacheEntry entry = hits[i];
            if (!mayHit
                    || entry == null
                    || entry.version != version
                    || entry.reached < keyFloors[i]
                    || entry.freshAsOfMs <= nowMs - cache.maxLagMs) {
                hits[i] = null;
                missed.add(keys.get(i));
            }
        }
    }

    /** Without keys, the cache knows nothing of lag. */
    boolean needsServers() {
        return !missed.isEmpty() || keys.isEmpty();
    }

    /** What to ask the servers. */
    ReadRequest rest() {
        return new ReadRequest(
                whole.dataset(),
                dataset -> missed,
                whole.repeats(),
                whole.view(),
                whole.session(),
                0,
                null,
                this,
                whole.deadlineMs(),
                whole.result());
    }

    /** For a read that needs no servers. */
    Answers answers() {
        return merge(new Answers(version, new int[0], new byte[0][], new long[0], Long.MAX_VALUE));
    }

    /** False if the servers read another version than the hits come from. */
    boolean agreesWith(Answers fetched) {
        return fetched.version() == version || missed.size() == keys.size();
    }

    /** The answers for all keys. The cache takes in those that were fetched, and shares no array with a caller. */
    Answers merge(Answers fetched) {
        byte[][] values = new byte[hits.length][];
        long[] positions = new long[hits.length];
        long freshAsOfMs = fetched.freshAsOfMs();
        long bytes = 0;
        for (int i = 0, next = 0; i < hits.length; i++) {
            CacheEntry entry = hits[i];
            if (entry == null) {
                entry = new CacheEntry(
                        datasetId, whole.view(), hashes[i], keys.get(i), fetched, next++, minPositions[i]);
                cache.entries.put(entry);
            }
            bytes += entry.valueBytes();
            Limits.check("The size in bytes of a batch-get's values", bytes, Limits.REQUEST_BYTES);
            byte[] value = entry.value;
            values[i] = value == null ? null : value.clone();
            positions[i] = entry.position();
            freshAsOfMs = Math.min(freshAsOfMs, entry.freshAsOfMs);
        }
        cache.count(hits.length - missed.size(), missed.size());
        return new Answers(fetched.version(), partitions, values, positions, freshAsOfMs);
    }
}
