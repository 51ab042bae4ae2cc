package dev.tarn.controller;

import dev.tarn.log.Log;
import dev.tarn.log.MarkRecords;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Mark;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Generations;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Appends the heartbeats that open a stream, start its {@linkplain Generations generation} after an accepted loss, or end a restore. */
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
                                    .thenCompose(_ -> beginEpochs(dataset))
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

    /** Appends the start of each epoch that a restore has begun. The log may have lost it, or the restore's command may have died first. */
    CompletableFuture<?> beginEpochs(Dataset dataset) {
        List<Mark> marks = FeedRules.beginnings(dataset);
        byte[] record = MarkRecords.passing(dataset, marks);
        return StreamMarks.all(
                IntStream.range(0, marks.isEmpty() ? 0 : dataset.getSpec().getPartitions())
                        .mapToObj(partition -> log.append(Topic.stream(dataset), partition, record))
                        .toList());
    }

    /** Gives each partition of a large stream the first record that it needs. Leaders append what is still missing after a while. */
    void markOpening(Dataset dataset) {
        if (StreamMarks.areCostlyForServers(dataset)) {
            StreamMarks.append(log, dataset, dataset.getSpec().getPartitions());
        }
    }
}
