package dev.tarn.log;

import dev.tarn.protocol.runtime.Recycler;
import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;

/** Kafka's network client as {@code ClientUtils} makes it, but receiving into buffers that are used again. */
record FetchClient(NetworkClient client, Selector selector) {
    private static final Recycler<ByteBuffer> BUFFERS = new Recycler<>(ByteBuffer::allocateDirect);

    static FetchClient of(ConsumerConfig settings, Metadata metadata, Metrics metrics, LogContext context) {
        Selector selector = new Selector(
                NetworkReceive.UNLIMITED,
                settings.getLong(CommonClientConfigs.CONNECTIONS_MAX_IDLE_MS_CONFIG),
                metrics,
                Time.SYSTEM,
                "reader",
                Map.of(),
                false,
                false,
                ClientUtils.createChannelBuilder(settings, Time.SYSTEM, context),
                new Buffers(),
                context);
        NetworkClient client = new NetworkClient(
                selector,
                metadata,
                settings.getString(CommonClientConfigs.CLIENT_ID_CONFIG),
                100,
                settings.getLong(CommonClientConfigs.RECONNECT_BACKOFF_MS_CONFIG),
                settings.getLong(CommonClientConfigs.RECONNECT_BACKOFF_MAX_MS_CONFIG),
                settings.getInt(CommonClientConfigs.SEND_BUFFER_CONFIG),
                settings.getInt(CommonClientConfigs.RECEIVE_BUFFER_CONFIG),
                settings.getInt(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG),
                settings.getLong(CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG),
                settings.getLong(CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG),
                Time.SYSTEM,
                true,
                new ApiVersions(),
                context,
                settings.getLong(CommonClientConfigs.METADATA_RECOVERY_REBOOTSTRAP_TRIGGER_MS_CONFIG),
                MetadataRecoveryStrategy.forName(
                        settings.getString(CommonClientConfigs.METADATA_RECOVERY_STRATEGY_CONFIG)),
                ClientUtils.bootstrapConfiguration(
                        settings, settings.getList(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG)),
                settings.getBoolean(CommonClientConfigs.METADATA_CLUSTER_CHECK_ENABLE_CONFIG));
        return new FetchClient(LogNodeNames.useIn(client), selector);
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
