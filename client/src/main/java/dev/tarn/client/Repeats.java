package dev.tarn.client;

import com.dynatrace.hash4j.hashing.Hasher64;
import dev.tarn.protocol.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has a key that a batch-get names more than once read once. Two reads of it could reach two replicas, or fall on both
 * sides of a write, and so give two values. Each would cost a server the work again, too.
 */
final class Repeats {
    private final Hasher64 hasher;

    /** For each of the caller's keys, its index among the distinct ones. Null if none repeats. */
    private int @Nullable [] indexes;

    /** @param hasher with a secret seed, so that no list of keys can be made to collide */
    Repeats(Hasher64 hasher) {
        this.hasher = hasher;
    }

    /** The keys, each where it is first named. */
    List<byte[]> distinct(List<byte[]> keys) {
        Limits.check("The number of keys in a request", keys.size(), Limits.KEYS_PER_REQUEST);
        List<byte[]> distinct = new ArrayList<>(keys.size());
        int[] found = new int[keys.size()];
        // Open addressing, at most half full. A slot holds an index plus one.
        int[] table = new int[4 * Integer.highestOneBit(Math.max(1, keys.size()))];
        int next = 0;
        for (byte[] key : keys) {
            Limits.checkKey(key);
            int slot = (int) hasher.hashBytesToLong(key) & (table.length - 1);
            while (table[slot] != 0 && !Arrays.equals(distinct.get(table[slot] - 1), key)) {
                slot = (slot + 1) & (table.length - 1);
            }
            if (table[slot] == 0) {
                distinct.add(key);
                table[slot] = distinct.size();
            }
            found[next++] = table[slot] - 1;
        }
        indexes = distinct.size() == keys.size() ? null : found;
        return distinct;
    }

    /** The distinct keys' values in the caller's order, each in an array of its own. */
    List<byte @Nullable []> expand(List<byte @Nullable []> values) {
        int[] order = indexes;
        if (order == null) {
            return values;
        }
        long bytes = 0;
        for (int index : order) {
            byte[] value = values.get(index);
            bytes += value == null ? 0 : value.length;
        }
        Limits.check("The size in bytes of a batch-get's values", bytes, Limits.REQUEST_BYTES);
        return new LazyValues<>(order.length, key -> {
            byte[] value = values.get(order[key]);
            return value == null ? null : value.clone();
        });
    }
}
