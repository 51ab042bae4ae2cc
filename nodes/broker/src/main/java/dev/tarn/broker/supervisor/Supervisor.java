package dev.tarn.broker.supervisor;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.MoreExecutors;
import dev.tarn.broker.supervisor.Verdicts.Verdict;
import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.LogVitals;
import dev.tarn.proto.Supervision;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.runtime.Transport;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.metadata.PartitionRegistration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the log saving while a disk, a region or a link is slow or cut, which Kafka alone does only for the dead.
 *
 * <p>Every log node measures itself. Every voter also calls all the others and judges them, so that a new leader of the
 * quorum has its verdicts ready. Only that leader's have any effect, so regions can't evict each other. It can resign, have
 * brokers fenced, and elect leaders from among the copies in sync. Kafka does all three by itself in a failover, so
 * nothing that the supervisor believes can lose a record.
 */
public final class Supervisor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
    private static final long JUDGE_MS = 100;
    private static final long PROBE_MS = 200;
    private static final long SAMPLE_MS = 500;

    /** How often leaders go back to their usual brokers. Kafka's own timer for that would undo a hub. */
    private static final long REBALANCE_MS = 30_000;

    private static final long REBALANCE_STEP_MS = 1_000;

    private final Supplier<Lineup> lineups;
    private final NodeConfig self;
    private final Supplier<Optional<? extends Supervised>> kafka;
    private final SyncProbe syncs;
    private final Probes probes;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("tarn-log-supervisor").daemon().factory());
    private volatile Lineup lineup;
    private volatile LogVitals sampled = LogVitals.getDefaultInstance();
    private volatile Optional<Supervision> supervision = Optional.empty();
    private final LongAdder actions = new LongAdder();
    // Only the thread touches these.
    private final Vitals vitals;
    private Verdicts verdicts;
    private final Bench bench = new Bench();
    private Stalls stalls = new Stalls(nowMs());
    private long stallsJudgedMs = nowMs();
    private final Map<NodeConfig, LogVitals> mostCopies = new HashMap<>();
    private CompletableFuture<?> election = CompletableFuture.completedFuture(null);
    private long rebalancedMs = nowMs();
    private List<Object> partitionSources = List.of();
    private List<Partition> partitions = List.of();
    private int resignedEpoch = -1;
    private int sweptEpoch = -1;

    public Supervisor(
            Supplier<Lineup> lineups,
            NodeConfig self,
            Transport transport,
            Supplier<Optional<? extends Supervised>> kafka) {
        this.lineups = lineups;
        this.self = self;
        this.kafka = kafka;
        syncs = new SyncProbe(Path.of(self.dir(), "probe"));
        probes = new Probes(transport, Supervisor::nowMs);
        vitals = new Vitals(self, nowMs());
        lineup = new Lineup(List.of(), List.of());
        verdicts = new Verdicts(self, List.of(), List.of(), nowMs());
    }

    public void start(MeterRegistry metrics) {
        SupervisorMeters meters = new SupervisorMeters(metrics, this);
        syncs.start();
        repeat(SAMPLE_MS, () -> {
            sampled = vitals.sample(kafka.get(), nowMs());
            if (vitals.shouldHangUp(nowMs())) {
                kafka.get().ifPresent(Supervised::hangUp);
            }
        });
        repeat(PROBE_MS, () -> {
            followLineup(meters);
            probes.send(lineup.nodes().stream()
                    .filter(node -> votes() && !node.equals(self))
                    .toList());
        });
        repeat(JUDGE_MS, this::judge);
    }

    private void followLineup(SupervisorMeters meters) {
        Lineup next = lineups.get();
        if (!next.equals(lineup)) {
            lineup = next;
            verdicts = new Verdicts(self, next.nodes(), next.voters(), nowMs());
            meters.cover(votes() ? next.nodes() : List.of(), votes() ? otherRegions() : List.of());
        }
    }

    /** Any thread may ask. */
    public LogVitals vitals() {
        LogVitals.Builder own = sampled.toBuilder().setSyncMicros(syncs.micros());
        if (votes()) {
            otherRegions().forEach(region -> own.addLinks(probes.linkTo(region)));
        }
        return own.build();
    }

    /** Empty unless this node leads the quorum. Any thread may ask. */
    public Optional<Supervision> supervision() {
        return supervision;
    }

    /** A node that is cut off doesn't hear that it has been fenced. */
    public boolean hearsQuorum() {
        return !sampled.getQuorumSilent();
    }

    long actions() {
        return actions.sum();
    }

    private boolean votes() {
        return lineup.voters().contains(self);
    }

    private List<String> otherRegions() {
        return lineup.regions().stream()
                .filter(region -> !region.equals(self.region()))
                .toList();
    }

    private void repeat(long periodMs, Runnable task) {
        thread.scheduleWithFixedDelay(
                () -> {
                    try {
                        task.run();
                    } catch (RuntimeException failure) {
                        LOG.warn("The log's supervisor failed, and goes on", failure);
                    }
                },
                0,
                periodMs,
                TimeUnit.MILLISECONDS);
    }

    private void judge() {
        if (!votes()) {
            supervision = Optional.empty();
            return;
        }
        Map<NodeConfig, LogVitals> heard = probes.heard();
        heard.put(self, vitals());
        Survey survey = new Survey(lineup.regions(), heard);
        Verdict verdict = verdicts.judge(survey, nowMs());
        Supervised running = kafka.get().orElse(null);
        BenchingController voter = running == null ? null : running.voter().orElse(null);
        if (running == null || voter == null) {
            supervision = Optional.empty();
            return;
        }
        MetadataImage image = running.image().orElse(MetadataImage.EMPTY);
        Map<NodeConfig, String> suspects = new LinkedHashMap<>(verdict.suspects());
        lineup.nodes().stream()
                .filter(node -> stalls.deposed().contains(KafkaLayout.brokerId(node)))
                .forEach(node -> suspects.putIfAbsent(node, "it led without saving"));
        Set<Integer> benched = bench.choose(
                suspects.keySet().stream().map(KafkaLayout::brokerId).toList(),
                suspects.isEmpty() ? List.of() : partitions(image),
                ids(lineup.nodes().stream().filter(probes::isGone)),
                links(verdict),
                nowMs());
        voter.bench(benched);
        heard.forEach((node, said) -> {
            if (said.hasMostCopies()) {
                mostCopies.put(node, said);
            }
        });
        voter.limit(new CopyLimits(image, Map.copyOf(mostCopies)));
        Optional<Integer> epoch = running.leadsEpoch();
        publish(epoch.map(leading -> describe(leading, verdict, suspects, benched)));
        if (epoch.isEmpty() || epoch.get() <= resignedEpoch) {
            rebalancedMs = nowMs();
        } else if (verdict.resignation().isPresent()) {
            LOG.warn(
                    "{} resigns from leading the log's quorum: {}",
                    self.name(),
                    verdict.resignation().get());
            resignedEpoch = epoch.get();
            actions.increment();
            running.resign(resignedEpoch);
        } else if (epoch.get() > sweptEpoch && voter.controller().isActive()) {
            sweptEpoch = epoch.get();
            fenceLost(voter, image, survey.connected());
        } else if (election.isDone()) {
            placeLeaders(new LeaderMoves(voter.controller(), image), verdict, survey);
        }
        if (!epoch.equals(Optional.of(sweptEpoch)) || sweptEpoch == resignedEpoch) {
            // Without a quorum no copy can fall in or out, so only a wait under this leader counts.
            stalls = new Stalls(nowMs());
            return;
        }
        // A heartbeat over a slow link may never get here, and a new leader would wait a whole session for it.
        playing(image).filter(broker -> benched.contains(broker.id())).forEach(voter::fence);
        if (nowMs() - stallsJudgedMs >= SAMPLE_MS) {
            stallsJudgedMs = nowMs();
            deposeStalled(voter, image, survey, verdict);
        }
    }

    private static Stream<BrokerRegistration> playing(MetadataImage image) {
        return image.cluster().brokers().values().stream()
                .filter(broker -> !broker.fenced() && !broker.inControlledShutdown());
    }

    /** Only fencing takes the lead from the last copy in sync. It falls in again wherever it can keep up. */
    private void deposeStalled(BenchingController voter, MetadataImage image, Survey survey, Verdict verdict) {
        Set<Integer> stuck = ids(survey.stuck().stream());
        Set<Integer> up = playing(image).map(BrokerRegistration::id).collect(toSet());
        Set<Integer> fit = Sets.intersection(up, ids(survey.fit().stream()));
        stalls.observe(partitions(image), new Stalls.Brokers(stuck, fit, links(verdict)), nowMs())
                .map(image.cluster()::broker)
                .ifPresent(leader -> {
                    LOG.warn("Broker {} loses its lead: it saves nothing where other copies could", leader.id());
                    actions.increment();
                    voter.fence(leader);
                });
    }

    private Partition.Links links(Verdict verdict) {
        Map<Integer, String> regions =
                lineup.nodes().stream().collect(toMap(KafkaLayout::brokerId, NodeConfig::region));
        return (one, other) -> !verdict.isCut(regions.getOrDefault(one, ""), regions.getOrDefault(other, ""));
    }

    private static Set<Integer> ids(Stream<NodeConfig> nodes) {
        return nodes.map(KafkaLayout::brokerId).collect(toSet());
    }

    /** A new leader would give every broker a whole session, even the old leader and those that fell silent with it. */
    private void fenceLost(BenchingController voter, MetadataImage image, List<String> connected) {
        lineup.nodes().stream()
                .filter(node -> connected.contains(self.region()) && probes.isGone(node))
                .filter(node -> !connected.contains(node.region()) || probes.lastLed(node))
                .flatMap(node -> Stream.ofNullable(image.cluster().broker(KafkaLayout.brokerId(node))))
                .forEach(voter::fence);
    }

    /** A failure needs no handling: the next round starts from what has come of it. */
    private void placeLeaders(LeaderMoves leaders, Verdict verdict, Survey survey) {
        Set<Integer> cutOff = ids(verdict.cutOff().keySet().stream());
        Optional<String> hub = verdict.hub();
        if (hub.isPresent()) {
            election = leaders.to(Sets.difference(
                    ids(lineup.nodes().stream().filter(node -> node.region().equals(hub.get()))), cutOff));
        } else if (survey.withRoom().size() < survey.vitals().size() || !cutOff.isEmpty()) {
            // One node's full disk or lost route must not stop writes that the others can save.
            election = leaders.to(Sets.difference(ids(survey.withRoom().stream()), cutOff));
        } else if (nowMs() - rebalancedMs >= REBALANCE_MS) {
            rebalancedMs = nowMs();
            Set<Integer> suspects = ids(Stream.concat(verdict.suspects().keySet().stream(), survey.stuck().stream()));
            election = leaders.toPreferred(broker -> !suspects.contains(broker))
                    .thenAcceptAsync(
                            moved -> {
                                if (moved >= LeaderMoves.RETURNED_AT_ONCE) {
                                    rebalancedMs = nowMs() - REBALANCE_MS + REBALANCE_STEP_MS;
                                }
                            },
                            thread);
        }
    }

    /** Kafka keeps the parts of its metadata that haven't changed, so they compare at once. */
    private List<Partition> partitions(MetadataImage image) {
        List<Object> sources = List.of(image.topics(), image.configs(), image.cluster(), lineup);
        if (!sources.equals(partitionSources)) {
            partitions = listPartitions(image);
        }
        partitionSources = sources;
        return partitions;
    }

    private List<Partition> listPartitions(MetadataImage image) {
        List<Partition> partitions = new ArrayList<>();
        IntFunction<String> regionOf =
                broker -> Optional.ofNullable(image.cluster().broker(broker))
                        .flatMap(BrokerRegistration::rack)
                        .orElse("");
        for (TopicImage topic : image.topics().topicsById().values()) {
            int needed = Integer.parseInt(image.configs()
                    .configMapForResource(new ConfigResource(ConfigResource.Type.TOPIC, topic.name()))
                    .getOrDefault(
                            TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG,
                            String.valueOf(lineup.regions().size() / 2 + 1)));
            boolean guarded = KafkaLayout.isGuarded(topic.name());
            for (PartitionRegistration state : topic.partitions().values()) {
                long regions = guarded ? MoveRules.regions(image, MoveRules.settled(state)) / 2 + 1 : 1;
                Partition.Need need = new Partition.Need(needed, regions, regionOf);
                partitions.add(new Partition(
                        state.leader, state.replicas, state.isr, state.elr, need, KafkaLayout.isBatch(topic.name())));
            }
        }
        return partitions;
    }

    private static Supervision describe(
            int epoch, Verdict verdict, Map<NodeConfig, String> suspects, Set<Integer> benched) {
        Supervision.Builder described =
                Supervision.newBuilder().setEpoch(epoch).setHub(verdict.hub().orElse(""));
        verdict.badLinks()
                .forEach((ends, link) ->
                        described.putBadLinks(String.join(" - ", ends), link == Survey.Link.SLOW ? "slow" : "cut"));
        suspects.forEach((node, cause) -> {
            if (benched.contains(KafkaLayout.brokerId(node))) {
                described.putBenched(node.name(), cause);
            } else {
                described.putSlow(node.name(), cause);
            }
        });
        return described.build();
    }

    private void publish(Optional<Supervision> next) {
        Supervision before = supervision.orElse(Supervision.getDefaultInstance());
        supervision = next;
        next.ifPresent(now -> actions.add(Sets.difference(
                                now.getBenchedMap().keySet(),
                                before.getBenchedMap().keySet())
                        .size()
                + (now.getHub().isEmpty() || now.getHub().equals(before.getHub()) ? 0 : 1)));
        next.filter(now -> !now.toBuilder().setEpoch(before.getEpoch()).build().equals(before))
                .ifPresent(now -> LOG.warn(
                        "The log's supervisor: bad links {}, benched {}, slow but needed {}, hub {}",
                        now.getBadLinksMap(),
                        now.getBenchedMap(),
                        now.getSlowMap(),
                        now.getHub().isEmpty() ? "none" : now.getHub()));
    }

    private static long nowMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    @Override
    public void close() {
        syncs.close();
        MoreExecutors.shutdownAndAwaitTermination(thread, Duration.ofSeconds(2));
    }
}
