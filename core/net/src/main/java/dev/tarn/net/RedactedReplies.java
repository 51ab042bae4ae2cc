package dev.tarn.net;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.protobuf.ByteString;
import dev.tarn.proto.OffsetRecord;
import dev.tarn.proto.Reply;
import dev.tarn.proto.StateUpdate;
import dev.tarn.protocol.state.EncodedState;
import dev.tarn.security.Redaction;
import dev.tarn.security.Rights;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Redacts replies for a user, with the control state that travels encoded inside them. */
final class RedactedReplies {
    /** A large snapshot is shared by all who ask at about the same time, and so is each redacted form of it. */
    private static final LoadingCache<ByteString, Map<Rights, ByteString>> SNAPSHOTS =
            CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(() -> new ConcurrentHashMap<>()));

    private RedactedReplies() {}

    static CompletableFuture<Reply> of(Reply reply, Redaction redaction) {
        if (!reply.hasStateUpdate()) {
            return CompletableFuture.completedFuture(redaction.apply(reply));
        }
        // A snapshot can take a tenth of a second, which the node's loop can't spare.
        return reply.getStateUpdate().getSnapshot().isEmpty()
                ? CompletableFuture.completedFuture(update(reply, redaction))
                : CompletableFuture.supplyAsync(() -> update(reply, redaction));
    }

    private static Reply update(Reply reply, Redaction redaction) {
        StateUpdate.Builder update = redaction.apply(reply.getStateUpdate()).toBuilder();
        ByteString whole = update.getSnapshot();
        if (!whole.isEmpty()) {
            update.setSnapshot(SNAPSHOTS
                    .getUnchecked(whole)
                    .computeIfAbsent(
                            redaction.caller().rights(), rights -> EncodedState.mapSnapshot(whole, redaction::apply)));
        }
        for (OffsetRecord.Builder record : update.getRecordsBuilderList()) {
            record.setRecord(EncodedState.mapRecord(record.getRecord(), redaction::apply));
        }
        return reply.toBuilder().setStateUpdate(update).build();
    }
}
