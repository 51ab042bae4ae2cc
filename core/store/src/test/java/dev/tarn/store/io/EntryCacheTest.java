package dev.tarn.store.io;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.store.io.EntryCache.Place;
import java.lang.foreign.MemorySegment;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class EntryCacheTest {
    private static final int BYTES = 32 << 20;
    private static final int SKEWED_KEYS = 64_000;

    private final EntryCache cache = new EntryCache();
    private final Random skew = new Random(1);
    private final MemorySegment row = MemorySegment.ofArray(new byte[1000]);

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
    void itFollowsItsSizeAtOnceAndKeepsTheEntriesThatStillFit() {
        assertThat(readThrough(1, 1)).isFalse();
        cache.resize(BYTES);
        for (int key = 0; key < 500; key++) {
            readThrough(key, 1);
        }
        cache.resize(BYTES * 3 / 4);
        assertThat(cache.bytes()).isEqualTo(BYTES * 3 / 4);
        int hits = 0;
        for (int key = 0; key < 500; key++) {
            hits += readThrough(key, 1) ? 1 : 0;
        }
        assertThat(hits).isGreaterThan(450);
        cache.resize(BYTES / 3);
        assertThat(cache.bytes()).isBetween(BYTES / 4L, BYTES / 3L);
    }

    @Test
    void aSmallRowCostsAtMost32BytesMore() {
        cache.resize(BYTES / 4);
        int rows = BYTES / 4 / (34 + 32);
        IntStream.range(0, 2 * rows).forEach(i -> readThrough(i % rows, 1, 34));
        // A few pairs of keys share the 32 bits of hash that are kept, and displace each other.
        assertThat(IntStream.range(0, rows)
                        .filter(key -> !readThrough(key, 1, 34))
                        .count())
                .isLessThan(20);
    }

    @Test
    void itFollowsAChangeOfKeysAndSizes() {
        cache.resize(BYTES / 4);
        Random random = new Random(1);
        int first = 0;
        for (int size : new int[] {1000, 30, 50_000, 200}) {
            int rows = BYTES / 8 / (size + 32);
            int hits = 0;
            for (int i = -Math.max(20_000, 60 * rows); i < 1000; i++) {
                hits += readThrough(first + random.nextInt(rows), 1, size) && i >= 0 ? 1 : 0;
            }
            assertThat(hits).as("with rows of %d bytes", size).isGreaterThan(900);
            first += rows;
        }
    }

    @Test
    void aComingVersionCostsFewHitsAndItsSwapFindsMostOfThem() {
        double usual = fillWithSkewedReads();
        offerAll(2);
        double beside = skewedHits(1, 5_000);
        double swapped = skewedHits(2, 2_000);

        assertThat(beside).isGreaterThan(0.85 * usual);
        assertThat(swapped).isGreaterThan(0.7 * usual);
    }

    @Test
    void anAbortedVersionGivesItsRoomBack() {
        double usual = fillWithSkewedReads();
        offerAll(2);
        cache.dropComing(2);
        skewedHits(1, 200_000);

        assertThat(skewedHits(1, 50_000)).isGreaterThan(0.97 * usual);
    }

    @Test
    void aComingEntryOutlastsAMoveButNotAWrite() {
        cache.resize(BYTES);
        MemorySegment values = MemorySegment.ofArray(new byte[] {1, 2});
        for (int hash = 0; hash < 2; hash++) {
            cache.put(hash, new Place(1, 0, 1), values, 0);
            cache.putComing(hash, new Place(2, 0, 1), values, 0);
            cache.put(hash, new Place(3, 0, 1), values, hash);
        }

        assertThat(cache.get(0, new Place(2, 0, 1), values, 0)).isTrue();
        assertThat(cache.get(1, new Place(2, 0, 1), values, 0)).isFalse();
    }

    /** Returns the share of hits. */
    private double fillWithSkewedReads() {
        cache.resize(BYTES / 4);
        skewedHits(1, 400_000);
        return skewedHits(1, 50_000);
    }

    /** By Zipf's law, with an exponent of 0.8. */
    private double skewedHits(long file, int reads) {
        int hits = 0;
        for (int i = 0; i < reads; i++) {
            int key = (int) (SKEWED_KEYS * Math.pow(skew.nextDouble(), 5));
            Place place = new Place(file, key, (int) row.byteSize());
            if (cache.get(hash(key), place, row, 0)) {
                hits++;
            } else {
                cache.put(hash(key), place, row, 0);
            }
        }
        return (double) hits / reads;
    }

    private void offerAll(long file) {
        IntStream.range(0, SKEWED_KEYS)
                .map(i -> i * 7919 % SKEWED_KEYS)
                .filter(key -> cache.has(hash(key)))
                .forEach(key -> cache.putComing(hash(key), new Place(file, key, (int) row.byteSize()), row, 0));
    }

    private static long hash(int key) {
        return new SplittableRandom(key).nextLong();
    }

    /** Whether it was a hit. */
    private boolean readThrough(int key, long file) {
        return readThrough(key, file, 1 + new Random(key * 31L + file).nextInt(20_000));
    }

    private boolean readThrough(int key, long file, int size) {
        Random random = new Random(key * 31L + file);
        byte[] entry = new byte[size];
        random.nextBytes(entry);
        long hash = hash(key);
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
