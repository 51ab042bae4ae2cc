package dev.tarn.gateway.redis;

import dev.tarn.gateway.connection.GatewayResources;
import dev.tarn.gateway.connection.ReplyBuffer;
import dev.tarn.gateway.connection.ReplyRoom;
import dev.tarn.protocol.TarnException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The replies of one turn of a Redis connection. Each is counted in the metrics when they are taken. */
final class RedisReplies implements AutoCloseable {
    private final GatewayResources resources;
    private final String call;
    private final long startNanos;
    private final ReplyBuffer out;
    private final List<@Nullable TarnException> outcomes = new ArrayList<>();

    RedisReplies(
            GatewayResources resources,
            ByteBufAllocator allocator,
            LongConsumer reserve,
            String call,
            long startNanos) {
        this.resources = resources;
        this.call = call;
        this.startNanos = startNanos;
        out = new ReplyBuffer(allocator, resources.limits.replyBytes(), reserve);
    }

    /** The result, or the failure as a reply. */
    static Object attempt(Supplier<@Nullable Object> step) {
        try {
            return Objects.requireNonNullElse(step.get(), Resp.NULL);
        } catch (RuntimeException e) {
            return TarnException.from(e);
        }
    }

    /** One that would pass the limit becomes an error. */
    void add(Object reply, boolean resp3) {
        Resp resp = new Resp(out, resp3);
        int start = out.size();
        try {
            resp.write(reply);
            outcomes.add(reply instanceof TarnException failure ? failure : null);
        } catch (RuntimeException e) {
            ReplyRoom.passOnShortage(e);
            TarnException failure = TarnException.from(e);
            out.truncate(start);
            resp.write(failure);
            outcomes.add(failure);
        }
    }

    int bytes() {
        return out.size();
    }

    ByteBuf take() {
        outcomes.forEach(failure -> resources.record("redis", call, startNanos, failure));
        return out.take();
    }

    @Override
    public void close() {
        out.truncate(0);
    }
}
