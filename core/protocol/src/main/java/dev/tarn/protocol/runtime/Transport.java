package dev.tarn.protocol.runtime;

import dev.tarn.proto.Call;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import java.util.concurrent.CompletableFuture;

/**
 * Calls to other nodes, by {@code host:port}. Any thread may call, and futures complete on any thread. They fail
 * with a TarnException: the node's own, or UNAVAILABLE when it can't be reached or doesn't answer in time.
 */
public interface Transport {
    CompletableFuture<Reply> call(String address, Call call, long timeoutMs);

    /**
     * The same, but a large reply may be received into the array, and then shares it. After a failure it may still be
     * written to.
     */
    default CompletableFuture<Reply> call(String address, Call call, long timeoutMs, byte[] room) {
        return call(address, call, timeoutMs);
    }

    /**
     * Calls for a large reply, which may take as long as its link needs. The timeout counts from the last bytes of that reply, or of
     * one that is ahead of it on the link.
     *
     * @param room as for a call, and may be empty
     */
    default CompletableFuture<Reply> transfer(String address, Call call, long silenceMs, byte[] room) {
        return call(address, call, silenceMs, room);
    }

    CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs);
}
