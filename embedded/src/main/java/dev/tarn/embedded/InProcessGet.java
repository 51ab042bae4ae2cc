package dev.tarn.embedded;

import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.ArrayPool;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.GetService;
import dev.tarn.protocol.get.ReplyCodec;
import dev.tarn.protocol.get.RequestCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.concurrent.CompletableFuture;

/** One batch-get to a server's read path, without the socket. Unless it has to wait, the caller's thread does it all. */
final class InProcessGet implements GetService.Exchange {
    private static final int USUAL_KEY_BYTES = 32;
    private static final int HEADER_BYTES = 64;
    private static final ThreadLocal<ArrayPool> BODIES = ThreadLocal.withInitial(() -> new ArrayPool(2 << 20));

    private final GetRequest request;
    private final CompletableFuture<GetReply> reply = new CompletableFuture<>();

    private InProcessGet(GetRequest request) {
        this.request = request;
    }

    static CompletableFuture<GetReply> send(GetService service, GetRequest request) {
        InProcessGet exchange = new InProcessGet(request);
        ByteBuf encoded = ByteBufAllocator.DEFAULT.heapBuffer(HEADER_BYTES + USUAL_KEY_BYTES * request.keys().length);
        try {
            RequestCodec.write(request, encoded);
            service.serve(encoded, exchange);
            service.flush();
        } finally {
            encoded.release();
        }
        return exchange.reply;
    }

    @Override
    public ByteBuf allocate(int bytes) {
        return ByteBufAllocator.DEFAULT.directBuffer(bytes);
    }

    @Override
    public void reply(ByteBuf allocated) {
        try {
            reply.complete(ReplyCodec.read(allocated, request, BODIES.get()));
        } catch (TarnException damaged) {
            fail(damaged);
        } finally {
            allocated.release();
        }
    }

    @Override
    public void fail(TarnException failure) {
        reply.completeExceptionally(failure);
    }
}
