package dev.tarn.broker.kafka;

import static java.util.stream.Collectors.joining;

import com.google.common.net.HostAndPort;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.KafkaTls;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.SecurityConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import kafka.server.KafkaConfig;
import org.apache.kafka.server.authorizer.Authorizer;
import org.jspecify.annotations.Nullable;

/** Kafka's configuration for one log node. */
public final class BrokerSettings {
    public static final String QUORUM_LISTENER = "QUORUM";
    static final String BROKER_LISTENER = "BROKER";
    /** Kafka fails to open an index that was left at a larger size. */
    static final int INDEX_BYTES = 1 << 20;

    private final Properties settings = new Properties();

    private BrokerSettings() {}

    /**
     * For one start of the node.
     *
     * @param voters where to look for the quorum, beside the cluster file's
     * @param rejoins whether the node has been rebuilt, and its former self still has a vote
     */
    public static BrokerSettings of(
            KafkaLayout layout,
            NodeConfig node,
            Path dataDir,
            @Nullable SecurityConfig security,
            Class<? extends Authorizer> authorizer,
            List<NodeConfig> voters,
            boolean rejoins) {
        BrokerSettings builder = new BrokerSettings();
        builder.identity(node, dataDir);
        builder.quorum(Stream.concat(voters.stream(), layout.voters().stream()), rejoins);
        builder.durability(layout);
        // Those that have no vote yet get places between the voters'.
        builder.failover(
                layout.voters().contains(node)
                        ? layout.voters().indexOf(node)
                                / Math.max(1.0, layout.voters().size() - 1)
                        : (layout.brokers().indexOf(node) + 0.5)
                                / layout.brokers().size());
        builder.throughput();
        builder.security(security, authorizer);
        return builder;
    }

    public KafkaConfig toConfig() {
        return KafkaConfig.fromProps(settings, false);
    }

    private void identity(NodeConfig node, Path dataDir) {
        set("node.id", KafkaLayout.brokerId(node));
        // Also without a vote, so that it can be given one while it runs.
        set("process.roles", "broker,controller");
        set("broker.rack", node.region());
        set("log.dirs", dataDir);
        set("listeners", listeners(node.listen(), node));
        set("advertised.listeners", listeners(node.host(), node));
        set("inter.broker.listener.name", BROKER_LISTENER);
        set("controller.listener.names", QUORUM_LISTENER);
    }

    private void quorum(Stream<NodeConfig> voters, boolean rejoins) {
        // A rebuilt voter takes the place of its former self once it has caught up.
        set("controller.quorum.auto.join.enable", rejoins);
        set(
                "controller.quorum.bootstrap.servers",
                voters.map(peer -> address(peer.host(), peer.quorumPort()))
                        .distinct()
                        .collect(joining(",")));
    }

    private static String listeners(String host, NodeConfig node) {
        return BROKER_LISTENER + "://" + address(host, node.port()) + "," + QUORUM_LISTENER + "://"
                + address(host, node.quorumPort());
    }

    public static String address(String host, int port) {
        return HostAndPort.fromParts(host, port).toString();
    }

    private void durability(KafkaLayout layout) {
        set("log.flush.interval.messages", 1);
        set("min.insync.replicas", layout.majority());
        // Kafka's three copies would leave a development cluster without consumer groups, which ingest needs of its
        // source.
        if (layout.brokers().size() == 1) {
            set("offsets.topic.replication.factor", (short) 1);
        }
        set("unclean.leader.election.enable", false);
        set("auto.create.topics.enable", false);
        set("log.retention.ms", -1);
        set("message.max.bytes", KafkaLayout.MAX_BATCH_BYTES);
        set("max.decompressed.message.bytes", KafkaLayout.MAX_BATCH_BYTES);
    }

    /** @param rank from 0 to 1 */
    private void failover(double rank) {
        set("broker.session.timeout.ms", 3000);
        set("broker.heartbeat.interval.ms", 500);
        // Matters only when a link fails between two live brokers. Any less, and busy followers drop out of sync.
        set("replica.lag.time.max.ms", 5000);
        set("replica.socket.timeout.ms", 3000);
        // A broker keeps sending new topics and changes of the in-sync set to a silent quorum leader for this long.
        set("controller.socket.timeout.ms", 2000);
        set("replica.fetch.backoff.ms", 100);
        // Voters hear from the leader at the same moments. With one timeout they would stand together, and split the
        // vote.
        set("controller.quorum.fetch.timeout.ms", 1500 + (int) (400 * rank));
        set("controller.quorum.election.timeout.ms", 750);
        set("controller.quorum.election.backoff.max.ms", 500);
        set("controller.quorum.request.timeout.ms", 1000);
        set("socket.connection.setup.timeout.ms", 1000);
        set("socket.connection.setup.timeout.max.ms", 1500);
        // The supervisor does that, unless a link is cut.
        set("auto.leader.rebalance.enable", false);
        // A node that starts alone waits for the others rather than exiting.
        set("initial.broker.registration.timeout.ms", Integer.MAX_VALUE);
    }

    private void throughput() {
        int cores = Runtime.getRuntime().availableProcessors();
        set("replica.selector.class", "org.apache.kafka.common.replica.RackAwareReplicaSelector");
        // With Kafka's 11, a copy that catches up would come in bursts of ten seconds' worth.
        set("replication.quota.window.num", 2);
        set("replica.fetch.max.bytes", 4 << 20);
        set("replica.fetch.response.max.bytes", FetchLanes.LARGEST_ANSWER_BYTES);
        // Each append waits for the disk, so more threads than cores pay.
        set("num.io.threads", Math.clamp(2L * cores, 4, 16));
        // With TLS these encrypt every byte, and a save waits behind a push's bytes on its thread. See
        // journal/busy-log.md.
        set("num.network.threads", Math.clamp(cores + 2L, 2, 8));
        set("num.recovery.threads.per.data.dir", Math.clamp(cores, 2, 8));
        // GuardedPort bounds the requests' memory and the connections.
        set("socket.request.max.bytes", 40 << 20);
        set("socket.send.buffer.bytes", KafkaLayout.SOCKET_BUFFER_BYTES);
        set("socket.receive.buffer.bytes", KafkaLayout.SOCKET_BUFFER_BYTES);
        set("replica.socket.receive.buffer.bytes", KafkaLayout.SOCKET_BUFFER_BYTES);
        set("socket.listen.backlog.size", 1024);
        set("max.incremental.fetch.session.cache.slots", 10_000);
        set("log.index.size.max.bytes", INDEX_BYTES);
        // Each partition would register a dozen beans.
        set("metrics.jmx.exclude", ".*,partition=.*");
        set("log.retention.check.interval.ms", 10_000);
        set("log.initial.task.delay.ms", 10_000);
        set("log.segment.delete.delay.ms", 10_000);
        // No topic is compacted, and the cleaner would take 128 MiB of heap.
        set("log.cleaner.dedupe.buffer.size", 2 << 20);
    }

    private void security(@Nullable SecurityConfig security, Class<? extends Authorizer> authorizer) {
        String protocol = security == null ? ":PLAINTEXT" : ":SSL";
        set("listener.security.protocol.map", BROKER_LISTENER + protocol + "," + QUORUM_LISTENER + protocol);
        if (security != null) {
            KafkaTls.settings(security).forEach(this::set);
            set("ssl.client.auth", "required");
            set("authorizer.class.name", authorizer.getName());
            set("socket.connection.setup.timeout.max.ms", KafkaTls.MAX_SETUP_MS);
        }
    }

    private void set(String name, Object value) {
        settings.setProperty(name, String.valueOf(value));
    }
}
