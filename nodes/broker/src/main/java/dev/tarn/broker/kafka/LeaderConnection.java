package dev.tarn.broker.kafka;

import dev.tarn.log.KafkaTls;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.Map;
import kafka.server.BlockingSend;
import kafka.server.KafkaConfig;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ChannelBuilders;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.server.network.BrokerEndPoint;

/**
 * A follower's connection to its leader, which is given up once no byte has moved for the socket's timeout. Kafka's own
 * limits only a fetch's whole time, and a limit short enough for a dead connection would starve a slow link.
 */
final class LeaderConnection implements BlockingSend {
    /** The selector looks for silence only when it wakes. */
    private static final long WAKE_MS = 250;

    /** Until then it need only wake in time to begin looking. */
    private static final long CALM_MS = 1_500;

    private final BrokerEndPoint leader;
    private final Time time;
    private final int silenceMs;
    private final NetworkClient client;
    private long askedMs = Long.MIN_VALUE / 2;

    LeaderConnection(
            BrokerEndPoint leader, KafkaConfig config, Metrics metrics, Time time, String name, LogContext context) {
        this.leader = leader;
        this.time = time;
        silenceMs = config.replicaSocketTimeoutMs();
        Selector selector = new Selector(
                NetworkReceive.UNLIMITED,
                silenceMs,
                metrics,
                time,
                "replica-fetcher",
                Map.of("fetcher", name),
                false,
                KafkaTls.calling(
                        config,
                        () -> ChannelBuilders.clientChannelBuilder(
                                config.interBrokerSecurityProtocol(),
                                JaasContext.Type.SERVER,
                                config,
                                config.interBrokerListenerName(),
                                config.saslMechanismInterBrokerProtocol(),
                                time,
                                context)),
                context);
        client =
                new NetworkClient(
                        selector,
                        new ManualMetadataUpdater(),
                        name,
                        1,
                        0,
                        0,
                        Selectable.USE_DEFAULT_BUFFER_SIZE,
                        config.replicaSocketReceiveBufferBytes(),
                        config.requestTimeoutMs(),
                        config.connectionSetupTimeoutMs(),
                        config.connectionSetupTimeoutMaxMs(),
                        time,
                        false,
                        new ApiVersions(),
                        context,
                        MetadataRecoveryStrategy.NONE,
                        BootstrapConfiguration.DISABLED,
                        false) {
                    @Override
                    public List<ClientResponse> poll(long timeoutMs, long nowMs) {
                        return super.poll(
                                Math.min(
                                        timeoutMs,
                                        Math.max(WAKE_MS, Math.min(CALM_MS, askedMs + CALM_MS - time.hiResClockMs()))),
                                nowMs);
                    }
                };
    }

    @Override
    public BrokerEndPoint brokerEndPoint() {
        return leader;
    }

    @Override
    public ClientResponse sendRequest(AbstractRequest.Builder<? extends AbstractRequest> request) {
        Node node = new Node(leader.id(), leader.host(), leader.port());
        try {
            boolean isNew = !client.isReady(node, time.milliseconds());
            if (!NetworkClientUtils.awaitReady(client, node, time, silenceMs)) {
                throw new SocketTimeoutException("Failed to connect within " + silenceMs + " ms");
            }
            if (isNew && request.build().serialize().buffer().limit() > RequestRoom.SMALL_BYTES / 2) {
                // A leader keeps room for a follower's large requests, and knows one by its first.
                exchange(node, new ApiVersionsRequest.Builder());
            }
            return exchange(node, request);
        } catch (IOException | RuntimeException failure) {
            client.close(node.idString());
            askedMs -= CALM_MS;
            throw new KafkaException(failure.getMessage(), failure);
        }
    }

    private ClientResponse exchange(Node node, AbstractRequest.Builder<?> request) throws IOException {
        askedMs = time.hiResClockMs();
        return NetworkClientUtils.sendAndReceive(
                client, client.newClientRequest(node.idString(), request, time.milliseconds(), true), time);
    }

    @Override
    public void initiateClose() {
        client.initiateClose();
    }

    @Override
    public void close() {
        client.close();
    }
}
