package dev.tarn.server.replica;

import dev.tarn.protocol.batch.Coding;
import dev.tarn.store.Base;
import org.jspecify.annotations.Nullable;

/**
 * A version whose base a replica holds whole.
 *
 * @param base null for a version without a push
 * @param cut stream writes from this offset on win over the base
 * @param minPosition the stream position that the replica must have reached to answer for it
 */
public record HeldVersion(long number, @Nullable Base base, long cut, long minPosition) {
    /** The first call for a base reads its first block. */
    public Coding coding() {
        return base == null ? Coding.PLAIN : base.coding();
    }

    /** The value that the base stores in this form. */
    public byte[] decode(byte[] stored) {
        return Coding.mayBeCompressed(stored) ? coding().decode(stored) : stored;
    }
}
