package dev.tarn.controller;

import com.google.common.collect.Maps;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Decision;
import dev.tarn.proto.DeletedBatch;
import dev.tarn.proto.Push;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Loop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the log match the control state: trims streams and the control log, and deletes the topics that nothing needs.
 *
 * <p>It acts only on what can't be undone, so a stale state or a second janitor does no harm, and the log
 * refuses a trim that has missed a loss. A topic that the state
 * doesn't know may be one that another controller has just created. Its id is retired in the control log first: then
 * either that controller's record came earlier and the retirement fails, or it comes later and is refused. An unknown
 * topic that holds records is kept for good, since the state may be the one that is wrong.
 */
final class Janitor {
    private static final Logger LOG = LoggerFactory.getLogger(Janitor.class);
    private static final long SWEEP_MS = 5_000;
    private static final long ABANDONED_AFTER_MS = 120_000;

    private final Term term;
    private final Loop loop;
    private final ControlLog log;
    private final LogAdmin admin;
    private final Map<Topic, List<Long>> trimmed = new HashMap<>();
    private final Map<Topic, Long> unknownSinceMs = new HashMap<>();
    private final Set<Topic> strays = new HashSet<>();
    private final Auditor auditor;
    private final StreamMarker marker;
    private final LedgerKeeper ledgers;
    private final RestoreKeeper restores;
    private long sweptMs;

    /** Of topics: those with records that nothing in the state accounts for, and those whose copies are moving. */
    record Counts(int stray, int moving) {
        static final Counts NONE = new Counts(0, 0);
    }

    private record Job(String action, Topic topic) {}

    Janitor(
            Term term,
            Loop loop,
            ControlLog log,
            LogAdmin admin,
            Auditor auditor,
            StreamMarker marker,
            LedgerKeeper ledgers) {
        this.ledgers = ledgers;
        this.marker = marker;
        this.auditor = auditor;
        this.term = term;
        this.loop = loop;
        this.log = log;
        this.admin = admin;
        this.restores = new RestoreKeeper(term, log, marker);
        this.sweptMs = loop.nowMs();
    }

    void tick() {
        auditor.watchChange();
        if (!onDuty()) {
            strays.clear();
            auditor.retain(Set.of());
            return;
        }
        auditor.tick();
        ledgers.tick();
        restores.tick(loop.nowMs());
        if (loop.nowMs() - sweptMs < SWEEP_MS) {
            return;
        }
        sweptMs = loop.nowMs();
        if (log.snapshotDue()) {
            term.once(new Job("snapshot", Topic.CONTROL), log::snapshot);
        }
        log.state().getDatasetsMap().values().forEach(this::trim);
        log.state().getDatasetsMap().values().forEach(this::finishAcceptance);
        log.state().getDatasetsMap().values().forEach(this::deleteForgotten);
        log.state().getDatasetsMap().values().forEach(new RewriteStarter(term, loop, log, admin)::beginIfDue);
        term.once(new Job("sweep", Topic.CONTROL), () -> admin.topics().thenAcceptAsync(this::sweep, loop));
    }

    Counts counts() {
        return new Counts(strays.size(), auditor.moving());
    }

    /** One region's controller is enough. */
    private boolean onDuty() {
        ClusterState state = log.state();
        return state.getRegionsMap().keySet().stream()
                .noneMatch(region -> region.compareTo(term.region()) < 0 && States.alive(state, region));
    }

    private void trim(Dataset dataset) {
        Topic topic = Topic.stream(dataset.getId());
        List<Long> marks = dataset.getTrimList();
        if (!marks.equals(trimmed.get(topic)) && marks.stream().anyMatch(mark -> mark > 0)) {
            term.once(
                    new Job("trim", topic),
                    () -> admin.trim(topic, marks).thenRunAsync(() -> trimmed.put(topic, marks), loop));
        }
    }

    /** The controller that recorded it may have died. */
    private void finishAcceptance(Dataset dataset) {
        if (dataset.getLossUnmarked()) {
            term.once(new Job("mark", Topic.stream(dataset.getId())), () -> marker.markLoss(log, dataset));
        }
    }

    private void deleteForgotten(Dataset dataset) {
        for (long push : dataset.getForgottenPushesList()) {
            Topic topic = Topic.batch(dataset.getId(), push);
            Decision.Builder deleted = Decision.newBuilder()
                    .setDeletedBatch(DeletedBatch.newBuilder()
                            .setDatasetId(dataset.getId())
                            .setPushId(push));
            term.once(
                    new Job("forget", topic),
                    () -> admin.delete(topic).thenComposeAsync(_ -> term.decide(deleted), loop));
        }
    }

    private void sweep(Set<Topic> topics) {
        trimmed.keySet().retainAll(topics);
        unknownSinceMs.keySet().retainAll(topics);
        strays.retainAll(topics);
        auditor.retain(topics);
        Set<Long> retired = Set.copyOf(log.state().getRetiredIdsList());
        Map<Long, Dataset> datasets =
                Maps.uniqueIndex(log.state().getDatasetsMap().values(), Dataset::getId);
        topics.stream()
                .filter(topic -> topic.kind() != Topic.Kind.CONTROL && topic.kind() != Topic.Kind.LEDGER)
                .forEach(topic -> sweep(topic, datasets.get(topic.datasetId()), retired));
    }

    private void sweep(Topic topic, @Nullable Dataset dataset, Set<Long> retired) {
        boolean batch = topic.kind() == Topic.Kind.BATCH;
        long id = batch ? topic.pushId() : topic.datasetId();
        // No dataset or push can have the id 0, so it needs no retiring.
        if (id == 0 || retired.contains(id) || retired.contains(topic.datasetId())) {
            delete(topic);
        } else if (dataset == null) {
            retireIfAbandoned(topic, id);
        } else if (batch) {
            Optional<Push> push = States.push(dataset, topic.pushId());
            if (push.isPresent() && !States.storedPushes(dataset).contains(push.get())) {
                delete(topic);
            } else if (push.isEmpty() && !dataset.getForgottenPushesList().contains(id)) {
                retireIfAbandoned(topic, id);
            }
        }
    }

    private void retireIfAbandoned(Topic topic, long id) {
        long unknownMs = loop.nowMs() - unknownSinceMs.computeIfAbsent(topic, _ -> loop.nowMs());
        if (unknownMs > ABANDONED_AFTER_MS && !strays.contains(topic)) {
            term.once(
                    new Job("retire", topic),
                    () -> isEmpty(topic).thenComposeAsync(empty -> retire(topic, id, empty), loop));
        }
    }

    private CompletableFuture<Boolean> isEmpty(Topic topic) {
        return admin.describe(topic)
                .thenCompose(
                        status -> admin.endOffsets(topic, status.orElseThrow().partitions()))
                .thenApply(ends -> ends.stream().allMatch(end -> end == 0));
    }

    private CompletableFuture<Long> retire(Topic topic, long id, boolean empty) {
        if (empty) {
            return term.decide(Decision.newBuilder().setRetireId(id));
        }
        LOG.warn(
                "A {} topic with the id {} holds records, but the control state doesn't know it. It is kept",
                topic.kind(),
                "%016x".formatted(id));
        strays.add(topic);
        return CompletableFuture.completedFuture(0L);
    }

    private void delete(Topic topic) {
        term.once(new Job("delete", topic), () -> admin.delete(topic));
    }
}
