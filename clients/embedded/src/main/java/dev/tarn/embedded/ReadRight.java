package dev.tarn.embedded;

import dev.tarn.proto.Call;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.Transport;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tells from the servers' answers to its polls whether the reader may still read. Silence changes nothing. Thread-safe. */
final class ReadRight implements Transport {
    private final Transport servers;
    private volatile @Nullable TarnException denial;

    ReadRight(Transport servers) {
        this.servers = servers;
    }

    boolean isDenied() {
        return denial != null;
    }

    /** Throws the servers' refusal, while that stands. */
    void require() {
        TarnException refusal = denial;
        if (refusal != null) {
            throw new TarnException(refusal.code(), refusal.getMessage(), refusal);
        }
    }

    static boolean isDenial(TarnException failure) {
        return failure.code() == ErrorCode.FORBIDDEN || failure.code() == ErrorCode.UNAUTHENTICATED;
    }

    @Override
    public CompletableFuture<Reply> call(String address, Call call, long timeoutMs) {
        return watched(call, servers.call(address, call, timeoutMs));
    }

    @Override
    public CompletableFuture<Reply> call(String address, Call call, long timeoutMs, byte[] room) {
        return watched(call, servers.call(address, call, timeoutMs, room));
    }

    @Override
    public CompletableFuture<Reply> transfer(String address, Call call, long silenceMs, byte[] room) {
        return watched(call, servers.transfer(address, call, silenceMs, room));
    }

    private CompletableFuture<Reply> watched(Call call, CompletableFuture<Reply> reply) {
        if (call.hasFetchStream()) {
            reply.whenComplete((_, failure) -> {
                if (failure == null || isDenial(TarnException.from(failure))) {
                    denial = failure == null ? null : TarnException.from(failure);
                }
            });
        }
        return reply;
    }

    @Override
    public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
        return servers.get(address, request, timeoutMs);
    }
}
