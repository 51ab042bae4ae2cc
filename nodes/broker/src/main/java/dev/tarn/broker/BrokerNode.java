package dev.tarn.broker;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.broker.kafka.BrokerSettings;
import dev.tarn.broker.kafka.EmbeddedKafka;
import dev.tarn.broker.kafka.KafkaQuorum;
import dev.tarn.broker.kafka.Placement;
import dev.tarn.broker.kafka.Restart;
import dev.tarn.broker.kafka.Syncer;
import dev.tarn.broker.supervisor.Supervisor;
import dev.tarn.log.KafkaLayout;
import dev.tarn.net.NettyTransport;
import dev.tarn.net.RpcServer;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.CompareDisks;
import dev.tarn.proto.DiskPhase;
import dev.tarn.proto.DiskReport;
import dev.tarn.proto.FindRemains;
import dev.tarn.proto.KnownBroker;
import dev.tarn.proto.NodeReport;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.ProveEnds;
import dev.tarn.proto.ProvenEnds;
import dev.tarn.proto.Reply;
import dev.tarn.proto.Server;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.runtime.RunningNode;
import dev.tarn.protocol.state.StateFollower;
import dev.tarn.security.Keyring;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A log node: Kafka, run inside this process once the {@link Guard} has admitted its disk. */
public final class BrokerNode implements RunningNode {
    private static final long FORGET_DELETED_MS = 10_000;
    private static final Logger LOG = LoggerFactory.getLogger(BrokerNode.class);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
    /** Syncs that wait together share one commit of the file system's journal. */
    private static final int SYNCS_AT_ONCE = 64;

    private final ClusterConfig cluster;
    private final NodeConfig node;
    private final KafkaLayout layout;
    private final KafkaFiles files;
    private final Disk disk;
    private final RpcServer server;
    private final NettyTransport transport;

    /** With a thread of its own, so that no large state or crowd of handshakes delays the supervisor's probes. */
    private final NettyTransport toServers;

    private final Roster roster;
    private final GuardCalls peers;
    private final Votes votes;
    private final StandIn standIn;
    private final Ticker ticker;
    private final Timekeeper timekeeper;
    private final Supervisor supervisor;
    private final Thread starter;
    private final NodeParts parts;
    private final NodeTroubles health;
    private final Trims trims;
    private final EndProofs proofs;
    private final KnownWitnesses servers;
    /** For calls that read or write files. */
    private final ExecutorService fileWork = Executors.newFixedThreadPool(
            2, Thread.ofPlatform().name("tarn-log-files").daemon().factory());

    private final Supplier<ClusterState> state;
    private volatile @Nullable KafkaRunner runner;
    /** Those of the cluster file may all be retired in time. */
    private volatile Collection<Server> recordedServers = List.of();

    private volatile boolean closed;

    private BrokerNode(ClusterConfig cluster, NodeConfig node, MeterRegistry metrics, Executor syncs, File space)
            throws IOException {
        this.cluster = cluster;
        this.node = node;
        layout = new KafkaLayout(cluster);
        files = new KafkaFiles(cluster, node);
        Files.createDirectories(Path.of(node.dir()));
        disk = Disk.open(cluster.id(), node, files);
        NodeDir dir = new NodeDir(Path.of(node.dir()));
        dir.spare().awaitRoomToStart();
        Restart.watchDisk(() -> !closed && dir.spare().diskIsNearlyFull());
        roster = new Roster(cluster, node, this::kafka);
        timekeeper = new Timekeeper(roster, node, disk.stamp().getMetadataEnd() > 0, this::unfencedBrokers);
        standIn = new StandIn(cluster, node, roster, timekeeper::awaitTime);
        transport = new NettyTransport(cluster, 1);
        toServers = new NettyTransport(cluster, 1);
        state = followState();
        if (cluster.security() != null) {
            LogAuthorizer.install(new LogRights(Keyring.of(cluster.security()), layout, state));
        }
        peers = new GuardCalls(roster, node, transport);
        votes = new Votes(
                peers,
                () -> kafka().filter(running -> running.leadsEpoch().isPresent())
                        .flatMap(EmbeddedKafka::quorum));
        proofs = new EndProofs(layout);
        supervisor = new Supervisor(roster::lineup, node, transport, this::kafka);
        health = new NodeTroubles(node.name());
        Copies copies = new Copies(disk, files, () -> kafka().flatMap(EmbeddedKafka::logs));
        servers = new KnownWitnesses(cluster, state, toServers);
        NotedHeartbeats notedHeartbeats = new NotedHeartbeats(layout, disk);
        WriteRates rates = new WriteRates(layout, state, transport.loop()::nowMs, metrics);
        toServers.loop().repeat(FORGET_DELETED_MS, rates::forgetDeletedDatasets);
        parts = new NodeParts(
                layout,
                state,
                node,
                disk,
                dir,
                files,
                copies,
                peers,
                health,
                new Syncer(syncs),
                new DiskReserve(
                        space, () -> kafka().flatMap(EmbeddedKafka::logs).orElse(List.of())),
                rates,
                new Notes(disk, health, servers, () -> kafka().flatMap(EmbeddedKafka::placement)),
                new Confirmations(disk),
                notedHeartbeats,
                new LostOffsets(layout, state, notedHeartbeats, transport.loop()::nowMs, this::isProvenToLead),
                new TimedAppends(layout, timekeeper::time, timekeeper::steps),
                new LossFence(layout, state, disk.stamp().getPossibleLossMs()),
                cluster.nodes(Role.CONTROLLER),
                choice -> servers.hear(ownCopies(), choice));
        trims = new Trims(parts, cluster.nodes(Role.CONTROLLER).isEmpty() ? Optional.empty() : Optional.of(state));
        ticker = new Ticker(
                disk,
                dir.spare(),
                this::ticked,
                stamp -> runner().map(run -> run.takeStock(stamp)).orElse(stamp));
        starter = Thread.ofPlatform().name("tarn-log-start").unstarted(this::joinOrHalt);
        // Before the first write, since a second process for this node fails here.
        server = RpcServer.start(cluster, node.listen(), node.guardPort(), this::answer);
    }

