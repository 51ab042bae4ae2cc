package dev.tarn.protocol.get;

import dev.tarn.protocol.TarnException;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** A server's side of a batch-get, on encoded bytes so that values go from the store to the socket in one copy. */
public interface GetService {
    /** Must not block. The request's buffer is valid only during the call. */
    void serve(ByteBuf request, Exchange exchange);

    /** Call it on the same thread once no more requests are at hand. Until then small ones may be held for company. */
    default void flush() {}

    /** Takes one reply or one failure, from any thread. */
    interface Exchange {

        /**
         * A buffer with room for this many bytes after its writer index. Reply with it, or release it. Throws OVERLOADED
         * if the caller leaves too many replies unread.
         */
        ByteBuf allocate(int bytes);

        void reply(ByteBuf allocated);

        void fail(TarnException failure);

        /** Whether this is the network thread of its connection, which never waits for a reply. */
        default boolean isOnItsThread() {
            return false;
        }

        /** Of the thread that passed it to {@link #serve}. Null if that has no sockets, and so no queue. */
        default @Nullable Turn turn() {
            return null;
        }

        /** The same object for all exchanges whose replies can leave in one write. Null if there are no such writes. */
        default @Nullable Object connection() {
            return null;
        }

        /** Runs a task that doesn't block on the thread where a reply costs least. */
        default void resume(Runnable task) {
            task.run();
        }
    }
}
