import dev.tarn.store.io.EntryCache;
import dev.tarn.store.io.EntryCache.Place;
import java.lang.foreign.MemorySegment;
import java.util.SplittableRandom;

/** The cache alone through a swap. Run: java -cp 'build/lib/*' journal/trials/WarmSwap.java */
class WarmSwap {
    static final int KEYS = 2_000_000;
    static final EntryCache cache = new EntryCache();
    static final MemorySegment row = MemorySegment.ofArray(new byte[2000]);
    static final SplittableRandom random = new SplittableRandom();

    public static void main(String[] arguments) {
        for (int i = 0; i < 3; i++) cache.resize(512 << 20);
        misses(1, 16_000_000);
        double usual = misses(1, 500_000);
        long start = System.nanoTime();
        for (long i = 0; i < KEYS; i++) {
            long key = i * 7919 % KEYS;
            if (cache.has(hash(key))) cache.putComing(hash(key), new Place(2, key, 2000), row, 0);
        }
        long nanos = (System.nanoTime() - start) / KEYS;
        System.out.printf(
                "usual %.1f, beside %.1f, swapped %.1f, unwarmed %.1f; %d ns a pushed key%n",
                usual, misses(1, 500_000), misses(2, 20_000), misses(3, 20_000), nanos);
    }

    static double misses(long file, int reads) {
        int missed = 0;
        for (int i = 0; i < reads; i++) {
            long key = (long) (KEYS * Math.pow(random.nextDouble(), 5));
            if (!cache.get(hash(key), new Place(file, key, 2000), row, 0)) {
                cache.put(hash(key), new Place(file, key, 2000), row, 0);
                missed++;
            }
        }
        return 100.0 * missed / reads;
    }

    static long hash(long key) {
        return new SplittableRandom(key).nextLong();
    }
}
