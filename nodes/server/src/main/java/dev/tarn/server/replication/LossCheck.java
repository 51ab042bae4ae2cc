package dev.tarn.server.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tarn.log.Log;
import dev.tarn.log.LogRecord;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Generations;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.store.stream.StreamState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Compares a store from before an accepted loss with the log. A replica that was away then may hold what was given up,
 * and no peer's chunks are sure to show that. So until this has passed it takes no chunk, and gives none to those that have.
 */
public record LossCheck(HostedReplica replica) {
    private static final long PATIENCE_MS = 10_000;
    /** Short, since a log that has lost nothing may have no record to give. */
    private static final long PROBE_MS = 2_000;

    /** Completes with whether the log still has the store's last record. If so, that is noted. Nothing may append to it meanwhile. */
    CompletableFuture<Boolean> run() {
        if (replica.dataset().getLossUnmarked()) {
            return failedFuture(new TarnException(ErrorCode.UNAVAILABLE, "A loss of the log is being accepted"));
        }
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
    public CompletableFuture<Boolean> logHoldsAll() {
        StreamState state = replica.stream().state();
        return matchesLog(state)
                .thenComposeAsync(matches -> matches ? logHas(state.trim()) : completedFuture(false), loop());
    }

    /** Completes with whether the log shows the store's very last record, if it has one. Unlike {@link #run}, it appends nothing. */
    CompletableFuture<Boolean> showsLastRecord() {
        StreamState state = replica.stream().state();
        return state.position() <= state.trim()
                ? completedFuture(true)
                : read(state.position() - 1)
                        .handle((last, failure) -> failure == null
                                && state.fingerprint() != StreamState.NO_FINGERPRINT
                                && isLastOf(state, last));
    }

    /** Completes with whether the log shows that it ends before the store's last record, or has another in its place. */
    CompletableFuture<Boolean> lacksLastRecord() {
        StreamState state = replica.stream().state();
        if (state.position() <= state.trim()) {
            return completedFuture(false);
        }
        CompletableFuture<Boolean> cutShort = read(state.position(), state.epoch(), PROBE_MS)
                .handle((_, failure) -> failure != null && is(failure, ErrorCode.CORRUPT));
        return read(state.position() - 1, LogRecord.NO_EPOCH, PROBE_MS)
                .handle((last, failure) -> failure == null ? completedFuture(!isLastOf(state, last)) : cutShort)
                .thenCompose(lacks -> lacks);
    }

    /** Fails if the log doesn't say. */
    private CompletableFuture<Boolean> logHas(long offset) {
        return read(offset)
                .thenApply(first -> Generations.ownOffset(first.offset())
                        == Generations.offset(replica.dataset(), replica.streamPartition(), offset))
                .exceptionallyCompose(failure -> is(failure, ErrorCode.NOT_FOUND) || is(failure, ErrorCode.CORRUPT)
                        ? completedFuture(false)
                        : failedFuture(failure));
    }

    private CompletableFuture<Boolean> matchesLog(StreamState state) {
        if (state.position() <= state.trim()) {
            return completedFuture(true);
        }
        // Only an append shows for certain that the log is no shorter than the store.
        return log().append(
                        Topic.stream(replica.dataset()),
                        replica.streamPartition(),
                        StreamMarks.heartbeat(replica.dataset()))
                .handleAsync(
                        (offset, failure) -> {
                            if (failure != null) {
                                return falseIfLost(state, failure);
                            }
                            return offset < state.position()
                                    ? completedFuture(false)
                                    : read(state.position() - 1).thenApply(last -> isLastOf(state, last));
                        },
                        loop())
                .thenCompose(matches -> matches);
    }

    /** A log that holds its stream back after a loss takes no heartbeat, but still tells a reader that has more. */
    private CompletableFuture<Boolean> falseIfLost(StreamState state, Throwable refusal) {
        if (is(refusal, ErrorCode.CORRUPT)) {
            // Another topic has the name, and says nothing of this one's records.
            return failedFuture(refusal);
        }
        return read(state.position(), state.epoch(), PROBE_MS)
                .handle((_, failure) -> failure != null && is(failure, ErrorCode.CORRUPT))
                .thenCompose(lost -> lost ? completedFuture(false) : failedFuture(refusal));
    }

    private static boolean is(Throwable failure, ErrorCode code) {
        return TarnException.from(failure).code() == code;
    }

    private static boolean isLastOf(StreamState state, LogRecord record) {
        return state.fingerprint() == StreamState.NO_FINGERPRINT
                ? state.epoch() == record.epoch()
                : state.fingerprint() == StreamWriter.fingerprint(record);
    }

    private CompletableFuture<LogRecord> read(long offset) {
        return read(offset, LogRecord.NO_EPOCH, PATIENCE_MS);
    }

    private CompletableFuture<LogRecord> read(long offset, int lastEpoch, long patienceMs) {
        Log.Cursor cursor =
                log().open(Topic.stream(replica.id().datasetId()), replica.streamPartition(), offset, lastEpoch);
        CompletableFuture<LogRecord> record = cursor.next().thenApply(List::getFirst);
        loop().schedule(
                        patienceMs,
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
