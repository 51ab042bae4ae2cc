package dev.tarn.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import dev.tarn.log.Log;
import dev.tarn.log.StreamMarks;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.EndResends;
import dev.tarn.proto.RunningRestore;
import dev.tarn.protocol.rules.ResendRules;
import dev.tarn.protocol.rules.RestoreRules;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Finishes or undoes restores, by the steps of {@link RestoreRules} and {@link ResendRules}. A second controller that takes the same step does no harm. */
final class RestoreKeeper {
    private final Term term;
    private final ControlLog log;
    private final StreamMarker marker;
    private Map<Step, Long> awaitedSinceMs = Map.of();

    /** A renewal changes the spare epoch, and so begins the wait for the command anew. */
    private record Step(long dataset, long restore, RunningRestore.Stage stage, long spareEpoch) {}

    private record Opening(long dataset, long resends) {}

    RestoreKeeper(Term term, ControlLog log, StreamMarker marker) {
        this.term = term;
        this.log = log;
        this.marker = marker;
    }

    void tick(long nowMs) {
        ClusterState state = log.state();
        Map<Step, Long> awaited = new HashMap<>();
        for (Dataset dataset : state.getDatasetsMap().values()) {
            if (ResendRules.isDue(dataset)) {
                term.once(new Opening(dataset.getId(), dataset.getResends().getId()), () -> open(dataset));
            }
            if (!dataset.hasRestore()) {
                continue;
            }
            Step step = new Step(
                    dataset.getId(),
                    dataset.getRestore().getId(),
                    dataset.getRestore().getStage(),
                    dataset.getRestore().getSpareEpoch());
            if (RestoreRules.awaitsCommand(state, dataset)) {
                awaited.put(step, awaitedSinceMs.getOrDefault(step, nowMs));
            }
            if (RestoreRules.isDue(state, dataset)
                    || nowMs - awaited.getOrDefault(step, nowMs) > Pushes.ABANDONED_AFTER_MS) {
                term.once(step, () -> take(dataset, step));
            }
        }
        awaitedSinceMs = awaited;
    }

    private CompletableFuture<Long> open(Dataset dataset) {
        return StreamMarks.all(StreamMarks.append(
                        marker.log(), dataset, dataset.getSpec().getPartitions()))
                .thenComposeAsync(
                        marks -> term.command(Pushes.about(dataset)
                                .setEndResends(EndResends.newBuilder()
                                        .setId(dataset.getResends().getId())
                                        .addAllCut(Lists.transform(marks, Log.Saved::offset)))),
                        marker.loop());
    }

    private CompletableFuture<Long> take(Dataset dataset, Step step) {
        CompletableFuture<?> ready = step.stage == RunningRestore.Stage.RESUMING && RestoreRules.holdsFeeds(dataset)
                ? marker.beginEpochs(dataset)
                : completedFuture(null);
        return ready.thenComposeAsync(
                _ -> term.command(Pushes.about(dataset)
                        .setAdvanceRestore(
                                RunningRestore.newBuilder().setId(step.restore).setStage(step.stage))),
                marker.loop());
    }
}
