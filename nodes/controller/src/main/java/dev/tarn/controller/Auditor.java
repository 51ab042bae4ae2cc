package dev.tarn.controller;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Sets;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.log.TopicStatus;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Decision;
import dev.tarn.proto.LogFault;
import dev.tarn.proto.Members;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.TopicAudit;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Loop;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Goes round the topics, one dataset a tick, and checks that each is the one that was made for it, has its records,
 * and has the copies and settings that Saved rests on. It repairs copies and settings, and records what it can't.
 */
final class Auditor {
    private static final Logger LOG = LoggerFactory.getLogger(Auditor.class);
    private static final long SHORTEST_ROUND_MS = 2_000;

    /** While all is well. A round asks the brokers about every partition, several times. */
    private static final long ROUND_MS_PER_PARTITION = 2;

    private static final long LONGEST_ROUND_MS = 60_000;
    private static final int AUDITS_AT_ONCE = 16;

    private final Term term;
    private final Loop loop;
    private final ControlLog log;
    private final LogAdmin admin;
    private final Counter repairs;
    private final LogSpace space;
    private final Queue<String> round = new ArrayDeque<>();

    /** By dataset id: a fault counts once it is seen twice running, since a trim or a repair may be under way. */
    private final Map<Long, LogFault.Kind> suspected = new HashMap<>();

    private final Map<Topic, String> dangers = new HashMap<>();
    private final Set<Topic> moving = new HashSet<>();
    private Set<Topic> ledgers = Set.of();
    /** Those that the log was last seen to have arrived at. */
    private @Nullable Members reached;

    private long nextLookMs;
    private long nextRoundMs;
    private long nextRoutineRoundMs = Long.MIN_VALUE;
    private int running;

    private record Job(long datasetId) {}

    /** What one topic showed: its identity, if it has the right one, and its fault, if it has any. */
    private record Finding(long identity, LogFault fault) {}

    Auditor(Term term, Loop loop, ControlLog log, LogAdmin admin, Counter repairs) {
        this.term = term;
        this.loop = loop;
        this.log = log;
        this.admin = admin;
        this.repairs = repairs;
        space = new LogSpace(term, loop, log, admin);
        nextRoundMs = loop.nowMs();
        nextLookMs = nextRoundMs;
    }

    /** How many topics have copies that are not yet where the members are. It is 0 only once a change is wholly done. */
    int moving() {
        return Math.max(moving.size(), isChanging() ? 1 : 0);
    }

    private boolean isChanging() {
        return !log.state().getMembers().equals(reached);
    }

    /** Every region's controller does this, so that a change doesn't read as done while none is on duty. */
    void watchChange() {
        if (isChanging() && loop.nowMs() >= nextLookMs) {
            nextLookMs = loop.nowMs() + SHORTEST_ROUND_MS;
            Members members = log.state().getMembers();
            term.once(
                    "members",
                    () -> admin.topics()
                            .thenCompose(all ->
                                    admin.hasReached(members, Sets.union(audited(log.state()), ledgersAmong(all))))
                            .thenAcceptAsync(done -> reached = done ? members : reached, loop));
        }
    }

    private static Set<Topic> audited(ClusterState state) {
        Set<Topic> topics = new HashSet<>(Set.of(Topic.CONTROL));
        for (Dataset dataset : state.getDatasetsMap().values()) {
            if (dataset.getLogFault().getKind() != LogFault.Kind.STREAM_LOST) {
                topics.add(Topic.stream(dataset.getId()));
                States.storedPushes(dataset).forEach(push -> topics.add(Topic.batch(dataset.getId(), push.getId())));
            }
        }
        return topics;
    }

    /** A ledger outlives its dataset, so the control state doesn't name them all. */
    private static Set<Topic> ledgersAmong(Set<Topic> topics) {
        return Set.copyOf(Sets.filter(topics, topic -> topic.kind() == Topic.Kind.LEDGER));
    }

    /** Forgets the topics that have been deleted. */
    void retain(Set<Topic> topics) {
        ledgers = ledgersAmong(topics);
        moving.retainAll(topics);
        dangers.keySet().retainAll(topics);
    }

