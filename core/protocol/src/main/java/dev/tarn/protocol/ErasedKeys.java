package dev.tarn.protocol;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import dev.tarn.proto.KeyPrint;
import java.io.Serializable;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A set of erased keys and prefixes, which holds only their {@link KeyPrint}s. A print's <em>screen</em> is cheap to work out, and
 * tells the key's partition. Its <em>digest</em> is from SHA-256, so that nobody can choose a key whose erasure takes another with it.
 */
public final class ErasedKeys implements Serializable {
    public static final ErasedKeys NONE = new Builder().build();

    private static final long serialVersionUID = 1;
    private static final long LOW_HALF = 0xffff_ffffL;

    /** Sorted. */
    private final long[] screens;

    /** Each print's screen and digest in one, sorted. */
    private final long[] wholes;

    /** Gives a number that isn't negative for a print that it has, and -1 for any other. */
    public interface Index {
        boolean hasScreen(long screen);

        long find(long screen, long digest);
    }

    private ErasedKeys(long[] screens, long[] wholes) {
        this.screens = screens;
        this.wholes = wholes;
    }

    /** Of a key, or of the columns that place one. */
    public static KeyPrint print(KeyPlacement placement, byte[] key) {
        return KeyPrint.newBuilder()
                .setScreen(screen(placement.prefixHash(key, 0, key.length), KeyHash.of(key)))
                .setDigest(digest(key, 0, key.length))
                .build();
    }

    public static int partition(KeyPrint print, int partitions) {
        return KeyHash.partition(print.getScreen(), partitions);
    }

    /** What the index has for the key's print or for its prefix's, or -1. */
    public static long find(Index index, KeyPlacement placement, byte[] bytes, int offset, int length, long keyHash) {
        if (placement.columns() == 0) {
            return find(index, keyHash, bytes, offset, length);
        }
        int prefixLength = placement.prefixLength(bytes, offset, length);
        long prefixHash = KeyHash.of(bytes, offset, prefixLength);
        return Math.max(
                find(index, prefixHash, bytes, offset, prefixLength),
                find(index, screen(prefixHash, keyHash), bytes, offset, length));
    }

    private static long find(Index index, long screen, byte[] bytes, int offset, int length) {
        return index.hasScreen(screen) ? index.find(screen, digest(bytes, offset, length)) : -1;
    }

    private static long screen(long placingHash, long keyHash) {
        return (placingHash & ~LOW_HALF) | (keyHash & LOW_HALF);
    }

    private static long digest(byte[] bytes, int offset, int length) {
        return Hashing.sha256().hashBytes(bytes, offset, length).asLong();
    }

    public boolean isEmpty() {
        return screens.length == 0;
    }

    public boolean contains(KeyPlacement placement, byte[] key) {
        return !isEmpty() && find(new Sorted(), placement, key, 0, key.length, KeyHash.of(key)) >= 0;
    }

    public boolean contains(KeyPrint print) {
        return new Sorted().find(print.getScreen(), print.getDigest()) >= 0;
    }

    /** How many of these keys and prefixes the others lack. */
    public long countBeyond(ErasedKeys others) {
        return IntStream.range(0, wholes.length)
                .filter(i ->
                        (i == 0 || wholes[i] != wholes[i - 1]) && Arrays.binarySearch(others.wholes, wholes[i]) < 0)
                .count();
    }

    public ErasedKeys and(ErasedKeys others) {
        return others.isEmpty() ? this : new ErasedKeys(joined(screens, others.screens), joined(wholes, others.wholes));
    }

    private static long[] joined(long[] first, long[] second) {
        long[] both = Longs.concat(first, second);
        Arrays.sort(both);
        return both;
    }

    private final class Sorted implements Index {
        @Override
        public boolean hasScreen(long screen) {
            return Arrays.binarySearch(screens, screen) >= 0;
        }

        @Override
        public long find(long screen, long digest) {
            return Math.max(-1, Arrays.binarySearch(wholes, screen ^ digest));
        }
    }

    /** For one thread at a time. */
    public static final class Builder {
        private final LongStream.Builder screens = LongStream.builder();
        private final LongStream.Builder wholes = LongStream.builder();

        public void add(KeyPrint print) {
            screens.add(print.getScreen());
            wholes.add(print.getScreen() ^ print.getDigest());
        }

        public ErasedKeys build() {
            return new ErasedKeys(
                    screens.build().sorted().toArray(), wholes.build().sorted().toArray());
        }
    }
}
