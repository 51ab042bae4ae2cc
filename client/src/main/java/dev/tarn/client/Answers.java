package dev.tarn.client;

import dev.tarn.protocol.Limits;
import dev.tarn.protocol.batch.Coding;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a batch-get found, by key, with values as the servers store them.
 *
 * @param positions what a replica must have reached to give each answer or a later one; 0 if the base gave it
 * @param freshAsOfMs they lack nothing that was saved before this time
 */
record Answers(long version, int[] partitions, byte[] @Nullable [] values, long[] positions, long freshAsOfMs) {
    /** Only a base's values are ever compressed. */
    boolean mayBeCompressed(int key) {
        byte[] value = values[key];
        return value != null && positions[key] == 0 && Coding.mayBeCompressed(value);
    }

    /** The first key that {@link #mayBeCompressed}, or -1. */
    int firstCompressed() {
        for (int key = 0; key < values.length; key++) {
            if (mayBeCompressed(key)) {
                return key;
            }
        }
        return -1;
    }

    /** Throws TOO_LARGE where the same values would be too large uncompressed. */
    List<byte @Nullable []> decoded(Coding coding) {
        if (coding.dictionary().isEmpty()) {
            return Collections.unmodifiableList(Arrays.asList(values));
        }
        long bytes = 0;
        for (int key = 0; key < values.length; key++) {
            byte[] value = values[key];
            if (value != null) {
                bytes += mayBeCompressed(key) ? coding.decodedBytes(value) : value.length;
            }
        }
        Limits.check("The size in bytes of a batch-get's values", bytes, Limits.REQUEST_BYTES);
        return new LazyValues<>(values.length, key -> mayBeCompressed(key) ? coding.decode(values[key]) : values[key]);
    }
}
