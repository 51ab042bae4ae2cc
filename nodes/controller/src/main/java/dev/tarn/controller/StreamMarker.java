package dev.tarn.controller;

import dev.tarn.log.Log;
import dev.tarn.log.StreamMarks;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Generations;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import java.util.concurrent.CompletableFuture;

/** Appends the heartbeats that open a stream, and those that start its {@linkplain Generations generation} after an accepted loss. */
record StreamMarker(Loop loop, Log log, Transport transport) {
    /** Its heartbeats let a log go on that holds the stream back, so they wait until writers have heard of the loss. Call it on the loop. */
    CompletableFuture<Long> markLoss(ControlLog control, Dataset dataset) {
        CompletableFuture<Void> heard = new CompletableFuture<>();
        loop.schedule(States.LOSS_NEWS_MS, () -> heard.complete(null));
        return heard.thenCompose(
                        _ -> StreamMarks.all(StreamMarks.acceptLoss(log, dataset, dataset.getLossesAccepted())))
                .thenComposeAsync(
                        marks -> {
                            Command.Builder marked = Pushes.about(dataset).setLossMarked(dataset.getLossesAccepted());
                            marks.forEach(mark ->
                                    marked.getGenerationBuilder().addStarts(Generations.ownOffset(mark.offset())));
                            return new HandOvers(loop, transport, dataset, marked)
                                    .run(control.state(), marks.getFirst().appendTimeMs())
                                    .thenComposeAsync(_ -> control.append(ControlFold.record(marked.build())), loop);
                        },
                        loop)
                .exceptionallyComposeAsync(
                        failure -> control.catchUp().thenApply(_ -> {
                            // The controller on duty may have been quicker, and the replicas have then given up their
                            // records.
                            if (States.dataset(control.state(), dataset.getId())
                                    .filter(now -> !now.getLossUnmarked())
                                    .isEmpty()) {
                                throw TarnException.from(failure);
                            }
                            return control.state().getNextOffset();
                        }),
                        loop);
    }

    /** Gives each partition of a large stream the first record that it needs. Leaders append what is still missing after a while. */
    void markOpening(Dataset dataset) {
        if (StreamMarks.areCostlyForServers(dataset)) {
            StreamMarks.append(log, dataset, dataset.getSpec().getPartitions());
        }
    }
}
