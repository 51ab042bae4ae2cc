package dev.tarn.client;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.StreamRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;

/** Where the stream of some keys ended, as {@link StreamEnds#reach} found it. */
@Internal
public interface StreamEnd {
    /** A write that the caller has saved since. */
    @SuppressWarnings("ArrayRecordComponent")
    record OwnWrite(byte[] key, long position) {}

    Dataset dataset();

    /** The session's position in the key's partition. */
    long seenBy(Session session, byte[] key);

    /**
     * Gives the other writes that lie between this end and the caller's own, with their positions. It may give those too, and each
     * partition's come in order. The reader is called on several threads, and must not block.
     */
    CompletableFuture<?> readOthers(List<OwnWrite> own, ObjLongConsumer<StreamRecord> reader);
}
