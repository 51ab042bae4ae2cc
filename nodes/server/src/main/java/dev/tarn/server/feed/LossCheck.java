package dev.tarn.server.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.log.Log;
import dev.tarn.log.LogRecord;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.store.StreamState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Compares a store from before an accepted loss with the log. A replica that was away then may hold what was given up,
 * and no peer's feed is sure to show that. So until this has passed it takes no feed, and gives none to those that have.
 */
record LossCheck(HostedReplica replica) {
    private static final long PATIENCE_MS = 10_000;

    /** Completes with whether the log still has the store's last record. If so, that is noted. Nothing may feed it meanwhile. */
    CompletableFuture<Boolean> run() {
        int losses = replica.dataset().getLossesAccepted();
        Executor work = replica.host().resources().live().work();
        return replica.activity()
                .call(work, replica.writer()::settledState)
                .thenCompose(this::matchesLog)
                .thenComposeAsync(
                        matches -> !matches
                                ? completedFuture(false)
                                : replica.activity().run(work, () -> {
                                    replica.host().disk().noteLossesAccepted(replica.id(), losses);
                                    replica.matchesLogAfter(losses);
                                }),
                        loop());
    }

    /** Completes with whether the log has all records that the store was made from. */
    CompletableFuture<Boolean> logHoldsAll() {
        StreamState state = replica.stream().state();
        return matchesLog(state)
                .thenComposeAsync(
                        matches -> matches
                                ? read(state.trim())
                                        .handle((first, failure) -> failure == null && first.offset() == state.trim())
                                : completedFuture(false),
                        loop());
    }

    private CompletableFuture<Boolean> matchesLog(StreamState state) {
        if (state.position() <= state.trim()) {
            return completedFuture(true);
        }
        // Only an append shows for certain that the log is shorter than the store.
        return log().append(
                        Topic.stream(replica.dataset()),
                        replica.id().partition(),
                        StreamMarks.heartbeat(replica.dataset()))
                .thenComposeAsync(
                        offset -> offset < state.position()
                                ? completedFuture(false)
                                : read(state.position() - 1).thenApply(last -> isLastOf(state, last)),
                        loop());
    }

    private static boolean isLastOf(StreamState state, LogRecord record) {
        return state.fingerprint() == StreamState.NO_FINGERPRINT
                ? state.epoch() == record.epoch()
                : state.fingerprint() == StreamWriter.fingerprint(record);
    }

    private CompletableFuture<LogRecord> read(long offset) {
        Log.Cursor cursor = log().open(
                        Topic.stream(replica.id().datasetId()), replica.id().partition(), offset, LogRecord.NO_EPOCH);
        CompletableFuture<LogRecord> record = cursor.next().thenApply(List::getFirst);
        loop().schedule(
                        PATIENCE_MS,
                        () -> record.completeExceptionally(
                                new TarnException(ErrorCode.UNAVAILABLE, "The log did not give offset " + offset)));
        return record.whenComplete((_, _) -> cursor.close());
    }

    private Log log() {
        return replica.host().resources().log();
    }

    private Loop loop() {
        return replica.host().resources().loop();
    }
}
