package dev.tarn.broker;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.log.KafkaClients;
import dev.tarn.log.KafkaLayout;
import dev.tarn.net.NettyTransport;
import dev.tarn.net.RpcServer;
import dev.tarn.proto.BrokerMetadata;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.CompareDisks;
import dev.tarn.proto.DiskPhase;
import dev.tarn.proto.DiskReport;
import dev.tarn.proto.NodeReport;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.ControlFold;
import dev.tarn.protocol.control.StateFollower;
import dev.tarn.protocol.runtime.RunningNode;
import dev.tarn.security.Keyring;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Time;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A log node: Kafka, run inside this process once the {@link Guard} has admitted its disk. */
public final class BrokerNode implements RunningNode {
    private static final Logger LOG = LoggerFactory.getLogger(BrokerNode.class);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

    private final ClusterConfig cluster;
    private final NodeConfig node;
    private final KafkaLayout layout;
    private final KafkaFiles files;
    private final Disk disk;
    private final RpcServer server;
    private final NettyTransport transport;
    private final Peers peers;
    private final Ticker ticker;
    private final Timekeeper timekeeper;
    private final Thread starter;
    private volatile @Nullable EmbeddedKafka kafka;
    private volatile boolean serving;
    private volatile boolean ready;
    private volatile boolean closed;

    private BrokerNode(ClusterConfig cluster, NodeConfig node) throws IOException {
        this.cluster = cluster;
        this.node = node;
        layout = new KafkaLayout(cluster);
        files = new KafkaFiles(cluster, node);
        Files.createDirectories(Path.of(node.dir()));
        disk = Disk.open(cluster.id(), node, files);
        timekeeper = new Timekeeper(layout, node);
        // Before the first write, since a second process for this node fails here.
        server = RpcServer.start(cluster, node.listen(), node.guardPort(), this::answer);
        transport = new NettyTransport(cluster, 1);
        if (cluster.security() != null) {
            LogAuthorizer.install(new LogRights(Keyring.of(cluster.security()), layout, followState()));
        }
        peers = new Peers(layout, node, transport);
        ticker = new Ticker(
                disk,
                tick -> peers.tell(tick, this::heardFrom),
                () -> kafka().map(EmbeddedKafka::metadataEnd).orElse(0L));
        starter = Thread.ofPlatform().name("tarn-log-start").unstarted(this::joinOrHalt);
    }

    /** Servers come last, for when the controllers are down. It ends when the transport closes. */
    private Supplier<ClusterState> followState() {
        List<String> sources = Stream.of(
                        cluster.nodes(Role.CONTROLLER, node.region()),
                        cluster.nodes(Role.CONTROLLER),
                        cluster.nodes(Role.SERVER))
                .flatMap(List::stream)
                .map(NodeConfig::address)
                .distinct()
                .toList();
        StateFollower follower = new StateFollower(transport.loop(), transport, () -> sources, ControlFold.EMPTY);
        follower.start();
        return follower::state;
    }

