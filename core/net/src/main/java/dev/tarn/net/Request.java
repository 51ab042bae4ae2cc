package dev.tarn.net;

import dev.tarn.proto.Call;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.get.ArrayPool;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.ReplyCodec;
import dev.tarn.protocol.get.RequestCodec;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A request on its way, and the future of its reply. */
abstract class Request<R> extends CompletableFuture<R> {
    final long madeMs = ThreadLoop.clockMs();
    final long timeoutMs;
    long deadlineMs;
    /** Whether it times out on silence, and not on duration. */
    boolean isTransfer;
    /** For a large reply, if it fits. */
    byte @Nullable [] room;

    Request(long timeoutMs) {
        this.timeoutMs = timeoutMs;
        deadlineMs = madeMs + timeoutMs;
    }

    /**
     * Moves a transfer's deadline, since bytes of a large reply have arrived. A reply to a much later request doesn't count: it shows
     * that this request is held up in the node, and not on the link. Nor does any for a transfer that its caller has given up.
     *
     * @param askedMs when that reply was asked for
     */
    final void sawBytes(long arrivedMs, long askedMs) {
        if (isTransfer && !isDone() && askedMs < madeMs + timeoutMs) {
            deadlineMs = Math.max(deadlineMs, arrivedMs + timeoutMs);
        }
    }

    abstract void write(ByteBuf out, int id);

    abstract R decode(byte type, ByteBuf body);

    final void onReply(byte type, ByteBuf body) {
        try {
            complete(decode(type, body));
        } catch (RuntimeException | Error e) {
            completeExceptionally(e);
        }
    }

    static Request<Reply> of(Call call, long timeoutMs) {
        return new Request<>(timeoutMs) {
            @Override
            void write(ByteBuf out, int id) {
                Frames.writeCall(out, id, call);
            }

            @Override
            Reply decode(byte type, ByteBuf body) {
                Reply reply = Frames.parse(Reply.parser(), body);
                if (reply.hasFailure()) {
                    throw Frames.toException(reply.getFailure());
                }
                return reply;
            }
        };
    }

    static Request<GetReply> of(GetRequest get, long timeoutMs) {
        return of(get, timeoutMs, ArrayPool.NONE);
    }

    static Request<GetReply> of(GetRequest get, long timeoutMs, ArrayPool pool) {
        return new Request<>(timeoutMs) {
            @Override
            void write(ByteBuf out, int id) {
                int start = Frames.begin(out, Frames.GET, id);
                RequestCodec.write(get, out);
                Frames.end(out, start);
            }

            @Override
            GetReply decode(byte type, ByteBuf body) {
                if (type != Frames.GET) {
                    throw Frames.toException(Frames.parse(Reply.parser(), body).getFailure());
                }
                return ReplyCodec.read(body, get, pool);
            }
        };
    }
}
