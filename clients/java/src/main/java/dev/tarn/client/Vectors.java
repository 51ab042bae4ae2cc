package dev.tarn.client;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.ValueReader;
import java.nio.FloatBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One vector field of a batch's records, as a matrix with a row for each key. Version, lag and label are as in
 * {@link ReadResult}.
 *
 * @param values the rows back to back; a key without a vector has zeros
 * @param length of each row; 0 if no key has a vector
 * @param found false where the key is absent, or its vector is null or empty
 */
public record Vectors(
        float[] values,
        int length,
        boolean[] found,
        long version,
        long lagMs,
        @Nullable String label) {
    /** Four times what one reply can hold, since absent keys take room here and none there. */
    private static final int MAX_FLOATS = Limits.REQUEST_BYTES;

    public Vectors(float[] values, int length, boolean[] found, long version, long lagMs) {
        this(values, length, found, version, lagMs, null);
    }

    static Vectors of(ReadResult<byte[]> raw, ValueReader reader, String field) {
        boolean[] found = new boolean[raw.values().size()];
        float[] values = {};
        int length = 0;
        for (int key = 0; key < found.length; key++) {
            byte[] value = raw.values().get(key);
            FloatBuffer vector = value == null ? null : reader.toFloats(value, field);
            if (vector == null || !vector.hasRemaining()) {
                continue;
            }
            if (length == 0) {
                length = vector.remaining();
                Limits.check("The number of floats in a batch of vectors", (long) length * found.length, MAX_FLOATS);
                values = new float[length * found.length];
            } else if (vector.remaining() != length) {
                throw new TarnException(
                        ErrorCode.INVALID,
                        "Field '" + field + "' has " + vector.remaining() + " elements for the key at index " + key
                                + ", and " + length + " for those before it");
            }
            vector.get(values, key * length, length);
            found[key] = true;
        }
        return new Vectors(values, length, found, raw.version(), raw.lagMs(), raw.label());
    }

    /** A copy of one key's vector, or null if it has none. */
    public float @Nullable [] get(int key) {
        return found[key] ? Arrays.copyOfRange(values, key * length, (key + 1) * length) : null;
    }
}