    /** Returns at once. A failure to start Kafka ends the process, as Kafka's own fatal errors do. */
    public static BrokerNode start(ClusterConfig cluster, NodeConfig node, MeterRegistry metrics) {
        BrokerNode broker;
        try {
            broker = new BrokerNode(cluster, node);
        } catch (IOException failure) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "Can't use " + node.dir() + ": " + failure, failure);
        }
        Gauge.builder("tarn.log.waiting", () -> broker.disk.isRunning() ? 0 : 1)
                .description("1 while the node keeps Kafka stopped because its disk is unproven")
                .register(metrics);
        Gauge.builder("tarn.log.copies.behind", () -> broker.copiesOutOfSync().orElse(null))
                .description("This node's copies of partitions that are not in sync")
                .register(metrics);
        broker.timekeeper.start(broker.transport, metrics);
        broker.starter.start();
        return broker;
    }

    /** Whether the node has caught up on every partition since it started, and votes if it is meant to. */
    @Override
    public boolean ready() {
        return ready;
    }

    private void joinOrHalt() {
        try {
            join();
        } catch (Exception failure) {
            if (!closed) {
                LOG.error("{} could not start Kafka in {}", node.name(), node.dir(), failure);
                Runtime.getRuntime().halt(1);
            }
        }
    }

    private void join() throws Exception {
        disk.update(stamp -> stamp);
        ticker.start();
        boolean whole = new Guard(layout, node, disk, files, peers).admit();
        disk.markRunning();
        Time time = timekeeper.awaitTime();

        EmbeddedKafka started =
                new EmbeddedKafka(BrokerSettings.of(layout, node, files.dir(), cluster.security()), time);
        kafka = started;
        started.startVoter();
        if (whole) {
            files.vouch(awaitLastEpoch());
        }
        started.startBroker();
        serving = true;
        files.deleteStrays();

        if (layout.voters().contains(node)) {
            awaitVote(started.directoryId());
        }
        disk.update(stamp -> stamp.setPhase(DiskPhase.DISK_JOINED));
        while (started.copiesOutOfSync() > 0) {
            Thread.sleep(Guard.POLL);
        }
        ready = true;
    }

    /** Asks the quorum rather than the disk, since a crash can come between a registration and any note of it. */
    private long awaitLastEpoch() throws InterruptedException {
        while (true) {
            Stream<BrokerMetadata> known = layout.voters().contains(node)
                    ? describe(node).stream()
                    : peers.ask().values().stream()
                            .filter(DiskReport::hasMetadata)
                            .map(DiskReport::getMetadata);
            Optional<Long> epoch = known.map(BrokerMetadata::getBrokerEpoch).max(Long::compare);
            if (epoch.isPresent()) {
                return epoch.get();
            }
            Thread.sleep(Guard.POLL);
        }
    }

    private void awaitVote(Uuid directoryId) throws InterruptedException {
        try (Admin admin = new KafkaClients(cluster).admin()) {
            while (!votes(admin, directoryId)) {
                Thread.sleep(Guard.POLL);
            }
        }
    }

    private static boolean votes(Admin admin, Uuid directoryId) throws InterruptedException {
        try {
            return admin.describeMetadataQuorum().quorumInfo().get().voters().stream()
                    .anyMatch(voter -> voter.replicaDirectoryId().equals(directoryId));
        } catch (ExecutionException noQuorum) {
            return false;
        }
    }

    private CompletableFuture<Reply> answer(Call call) {
        if (call.hasDescribeNode()) {
            return CompletableFuture.completedFuture(Reply.newBuilder()
                    .setNodeReport(NodeReport.newBuilder().setReady(ready).setClock(timekeeper.report()))
                    .build());
        }
        if (!call.hasCompareDisks()) {
            return CompletableFuture.failedFuture(new TarnException(ErrorCode.INVALID, "This is a log node"));
        }
        CompareDisks request = call.getCompareDisks();
        NodeConfig caller = cluster.node(request.getNode());
        DiskReport.Builder report = disk.report(caller.name(), request.getTick());
        kafka().flatMap(EmbeddedKafka::leadsEpoch).ifPresent(report::setLeadsEpoch);
        if (request.getStarting()) {
            describe(caller).ifPresent(report::setMetadata);
        }
        return CompletableFuture.completedFuture(
                Reply.newBuilder().setDiskReport(report).build());
    }

    private void heardFrom(NodeConfig voter, DiskReport report) {
        if (serving && report.hasLeadsEpoch()) {
            kafka().ifPresent(running -> running.followLeader(KafkaLayout.brokerId(voter), report.getLeadsEpoch()));
        }
    }

    private Optional<BrokerMetadata> describe(NodeConfig broker) {
        return kafka().flatMap(running -> running.describe(KafkaLayout.brokerId(broker)));
    }

    private Optional<Long> copiesOutOfSync() {
        return kafka().filter(_ -> serving).map(EmbeddedKafka::copiesOutOfSync);
    }

    private Optional<EmbeddedKafka> kafka() {
        return Optional.ofNullable(kafka);
    }

    @Override
    public void close() {
        closed = true;
        ready = false;
        starter.interrupt();
        Uninterruptibles.joinUninterruptibly(starter, STOP_TIMEOUT);
        kafka().ifPresent(EmbeddedKafka::close);
        ticker.close();
        timekeeper.close();
        server.close();
        transport.close();
    }
}
