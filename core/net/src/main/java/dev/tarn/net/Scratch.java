package dev.tarn.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.ThreadAwareExecutor;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The buffers that all links of one event loop pass their bytes through, and that therefore stay in the processor's cache.
 * They belong to the loop and not to a thread, since callers borrow loops. Each is allocated when it is first needed.
 */
final class Scratch {
    /** The most that one system call reads or writes. */
    static final int BYTES = 256 << 10;

    /** More than any TLS record takes, with the session tickets that may go before it. */
    static final int RECORD_ROOM = 64 << 10;

    final ThreadAwareExecutor loop;
    final Area received = new Area(BYTES);
    /** What TLS makes of the received bytes, which is always less. An engine wants room for another record all the same. */
    final Area opened = new Area(BYTES + RECORD_ROOM);

    final Area sealed = new Area(BYTES + RECORD_ROOM);
    final GatheredFrames gathered = new GatheredFrames();

    /** The same memory for sockets and TLS, which take a ByteBuffer, and for frames, which take a ByteBuf. */
    static final class Area {
        private final int capacity;
        private @Nullable Views views;

        private record Views(ByteBuf memory, ByteBuffer buffer) {}

        private Area(int capacity) {
            this.capacity = capacity;
        }

        ByteBuffer empty() {
            return views().buffer.clear();
        }

        /** What has been put into the buffer that {@link #empty} returned. */
        ByteBuf content() {
            Views both = views();
            return both.memory.setIndex(0, both.buffer.position());
        }

        private Views views() {
            if (views == null) {
                // From a pool, it would keep a chunk of megabytes from being freed.
                ByteBuf memory = Unpooled.directBuffer(capacity, capacity);
                views = new Views(memory, memory.nioBuffer(0, capacity).slice());
            }
            return views;
        }

        private void release() {
            if (views != null) {
                views.memory.release();
                views = null;
            }
        }
    }

    Scratch(ThreadAwareExecutor loop) {
        this.loop = loop;
    }

    void release() {
        received.release();
        opened.release();
        sealed.release();
        gathered.release();
    }
}
