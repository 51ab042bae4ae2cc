package dev.tarn.store.io;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.store.io.EntryCache.Place;
import java.lang.foreign.MemorySegment;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class EntryCacheTest {
    private static final int BYTES = 32 << 20;

    private final EntryCache cache = new EntryCache(1 << 30);

    @AfterEach
    void free() {
        cache.resize(0);
    }

    @Test
    void anEntryCountsOnlyForItsPlace() {
        cache.resize(BYTES);
        assertThat(readThrough(1, 1)).isFalse();
        assertThat(readThrough(1, 1)).isTrue();
        assertThat(readThrough(1, 2)).isFalse();
        assertThat(readThrough(1, 2)).isTrue();
    }

    @Test
    void popularEntriesStayWholeThroughAScanOfEverySize() {
        cache.resize(BYTES);
        Random random = new Random(1);
        int hits = 0;
        for (int i = 0; i < 40_000; i++) {
            readThrough(1_000 + i, 1);
            hits += readThrough(random.nextInt(500), 1) ? 1 : 0;
        }
        assertThat(hits).isGreaterThan(38_000);
        assertThat(cache.bytes()).isLessThanOrEqualTo(BYTES);
    }

    @Test
    void itFollowsItsSizeAndKeepsMostEntriesAtEachStep() {
        assertThat(readThrough(1, 1)).isFalse();
        cache.resize(BYTES);
        for (int key = 0; key < 500; key++) {
            readThrough(key, 1);
        }
        cache.resize(BYTES * 3 / 4);
        int hits = 0;
        for (int key = 0; key < 500; key++) {
            hits += readThrough(key, 1) ? 1 : 0;
        }
        assertThat(hits).isGreaterThan(450);
        cache.resize(BYTES / 3);
        assertThat(cache.bytes()).isBetween(BYTES / 4L, BYTES / 3L);
    }

    /** Whether it was a hit. */
    private boolean readThrough(int key, long file) {
        Random random = new Random(key * 31L + file);
        byte[] entry = new byte[1 + random.nextInt(20_000)];
        random.nextBytes(entry);
        long hash = key * 0x9E3779B97F4A7C15L;
        Place place = new Place(file, key, entry.length);
        byte[] found = new byte[entry.length];
        if (cache.get(hash, place, MemorySegment.ofArray(found), 0)) {
            assertThat(found).isEqualTo(entry);
            return true;
        }
        cache.put(hash, place, MemorySegment.ofArray(entry), 0);
        return false;
    }
}
