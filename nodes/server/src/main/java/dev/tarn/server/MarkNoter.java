package dev.tarn.server;

import dev.tarn.proto.AskMarks;
import dev.tarn.proto.Call;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.NoteMarks;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.server.work.Activity;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets the stream of a dataset with feeds be trimmed, by having the marks of what is to go appended to its end. */
final class MarkNoter {
    private static final Logger LOG = LoggerFactory.getLogger(MarkNoter.class);
    private static final long REVIEW_MS = 1_000;
    private static final long RETRY_MS = 3_000;
    private static final long TIMEOUT_MS = 30_000;
    private static final int PARTITIONS_AT_ONCE = 64;

    private final Errands errands;
    private final Activity activity;
    private final Set<Long> busy = new HashSet<>();

    MarkNoter(Errands errands, Activity activity) {
        this.errands = errands;
        this.activity = activity;
    }

    void start() {
        activity.repeat(
                REVIEW_MS,
                () -> errands.state().getDatasetsMap().values().forEach(dataset -> {
                    if (dataset.getWantedTrimCount() > 0 && errands.inCharge(dataset) && busy.add(dataset.getId())) {
                        activity.when(noteAll(dataset), _ -> rest(dataset, REVIEW_MS), cause -> {
                            LOG.warn(
                                    "The stream of {} isn't trimmed yet: {}",
                                    dataset.getSpec().getName(),
                                    cause.getMessage());
                            rest(dataset, RETRY_MS);
                        });
                    }
                }));
    }

    private void rest(Dataset dataset, long ms) {
        activity.after(ms, () -> busy.remove(dataset.getId()));
    }

    private CompletableFuture<Reply> noteAll(Dataset dataset) {
        return errands.inPartitions(
                        dataset,
                        dataset.getTrimCount(),
                        0,
                        PARTITIONS_AT_ONCE,
                        (address, partition, turn) -> note(dataset, address, partition, turn))
                .thenCompose(offsets -> errands.send(
                        dataset,
                        Command.newBuilder()
                                .setNoteMarks(NoteMarks.newBuilder()
                                        .addAllTrim(dataset.getWantedTrimList())
                                        .addAllMarkNotes(offsets)
                                        .setGeneration(FeedRules.generation(dataset)))));
    }

    private CompletableFuture<Long> note(Dataset dataset, String address, int partition, int turn) {
        if (dataset.getWantedTrim(partition) == dataset.getTrim(partition)) {
            return CompletableFuture.completedFuture(FeedRules.noteOffset(dataset, partition));
        }
        AskMarks.Builder ask = AskMarks.newBuilder()
                .setDatasetId(dataset.getId())
                .setPartition(partition)
                .setGeneration(FeedRules.generation(dataset))
                .setNoteBelow(dataset.getWantedTrim(partition))
                .setLastTry(turn == Errands.TRIES_PER_PARTITION - 1);
        return errands.call(address, Call.newBuilder().setAskMarks(ask), TIMEOUT_MS)
                .thenApply(Reply::getMarkNote);
    }
}
