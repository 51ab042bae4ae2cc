package dev.tarn.embedded;

import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.ArrayPool;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.GetService;
import dev.tarn.protocol.get.ReplyCodec;
import dev.tarn.protocol.get.RequestCodec;
import dev.tarn.server.read.ReadService;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.concurrent.CompletableFuture;

/**
 * One batch-get to a server's read path, without the socket. Unless it has to wait, the caller's thread does it all. Values
 * are copied once, from the files into the array that the caller's views show.
 */
final class InProcessGet implements GetService.Exchange {
    private static final int USUAL_KEY_BYTES = 32;
    private static final int HEADER_BYTES = 64;

    /** For each thread, so that an array is used again while it is in that core's cache. */
    private static final ThreadLocal<ArrayPool> POOLS = ThreadLocal.withInitial(() -> new ArrayPool(2 << 20));

    private final GetRequest request;
    private final ArrayPool pool = POOLS.get();
    private final CompletableFuture<GetReply> reply = new CompletableFuture<>();

    /** Starts in the given array, and grows like any other. */
    private static final class ArrayBuffer extends UnpooledHeapByteBuf {
        ArrayBuffer(byte[] array) {
            super(UnpooledByteBufAllocator.DEFAULT, array, Integer.MAX_VALUE);
            clear();
        }
    }

    private InProcessGet(GetRequest request) {
        this.request = request;
    }

    static CompletableFuture<GetReply> send(ReadService service, GetRequest request) {
        InProcessGet exchange = new InProcessGet(request);
        ByteBuf encoded = exchange.allocate(HEADER_BYTES + USUAL_KEY_BYTES * request.keys().length);
        RequestCodec.write(request, encoded);
        // A store that closes under the read clears the interrupt, which may be the application's own.
        boolean interrupted = Thread.currentThread().isInterrupted();
        service.serveAlone(encoded, exchange);
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
        exchange.pool.giveBack(encoded.array());
        return exchange.reply;
    }

    @Override
    public ByteBuf allocate(int bytes) {
        return new ArrayBuffer(pool.take(bytes));
    }

    @Override
    public void reply(ByteBuf allocated) {
        try {
            reply.complete(ReplyCodec.read(allocated.array(), allocated.writerIndex(), request, pool));
        } catch (TarnException damaged) {
            fail(damaged);
        }
    }

    @Override
    public void fail(TarnException failure) {
        reply.completeExceptionally(failure);
    }
}
