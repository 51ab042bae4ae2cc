package dev.tarn.protocol;

import dev.tarn.proto.DatasetSpec;
import java.io.Serializable;
import java.util.Collections;
import java.util.List;

/**
 * Which partition of a dataset a key is in.
 *
 * @param columns how many leading key columns decide it, so that keys that share them are read together; 0 is all
 * @param doublings how often the count was doubled to reach {@code partitions}. Each time, half of a partition's keys stayed, and the
 *     others went to the partition whose number is higher by the count before
 */
public record KeyPlacement(int partitions, int columns, int doublings) implements Serializable {
    public KeyPlacement(int partitions, int columns) {
        this(partitions, columns, 0);
    }

    /** Among the rows' partitions, after so many doublings. */
    public static KeyPlacement of(DatasetSpec spec, int doublings) {
        return new KeyPlacement(spec.getPartitions() << doublings, spec.getPlacingColumns(), doublings);
    }

    /** Among the stream's partitions. */
    public static KeyPlacement of(DatasetSpec spec) {
        return new KeyPlacement(spec.getPartitions(), spec.getPlacingColumns());
    }

    /** A dataset's {@code placing_columns}, from their names. Throws INVALID unless they lead the key. */
    public static int columns(List<String> key, List<String> placeBy) {
        if (Collections.indexOfSubList(key, placeBy) != 0) {
            throw new TarnException(
                    ErrorCode.INVALID, "Rows can be placed only by the key's leading columns, in their order");
        }
        return placeBy.equals(key) ? 0 : placeBy.size();
    }

    public int partition(byte[] key) {
        return partitionOfPrefix(key, 0, key.length);
    }

    /** For a caller that has the {@link KeyHash} of the whole key already. */
    public int partition(byte[] bytes, int offset, int length, long keyHash) {
        return columns == 0 ? partitionOfHash(keyHash) : partitionOfPrefix(bytes, offset, length);
    }

    private int partitionOfPrefix(byte[] bytes, int offset, int length) {
        return partitionOfHash(prefixHash(bytes, offset, length));
    }

    /** By a key's {@link #prefixHash}. */
    public int partitionOfHash(long hash) {
        return partitionOfRange(KeyHash.partition(hash, partitions));
    }

    /** Hashes fall into as many equal ranges as there are partitions. */
    public int partitionOfRange(int range) {
        return doublings == 0
                ? range
                : (range >>> doublings)
                        + (partitions >>> doublings) * (Integer.reverse(range) >>> (Integer.SIZE - doublings));
    }

    /** Of the columns that decide the key's partition. */
    public long prefixHash(byte[] bytes, int offset, int length) {
        return KeyHash.of(bytes, offset, prefixLength(bytes, offset, length));
    }

    /** A composite key's columns are joined by commas, and a backslash escapes the byte after it. */
    public int prefixLength(byte[] bytes, int offset, int length) {
        int left = columns;
        for (int i = 0; left > 0 && i < length; i++) {
            if (bytes[offset + i] == '\\') {
                i++;
            } else if (bytes[offset + i] == ',' && --left == 0) {
                return i;
            }
        }
        return length;
    }
}
