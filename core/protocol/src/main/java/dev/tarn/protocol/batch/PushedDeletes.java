package dev.tarn.protocol.batch;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.common.primitives.Bytes;
import dev.tarn.proto.ComposedValue;

/** A delete as a value in a push of records. It looks like an unfinished row, which reads as absent. */
public final class PushedDeletes {
    /** The order of a delete that keeps no write out. */
    public static final long NO_ORDER = Long.MIN_VALUE;

    /** No schema has this id. */
    private static final byte[] UNFINISHED = {0};

    private PushedDeletes() {}

    public static boolean isOne(byte[] value) {
        return value.length > 0 && value[0] == UNFINISHED[0];
    }

    public static byte[] value(byte[] key, long order) {
        ComposedValue delete = ComposedValue.newBuilder()
                .setFormat(1)
                .setDeletedKey(unsafeWrap(key))
                .setDeletedOrder(order)
                .build();
        return Bytes.concat(UNFINISHED, delete.toByteArray());
    }
}