    void tick() {
        space.tick();
        ClusterState state = log.state();
        if (running >= AUDITS_AT_ONCE) {
            return;
        }
        if (!round.isEmpty()) {
            States.dataset(state, round.remove())
                    .filter(dataset -> dataset.getLogFault().getKind() != LogFault.Kind.STREAM_LOST)
                    .ifPresent(dataset -> term.once(new Job(dataset.getId()), () -> audit(dataset)));
        } else if (loop.nowMs() >= nextRoundMs && (loop.nowMs() >= nextRoutineRoundMs || hasWork(state))) {
            nextRoundMs = loop.nowMs() + SHORTEST_ROUND_MS;
            nextRoutineRoundMs =
                    loop.nowMs() + Math.min(ROUND_MS_PER_PARTITION * LogSpace.partitions(state), LONGEST_ROUND_MS);
            round.addAll(state.getDatasetsMap().keySet());
            suspected.keySet().removeIf(id -> States.dataset(state, id).isEmpty());
            term.once(
                    new Job(0),
                    () -> StreamMarks.all(Sets.union(Set.of(Topic.CONTROL), ledgers).stream()
                            .map(topic -> admin.describe(topic)
                                    .thenAcceptAsync(status -> status.ifPresent(found -> repair(topic, found)), loop))
                            .toList()));
        }
    }

    private boolean hasWork(ClusterState state) {
        return moving() > 0
                || !suspected.isEmpty()
                || !dangers.isEmpty()
                || state.getDatasetsMap().values().stream()
                        .anyMatch(dataset -> dataset.getLogFault().getKind() == LogFault.Kind.UNSAFE
                                || space.refusal(dataset.getId()).isPresent());
    }

    private CompletableFuture<?> audit(Dataset dataset) {
        running++;
        Map<Long, CompletableFuture<Finding>> findings = new HashMap<>();
        findings.put(
                dataset.getId(),
                check(Topic.stream(dataset), () -> latest(dataset).getTrimList(), List.of()));
        for (Push push : States.storedPushes(dataset)) {
            Topic batch = Topic.batch(dataset.getId(), push.getId()).withIdentity(push.getTopicId());
            List<Long> ends = push.getManifest().getPartitionsList().stream()
                    .map(PartitionManifest::getEndOffset)
                    .toList();
            findings.put(push.getId(), check(batch, () -> Collections.nCopies(Partitions.of(dataset, push), 0L), ends));
        }
        return CompletableFuture.allOf(findings.values().toArray(CompletableFuture<?>[]::new))
                .thenComposeAsync(_ -> conclude(dataset, findings), loop)
                .whenCompleteAsync((_, _) -> running--, loop);
    }

    /** Any region's janitor trims and deletes while an audit runs. So what the log lacks is judged after catching up with the control log. */
    private Dataset latest(Dataset dataset) {
        return States.dataset(log.state(), dataset.getId()).orElse(dataset);
    }

    private CompletableFuture<Finding> check(Topic topic, Supplier<List<Long>> neededFrom, List<Long> neededTo) {
        boolean stream = topic.kind() == Topic.Kind.STREAM;
        String what = stream ? "Its stream" : "The log of its push " + Long.toHexString(topic.pushId());
        return admin.describe(topic)
                .thenComposeAsync(
                        found -> {
                            if (found.isEmpty()
                                    || (topic.identity() != 0 && found.get().identity() != topic.identity())) {
                                moving.remove(topic.withIdentity(0));
                                LogFault gone = fault(
                                        stream ? LogFault.Kind.STREAM_LOST : LogFault.Kind.RECORDS_MISSING,
                                        what + " is gone: the topic was deleted"
                                                + (found.isEmpty() ? "" : ", and another has its name"));
                                return log.catchUp().thenApply(_ -> new Finding(0, gone));
                            }
                            TopicStatus status = found.get();
                            repair(topic, status);
                            if (stream && !status.needsRepair()) {
                                leadFromHome(topic.withIdentity(0), status);
                            }
                            Optional<String> danger = status.danger().or(() -> space.refusal(topic.datasetId()));
                            return stream && danger.isPresent()
                                    ? completedFuture(
                                            new Finding(status.identity(), fault(LogFault.Kind.UNSAFE, danger.get())))
                                    : checkStart(topic, neededFrom, what)
                                            .thenCombine(
                                                    checkEnd(topic, neededTo, what), (start, end) -> end.orElse(start))
                                            .thenApply(fault -> new Finding(status.identity(), fault));
                        },
                        loop);
    }

    /** A partition without a leader can't tell, and has other alerts. */
    private CompletableFuture<LogFault> checkStart(Topic topic, Supplier<List<Long>> neededFrom, String what) {
        return admin.startOffsets(topic, neededFrom.get().size())
                .exceptionally(_ -> List.of())
                .thenComposeAsync(
                        starts -> {
                            LogFault seeming = judgeStart(starts, neededFrom.get(), what);
                            return seeming.getKind() == LogFault.Kind.KIND_UNSPECIFIED
                                    ? completedFuture(seeming)
                                    : log.catchUp()
                                            .thenApplyAsync(_ -> judgeStart(starts, neededFrom.get(), what), loop);
                        },
                        loop);
    }

