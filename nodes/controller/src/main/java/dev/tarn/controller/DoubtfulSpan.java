package dev.tarn.controller;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.log.Log;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.StreamRecord;
import dev.tarn.proto.Version;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Loop;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the records that no clock can place before or after a push's as-of time, and refuses the push if its cut could
 * hide one of them or count one twice. For one check, on the loop.
 */
final class DoubtfulSpan {
    private static final int PARTITIONS_AT_ONCE = 32;
    private static final long PATIENCE_MS = 15_000;

    private final Loop loop;
    private final Log log;
    private final Dataset dataset;
    private final Version current;
    private final long timeMs;
    private final CompletableFuture<Void> verdict = new CompletableFuture<>();
    private int nextPartition;

    DoubtfulSpan(Controller.Environment world, Dataset dataset, long timeMs) {
        loop = world.loop();
        log = world.log();
        this.dataset = dataset;
        this.timeMs = timeMs;
        current = States.newestVersion(dataset);
    }

    /** The span is [from, to) in each partition. The fold raises a cut to the current version's, so it reaches that far too. */
    CompletableFuture<Void> check(List<Long> from, List<Long> to) {
        if (timeMs < current.getAsOfMs()) {
            // The fold refuses it.
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<?>[] readers = new CompletableFuture<?>[PARTITIONS_AT_ONCE];
        Arrays.setAll(
                readers,
                _ -> checkRest(from, to).exceptionally(failure -> {
                    verdict.completeExceptionally(failure);
                    return null;
                }));
        CompletableFuture.allOf(readers).thenRun(() -> verdict.complete(null));
        return verdict;
    }

    private CompletableFuture<Void> checkRest(List<Long> from, List<Long> to) {
        while (nextPartition < from.size() && !verdict.isDone()) {
            int partition = nextPartition++;
            long end = Math.max(to.get(partition), current.getCut(partition));
            if (from.get(partition) < end) {
                Log.Cursor cursor =
                        log.open(Topic.stream(dataset.getId()), partition, from.get(partition), LogRecord.NO_EPOCH);
                return read(cursor, current.getCut(partition), end)
                        .whenComplete((_, _) -> cursor.close())
                        .thenComposeAsync(_ -> checkRest(from, to), loop);
            }
        }
        return CompletableFuture.completedFuture(null);
    }

    private CompletableFuture<Void> read(Log.Cursor cursor, long currentCut, long end) {
        CompletableFuture<List<LogRecord>> next = cursor.next().exceptionally(failure -> {
            throw new TarnException(ErrorCode.UNAVAILABLE, "Reading the records around the cut failed", failure);
        });
        Loop.Timer timer = loop.schedule(
                PATIENCE_MS,
                () -> next.completeExceptionally(
                        new TarnException(ErrorCode.UNAVAILABLE, "The log did not give the records around the cut")));
        return next.thenComposeAsync(
                records -> {
                    timer.cancel();
                    records.stream()
                            .filter(record -> record.offset() < end)
                            .forEach(record -> judge(record, currentCut));
                    return records.getLast().offset() + 1 >= end || verdict.isDone()
                            ? CompletableFuture.completedFuture(null)
                            : read(cursor, currentCut, end);
                },
                loop);
    }

    private void judge(LogRecord logged, long currentCut) {
        StreamRecord record;
        try {
            record = StreamRecord.parseFrom(logged.value());
        } catch (InvalidProtocolBufferException skippedByAllReplicas) {
            return;
        }
        if (logged.offset() < currentCut) {
            if (!record.hasHeartbeat() && logged.appendTimeMs() > timeMs) {
                throw refusal("which is before the cut of version " + current.getNumber()
                        + ". Give a later --as-of; only a rollback brings older data back");
            }
        } else if ((record.hasAdd() || record.hasAppend()) && !record.hasEventMs()) {
            throw refusal("and an addition or append was saved at " + Instant.ofEpochMilli(logged.appendTimeMs())
                    + ". No clock can tell whether the push has it already, so it could count twice. Run `tarn cut`"
                    + " before the job reads its inputs, and give its text to --as-of; or give each such write its"
                    + " event time");
        }
    }

    private TarnException refusal(String reason) {
        return new TarnException(
                ErrorCode.CONFLICT, "The push is as of " + Instant.ofEpochMilli(timeMs) + ", " + reason);
    }
}
