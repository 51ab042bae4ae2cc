package dev.tarn.controller;

import dev.tarn.log.Log;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.control.ControlFold;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Fills the offsets that a log has lost with records that change nothing, so that no new record takes one of them. */
record Padding(Loop loop, Log log) {
    private static final int RECORDS_AT_ONCE = 8_192;

    /**
     * Past every position that a cut or a halted replica names.
     *
     * @param losses how many have been accepted with this one
     */
    CompletableFuture<Void> padStream(ClusterState state, Dataset dataset, int losses) {
        long[] named = IntStream.range(0, dataset.getSpec().getPartitions())
                .mapToLong(partition -> States.reached(dataset, partition))
                .toArray();
        state.getRegionsMap().values().stream()
                .flatMap(region -> region.getProgress().getLostPositionsList().stream())
                .filter(lost -> lost.getDatasetId() == dataset.getId())
                .forEach(lost -> named[lost.getPartition()] = Math.max(named[lost.getPartition()], lost.getPosition()));
        byte[] heartbeat = StreamMarks.heartbeat(dataset);
        return StreamMarks.all(StreamMarks.acceptLoss(log, dataset, losses)).thenCompose(marks -> {
            CompletableFuture<Void> padded = CompletableFuture.completedFuture(null);
            for (int i = 0; i < named.length; i++) {
                int partition = i;
                long end = marks.get(partition).offset() + 1;
                if (end < named[partition]) {
                    padded = padded.thenComposeAsync(
                            _ -> pad(Topic.stream(dataset), partition, heartbeat, end, named[partition]), loop);
                }
            }
            return padded;
        });
    }

    /** Has a heartbeat follow the record of the dataset's last acceptance, and then lets writers in. Call it on the loop. */
    CompletableFuture<Long> markLoss(ControlLog control, Dataset dataset) {
        Command marked = Command.newBuilder()
                .setDataset(dataset.getSpec().getName())
                .setDatasetId(dataset.getId())
                .setLossMarked(dataset.getLossesAccepted())
                .build();
        return padStream(control.state(), dataset, dataset.getLossesAccepted())
                .thenComposeAsync(_ -> control.append(ControlFold.record(marked)), loop);
    }

    /** Gives each partition of a large stream the first record that it needs. Leaders append what is still missing after a while. */
    void markOpening(Dataset dataset) {
        if (StreamMarks.areCostlyForServers(dataset)) {
            StreamMarks.append(log, dataset, dataset.getSpec().getPartitions());
        }
    }

    /** Appends the filler to a partition that has reached {@code end}, until it reaches {@code target}. */
    CompletableFuture<Void> pad(Topic topic, int partition, byte[] filler, long end, long target) {
        if (end >= target) {
            return CompletableFuture.completedFuture(null);
        }
        return StreamMarks.all(Stream.generate(() -> log.append(topic, partition, filler))
                        .limit(Math.min(target - end, RECORDS_AT_ONCE))
                        .toList())
                .thenComposeAsync(offsets -> pad(topic, partition, filler, offsets.getLast() + 1, target), loop);
    }
}
