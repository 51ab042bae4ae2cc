package dev.tarn.log;

import dev.tarn.protocol.runtime.Recycler;
import java.nio.ByteBuffer;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;

/** Kafka's network client as {@code ClientUtils} makes it, but receiving into buffers that are used again. */
record FetchClient(NetworkClient client, Selector selector) {
    private static final Recycler<ByteBuffer> BUFFERS = new Recycler<>(ByteBuffer::allocateDirect);

    static FetchClient of(
            ConsumerConfig settings, Metadata metadata, Metrics metrics, LogContext context, TrafficClass lane) {
        TransferSelector selector =
                new TransferSelector(settings, new Buffers(), metrics, Time.SYSTEM, context, lane.deliveryTimeoutMs);
        return new FetchClient(selector.newClient(metadata, 100, new ApiVersions()), selector);
    }

    /** Once nothing refers to the responses of the last poll. */
    void recycleResponses() {
        selector.completedReceives().forEach(receive -> Utils.closeQuietly(receive, "a response"));
    }

    private static final class Buffers implements MemoryPool {
        @Override
        public ByteBuffer tryAllocate(int bytes) {
            return bytes < Recycler.SMALLEST_BYTES || bytes > KafkaLayout.MAX_BATCH_BYTES
                    ? ByteBuffer.allocate(bytes)
                    : BUFFERS.take(bytes).clear().limit(bytes);
        }

        @Override
        public void release(ByteBuffer buffer) {
            if (buffer.isDirect()) {
                BUFFERS.giveBack(buffer, buffer.capacity());
            }
        }

        @Override
        public long size() {
            return Long.MAX_VALUE;
        }

        @Override
        public long availableMemory() {
            return Long.MAX_VALUE;
        }

        @Override
        public boolean isOutOfMemory() {
            return false;
        }
    }
}