    /** Those that it has, or should have. */
    private Set<TopicPartition> ownCopies() {
        Set<TopicPartition> own = new HashSet<>(disk.inventory().copies().keySet());
        kafka().flatMap(EmbeddedKafka::placement)
                .ifPresent(known -> known.copies().forEach(copy -> own.add(copy.partition())));
        return own;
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
        StateFollower follower = new StateFollower(
                toServers.loop(),
                toServers,
                () -> Stream.concat(sources.stream(), recordedServers.stream().map(Server::getAddress))
                        .distinct()
                        .toList(),
                ControlFold.EMPTY);
        follower.addListener(state -> {
            roster.follow(state.getMembers());
            recordedServers = Servers.of(state).values();
        });
        follower.start();
        return follower::state;
    }

    /** Returns as soon as its disk has room. A failure to start Kafka ends the process, as Kafka's own fatal errors do. */
    public static BrokerNode start(ClusterConfig cluster, NodeConfig node, MeterRegistry metrics) {
        ThreadFactory threads =
                Thread.ofPlatform().name("tarn-log-sync").daemon().factory();
        return start(
                cluster, node, metrics, Executors.newFixedThreadPool(SYNCS_AT_ONCE, threads), new File(node.dir()));
    }

    static BrokerNode start(ClusterConfig cluster, NodeConfig node, MeterRegistry metrics, Executor syncs, File space) {
        BrokerNode broker;
        try {
            broker = new BrokerNode(cluster, node, metrics, syncs, space);
        } catch (IOException failure) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "Can't use " + node.dir() + ": " + failure, failure);
        }
        Gauge.builder("tarn.log.waiting", () -> broker.isWaiting() ? 1 : 0)
                .description("1 while the node keeps Kafka stopped because its disk is unproven")
                .register(metrics);
        Gauge.builder("tarn.log.copies.damaged", broker.health::damagedCount)
                .description("This node's copies of partitions that are damaged, and not yet repaired")
                .register(metrics);
        FunctionCounter.builder("tarn.log.repairs", broker.health, NodeTroubles::repairs)
                .description("Damaged copies that this node has repaired")
                .register(metrics);
        Gauge.builder("tarn.log.copies.refusing", () -> broker.refusals().size())
                .description("This node's copies that have stopped following a leader which lacks saved records")
                .register(metrics);
        Gauge.builder("tarn.log.copies.behind", () -> broker.copiesOutOfSync().orElse(null))
                .description("This node's copies of partitions that are not in sync")
                .register(metrics);
        broker.timekeeper.start(broker.transport, broker.servers, metrics);
        broker.supervisor.start(metrics);
        broker.votes.start();
        broker.starter.start();
        return broker;
    }

    /** Whether the node has caught up on every partition since it started, hears the quorum, and is neither fenced nor refusing. */
    @Override
    public boolean ready() {
        return !closed
                && supervisor.hearsQuorum()
                && runner().filter(KafkaRunner::isReady).isPresent();
    }

    private void joinOrHalt() {
        try {
            join();
        } catch (Exception failure) {
            if (!closed) {
                LOG.error("{} could not start Kafka in {}", node.name(), node.dir(), failure);
                Restart.ifDiskIsFull(1);
            }
        }
    }

    private void join() throws Exception {
        disk.update(stamp -> stamp);
        ticker.start();
        parts.dir().spare().keep();
        while (true) {
            Guard.Trust trust = new Guard(parts, standIn).admit();
            boolean rejoins = rejoins();
            disk.setRunning(true);
            EmbeddedKafka kafka = new EmbeddedKafka(
                    BrokerSettings.of(
                            layout,
                            node,
                            files.dir(),
                            cluster.security(),
                            LogAuthorizer.class,
                            roster.voters(),
                            rejoins),
                    timekeeper.awaitTime(),
                    files.votes(disk.stamp()) ? disk.stamp().getMetadataEnd() : 0);
            KafkaRunner started = new KafkaRunner(parts, trims, kafka);
            runner = started;
            if (started.run(trust, rejoins)) {
                return;
            }
            disk.setRunning(false);
            runner = null;
            started.close();
        }
    }

    /** Whether the vote that this node should have is still that of a disk which it has lost. */
    private boolean rejoins() throws IOException {
        List<KnownBroker> voters = roster.voterList().getVotersList();
        String directoryId = files.directoryId();
        return roster.wanted().contains(node)
                && (voters.isEmpty()
                        ? disk.stamp().getPhase() == DiskPhase.DISK_REPLACED
                        : voters.stream()
                                .anyMatch(voter -> voter.getId() == KafkaLayout.brokerId(node)
                                        && !voter.getDirectoryId().equals(directoryId)));
    }

    private CompletableFuture<Reply> answer(Call call) {
        Reply.Builder reply = Reply.newBuilder();
        return switch (call.getKindCase()) {
            case DESCRIBE_NODE -> completedFuture(reply.setNodeReport(report()).build());
            case COMPARE_DISKS ->
                completedFuture(
                        reply.setDiskReport(compare(call.getCompareDisks())).build());
            case PROVE_ENDS ->
                completedFuture(reply.setProvenEnds(prove(call.getProveEnds())).build());
            case READ_COPY ->
                supplyAsync(
                        () -> reply.setCopyPart(parts.copies().read(call.getReadCopy()))
                                .build(),
                        fileWork);
            case FIND_REMAINS ->
                supplyAsync(
                        () -> reply.setRemains(remains(call.getFindRemains())).build(), fileWork);
            case OVERRIDE_GUARD -> supplyAsync(() -> reply.setDone(override()).build(), fileWork);
            default -> CompletableFuture.failedFuture(new TarnException(ErrorCode.INVALID, "This is a log node"));
        };
    }

    private String remains(FindRemains call) {
        return runner().map(run -> run.remains().find(state.get(), call).orElse(""))
                .orElse("its broker isn't running");
    }

    private NodeReport.Builder report() {
        NodeReport.Builder report = NodeReport.newBuilder().setVitals(supervisor.vitals());
        supervisor.supervision().ifPresent(report::setSupervision);
        return report.setReady(ready())
                .setClock(timekeeper.report())
                .setDisk(health.report()
                        .putAllRefusing(refusals())
                        .putAllHolding(parts.fence().describe()));
    }

    private DiskReport.Builder compare(CompareDisks request) {
        // The caller may have been added since this node read its cluster file.
        DiskReport.Builder report = disk.report(request.getNode(), request.getTick());
        parts.fence().raise(request.getPossibleLossMs());
        report.setPossibleLossMs(disk.stamp().getPossibleLossMs());
        kafka().flatMap(EmbeddedKafka::leadsEpoch).ifPresent(report::setLeadsEpoch);
        metadataLogEnd().ifPresent(report::setMetadataLogEnd);
        kafka().flatMap(EmbeddedKafka::quorum).ifPresent(quorum -> quorum.overtake(request.getQuorumEpoch()));
        report.setWantsVote(disk.stamp().getVotes() && roster.wanted().contains(node));
        if (request.getStarting() || request.getAwaitsVote()) {
            report.putAllAllWitnessed(disk.allWitnessed());
        }
        if (request.getStarting()) {
            report.setStandsIn(standIn.isRunning());
            Optional.of(roster.ownVoters())
                    .filter(own -> own.getVotersCount() > 0)
                    .ifPresent(report::setVoters);
            kafka().flatMap(running -> running.describe(KafkaLayout.brokerId(request.getNode()), request))
                    .ifPresent(report::setMetadata);
        }
        return request.getWantsEnds() ? parts.copies().addEnds(report) : report;
    }

    /** A disk that is being rebuilt may lack what its node once acknowledged. */
    private Optional<Long> metadataLogEnd() {
        return kafka().filter(_ -> disk.stamp().getPhase() == DiskPhase.DISK_JOINED)
                .flatMap(EmbeddedKafka::metadataLogEnd);
    }

    private ProvenEnds prove(ProveEnds request) {
        long arrivedMs = transport.loop().nowMs();
        return serving()
                .flatMap(kafka -> kafka.placement()
                        .map(known -> proofs.prove(
                                request,
                                arrivedMs,
                                known,
                                kafka.latestPlacement()
                                        .filter(latest -> latest.image().offset()
                                                > known.image().offset())
                                        .orElse(known),
                                kafka.voters(),
                                partition -> kafka.log(partition)
                                        .filter(log -> !parts.fence().holds(LossFence.End.of(log)))
                                        .map(UnifiedLog::logEndOffset))))
                .orElse(ProvenEnds.getDefaultInstance());
    }

    private boolean isProvenToLead(TopicPartition partition, long afterMs) {
        return serving()
                .flatMap(kafka -> kafka.placement()
                        .filter(known -> known.leads(partition))
                        .flatMap(known -> proofs.currentAsOfMs(known.image().offset() + 1, kafka.voters())))
                .filter(asOfMs -> asOfMs > afterMs)
                .isPresent();
    }

    private Nothing override() {
        try {
            KafkaRunner running = runner;
            if (health.isWaiting()) {
                if (health.awaitsProof() && !files.canStartKafka(disk.stamp())) {
                    throw new TarnException(
                            ErrorCode.CONFLICT,
                            node.name() + " can't be overridden: its disk is empty, or lacks the log's metadata."
                                    + " It waits until the other log nodes can rebuild it");
                }
                parts.dir().override();
            } else if (running != null) {
                running.giveUpRefusals();
                parts.notes().waive();
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return Nothing.getDefaultInstance();
    }

    private void ticked(long tick) {
        // Only then is its metadata sure to be later than its own registration, which tells Kafka of a lost disk.
        boolean registered = serving().isPresent();
        long askedMs = transport.loop().nowMs();
        metadataLogEnd()
                .filter(_ -> registered)
                .ifPresent(end -> proofs.heard(KafkaLayout.brokerId(node), askedMs, end));
        int epoch =
                kafka().flatMap(EmbeddedKafka::quorum).map(KafkaQuorum::epoch).orElse(0);
        peers.tell(tick, epoch, (voter, report) -> {
            heardFrom(voter, report);
            if (registered && report.hasMetadataLogEnd()) {
                proofs.heard(KafkaLayout.brokerId(voter), askedMs, report.getMetadataLogEnd());
            }
        });
    }

    private void heardFrom(NodeConfig voter, DiskReport report) {
        disk.witness(voter.name(), report.getTick());
        report.getAllWitnessedMap().forEach(disk::witness);
        if (report.hasLeadsEpoch()) {
            serving()
                    .flatMap(EmbeddedKafka::quorum)
                    .ifPresent(quorum -> quorum.followLeader(voter, report.getLeadsEpoch()));
        }
    }

    private boolean isWaiting() {
        return !disk.isRunning() || health.isWaiting();
    }

    private Map<String, String> refusals() {
        return runner().map(KafkaRunner::refusals).orElse(Map.of());
    }

    private Optional<Long> copiesOutOfSync() {
        return serving().flatMap(EmbeddedKafka::placement).map(Placement::copiesOutOfSync);
    }

    /** Only a node that is ready has fresh metadata. */
    private Optional<Set<Integer>> unfencedBrokers() {
        return kafka().filter(_ -> ready())
                .flatMap(EmbeddedKafka::image)
                .map(image -> Maps.filterValues(image.cluster().brokers(), broker -> !broker.fenced())
                        .keySet());
    }

    private Optional<EmbeddedKafka> serving() {
        return runner().filter(KafkaRunner::isServing).map(KafkaRunner::kafka);
    }

    private Optional<EmbeddedKafka> kafka() {
        return runner().map(KafkaRunner::kafka);
    }

    private Optional<KafkaRunner> runner() {
        return Optional.ofNullable(runner);
    }

    @Override
    public void close() {
        closed = true;
        ticker.expectClose();
        supervisor.close();
        votes.close();
        starter.interrupt();
        Uninterruptibles.joinUninterruptibly(starter, STOP_TIMEOUT);
        runner().ifPresent(KafkaRunner::close);
        parts.notes().close();
        ticker.close();
        timekeeper.close();
        server.close();
        fileWork.shutdown();
        transport.close();
        toServers.close();
    }
}
