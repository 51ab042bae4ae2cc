package dev.tarn.broker.kafka;

import dev.tarn.log.KafkaTls;
import java.util.List;
import kafka.network.Processor;
import kafka.network.SocketServer;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.utils.Time;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Bounds what callers can hold at one of Kafka's ports, by giving its network threads {@link GuardedSelector}s and a
 * {@link RequestRoom}. Kafka has no hook for that. {@code CrowdsIT} fails if a new Kafka goes round them.
 */
final class GuardedPort {
    private final List<GuardedSelector> selectors;

    /** Call it before the server starts its threads. */
    private GuardedPort(SocketServer server, int mostConnections, long requestBytes) {
        // At its own limit Kafka accepts nobody. The selectors stay below that, so that peers can always connect.
        server.connectionQuotas().updateBrokerMaxConnections(mostConnections);
        SparseSample.thinRequestHistograms();
        List<Processor> threads = server.dataPlaneAcceptors().values().stream()
                .flatMap(acceptor -> CollectionConverters.asJava(acceptor.processors()).stream())
                .toList();
        int each = Math.max(1, (mostConnections - mostConnections / 16) / threads.size() - 1);
        RequestRoom room = new RequestRoom(requestBytes);
        selectors = threads.stream()
                .map(thread -> replaceSelector(server, thread, room, each))
                .toList();
    }

    static GuardedPort ofBroker(SocketServer server) {
        return new GuardedPort(
                server, HeapShares.OWN.brokerConnections(isSecure(server)), HeapShares.OWN.brokerRequestBytes());
    }

    static GuardedPort ofQuorum(SocketServer server) {
        return new GuardedPort(
                server, HeapShares.OWN.quorumConnections(isSecure(server)), HeapShares.OWN.quorumRequestBytes());
    }

    private static boolean isSecure(SocketServer server) {
        return server.config().interBrokerSecurityProtocol() == SecurityProtocol.SSL;
    }

    private static GuardedSelector replaceSelector(
            SocketServer server, Processor thread, RequestRoom room, int mostConnections) {
        Selector stock = thread.selector();
        GuardedSelector guarded = new GuardedSelector(
                KafkaTls.accepting(server.config(), (ChannelBuilder) Fields.get(stock, "channelBuilder")),
                room,
                mostConnections,
                server.config().socketRequestMaxBytes(),
                server.config().connectionsMaxIdleMs(),
                Time.SYSTEM);
        // The stock one would close its builder too.
        Fields.set(stock, "channelBuilder", null);
        stock.close();
        Fields.set(thread, "selector", guarded);
        Fields.set(thread, "memoryPool", room);
        return guarded;
    }

    /** Soon closes all connections. */
    void hangUp() {
        selectors.forEach(GuardedSelector::hangUp);
    }
}
