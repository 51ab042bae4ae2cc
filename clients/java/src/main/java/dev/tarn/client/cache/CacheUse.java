package dev.tarn.client.cache;

import dev.tarn.client.ReadCache;
import dev.tarn.client.read.Answers;
import dev.tarn.client.read.Batch;
import dev.tarn.client.route.VersionChoice;
import dev.tarn.protocol.get.View;
import org.jspecify.annotations.Nullable;

/** One batch-get's use of a {@link ReadCache}: what that held as the read began, and what it takes in. */
public final class CacheUse {
    private final ReadCache cache;
    private final Batch batch;
    private final VersionChoice versions;
    private final @Nullable View view;
    private final @Nullable CacheEntry[] entries;

    public CacheUse(ReadCache cache, Batch batch, @Nullable View view, VersionChoice versions) {
        this.versions = versions;
        this.cache = cache;
        this.batch = batch;
        this.view = view;
        entries = cache.entries.find(batch.dataset.getId(), view, batch.keys, batch.hashes);
    }

    /** Whether the key needs no server. If it does, the answers may still get a value for that server to confirm. */
    public boolean fill(Answers answers, int key, long nowMs) {
        CacheEntry entry = entries[key];
        if (entry == null || entry.version != answers.version) {
            return false;
        }
        if (cache.answersAlone() && entry.answerAlone(answers, batch, key, nowMs - cache.maxLagMs)) {
            return true;
        }
        if (view == null) {
            answers.set(key, entry);
        }
        return false;
    }

    public void onConfirmed(int key, long freshAsOfMs) {
        if (cache.answersAlone() && entries[key] != null) {
            entries[key].confirmed(batch, key, freshAsOfMs);
        }
    }

    public void onSent(Answers answers, int key, long freshAsOfMs) {
        if (versions.isPutOff(answers.version)) {
            // A session that is ahead must not evict what the client's other reads still use.
            return;
        }
        if (cache.answersAlone() || (answers.arrays[key] != null && isWorthHolding(answers, key))) {
            CacheEntry entry = new CacheEntry(batch.dataset.getId(), view, batch.keys[key], answers, key);
            cache.entries.put(entry.confirmed(batch, key, freshAsOfMs), batch.hashes[key]);
        }
    }

    /** Values that are newer than those held are, and those of other keys that are known to repeat. */
    private boolean isWorthHolding(Answers answers, int key) {
        CacheEntry held = entries[key];
        if (held == null) {
            return cache.doorkeeper.hasSeen(batch.hashes[key]);
        }
        return answers.version > held.version
                || (answers.version == held.version && answers.positions[key] > held.position);
    }

    public void count(int hits) {
        if (cache.answersAlone()) {
            cache.count(hits, entries.length - hits);
        }
    }
}
