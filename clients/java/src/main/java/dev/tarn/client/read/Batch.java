package dev.tarn.client.read;

import dev.tarn.client.Session;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.control.Partitions;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A batch-get's distinct keys, each hashed once and placed, with what its session demands. A key that is named twice is
 * read once: two reads of it could reach two replicas, or fall on both sides of a write, and so give two values.
 */
public final class Batch {
    private static final int MAX_PROBES = 64;

    public final Dataset dataset;
    public final byte[][] keys;
    /** Each key's {@link KeyHash}, which also serves to find repeats, and the key in a cache. */
    public final long[] hashes;

    public final int[] partitions;
    public final long[] minPositions;
    public final long versionFloor;
    /** A hash of the first key's prefix if the dataset is placed by one, or else 0. */
    public final long prefix;
    /** For each of the caller's keys, its index among the distinct ones. Null if none repeats. */
    public final int @Nullable [] order;

    /** Throws if a key is past a limit, or the session is another dataset's. */
    public Batch(Dataset dataset, List<byte[]> named, @Nullable Session session) {
        Limits.check("The number of keys in a request", named.size(), Limits.KEYS_PER_REQUEST);
        this.dataset = dataset;
        byte[][] all = new byte[named.size()][];
        long[] allHashes = new long[all.length];
        int count = 0;
        for (byte[] key : named) {
            Limits.checkKey(key);
            all[count] = key;
            allHashes[count++] = KeyHash.of(key);
        }
        if (all.length > 1 && mayRepeat(allHashes)) {
            int[] indexes = new int[all.length];
            int distinct = keepFirsts(all, allHashes, indexes);
            keys = Arrays.copyOf(all, distinct);
            hashes = Arrays.copyOf(allHashes, distinct);
            order = distinct == all.length ? null : indexes;
        } else {
            keys = all;
            hashes = allHashes;
            order = null;
        }
        KeyPlacement placement = KeyPlacement.of(dataset.getSpec(), Partitions.readDoublings(dataset));
        partitions = new int[keys.length];
        for (int key = 0; key < keys.length; key++) {
            partitions[key] = placement.partition(keys[key], 0, keys[key].length, hashes[key]);
        }
        prefix =
                placement.columns() == 0 || keys.length == 0 ? 0 : placement.prefixHash(keys[0], 0, keys[0].length) | 1;
        minPositions = new long[keys.length];
        versionFloor = session == null ? 0 : session.floors(dataset, partitions, minPositions);
    }

    /** All rows of a list are in the partition of its one key, the prefix. */
    public int partitionOfAnswer(int answer) {
        return partitions[keys.length == 1 ? 0 : answer];
    }

    /** Whether two hashes are equal, or so alike that the keys may have been chosen to fill one end of a table. */
    private static boolean mayRepeat(long[] hashes) {
        // Open addressing, at most a quarter full. A slot holds an index plus one.
        char[] table = new char[8 * Integer.highestOneBit(hashes.length)];
        int mask = table.length - 1;
        for (int key = 0; key < hashes.length; key++) {
            int slot = (int) hashes[key] & mask;
            for (int probes = 0; table[slot] != 0; slot = (slot + 1) & mask) {
                if (hashes[table[slot] - 1] == hashes[key] || ++probes == MAX_PROBES) {
                    return true;
                }
            }
            table[slot] = (char) (key + 1);
        }
        return false;
    }

    /** Moves the distinct keys to the front, and returns their number. A tree, so that no list of keys is slow. */
    private static int keepFirsts(byte[][] keys, long[] hashes, int[] indexes) {
        Map<Hashed, Integer> firsts = new TreeMap<>();
        for (int key = 0; key < keys.length; key++) {
            indexes[key] = firsts.computeIfAbsent(new Hashed(hashes[key], keys[key]), unused -> firsts.size());
            keys[indexes[key]] = keys[key];
            hashes[indexes[key]] = hashes[key];
        }
        return firsts.size();
    }

    private record Hashed(long hash, byte[] key) implements Comparable<Hashed> {
        @Override
        public int compareTo(Hashed other) {
            return hash != other.hash ? Long.compare(hash, other.hash) : Arrays.compare(key, other.key);
        }
    }
}
