package dev.tarn.server.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.log.MarkRecords;
import dev.tarn.log.Topic;
import dev.tarn.proto.AskMarks;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.LogFault;
import dev.tarn.proto.Marks;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.server.host.HostedReplica;
import java.util.concurrent.CompletableFuture;

/** Gives a replica's marks to a sender that starts over, or notes them in the stream before a trim. */
final class MarkAnswers {
    private MarkAnswers() {}

    static CompletableFuture<Reply> answer(HostedReplica replica, AskMarks ask) {
        Dataset dataset = replica.dataset();
        if (replica.halted()
                || replica.predatesLoss()
                || dataset.getLossUnmarked()
                || FeedRules.generation(dataset) != ask.getGeneration()) {
            throw lacksMarks();
        }
        long below = ask.hasNoteBelow() ? ask.getNoteBelow() : replica.position();
        // A push is the cure for missing records, so those must not keep it from trimming.
        boolean givesUp = ask.getLastTry() && dataset.getLogFault().getKind() == LogFault.Kind.RECORDS_MISSING;
        StreamWriter writer = replica.writer();
        return replica.jobs()
                .use(
                        replica.activity(),
                        replica.host().resources().live().work(),
                        () -> writer.marksBelow(below, ask.getPartition()))
                .thenCompose(found -> {
                    Marks marks = givesUp
                            ? found.orElse(MarkRecords.lost(below))
                            : found.orElseThrow(MarkAnswers::lacksMarks);
                    return ask.hasNoteBelow()
                            ? note(replica, dataset, marks)
                                    .thenApply(offset -> Reply.newBuilder()
                                            .setMarkNote(offset)
                                            .build())
                            : completedFuture(Reply.newBuilder().setMarks(marks).build());
                });
    }

    private static CompletableFuture<Long> note(HostedReplica replica, Dataset dataset, Marks marks) {
        return marks.getMarksCount() == 0 && !marks.getPartial()
                ? completedFuture(0L)
                : replica.host()
                        .resources()
                        .log()
                        .append(Topic.stream(dataset), replica.id().partition(), MarkRecords.note(dataset, marks));
    }

    private static TarnException lacksMarks() {
        return new TarnException(ErrorCode.UNAVAILABLE, "The replica doesn't have those marks yet");
    }
}
