package dev.tarn.controller;

import dev.tarn.log.LogAdmin;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Decision;
import dev.tarn.proto.Push;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Loop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Makes the log match the control state: trims streams and the control log, and deletes the topics that nothing needs.
 *
 * <p>It acts only on what can't be undone, so a stale state or a second janitor does no harm. A topic that the state
 * doesn't know may be one that another controller has just created. Its id is retired in the control log first: then
 * either that controller's record came earlier and the retirement fails, or it comes later and is refused.
 */
final class Janitor {
    private static final long SWEEP_MS = 5_000;
    private static final long ABANDONED_AFTER_MS = 120_000;

    private final Term term;
    private final Loop loop;
    private final ControlLog log;
    private final LogAdmin admin;
    private final Map<Topic, List<Long>> trimmed = new HashMap<>();
    private final Map<Topic, Long> unknownSinceMs = new HashMap<>();
    private long sweptMs;

    private record Job(String action, Topic topic) {}

    Janitor(Term term, Loop loop, ControlLog log, LogAdmin admin) {
        this.term = term;
        this.loop = loop;
        this.log = log;
        this.admin = admin;
        this.sweptMs = loop.nowMs();
    }

    void tick() {
        if (loop.nowMs() - sweptMs < SWEEP_MS || !onDuty()) {
            return;
        }
        sweptMs = loop.nowMs();
        if (log.snapshotDue()) {
            term.once(new Job("snapshot", Topic.CONTROL), log::snapshot);
        }
        log.state().getDatasetsMap().values().forEach(this::trim);
        term.once(new Job("sweep", Topic.CONTROL), () -> admin.topics().thenAcceptAsync(this::sweep, loop));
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

    private void sweep(Set<Topic> topics) {
        trimmed.keySet().retainAll(topics);
        unknownSinceMs.keySet().retainAll(topics);
        topics.stream().filter(topic -> topic.kind() != Topic.Kind.CONTROL).forEach(this::sweep);
    }

    private void sweep(Topic topic) {
        ClusterState state = log.state();
        List<Long> retired = state.getRetiredIdsList();
        Dataset dataset = States.dataset(state, topic.datasetId()).orElse(null);
        if (retired.contains(topic.datasetId()) || retired.contains(topic.pushId())) {
            delete(topic);
        } else if (dataset == null) {
            retireIfAbandoned(topic, topic.datasetId());
        } else if (topic.kind() == Topic.Kind.BATCH) {
            Optional<Push> push = States.push(dataset, topic.pushId());
            if (push.isEmpty()) {
                retireIfAbandoned(topic, topic.pushId());
            } else if (!States.neededPushes(dataset).contains(push.get())) {
                delete(topic);
            }
        }
    }

    private void retireIfAbandoned(Topic topic, long id) {
        if (loop.nowMs() - unknownSinceMs.computeIfAbsent(topic, _ -> loop.nowMs()) > ABANDONED_AFTER_MS) {
            term.once(
                    new Job("retire", topic),
                    () -> term.decide(Decision.newBuilder().setRetireId(id)));
        }
    }

    private void delete(Topic topic) {
        term.once(new Job("delete", topic), () -> admin.delete(topic));
    }
}
