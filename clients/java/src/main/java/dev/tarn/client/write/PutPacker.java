package dev.tarn.client.write;

import com.google.protobuf.UnsafeByteOperations;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.batch.PackedValues;
import java.util.Optional;

/**
 * Compresses one dataset's puts. Once many in a row have not shrunk it tries ever fewer, so values that don't compress
 * cost next to nothing. Any thread may use it.
 */
final class PutPacker {
    /** A system property. Set to {@code false}, it keeps a client's writes plain. */
    static final String ENABLED = "tarn.client.compressWrites";

    private static final int SMALLEST_BYTES = 256;
    private static final int MISSES_PER_SKIP = 4;
    private static final int MOST_SKIPS = 127;

    private int misses;
    private int skipsLeft;

    /** A record that is sound, and that may be in the newest format. */
    StreamRecord pack(StreamRecord record) {
        if (record.getPut().size() < SMALLEST_BYTES || skips()) {
            return record;
        }
        Optional<byte[]> packed = PackedValues.tryPack(record.getPut().toByteArray());
        note(packed.isPresent());
        return packed.map(bytes -> record.toBuilder()
                        .setFormat(Math.max(2, record.getFormat()))
                        .setPut(UnsafeByteOperations.unsafeWrap(bytes))
                        .setPacked(true)
                        .build())
                .orElse(record);
    }

    private synchronized boolean skips() {
        boolean skips = skipsLeft > 0;
        skipsLeft -= skips ? 1 : 0;
        return skips;
    }

    private synchronized void note(boolean shrank) {
        misses = shrank ? 0 : Math.min(misses + 1, MOST_SKIPS * MISSES_PER_SKIP);
        skipsLeft = misses / MISSES_PER_SKIP;
    }
}
