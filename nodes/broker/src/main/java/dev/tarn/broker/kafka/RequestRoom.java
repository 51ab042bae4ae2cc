package dev.tarn.broker.kafka;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.memory.MemoryPool;
import org.jspecify.annotations.Nullable;

/**
 * The memory for one port's requests, each of which takes its whole size once that is known. When Kafka's own pool is
 * empty, it reads nothing. This one then holds back only large requests, and keeps half as much again for followers. A
 * connection has one request at a time, so the limit on connections bounds the small ones. Thread-safe.
 */
final class RequestRoom implements MemoryPool {
    static final int SMALL_BYTES = 16 << 10;

    private final long limitBytes;
    private final AtomicLong heldBytes;
    private final BooleanSupplier isFollower;

    RequestRoom(long limitBytes) {
        this(limitBytes, new AtomicLong(), () -> false);
    }

    private RequestRoom(long limitBytes, AtomicLong heldBytes, BooleanSupplier isFollower) {
        this.limitBytes = limitBytes;
        this.heldBytes = heldBytes;
        this.isFollower = isFollower;
    }

    /** The same memory, as one connection may take it. */
    RequestRoom forCaller(BooleanSupplier callerIsFollower) {
        return new RequestRoom(limitBytes, heldBytes, callerIsFollower);
    }

    /** The last one to get in may pass the limit, so that small requests can't starve a large one. */
    @Override
    public @Nullable ByteBuffer tryAllocate(int bytes) {
        long limit = isFollower.getAsBoolean() ? limitBytes + limitBytes / 2 : limitBytes;
        int counted = counted(bytes);
        if (counted > 0 && heldBytes.getAndUpdate(held -> held < limit ? held + counted : held) >= limit) {
            return null;
        }
        return ByteBuffer.allocate(bytes);
    }

    @Override
    public void release(ByteBuffer request) {
        heldBytes.addAndGet(-counted(request.capacity()));
    }

    private static int counted(int bytes) {
        return bytes > SMALL_BYTES ? bytes : 0;
    }

    @Override
    public long size() {
        return limitBytes;
    }

    @Override
    public long availableMemory() {
        return limitBytes - heldBytes.get();
    }

    @Override
    public boolean isOutOfMemory() {
        return availableMemory() <= 0;
    }
}
