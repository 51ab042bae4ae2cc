package dev.tarn.protocol.runtime;

import dev.tarn.proto.Call;
import dev.tarn.proto.Reply;
import java.util.concurrent.CompletableFuture;

/** A node's side of {@link Transport#call}. It is called on a network thread, and must not block. */
public interface CallHandler {
    CompletableFuture<Reply> handle(Call call);

    /** Tells that a reply has been copied for sending, so that its memory may be used again. Not every server tells. */
    default void sent(Reply reply) {}
}
