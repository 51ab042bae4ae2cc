package dev.tarn.log;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.network.TransferableChannel;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Has a Kafka client's requests time out on silence, and not on duration. A large request or reply that is given up part of the way is sent
 * again in full, so a slow link would stay full and deliver nothing. Kafka leaves the time for which a broker has throttled a request out of
 * its timeout, and this adds the time for which its bytes have moved. {@code StuckClientsTest} fails if a new Kafka goes round that. For one
 * thread.
 */
final class TransferSelector extends Selector {
    /** A socket's buffers take the start of a request at once, even for a silent broker. So a shorter time earns nothing. */
    private static final long LEAST_CREDIT_MS = 100;

    private final AbstractConfig settings;
    private final Time time;
    private final LogContext context;
    private final long longestMs;
    private final Map<String, Transfer> transfers = new HashMap<>();
    private @Nullable NetworkClient client;

    /** The latest request to a broker, and its reply. */
    private final class Transfer extends NetworkSend {
        private final long beganMs = time.milliseconds();
        private long creditedMs = beganMs;
        private boolean wrote;
        private int received;

        Transfer(NetworkSend request) {
            super(request.destinationId(), request.send());
        }

        @Override
        public long writeTo(TransferableChannel channel) throws IOException {
            long bytes = super.writeTo(channel);
            wrote |= bytes > 0;
            return bytes;
        }

        void creditIfMoved(long nowMs) {
            KafkaChannel channel = channel(destinationId());
            NetworkReceive reply = channel == null ? null : channel.currentReceive();
            int receivedNow = reply == null ? 0 : reply.bytesRead();
            if ((wrote || receivedNow > received)
                    && nowMs - creditedMs >= LEAST_CREDIT_MS
                    && nowMs - beganMs <= longestMs) {
                prolong(destinationId(), nowMs - creditedMs);
                creditedMs = nowMs;
            }
            wrote = false;
            received = receivedNow;
        }
    }

    /** @param longestMs after which moving bytes earn no more time, so that a link which only trickles is left in the end */
    TransferSelector(
            AbstractConfig settings,
            MemoryPool buffers,
            Metrics metrics,
            Time time,
            LogContext context,
            long longestMs) {
        super(
                NetworkReceive.UNLIMITED,
                settings.getLong(CommonClientConfigs.CONNECTIONS_MAX_IDLE_MS_CONFIG),
                metrics,
                time,
                "client",
                Map.of(),
                false,
                false,
                KafkaTls.calling(settings, () -> ClientUtils.createChannelBuilder(settings, time, context)),
                buffers,
                context);
        this.settings = settings;
        this.time = time;
        this.context = context;
        this.longestMs = longestMs;
    }

    /** Makes this selector's one client, as {@code ClientUtils} would. */
    NetworkClient newClient(Metadata metadata, int mostInFlight, ApiVersions versions) {
        client = new NetworkClient(
                this,
                metadata,
                settings.getString(CommonClientConfigs.CLIENT_ID_CONFIG),
                mostInFlight,
                settings.getLong(CommonClientConfigs.RECONNECT_BACKOFF_MS_CONFIG),
                settings.getLong(CommonClientConfigs.RECONNECT_BACKOFF_MAX_MS_CONFIG),
                settings.getInt(CommonClientConfigs.SEND_BUFFER_CONFIG),
                settings.getInt(CommonClientConfigs.RECEIVE_BUFFER_CONFIG),
                settings.getInt(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG),
                settings.getLong(CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG),
                settings.getLong(CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG),
                time,
                true,
                versions,
                context,
                settings.getLong(CommonClientConfigs.METADATA_RECOVERY_REBOOTSTRAP_TRIGGER_MS_CONFIG),
                MetadataRecoveryStrategy.forName(
                        settings.getString(CommonClientConfigs.METADATA_RECOVERY_STRATEGY_CONFIG)),
                ClientUtils.bootstrapConfiguration(
                        settings, settings.getList(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG)),
                settings.getBoolean(CommonClientConfigs.METADATA_CLUSTER_CHECK_ENABLE_CONFIG));
        return LogNodeNames.useIn(client);
    }

    @Override
    public void send(NetworkSend request) {
        Transfer transfer = new Transfer(request);
        transfers.put(request.destinationId(), transfer);
        super.send(transfer);
    }

    @Override
    public void poll(long timeoutMs) throws IOException {
        super.poll(timeoutMs);
        long nowMs = time.milliseconds();
        transfers.keySet().removeIf(node -> !requireNonNull(client).hasInFlightRequests(node));
        transfers.values().forEach(transfer -> transfer.creditIfMoved(nowMs));
    }

    private void prolong(String node, long byMs) {
        try {
            Object requests =
                    Bootstraps.field(NetworkClient.class, "inFlightRequests").get(client);
            Method throttle = requests.getClass().getDeclaredMethod("incrementThrottleTime", String.class, long.class);
            throttle.setAccessible(true);
            throttle.invoke(requests, node, byMs);
        } catch (ReflectiveOperationException e) {
            throw SteadyProducers.wrongKafka(e);
        }
    }
}