    private static LogFault judgeStart(List<Long> starts, List<Long> neededFrom, String what) {
        return IntStream.range(0, starts.size())
                .filter(partition -> starts.get(partition) > neededFrom.get(partition))
                .mapToObj(partition -> fault(
                        LogFault.Kind.RECORDS_MISSING,
                        what + " has lost records from the start of partition " + partition
                                + ", as a retention or a trim by another program would take them"))
                .findFirst()
                .orElse(LogFault.getDefaultInstance());
    }

    /** An overridden log may have gone back to a moment within the push. */
    private CompletableFuture<Optional<LogFault>> checkEnd(Topic topic, List<Long> neededTo, String what) {
        if (neededTo.isEmpty()) {
            return completedFuture(Optional.empty());
        }
        return admin.knownEnds(topic, neededTo.size())
                .exceptionally(_ -> neededTo)
                .thenApply(ends -> IntStream.range(0, neededTo.size())
                        .filter(partition -> ends.get(partition) >= 0 && ends.get(partition) < neededTo.get(partition))
                        .mapToObj(partition -> fault(
                                LogFault.Kind.RECORDS_MISSING,
                                what + " has lost records from the end of partition " + partition))
                        .findFirst());
    }

    private static LogFault fault(LogFault.Kind kind, String message) {
        return LogFault.newBuilder().setKind(kind).setMessage(message).build();
    }

    private void leadFromHome(Topic stream, TopicStatus status) {
        List<String> regions = log.state().getMembers().getLogRegionsList();
        boolean crowded = status.leadingRegions().size() == 1 && Math.min(status.partitions(), regions.size()) > 1;
        States.dataset(log.state(), stream.datasetId())
                .map(dataset -> dataset.getSpec().getHomeRegion())
                .filter(home -> home.isEmpty()
                        ? crowded
                        : (regions.contains(home) && !Set.of(home).containsAll(status.leadingRegions())))
                .ifPresent(home -> term.once(stream, () -> admin.leadFrom(stream, home)));
    }

    private void repair(Topic topic, TopicStatus status) {
        Topic named = topic.withIdentity(0);
        if (status.misplaced()) {
            moving.add(named);
        } else {
            moving.remove(named);
        }
        Optional<String> danger = status.danger();
        if (danger.isEmpty()) {
            dangers.remove(named);
        } else if (!danger.get().equals(dangers.put(named, danger.get()))) {
            LOG.warn("{}. Saved writes could be lost, so this controller sets it right", danger.get());
            repairs.increment();
        }
        if (status.needsRepair()) {
            term.once(
                    named,
                    () -> admin.repair(named).whenComplete((_, failure) -> {
                        if (failure != null) {
                            LOG.warn(
                                    "Can't repair a topic: {}",
                                    TarnException.from(failure).getMessage());
                        }
                    }));
        }
    }

    private CompletableFuture<?> conclude(Dataset dataset, Map<Long, CompletableFuture<Finding>> findings) {
        TopicAudit.Builder audit = TopicAudit.newBuilder().setDatasetId(dataset.getId());
        List<LogFault> faults = new ArrayList<>();
        List<Long> stored = States.storedPushes(latest(dataset)).stream()
                .map(Push::getId)
                .filter(findings::containsKey)
                .toList();
        findings.keySet().removeIf(id -> id != dataset.getId() && !stored.contains(id));
        findings.forEach((id, finding) -> {
            long recorded = States.push(dataset, id).map(Push::getTopicId).orElse(dataset.getTopicId());
            if (recorded == 0 && finding.join().identity() != 0) {
                audit.putTopicIds(id, finding.join().identity());
            }
            faults.add(finding.join().fault());
        });
        LogFault worst = Collections.max(faults, (a, b) -> a.getKind().compareTo(b.getKind()));
        boolean none = worst.getKind() == LogFault.Kind.KIND_UNSPECIFIED;
        LogFault.Kind before =
                none ? suspected.remove(dataset.getId()) : suspected.put(dataset.getId(), worst.getKind());
        boolean sure = none || before == worst.getKind() || worst.getKind() == LogFault.Kind.STREAM_LOST;
        List<Long> lostPushes = stored.stream()
                .filter(id ->
                        requireNonNull(findings.get(id)).join().fault().getKind() == LogFault.Kind.RECORDS_MISSING)
                .toList();
        LogFault fault = sure ? worst.toBuilder().addAllLostPushes(lostPushes).build() : dataset.getLogFault();
        if (fault.equals(dataset.getLogFault()) && audit.getTopicIdsCount() == 0) {
            return completedFuture(null);
        }
        if (fault.getKind() != LogFault.Kind.KIND_UNSPECIFIED) {
            audit.setFault(fault);
        }
        return term.decide(Decision.newBuilder().setAudit(audit)).thenRun(() -> {
            if (audit.hasFault()) {
                LOG.error("Dataset {}: {}", dataset.getSpec().getName(), fault.getMessage());
            }
        });
    }
}
